package quorumstore

// Only this file deletes. A quorum would not do for that: a location that lacked the replacement would then lack
// both, and no comparison of new objects would notice. So each location keeps the originals until all have the replacement.

import (
	"context"
	"fmt"

	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// maxParallelDeleteCount bounds the objects that one ReplaceObjects deletes at once.
const maxParallelDeleteCount = 64

// ReadEncoded returns the stored bytes of any copy that passes authentication.
func (s *Store) ReadEncoded(ctx context.Context, name string) ([]byte, error) {
	contents, err := readCopies(ctx, s, s.getAllMask(), func(ctx context.Context, _ int, store *blobstore.Store) ([]byte, error) {
		stored, _ := readStoredCopy(ctx, store, name, nil) // stored.err has the error too.
		return stored.content, stored.err
	})
	if err != nil {
		return nil, err
	}
	return contents[0], nil
}

// ReplaceObjects deletes replacedNames everywhere, once it has read a valid copy of name from every member.
// It writes content where there is none. All valid objects under name must be equivalent.
func (s *Store) ReplaceObjects(ctx context.Context, replacedNames []string, name string, content []byte) error {
	if err := s.RequireAllMembers(ctx); err != nil {
		return err
	}
	if err := s.requireCurrentKeys(ctx); err != nil {
		return err
	}
	current := s.beginSession()
	defer current.endSession()
	err := current.callAll(ctx, func(ctx context.Context, index int, store *blobstore.Store) error {
		return current.storeVerifiedCopy(ctx, index, store, name, content)
	})
	if err == nil {
		err = current.requireUnchanged(ctx, s.getAllMask(), current.view.sets)
	}
	if err != nil {
		return err
	}
	err = s.RunTasks(ctx, len(replacedNames), maxParallelDeleteCount, func(ctx context.Context, nameIndex int) error {
		return current.callAll(ctx, func(ctx context.Context, _ int, store *blobstore.Store) error {
			return store.Delete(ctx, replacedNames[nameIndex])
		})
	})
	if err != nil {
		return err
	}
	// A location that was rolled back meanwhile has lost its copy, and perhaps the originals after that.
	return current.callAll(ctx, func(ctx context.Context, index int, store *blobstore.Store) error {
		if _, err := store.OpenObject(ctx, name); !isAnswer(err) {
			return err
		}
		return current.storeVerifiedCopy(ctx, index, store, name, content)
	})
}

func (s *session) storeVerifiedCopy(ctx context.Context, index int, store *blobstore.Store, name string, content []byte) error {
	stored, err := readStoredCopy(ctx, store, name, nil)
	if err != nil || stored.err == nil {
		return err
	}
	if err := s.checkReplaceable(ctx, s.table.getAllMask(), stored); err != nil {
		return err
	}
	if err = s.checkBeforeWrite(ctx, index, store); err == nil {
		err = store.WriteEncoded(ctx, name, content)
	}
	if err == nil {
		stored, err = readStoredCopy(ctx, store, name, nil)
	}
	if err == nil && stored.err != nil {
		// The caller must not take this for the fault of an object.
		return fmt.Errorf("the location does not return what was just written: %s", stored.err.Error())
	}
	return err
}

// RemoveEmptyDirectory is blobstore.Store.RemoveEmptyDirectory in every location.
func (s *Store) RemoveEmptyDirectory(ctx context.Context, prefix string) error {
	current := s.beginSession()
	defer current.endSession()
	return current.callAll(ctx, func(ctx context.Context, _ int, store *blobstore.Store) error {
		return store.RemoveEmptyDirectory(ctx, prefix)
	})
}

// callAll requires that call succeeds in every configured location.
func (s *session) callAll(ctx context.Context, call func(ctx context.Context, index int, store *blobstore.Store) error) error {
	_, err := callEach(ctx, s, s.table.getAllMask(), func(ctx context.Context, index int, store *blobstore.Store) (struct{}, error) {
		return struct{}{}, call(ctx, index, store)
	})
	return err
}
