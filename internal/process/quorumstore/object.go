package quorumstore

// An object that is found needs no quorum, since it is authenticated under its name. Its copies need not have
// the same bytes, because a repeated write encrypts anew. So all ranges of one Object come from one location.

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/process/blobstore"
)

// copyResult is a location's answer to a read. err is nil, or one for which isAnswer is true.
type copyResult[T any] struct {
	value   T
	isFound bool
	err     error
}

// isAnswer reports whether err describes an object, and not a failure of its location.
func isAnswer(err error) bool {
	return errors.Is(err, blobstore.ErrNotFound) || blobstore.IsUndecryptable(err) || errors.Is(err, blobstore.ErrColdStorage)
}

// readCopies returns the valid copies that read has found: all if preferred is 0, and otherwise any one. Without
// one, the error is ErrNotFound only if no location has an unreadable copy either.
func readCopies[T any](ctx context.Context, store *Store, preferred locationMask, read callFunc[T]) (copies []T, _ error) {
	isOneEnough := preferred != 0
	err := store.useSession(ctx, func(s *session) error {
		plan := fanOut[copyResult[T]]{
			stages: s.table.planStages(s.view.getMembers()), isQuorum: s.view.isQuorum,
			call: func(ctx context.Context, index int, store *blobstore.Store) (copyResult[T], error) {
				value, err := read(ctx, index, store)
				if err != nil && !isAnswer(err) {
					return copyResult[T]{}, err
				}
				return copyResult[T]{value, err == nil, err}, nil
			},
		}
		if isOneEnough {
			fastest := s.table.findFastest(cmp.Or(plan.stages[0]&preferred, plan.stages[0]))
			plan.stages = []locationMask{fastest, plan.stages[0] &^ fastest, plan.stages[1]}
			plan.isFinal = func(result copyResult[T]) bool { return result.isFound }
		}
		results, succeeded, err := callLocations(ctx, s, plan)
		var absentErr, unreadableErr error
		copies = nil
		for _, result := range results {
			switch {
			case result.isFound:
				copies = append(copies, result.value)
			case errors.Is(result.err, blobstore.ErrNotFound):
				absentErr = result.err
			default:
				unreadableErr = cmp.Or(unreadableErr, result.err)
			}
		}
		if len(copies) == 0 || !isOneEnough {
			s.recordQuorum(succeeded, err)
		}
		if len(copies) == 0 {
			return cmp.Or(err, unreadableErr, absentErr)
		}
		return err
	})
	return copies, err
}

// Read returns the first block of any valid copy of an object that is never replaced.
func (s *Store) Read(ctx context.Context, name string) ([]byte, error) {
	blocks, err := s.readFirstBlocks(ctx, name, s.getAllMask())
	if err != nil {
		return nil, err
	}
	return blocks[0], nil
}

// ReadVersions returns the first block of every valid copy. They include the last completed write, or a later one.
func (s *Store) ReadVersions(ctx context.Context, name string) ([][]byte, error) {
	return s.readFirstBlocks(ctx, name, 0)
}

func (s *Store) readFirstBlocks(ctx context.Context, name string, preferred locationMask) ([][]byte, error) {
	return readCopies(ctx, s, preferred, func(ctx context.Context, _ int, store *blobstore.Store) ([]byte, error) {
		return store.Read(ctx, name)
	})
}

type openFunc func(*blobstore.Store, context.Context, string) (*blobstore.Object, error)

// openedCopy is an object in the location at index.
type openedCopy struct {
	index  int
	object *blobstore.Object
}

// Object is a blobstore.Object that moves to another copy when its own is damaged or does not answer.
type Object struct {
	store   *Store
	name    string
	open    openFunc
	current atomic.Pointer[openedCopy]
}

// OpenObject reads and authenticates the header of any copy.
func (s *Store) OpenObject(ctx context.Context, name string) (*Object, error) {
	return s.openObject(ctx, name, (*blobstore.Store).OpenObject)
}

// LoadObject is OpenObject for a caller that needs all blocks.
func (s *Store) LoadObject(ctx context.Context, name string) (*Object, error) {
	return s.openObject(ctx, name, (*blobstore.Store).LoadObject)
}

func (s *Store) openObject(ctx context.Context, name string, open openFunc) (*Object, error) {
	object := &Object{store: s, name: name, open: open}
	if _, err := object.useCopy(ctx, func(context.Context, *blobstore.Object) ([]byte, error) { return nil, nil }); err != nil {
		return nil, err
	}
	return object, nil
}

// ReadBlock returns the block at index, as it was passed to Write.
func (o *Object) ReadBlock(ctx context.Context, index int) ([]byte, error) {
	if current := o.current.Load().object; current.HasLoadedBlock(index) {
		if block, err := current.ReadBlock(ctx, index); !errors.Is(err, blobstore.ErrDamaged) {
			return block, err
		}
	}
	return o.useCopy(ctx, func(ctx context.Context, object *blobstore.Object) ([]byte, error) {
		return object.ReadBlock(ctx, index)
	})
}

// CountBlocks returns the number of blocks that were passed to Write.
func (o *Object) CountBlocks() int { return o.current.Load().object.CountBlocks() }

// CheckLength returns an error unless a copy ends with its last block.
func (o *Object) CheckLength(ctx context.Context) error {
	_, err := o.useCopy(ctx, func(ctx context.Context, object *blobstore.Object) ([]byte, error) {
		return nil, object.CheckLength(ctx)
	})
	return err
}

func (o *Object) useCopy(ctx context.Context, use func(context.Context, *blobstore.Object) ([]byte, error)) ([]byte, error) {
	type result struct {
		openedCopy
		content []byte
	}
	current, preferred := o.current.Load(), o.store.getAllMask()
	if current != nil {
		preferred = makeMask(current.index)
	}
	results, err := readCopies(ctx, o.store, preferred, func(ctx context.Context, index int, store *blobstore.Store) (r result, err error) {
		if r.index = index; current != nil && current.index == index {
			r.object = current.object.MoveTo(store)
		} else if r.object, err = o.open(store, ctx, o.name); err != nil {
			return r, err
		}
		r.content, err = use(ctx, r.object)
		return r, err
	})
	if err != nil {
		return nil, err
	}
	o.current.Store(&results[0].openedCopy)
	return results[0].content, nil
}
