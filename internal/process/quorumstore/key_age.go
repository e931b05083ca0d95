package quorumstore

// A key that the key file lacks is either older than its keys, or newer. Only a copy under an older one may be replaced.
// A rekey ends by storing the older keys in each location, so a member that lacks one has been rolled back to before it.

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

// copyRetiredKeys follows the copy of all other objects. It sets m.outdated, and copies no key to those members.
func (m *Mirror) copyRetiredKeys(ctx context.Context) error {
	listings, err := callEach(ctx, m.session, m.participants, func(ctx context.Context, _ int, store *blobstore.Store) ([]string, error) {
		return store.ListDirectories(ctx, blobstore.RetiredKeyPrefix)
	})
	names := mergeListings(listings)
	for index, listed := range listings {
		if !m.verifiesCopies && m.participants.has(index) && m.session.view.isInEverySet(index) && len(listed) < len(names) {
			m.outdated |= makeMask(index)
		}
	}
	m.participants &^= m.outdated
	for index := 0; index < len(names) && err == nil; index++ {
		if holders := findHolders(listings, names[index]); m.participants&^holders != 0 || m.verifiesCopies {
			err = m.copyObject(ctx, names[index], holders, Directory{})
		}
	}
	m.participants |= m.outdated
	return err
}
