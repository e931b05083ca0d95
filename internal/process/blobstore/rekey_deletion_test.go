package blobstore_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"gocloud.dev/blob/memblob"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

// pruningBackend deletes each object just after it has been read whole.
type pruningBackend struct{ blobstore.Backend }

func (b pruningBackend) ReadRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	content, err := b.Backend.ReadRange(ctx, name, offset, length)
	if err == nil && length < 0 {
		err = b.Delete(ctx, name)
	}
	return content, err
}

func TestRekeyRestoresNoDeletedObject(t *testing.T) {
	t.Parallel()
	const name = "manifest"
	backend, keys := blobstore.NewBucketBackend(memblob.OpenBucket(nil)), []blobstore.Key{{1}}
	store := blobstore.NewWithBackend(pruningBackend{backend}, func() ([]blobstore.Key, error) { return keys, nil })
	require.NoError(t, store.Write(t.Context(), name, []byte("content")))
	keys = []blobstore.Key{{2}, {1}}
	_, err := store.Rekey(t.Context(), name)
	require.NoError(t, err)
	names, err := store.List(t.Context(), name)
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "rekey_restores_deleted_backup", func() error {
		if len(names) > 0 {
			return errors.New("the object exists after its deletion")
		}
		return nil
	})
}
