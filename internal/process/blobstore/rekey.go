package blobstore

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const maxParallelRekeyCount = 16

// Rekey rewrites an object's header under the first key, and reports whether it was under another.
func (s *Store) Rekey(ctx context.Context, name string) (bool, error) {
	keys, err := s.keys()
	if err != nil {
		return false, err
	}
	object, err := s.OpenObject(ctx, name)
	if err == nil {
		err = object.CheckLength(ctx)
	}
	if err != nil || object.header.keyID == keys[0].GetID() {
		return false, err
	}
	content, object, err := s.ReadVerified(ctx, name)
	if err != nil {
		return false, err
	}
	copy(content, object.header.encode(keys[0], name))
	return true, s.WriteEncoded(ctx, name, content)
}

// RekeyAll calls Rekey for every object, until the first error. It may be repeated after an interruption.
// It skips each object and each directory, whose name ends with "/", for which isOwned is false.
// It also skips an object that is damaged or under a retired key if isReplaced, which may be nil, is true for it.
func (s *Store) RekeyAll(
	ctx context.Context, isOwned func(string) bool, isReplaced func(ctx context.Context, name string) bool,
) (objectCount, rewrittenCount int64, err error) {
	var rewritten atomic.Int64
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(maxParallelRekeyCount + 1)
	// One directory is listed at a time, so that memory does not grow with the store.
	var visitDirectory func(prefix string) error
	visitDirectory = func(prefix string) error {
		names, err := s.ListDirectories(ctx, prefix)
		for index := 0; index < len(names) && err == nil; index++ {
			if !isOwned(names[index]) {
				continue
			}
			if strings.HasSuffix(names[index], "/") {
				err = visitDirectory(names[index])
				continue
			}
			objectCount++
			workers.Go(func() error {
				isRewritten, err := s.Rekey(ctx, names[index])
				if isRewritten && err == nil {
					rewritten.Add(1)
				} else if (errors.Is(err, ErrDamaged) || errors.Is(err, ErrRetiredKey)) && isReplaced != nil && isReplaced(ctx, names[index]) {
					return nil
				}
				return err
			})
			err = ctx.Err()
		}
		return err
	}
	workers.Go(func() error { return visitDirectory("") })
	err = workers.Wait()
	return objectCount, rewritten.Load(), err
}
