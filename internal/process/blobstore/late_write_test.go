package blobstore_test

import (
	"context"
	"crypto/rand"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/memblob"

	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// delayingBackend lets its first write time out, and keeps it for completeWrite.
type delayingBackend struct {
	blobstore.Backend
	completeWrite func() error
}

func (b *delayingBackend) Write(ctx context.Context, name string, content []byte) error {
	if b.completeWrite != nil {
		return b.Backend.Write(ctx, name, content)
	}
	b.completeWrite = func() error { return b.Backend.Write(ctx, name, content) }
	return blobstore.ErrTimeout
}

func TestWriteThatOutlastsAKeyRotationLosesNothing(t *testing.T) {
	backend, keys := &delayingBackend{Backend: blobstore.NewBucketBackend(memblob.OpenBucket(nil))}, []blobstore.Key{{1}}
	store := blobstore.NewWithBackend(backend, func() ([]blobstore.Key, error) { return keys, nil })
	require.ErrorIs(t, store.Write(t.Context(), "object", []byte("content")), blobstore.ErrTimeout)
	require.NoError(t, store.Write(t.Context(), "object", []byte("content")))
	for _, newKey := range []blobstore.Key{{2}, {3}} {
		keys = []blobstore.Key{newKey, keys[0]}
		_, err := store.Rekey(t.Context(), "object")
		require.NoError(t, errors.Join(err, store.SaveRetiredKeys(t.Context())))
		keys = keys[:1]
	}
	require.NoError(t, backend.completeWrite())
	_, err := store.Read(t.Context(), "object")
	require.ErrorIs(t, err, blobstore.ErrRetiredKey)

	extended, err := store.AddRetiredKeys(t.Context())
	require.NoError(t, err)
	_, err = extended.Rekey(t.Context(), "object")
	require.NoError(t, err)
	content, err := store.Read(t.Context(), "object")
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
}

func TestLoadRefusesAppendedBytes(t *testing.T) {
	backend := blobstore.NewBucketBackend(memblob.OpenBucket(nil))
	store := blobstore.NewWithBackend(backend, func() ([]blobstore.Key, error) { return []blobstore.Key{{1}}, nil })
	require.NoError(t, store.Write(t.Context(), "object", []byte("content")))
	content, err := backend.ReadRange(t.Context(), "object", 0, -1)
	require.NoError(t, errors.Join(err, backend.Write(t.Context(), "object", append(content, 0))))
	_, err = store.LoadObject(t.Context(), "object")
	require.ErrorIs(t, err, blobstore.ErrDamaged)
}

func TestSaveRetiredKeysReplacesADamagedObject(t *testing.T) {
	backend, keys := blobstore.NewBucketBackend(memblob.OpenBucket(nil)), []blobstore.Key{{2}, {1}}
	store := blobstore.NewWithBackend(backend, func() ([]blobstore.Key, error) { return keys, nil })
	require.NoError(t, store.SaveRetiredKeys(t.Context()))
	name := blobstore.RetiredKeyPrefix + keys[1].GetID().String()
	content, err := backend.ReadRange(t.Context(), name, 0, -1)
	require.NoError(t, err)
	require.NoError(t, backend.Write(t.Context(), name, content[:len(content)-1]))

	require.NoError(t, store.SaveRetiredKeys(t.Context()))
	content, err = store.Read(t.Context(), name)
	require.NoError(t, err)
	require.Equal(t, keys[1][:], content)
}

func TestRekeyRefusesAppendedBytesUnderAnyKey(t *testing.T) {
	largeBlock := make([]byte, 1<<16)
	_, _ = rand.Read(largeBlock) // Never fails.
	for _, block := range [][]byte{[]byte("content"), largeBlock} {
		backend, keys := blobstore.NewBucketBackend(memblob.OpenBucket(nil)), []blobstore.Key{{1}}
		store := blobstore.NewWithBackend(backend, func() ([]blobstore.Key, error) { return keys, nil })
		require.NoError(t, store.Write(t.Context(), "object", block))
		_, err := store.Rekey(t.Context(), "object")
		require.NoError(t, err)
		content, err := backend.ReadRange(t.Context(), "object", 0, -1)
		require.NoError(t, errors.Join(err, backend.Write(t.Context(), "object", append(content, 0))))
		for _, keys = range [][]blobstore.Key{{{1}}, {{2}, {1}}} {
			_, err = store.Rekey(t.Context(), "object")
			require.ErrorIs(t, err, blobstore.ErrDamaged)
		}
	}
}
