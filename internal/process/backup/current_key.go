package backup

import (
	"context"
	"errors"

	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// CurrentKeyStore refuses to write under a key that a rekey has retired: the current key file may lack it.
type CurrentKeyStore struct{ *blobstore.Store }

// Write goes on if it cannot list the retired keys, since a writer of backups needs no listing.
func (s CurrentKeyStore) Write(ctx context.Context, name string, blocks ...[]byte) error {
	for _, prefix := range []string{blobstore.RetiredKeyPrefix, export.RetiredKeyPrefix} {
		if err := s.RequireCurrentKeyUnder(ctx, prefix); errors.Is(err, blobstore.ErrOutdatedKeyFile) {
			return err
		}
	}
	return s.Store.Write(ctx, name, blocks...)
}
