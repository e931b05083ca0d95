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

type outputEstimate struct {
	byteCount atomic.Int64
	// runCount counts the handler's runs on this node since the one that began the estimate.
	runCount atomic.Uint64
}

// OutputWindow is a node's admission of the commands with large outputs. Its zero value is ready, and it is safe for concurrent use.
type OutputWindow struct {
	// estimates is nil while no handler has one. A change of its keys replaces it under mutex.
	estimates atomic.Pointer[map[handlerName]*outputEstimate]

	mutex sync.Mutex
	// extraBytes is the window's size beyond minWindowBytes.
	extraBytes, usedBytes int
	callerBytes           map[uint64]int
}

func (w *OutputWindow) findEstimate(name handlerName) *outputEstimate {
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
	if estimate := w.findEstimate(name); estimate != nil {
		estimate.runCount.Add(1)
		w.updateEstimate(name, estimate, int64(byteCount))
	} else if byteCount > minEstimateBytes {
		w.updateEstimate(name, nil, int64(byteCount))
	}
}

// CountRuns returns a number that changes with each RecordRun of a handler that has an estimate.
func (w *OutputWindow) CountRuns(module, handler string) uint64 {
	if estimate := w.findEstimate(handlerName{module, handler}); estimate != nil {
		return estimate.runCount.Load()
	}
	return 0
}

// RecordReceipt takes a command that has succeeded, with CountRuns at its reservation. A transaction runs on the nodes of its decider,
// and a retry not at all, so no run need ever lower an estimate. A prompt receipt without a run on this node therefore counts as one.
func (w *OutputWindow) RecordReceipt(module, handler string, runCount uint64, resultBytes int, latency time.Duration) {
	name := handlerName{module, handler}
	if estimate := w.findEstimate(name); estimate != nil && estimate.runCount.Load() == runCount && latency <= maxOutputLatency {
		w.updateEstimate(name, estimate, int64(resultBytes))
	}
}

// updateEstimate begins an estimate if estimate is nil, and ends one that has become small.
func (w *OutputWindow) updateEstimate(name handlerName, estimate *outputEstimate, nextBytes int64) {
	if estimate != nil {
		if nextBytes = max(nextBytes, (estimate.byteCount.Load()+nextBytes)/2); nextBytes > minEstimateBytes/2 {
			estimate.byteCount.Store(nextBytes)
			return
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	estimates := map[handlerName]*outputEstimate{}
	if previous := w.estimates.Load(); previous != nil {
		maps.Copy(estimates, *previous)
	}
	if delete(estimates, name); estimate == nil {
		// The names may refer to the buffer of an entry.
		name, estimate = handlerName{strings.Clone(name.module), strings.Clone(name.handler)}, &outputEstimate{}
		estimate.byteCount.Store(nextBytes)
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
	byteCount = int(estimate.byteCount.Load())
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
