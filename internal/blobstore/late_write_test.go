package blobstore_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/memblob"

	"github.com/nivara-health/quorate/internal/blobstore"
	"github.com/nivara-health/quorate/internal/knownbug"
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

func TestWriteThatOutlastsAKeyRotationDoesNoHarm(t *testing.T) {
	backend, keys := &delayingBackend{Backend: blobstore.NewBucketBackend(memblob.OpenBucket(nil))}, []blobstore.Key{{1}}
	store := blobstore.NewWithBackend(backend, func() ([]blobstore.Key, error) { return keys, nil })
	require.ErrorIs(t, store.Write(t.Context(), "object", nil), blobstore.ErrTimeout)
	keys = []blobstore.Key{{2}}
	require.NoError(t, store.Write(t.Context(), "object", nil))
	require.NoError(t, backend.completeWrite())
	knownbug.ExpectFailure(t, "backup/delayed_write_after_rekey", func() error {
		_, err := store.Read(t.Context(), "object")
		return err
	})
}
