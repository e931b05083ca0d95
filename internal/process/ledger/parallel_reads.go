package ledger

import (
	"cmp"
	"context"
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
