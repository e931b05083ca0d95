package quorumstore

// A key that the key file lacks is either older than its keys, or newer. Only a copy under an older one may be replaced.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// requireCurrentKeys returns an error if a location has retired the key with which this process encrypts.
func (s *Store) requireCurrentKeys(ctx context.Context) error {
	current := s.beginSession()
	defer current.endSession()
	return current.callAll(ctx, func(ctx context.Context, _ int, store *blobstore.Store) error { return store.RequireCurrentKey(ctx) })
}

// checkReplaceable returns an error if stored is under a key that no member has retired in favor of those in the key file.
func (s *session) checkReplaceable(ctx context.Context, locations locationMask, stored storedCopy) error {
	if !errors.Is(stored.err, blobstore.ErrUnknownKey) {
		return nil
	}
	records, err := callEach(ctx, s, locations, func(ctx context.Context, _ int, store *blobstore.Store) (storedCopy, error) {
		return readStoredCopy(ctx, store, blobstore.RetiredKeyPrefix+blobstore.GetKeyID(stored.content).String(), nil)
	})
	if err != nil || slices.ContainsFunc(records, storedCopy.isValid) {
		return err
	}
	return fmt.Errorf("%w; use the current key file or, if that key is lost, delete this copy", stored.err)
}
