package ledger

import (
	"cmp"
	"context"
	"errors"
)

// maxIndependentReadCount bounds the reads of one call of runReads.
const maxIndependentReadCount = 8

// runReads calls read with each index below readCount, even after an error, and returns the error of the least index.
// Commands wait for the reads of a cold start, so those that do not depend on each other share their round trips.
func (a *Archive) runReads(ctx context.Context, readCount int, read func(index int) error) error {
	failures := make([]error, readCount)
	err := a.store.RunTasks(ctx, readCount, maxIndependentReadCount, func(_ context.Context, index int) error {
		failures[index] = read(index)
		return nil
	})
	return cmp.Or(cmp.Or(failures...), err)
}

// runDistinctReads is runReads with one function for each index.
func (a *Archive) runDistinctReads(ctx context.Context, reads ...func() error) error {
	return a.runReads(ctx, len(reads), func(index int) error { return reads[index]() })
}

// runReadsAtEnd is runDistinctReads for reads that must show all that follows end. Unless endErr is nil, they may have missed some.
// A sole endpoint can change between two requests, and its empty listing is no error, so it must show end before and after them.
func (a *Archive) runReadsAtEnd(ctx context.Context, end End, reads ...func() error) (endErr, readErr error) {
	if !a.store.IsSoleEndpoint() {
		readErr = a.runDistinctReads(ctx, append(reads, func() error {
			endErr = a.CheckEnd(ctx, end)
			return nil
		})...)
		return endErr, readErr
	}
	hasRoot := end.Index > 0 // That proves more than the identity.
	if endErr = a.checkEnd(ctx, end, hasRoot); endErr != nil && !errors.Is(endErr, ErrNotContinued) {
		return endErr, endErr
	}
	if readErr = a.runDistinctReads(ctx, reads...); endErr == nil {
		endErr = a.checkEnd(ctx, end, hasRoot)
	}
	return endErr, readErr
}
