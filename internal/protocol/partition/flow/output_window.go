package flow

// A small request can write megabytes, and a logged one can no longer be refused. A Controller learns that only from its
// own slow entries, by when every partition of the node has logged some. So the node remembers what each handler with large
// outputs has lately produced, and bounds the expected output of its unanswered commands. See journal/bugs/large_writes_time_out.md.

import (
	"maps"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A handler has an estimate from a run above minEstimateBytes, until smaller runs have lowered it to half of that.
	minEstimateBytes = 64 << 10
	// The window grows while its commands are answered within half of maxOutputLatency, and shrinks above it.
	minWindowBytes, maxWindowBytes = 16 << 20, 128 << 20
	maxOutputLatency               = 500 * time.Millisecond
)

type handlerName struct{ module, handler string }

// OutputWindow is a node's admission of the commands with large outputs. Its zero value is ready, and it is safe for concurrent use.
type OutputWindow struct {
	// estimates is nil while no handler has one. A change of its keys replaces it under mutex.
	estimates atomic.Pointer[map[handlerName]*atomic.Int64]

	mutex sync.Mutex
	// extraBytes is the window's size beyond minWindowBytes.
	extraBytes, usedBytes int
	callerBytes           map[uint64]int
}

func (w *OutputWindow) findEstimate(name handlerName) *atomic.Int64 {
	if estimates := w.estimates.Load(); estimates != nil {
		return (*estimates)[name]
	}
	return nil
}

// RecordRun takes the writes and the result of each run, on any replica. w may be nil.
func (w *OutputWindow) RecordRun(module, handler string, byteCount int) {
	if w == nil {
		return
	}
	name := handlerName{module, handler}
	estimate, nextBytes := w.findEstimate(name), int64(byteCount)
	if estimate == nil && byteCount <= minEstimateBytes {
		return
	}
	if estimate != nil {
		if nextBytes = max(nextBytes, (estimate.Load()+nextBytes)/2); nextBytes > minEstimateBytes/2 {
			estimate.Store(nextBytes)
			return
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	estimates := map[handlerName]*atomic.Int64{}
	if previous := w.estimates.Load(); previous != nil {
		maps.Copy(estimates, *previous)
	}
	if delete(estimates, name); estimate == nil {
		// The names may refer to the buffer of an entry.
		name, estimate = handlerName{strings.Clone(module), strings.Clone(handler)}, &atomic.Int64{}
		estimate.Store(nextBytes)
		estimates[name] = estimate
	}
	if w.estimates.Store(&estimates); len(estimates) == 0 {
		w.estimates.Store(nil)
	}
}

// ReserveOutput returns the expected output of a command, which is 0 unless it is large. ReleaseOutput must follow for any other.
// A caller without such a command may exceed the window by half, so that no flood excludes it.
func (w *OutputWindow) ReserveOutput(module, handler string, callerHash uint64) (byteCount int, isAdmitted bool) {
	estimate := w.findEstimate(handlerName{module, handler})
	if estimate == nil {
		return 0, true
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	limitBytes := minWindowBytes + w.extraBytes
	if w.callerBytes[callerHash] == 0 {
		limitBytes += limitBytes / 2
	}
	if w.usedBytes >= limitBytes {
		stepRefuseRequest.Record()
		return 0, false
	}
	if w.callerBytes == nil {
		w.callerBytes = map[uint64]int{}
	}
	byteCount = int(estimate.Load())
	w.usedBytes += byteCount
	w.callerBytes[callerHash] += byteCount
	return byteCount, true
}

// ReleaseOutput takes the latency of the command, or 0 if that does not depend on the load.
func (w *OutputWindow) ReleaseOutput(byteCount int, callerHash uint64, latency time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case latency > maxOutputLatency:
		w.extraBytes = max(w.extraBytes-byteCount/2, 0)
	case latency > 0 && latency < maxOutputLatency/2 && 2*w.usedBytes > minWindowBytes+w.extraBytes:
		w.extraBytes = min(w.extraBytes+byteCount/8, maxWindowBytes-minWindowBytes)
	}
	w.usedBytes -= byteCount
	if w.callerBytes[callerHash] -= byteCount; w.callerBytes[callerHash] == 0 {
		delete(w.callerBytes, callerHash)
	}
}
