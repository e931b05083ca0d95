package ledger

// A lightly loaded partition writes a segment for every few leaves, and each request to an object store takes tens of
// milliseconds. Sequential readers therefore keep many requests in flight (journal/archive-read-ahead.md).

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/nivara-health/quorate/internal/blobstore"
)

// readAheadBytes is the window of one stage of a sequential reader: at most 32 requests.
const readAheadBytes = 32 * blobstore.InitialReadBytes

// source passes its values to visit in order, until the first error of either. It leaves no goroutine running.
type source[T any] func(ctx context.Context, visit func(T) error) error

// loadAhead returns the results of load for inputs, in their order. The loads that run or await their visit have at
// most windowBytes together, or are a single one. Each counts as at least blobstore.InitialReadBytes.
func loadAhead[Input, Output any](
	inputs source[Input], windowBytes int64, countBytes func(Input) int64,
	load func(context.Context, Input) (Output, error),
) source[Output] {
	type pendingLoad struct {
		byteCount int64
		running   sync.WaitGroup
		output    Output
		err       error
	}
	return func(ctx context.Context, visit func(Output) error) error {
		var tasks sync.WaitGroup
		defer tasks.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		window, loads := semaphore.NewWeighted(windowBytes), make(chan *pendingLoad,
			windowBytes/blobstore.InitialReadBytes)
		startLoad := func(input Input) error {
			pending := &pendingLoad{byteCount: min(max(countBytes(input), blobstore.InitialReadBytes), windowBytes)}
			if err := window.Acquire(ctx, pending.byteCount); err != nil {
				return err
			}
			pending.running.Add(1)
			tasks.Go(func() {
				defer pending.running.Done()
				pending.output, pending.err = load(ctx, input)
			})
			loads <- pending // The window admits no more loads than the channel holds.
			return nil
		}
		var inputErr error
		tasks.Go(func() {
			defer close(loads)
			inputErr = inputs(ctx, startLoad)
		})
		for pending := range loads {
			if pending.running.Wait(); pending.err != nil {
				return pending.err
			}
			window.Release(pending.byteCount)
			if err := visit(pending.output); err != nil {
				return err
			}
		}
		return inputErr
	}
}

// openSegmentsAhead reads the beginning of each segment, which is all of a small one.
func (a *Archive) openSegmentsAhead(
	epochPrefix string, extents source[segmentRange], windowBytes int64,
) source[*segmentReader] {
	return loadAhead(extents, windowBytes, func(segmentRange) int64 { return blobstore.InitialReadBytes },
		func(ctx context.Context, extent segmentRange) (*segmentReader, error) {
			return openSegment(ctx, a.store.OpenObject, epochPrefix, extent)
		})
}
