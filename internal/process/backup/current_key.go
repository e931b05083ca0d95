package backup

import (
	"context"
	"errors"

	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// keyCheckTimeout leaves most of a step's requestTimeout to the write.
const keyCheckTimeout = requestTimeout / 4

// CurrentKeyStore refuses to write under a key that a rekey has retired: the current key file may lack it.
type CurrentKeyStore struct{ *blobstore.Store }

// Write goes on if it cannot list the retired keys, since a writer of backups needs no listing.
func (s CurrentKeyStore) Write(ctx context.Context, name string, blocks ...[]byte) error {
	listContext, cancel := context.WithTimeout(ctx, keyCheckTimeout)
	defer cancel()
	for _, prefix := range []string{blobstore.RetiredKeyPrefix, export.RetiredKeyPrefix} {
		if err := s.RequireCurrentKeyUnder(listContext, prefix); errors.Is(err, blobstore.ErrOutdatedKeyFile) {
			return err
		}
	}
	return s.Store.Write(ctx, name, blocks...)
}
