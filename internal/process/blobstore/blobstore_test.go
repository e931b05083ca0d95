package blobstore_test

import (
	"bytes"
	"crypto/rand"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
)

func TestObjectsRoundTripAndSurviveKeyRotation(t *testing.T) {
	blobtest.ForEachBackend(t, func(t *testing.T, configuration blobstore.Config) {
		ctx, store := t.Context(), blobtest.Open(t, configuration)
		blocks := [][]byte{[]byte("first"), make([]byte, 12<<20), {}, []byte("last")}
		_, _ = rand.Read(blocks[1])
		require.NoError(t, store.Write(ctx, "a/b/old", blocks...))
		_, err := blobstore.AddKey(configuration.KeyFile)
		require.NoError(t, err)
		require.NoError(t, store.Write(ctx, "a/new", []byte("new")))
		require.NoError(t, store.Write(ctx, "other", []byte("other")))
		names, err := store.List(ctx, "a/")
		require.NoError(t, err)
		require.Equal(t, []string{"a/b/old", "a/new"}, names)

		bothKeys, err := os.ReadFile(configuration.KeyFile)
		require.NoError(t, err)
		newKey, _, _ := bytes.Cut(bothKeys, []byte("\n"))
		require.NoError(t, os.WriteFile(configuration.KeyFile, newKey, 0o600))
		_, err = store.Read(ctx, "a/b/old")
		require.ErrorContains(t, err, "not in the key file")
		require.NoError(t, os.WriteFile(configuration.KeyFile, bothKeys, 0o600))
		for name, expected := range map[string]bool{"a/b/old": true, "a/new": false} {
			isRewritten, err := store.Rekey(ctx, name)
			require.NoError(t, err)
			require.Equal(t, expected, isRewritten, name)
		}
		require.NoError(t, os.WriteFile(configuration.KeyFile, newKey, 0o600))

		object, err := store.OpenObject(ctx, "a/b/old")
		require.NoError(t, err)
		for index, expected := range blocks {
			block, err := object.ReadBlock(ctx, index)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, block), "block %d", index)
		}
		require.NoError(t, store.Delete(ctx, "a/new"))
		require.NoError(t, store.Delete(ctx, "a/new"))
		_, err = store.Read(ctx, "a/new")
		require.ErrorIs(t, err, blobstore.ErrNotFound)
	})
}

func TestEveryChangeOfAnObjectIsDetected(t *testing.T) {
	configuration := blobtest.NewDirectory(t)
	ctx, store := t.Context(), blobtest.Open(t, configuration)
	plaintext := strings.Repeat("member r05/M17 ", 100)
	require.NoError(t, store.Write(ctx, "object", []byte(plaintext)))
	path := filepath.Join(configuration.URL, "object")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NotContains(t, string(content), "r05/M17")
	require.Less(t, len(content), len(plaintext)/10)

	require.NoError(t, os.WriteFile(path+"-copy", content, 0o600))
	_, err = store.Read(ctx, "object-copy")
	require.ErrorIs(t, err, blobstore.ErrDamaged)
	for offset := range content {
		flipped := bytes.Clone(content)
		flipped[offset] ^= 1
		for _, changed := range [][]byte{flipped, content[:offset]} {
			require.NoError(t, os.WriteFile(path, changed, 0o600))
			_, err = store.Read(ctx, "object")
			require.Error(t, err, "offset %d", offset)
		}
	}
}

func TestOpenNamesTheInvalidField(t *testing.T) {
	for location, expected := range map[string]string{"": "url is empty", "gs://bucket": "unsupported scheme", "s3://": "malformed", "s3://bucket?zone=1": `"zone"`} {
		configuration := blobtest.NewDirectory(t)
		configuration.URL = location
		_, err := blobstore.Open(t.Context(), configuration)
		require.ErrorContains(t, err, expected)
	}
}
