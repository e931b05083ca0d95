package ledger

// A lightly loaded partition writes a segment for every few leaves, and each request to an object store takes tens of
// milliseconds, so sequential readers keep many requests in flight. Each has its own window, and waits for no other
// reader's consumer. One pool of bytes would deadlock a roll-forward, in which partitions wait for each other.
// See journal/archive-read-ahead.md.

import (
	"context"
	"iter"
	"sync/atomic"
)

const (
	// maxWindowCount bounds the loads of one reader, and maxLoadCount those that run for all readers of an Archive.
	maxWindowCount = 32
	maxLoadCount   = 256
	// The readers of entries share totalWindowBytes equally, up to maxWindowBytes each.
	totalWindowBytes, maxWindowBytes = 256 << 20, 16 << 20
	// A segment is assumed to have at least minSegmentBytes, and minLeafBytes for each leaf.
	minSegmentBytes, minLeafBytes = 64 << 10, 512
)

// readLimits is shared by the readers of an Archive.
type readLimits struct {
	// loadSlots is nil if the store is synchronous. Each load then runs in its reader's goroutine.
	loadSlots        chan struct{}
	entryReaderCount atomic.Int64
}

func newReadLimits(isSynchronous bool) *readLimits {
	if isSynchronous {
		return &readLimits{}
	}
	return &readLimits{loadSlots: make(chan struct{}, maxLoadCount)}
}

func (l *readLimits) getWindowBytes() int {
	return min(totalWindowBytes/max(int(l.entryReaderCount.Load()), 1), maxWindowBytes)
}

// readAhead describes one sequential reader.
type readAhead[Input, Output any] struct {
	limits *readLimits
	// load must not use a readAhead itself, since it holds one of the limits' slots.
	load func(context.Context, Input) (Output, error)
	// The window begins with initialCount loads, and grows by one with each result, up to maxCount.
	// So a reader that stops early has wasted at most initialCount loads more than it has used.
	initialCount, maxCount int
	// estimateBytes, if set, also bounds a window of several loads by getWindowBytes.
	estimateBytes func(Input) int
}

type pendingLoad[Output any] struct {
	byteCount int
	// done is closed once output and err are set.
	done   chan struct{}
	output Output
	err    error
}

func (r readAhead[Input, Output]) startLoad(ctx context.Context, input Input, byteCount int) *pendingLoad[Output] {
	pending := &pendingLoad[Output]{byteCount: byteCount, done: make(chan struct{})}
	if r.limits.loadSlots == nil {
		pending.output, pending.err = r.load(ctx, input)
		close(pending.done)
		return pending
	}
	go func() {
		defer close(pending.done)
		select {
		case r.limits.loadSlots <- struct{}{}:
			pending.output, pending.err = r.load(ctx, input)
			<-r.limits.loadSlots
		case <-ctx.Done():
			pending.err = context.Cause(ctx)
		}
	}()
	return pending
}

// loadInOrder yields the results of inputs in their order, and then at most one error. It leaves no goroutine running.
func (r readAhead[Input, Output]) loadInOrder(ctx context.Context, inputs iter.Seq2[Input, error]) iter.Seq2[Output, error] {
	return func(yield func(Output, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		var window []*pendingLoad[Output]
		defer func() {
			cancel()
			for _, pending := range window {
				<-pending.done
			}
		}()
		maxCount, windowBytes := r.initialCount, 0
		yieldOldest := func() bool {
			oldest := window[0]
			<-oldest.done
			window[0], window = nil, window[1:]
			maxCount, windowBytes = min(maxCount+1, r.maxCount), windowBytes-oldest.byteCount
			return yield(oldest.output, oldest.err) && oldest.err == nil
		}
		var inputErr error
		for input, err := range inputs {
			if inputErr = err; err != nil {
				break
			}
			byteCount := 0
			if r.estimateBytes != nil {
				byteCount = r.estimateBytes(input)
			}
			for len(window) >= maxCount || len(window) > 0 && windowBytes+byteCount > r.limits.getWindowBytes() {
				if !yieldOldest() {
					return
				}
			}
			window, windowBytes = append(window, r.startLoad(ctx, input, byteCount)), windowBytes+byteCount
		}
		for len(window) > 0 {
			if !yieldOldest() {
				return
			}
		}
		if inputErr != nil {
			var zero Output
			yield(zero, inputErr)
		}
	}
}

// iterateValues yields values without an error.
func iterateValues[Value any](values []Value) iter.Seq2[Value, error] {
	return func(yield func(Value, error) bool) {
		for _, value := range values {
			if !yield(value, nil) {
				return
			}
		}
	}
}

// loadedSegment is a segment whose blocks have all been read.
type loadedSegment struct {
	*segmentReader
	entries []*Entry
}

// loadSegments yields the segments at locations.
func (a *Archive) loadSegments(ctx context.Context, locations iter.Seq2[segmentLocation, error]) iter.Seq2[loadedSegment, error] {
	return func(yield func(loadedSegment, error) bool) {
		a.limits.entryReaderCount.Add(1)
		defer a.limits.entryReaderCount.Add(-1)
		// A name gives only the number of leaves, so the last segment's bytes for each predict those of the next.
		leafBytes := minLeafBytes
		reader := readAhead[segmentLocation, loadedSegment]{
			limits: a.limits, load: a.loadSegment, initialCount: 2, maxCount: maxWindowCount,
			estimateBytes: func(location segmentLocation) int { return max(location.countLeaves()*leafBytes, minSegmentBytes) },
		}
		for segment, err := range reader.loadInOrder(ctx, locations) {
			if err == nil {
				byteCount := 0
				for _, entry := range segment.entries {
					byteCount += len(entry.Data)
				}
				leafBytes = minLeafBytes + byteCount/max(segment.countLeaves(), 1)
			}
			if !yield(segment, err) {
				return
			}
		}
	}
}

func (a *Archive) loadSegment(ctx context.Context, location segmentLocation) (loadedSegment, error) {
	segment, err := a.openSegment(ctx, a.store.LoadObject, location)
	if err != nil {
		return loadedSegment{}, err
	}
	entries, err := segment.readEntries(ctx)
	return loadedSegment{segment, entries}, err
}
