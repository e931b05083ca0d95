package executor

// The bodies in all windows of a node share one budget. Half of it is divided equally among the windows, so that
// the backlog of a failing gateway keeps no other intent out. Any window may take the other half, up to maxWindowBytes.
// A window always has room for one intent.

import "sync/atomic"

const (
	// maxWindowBytes stops loading once a window's bodies reach it.
	maxWindowBytes = 32 << 20
	// Up to maxSharedBytes on the node, a window loads beyond its guarantee.
	maxSharedBytes = 64 << 20
	// The guarantees add up to totalGuaranteedBytes. maxGuaranteedBytes bounds those of the windows that open first.
	totalGuaranteedBytes = 64 << 20
	maxGuaranteedBytes   = 1 << 20
)

// windowMemory counts the windows of a node's running executors, and their bodies.
type windowMemory struct{ windowCount, byteCount atomic.Int64 }

// getGuaranteedBytes returns the equal share of each window. It is positive.
func (m *windowMemory) getGuaranteedBytes() int64 {
	return max(min(totalGuaranteedBytes/max(m.windowCount.Load(), 1), maxGuaranteedBytes), 1)
}

// addBodyBytes takes a negative byteCount for a body that leaves memory.
func (w *window) addBodyBytes(byteCount int) {
	if w.byteCount += byteCount; !w.executor.stopped {
		w.executor.dispatcher.memory.byteCount.Add(int64(byteCount))
	}
}

// getByteLimit returns the size of its bodies at which w loads no further intent. It is positive.
func (w *window) getByteLimit() int {
	memory := &w.executor.dispatcher.memory
	availableBytes := maxSharedBytes - memory.byteCount.Load() + int64(w.byteCount)
	return int(min(max(availableBytes, memory.getGuaranteedBytes()), maxWindowBytes))
}

// releaseMemory is called once, when the executor stops.
func (w *window) releaseMemory() {
	memory := &w.executor.dispatcher.memory
	memory.windowCount.Add(-1)
	memory.byteCount.Add(-int64(w.byteCount))
}
