package storage

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/library/probe"
)

// A table costs a file, its syncs and a sublevel whatever its size, and the groups of a node divide its load.
// So a buffer of less than maxKeptDirtyBytes, about 2,000 claims for a restart to replay, stays for up to
// maxKeptIntervals more periods of Limits.DirtyInterval. One below minKeptDirtyBytes would never fill a table.
const (
	minKeptDirtyBytes = 64 << 10
	maxKeptDirtyBytes = 3 << 20
	maxKeptIntervals  = 3
)

var stepCommitState = probe.NewStep("storage.commit_state")

func (s *State) attach(applyLoop loop.Loop) {
	a := &attachment{loop: applyLoop}
	s.mutex.Lock()
	s.attachment = a
	s.mutex.Unlock()

	interval := s.store.limits.DirtyInterval
	var tick func()
	tick = func() {
		if !a.isClosed.Load() {
			s.writeOldRows()
			applyLoop.PostAfter(interval, tick)
		}
	}
	// A random phase spreads the batches of a node's groups, and of a group's replicas, over the interval.
	a.post(func() {
		applyLoop.PostAfter(interval/2+time.Duration(applyLoop.GetRandom().Int64N(int64(interval))), tick)
	})
}

func (s *State) getAttachment() *attachment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.attachment
}

// Close writes the finished entries and detaches the State from its loop. In
// the middle of an entry it instead returns to the last batch that it wrote.
func (s *State) Close() {
	s.mutex.Lock()
	a := s.attachment
	s.attachment = nil
	s.mutex.Unlock()
	if a == nil {
		return
	}
	a.isClosed.Store(true)
	if s.segments.RollBack(); s.isInEntry {
		s.segments.RestoreCheckpoint()
		s.dirty, s.stateMarker, s.isInEntry = newWriteBuffer(), s.frozenMarker, false
	}
	s.commitAll()
	s.segments.ReleaseMemory()
	s.reportDirtyBytes()
	s.cache.dropRows()
	s.cancelParallelReads()
	s.spare, s.deferredFlushes, s.overlay = nil, nil, Overlay{state: s}
	s.charge.releaseAll()
}

// resetRows discards what memory holds of a generation that was replaced.
func (s *State) resetRows() {
	s.setFrozen(nil)
	s.dirty, s.isInEntry, s.emptyEngineRanges = newWriteBuffer(), false, emptyRanges{}
	s.reportDirtyBytes()
	s.cache.dropRows()
	s.cancelParallelReads()
}

// FinishEntry marks the end of the writes of the entry at position. Writes
// reach the disk only up to such a mark, atomically with its position.
func (s *State) FinishEntry(position Position) {
	s.applied, s.isInEntry = position, false
	s.segments.FinishEntry()
	s.releaseMemory()
	if s.isDirtyBufferFull() {
		s.commitInBackground()
	}
	if len(s.overlay.layers) == 0 {
		s.charge.releaseAll()
	}
	s.runDeferredFlushes()
}

// releaseMemory drops a replaced filter, a committed buffer and expired cache chunks.
func (s *State) releaseMemory() {
	s.adoptLoadedFilter()
	s.filter.shrinkFilter(s.store)
	s.releaseFrozen()
	s.cache.evictExpiredChunks()
}

// isDirtyBufferFull also applies the node's limit, to the buffers of at least average size.
func (s *State) isDirtyBufferFull() bool {
	const reportsPerBuffer = 256
	limits, size := &s.store.limits, s.dirty.size
	if size >= limits.DirtyBytes || len(s.dirty.ranges) >= maxDirtyRanges {
		return true
	}
	if size-s.reportedDirtyBytes <= limits.DirtyBytes/reportsPerBuffer {
		return false
	}
	return s.reportDirtyBytes() >= limits.NodeDirtyBytes && size >= limits.NodeDirtyBytes/len(s.store.listGroups())
}

// reportDirtyBytes returns the size of all the node's dirty buffers.
func (s *State) reportDirtyBytes() int {
	addedBytes := s.dirty.size - s.reportedDirtyBytes
	s.reportedDirtyBytes = s.dirty.size
	return int(s.store.dirtyBytes.Add(int64(addedBytes)))
}

func (s *State) runDeferredFlushes() {
	deferred := s.deferredFlushes
	s.deferredFlushes = nil
	for _, done := range deferred {
		s.Flush(done)
	}
}

func (s *State) hasUnfrozenEntries() bool { return s.dirty.size > 0 || s.stateMarker != s.frozenMarker }

func (s *State) writeOldRows() {
	s.releaseMemory()
	s.segments.ReleaseMemory()
	switch {
	case !s.hasUnfrozenEntries():
		// An idle group keeps no buffer memory.
		if s.spare = nil; len(s.dirty.table) > minTableSlots {
			s.dirty = newWriteBuffer()
		}
	case s.dirty.size >= minKeptDirtyBytes && s.dirty.size < maxKeptDirtyBytes && s.keptIntervalCount < maxKeptIntervals:
		s.keptIntervalCount++
	case !s.isInEntry && s.frozen == nil:
		s.commitInBackground()
	}
}

// commitInBackground sorts and writes the dirty rows off the apply loop, unless Limits.NodeDirtyBytes already wait there.
func (s *State) commitInBackground() {
	s.freezeDirty()
	isCommitLoopBehind := s.store.frozenBytes.Load()-int64(s.frozen.size) >= int64(s.store.limits.NodeDirtyBytes)
	s.store.commitLoop.Post(s.commitFrozen)
	if s.filter.needsLoad() {
		s.replaceFullFilter()
	}
	if isCommitLoopBehind {
		s.commitAll()
	}
}

// setFrozen replaces the frozen buffer, and its part of Store.frozenBytes. buffer may be nil.
func (s *State) setFrozen(buffer *writeBuffer) {
	if s.frozen != nil {
		s.store.frozenBytes.Add(-int64(s.frozen.size))
	}
	if s.frozen = buffer; buffer != nil {
		s.store.frozenBytes.Add(int64(buffer.size))
	}
}

// commitAll returns once the engine has every finished entry.
func (s *State) commitAll() {
	if s.hasUnfrozenEntries() {
		s.freezeDirty()
	}
	s.commitFrozen()
	s.releaseFrozen()
}

// freezeDirty first commits the previous frozen buffer itself, which slows
// the apply loop down to the speed of the engine.
func (s *State) freezeDirty() {
	s.commitFrozen()
	s.releaseFrozen()
	s.cancelParallelReads()
	s.dirty.marker, s.frozenMarker = s.stateMarker, s.stateMarker
	for _, store := range s.classes.stores {
		s.dirty.classCheckpoints = append(s.dirty.classCheckpoints, store.BeginCheckpoint())
	}
	s.setFrozen(s.dirty)
	s.dirty, s.spare, s.keptIntervalCount = s.spare, nil, 0
	if s.dirty == nil {
		s.dirty = newWriteBuffer()
	}
	s.reportDirtyBytes()
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.uncommitted = s.frozen
}

// commitFrozen runs on the apply loop or the commit loop.
func (s *State) commitFrozen() {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	defer s.captureSnapshots()
	buffer := s.uncommitted
	if s.uncommitted = nil; buffer == nil {
		return
	}
	stepCommitState.Record()
	batch, prefix := s.store.engine.NewSortedBatch(buffer.size), newStatePrefix(s.id, buffer.marker.generation)
	buffer.addRangesToBatch(batch, prefix)
	buffer.marker.addToBatch(batch, s.id, s.writeSegmentFiles(buffer.classCheckpoints))
	buffer.addRowsToBatch(batch, prefix)
	if s.store.commitBatch(batch) == nil {
		s.setCommittedMarker(buffer.marker, buffer.classCheckpoints...)
		buffer.isCommitted.Store(true)
	}
}

func (s *State) releaseFrozen() {
	if s.frozen != nil && s.frozen.isCommitted.Load() {
		s.spare, s.emptyEngineRanges = s.frozen, emptyRanges{}
		s.setFrozen(nil)
		s.spare.reset()
	}
}

// Flush makes the finished entries durable, and then runs done, if not nil, on
// the apply loop. In the middle of an entry it waits for FinishEntry.
func (s *State) Flush(done func()) {
	if s.isInEntry {
		s.deferredFlushes = append(s.deferredFlushes, done)
		return
	}
	s.commitAll()
	a := s.getAttachment()
	if done == nil || a == nil {
		s.store.requestFlush(nil)
		return
	}
	s.store.requestFlush(func() { a.post(done) })
}

// forceFlush starts a Flush from any goroutine, unless its previous one is still running.
func (s *State) forceFlush() (isStarted bool) {
	a := s.getAttachment()
	if a == nil || a.isFlushForced.Swap(true) {
		return false
	}
	a.post(func() { s.Flush(func() { a.isFlushForced.Store(false) }) })
	return true
}

func (s *State) getCommittedMarker() stateMarker {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.committed
}

// takeUnflushed returns what the next flush of the engine makes durable.
func (s *State) takeUnflushed() (stateMarker, []classCheckpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	checkpoints := s.unflushedCheckpoints
	s.unflushedCheckpoints = nil
	return s.committed, checkpoints
}

func (s *State) setCommittedMarker(marker stateMarker, checkpoints ...classCheckpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unflushedCheckpoints = append(s.unflushedCheckpoints, checkpoints...)
	s.committed = marker
	s.durableIndex.Store(min(s.durableIndex.Load(), marker.applied.Index))
}

func (s *State) hasUnflushedBatch() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.committed != s.durable || len(s.unflushedCheckpoints) > 0
}

// setDurableMarker ignores a generation that was replaced during the flush.
func (s *State) setDurableMarker(marker stateMarker) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if marker.generation == s.committed.generation {
		s.durable = marker
		s.durableIndex.Store(marker.applied.Index)
	}
}
