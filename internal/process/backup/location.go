package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/nivara-health/quorate/internal/process/backup/export"
)

const identityName = export.IdentityName

// ErrNoLocation means that no backup has ever been written to a store.
var ErrNoLocation = errors.New("the location has never held a backup, or its mount is missing")

// InitializeLocation marks store as a location of backups.
func InitializeLocation(ctx context.Context, store ObjectStore) error {
	return store.Write(ctx, identityName, nil)
}

// CheckLocation returns ErrNoLocation unless store is initialized or holds a backup.
func CheckLocation(ctx context.Context, store Lister) error {
	for _, prefix := range []string{identityName, manifestPrefix, partPrefix} {
		if names, err := store.List(ctx, prefix); err != nil || slices.ContainsFunc(names, IsObjectName) {
			return err
		}
	}
	return ErrNoLocation
}

// CheckKey returns nil if the key file of store decrypts its newest backup or, without one, its identity.
func CheckKey(ctx context.Context, store ObjectStore) error {
	names, err := listNamesUnder(ctx, store, manifestPrefix)
	name := identityName
	if len(names) > 0 {
		name = manifestPrefix + names[len(names)-1]
	}
	if err == nil {
		_, err = store.Read(ctx, name)
	}
	return err
}
