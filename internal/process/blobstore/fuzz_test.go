package blobstore

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/memblob"
)

// FuzzReadObject requires that no stored bytes yield content that was never written.
func FuzzReadObject(f *testing.F) {
	expected := []byte("content")
	valid, err := encodeObject(Key{1}, "object", [][]byte{expected, expected})
	require.NoError(f, err)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, content []byte) {
		store := New(memblob.OpenBucket(nil), func() ([]Key, error) { return []Key{{1}}, nil })
		defer store.Close()
		require.NoError(t, store.WriteEncoded(t.Context(), "object", content))
		block, err := store.Read(t.Context(), "object")
		require.True(t, err != nil || bytes.Equal(expected, block))
	})
}

func FuzzParseKeys(f *testing.F) {
	f.Add("\uFEFF" + keyPrefix + strings.Repeat("ab", 32) + "\r\n\r\n")
	f.Fuzz(func(t *testing.T, content string) {
		if keys, err := parseKeys(content); err == nil {
			require.Len(t, keys, strings.Count(content, keyPrefix))
		}
	})
}
