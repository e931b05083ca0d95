package storage

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/yield"
	"github.com/nivara-health/quorate/internal/protocol/storage/rowtable"
	"github.com/nivara-health/quorate/internal/protocol/storage/segment"
)

// A table costs a file, its syncs and a sublevel whatever its size, and the groups of a node divide its load.
// So less than maxKeptDirtyBytes, about 5,000 claims for a restart to replay, stay for up to
// maxKeptIntervals more periods of Limits.DirtyInterval. Less than minKeptDirtyBytes would never fill a table.
const (
	minKeptDirtyBytes = 64 << 10
	maxKeptDirtyBytes = 2 << 20
	maxKeptIntervals  = 1
	// maxDirtyRanges range deletions cause a checkpoint, since reads search them linearly.
	maxDirtyRanges = 128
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
			s.evictInSteps(a, s.rows.CountChunks())
			applyLoop.PostAfter(interval, tick)
		}
	}
	// A random phase spreads the batches of a node's groups, and of a group's replicas, over the interval.
	a.post(func() {
		applyLoop.PostAfter(interval/2+time.Duration(applyLoop.GetRandom().Int64N(int64(interval))), tick)
	})
}

// evictInSteps frees the memory that other groups have taken from an idle one, in tasks that delay no request.
func (s *State) evictInSteps(a *attachment, maxStepCount int) {
	if s.rows.EvictRows() && maxStepCount > 1 {
		a.post(func() { s.evictInSteps(a, maxStepCount-1) })
	}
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
	if s.overlay.RollBack(); s.isInEntry {
		yield.RunWithoutYields(s.commitFrozen)
		s.segments.RestoreCheckpoint()
		s.stateMarker = s.frozenMarker
	} else {
		s.commitAll()
	}
	s.segments.ReleaseMemory()
	s.resetRows()
	s.deferredFlushes = nil
}

// resetRows discards the rows in memory, with the uncommitted entries, and the filter, which lacks their keys.
func (s *State) resetRows() {
	s.overlay.RollBack()
	s.setFrozen(nil)
	s.rows.Close()
	s.rows, s.isInEntry, s.hasUnfrozenWrites = rowtable.New(s.store.rowBudget, &s.filter), false, false
	s.filter.resetFilter(allKeys{})
	s.reportDirtyBytes()
	s.cancelParallelReads()
}

// FinishEntry marks the end of the writes of the entry at position. Writes
// reach the disk only up to such a mark, atomically with its position.
func (s *State) FinishEntry(position Position) {
	s.hasUnfrozenWrites = s.hasUnfrozenWrites || s.isInEntry
	s.applied, s.isInEntry = position, false
	s.segments.FinishEntry()
	s.rows.RedoEntries()
	s.releaseMemory()
	if s.isCheckpointDue() {
		s.commitInBackground()
	}
	s.charge.setUncommittedBytes(s.overlay.CountEntryBytes())
	s.runDeferredFlushes()
}

// releaseMemory ends a written checkpoint, evicts rows and replaces a full filter.
func (s *State) releaseMemory() {
	if s.releaseCheckpoint(); s.rows.IsEvictionDue() {
		s.rows.EvictRows()
	}
	s.filter.maintainFilter()
}

// isCheckpointDue also applies the node's limit, to the groups with at least the average of dirty bytes.
func (s *State) isCheckpointDue() bool {
	const reportsPerCheckpoint = 256
	limits, size := &s.store.limits, s.countDirtyBytes()
	// A checkpoint undoes and redoes the uncommitted entries, so it waits until it writes at least half as much.
	isAmortized := 2*size >= s.overlay.CountEntryBytes()
	if size >= limits.DirtyBytes && isAmortized || s.rows.CountDirtyRanges() >= maxDirtyRanges {
		return true
	}
	if size-s.reportedDirtyBytes <= limits.DirtyBytes/reportsPerCheckpoint {
		return false
	}
	return s.reportDirtyBytes() >= s.store.getNodeDirtyBytes() && size >= s.store.getNodeDirtyBytes()/len(s.store.listGroups()) && isAmortized
}

// countDirtyBytes returns the size of the committed writes that no checkpoint has.
func (s *State) countDirtyBytes() int { return s.rows.CountDirtyBytes() }

// reportDirtyBytes returns the dirty bytes of all the node's groups.
func (s *State) reportDirtyBytes() int {
	addedBytes := s.countDirtyBytes() - s.reportedDirtyBytes
	s.reportedDirtyBytes += addedBytes
	return int(s.store.dirtyBytes.Add(int64(addedBytes)))
}

func (s *State) runDeferredFlushes() {
	deferred := s.deferredFlushes
	s.deferredFlushes = nil
	for _, done := range deferred {
		s.Flush(done)
	}
}

func (s *State) hasUnfrozenEntries() bool {
	return s.hasUnfrozenWrites || s.countDirtyBytes() > 0 || s.stateMarker != s.frozenMarker || s.isSummaryUnwritten.Load()
}

func (s *State) writeOldRows() {
	s.releaseMemory()
	s.segments.ReleaseMemory()
	switch size := s.countDirtyBytes(); {
	case !s.hasUnfrozenEntries():
	case s.hasRecentSnapshot: // A degraded group takes one in each period, which would wait for this checkpoint.
	case s.isCommitLoopBehind(): // No limit requires this checkpoint yet.
	case size >= minKeptDirtyBytes && size < maxKeptDirtyBytes && s.keptIntervalCount < maxKeptIntervals:
		s.keptIntervalCount++
	case !s.isInEntry && s.frozen == nil:
		s.beginCheckpoint()
	}
	s.hasRecentSnapshot = false
}

// commitInBackground is beginCheckpoint, unless Limits.NodeDirtyBytes already wait for the commit loop.
func (s *State) commitInBackground() {
	if s.beginCheckpoint() && s.isCommitLoopBehind() {
		s.commitAll()
		s.rows.EvictRows()
	}
}

// beginCheckpoint sorts and writes the dirty rows off the apply loop.
func (s *State) beginCheckpoint() (hasBegun bool) {
	if hasBegun = s.freezeDirty(); hasBegun {
		s.store.commitLoop.Post(s.commitFrozen)
	}
	return hasBegun
}

// isCommitLoopBehind reports whether the running checkpoints of the other groups have Limits.NodeDirtyBytes.
func (s *State) isCommitLoopBehind() bool {
	otherBytes := s.store.frozenBytes.Load()
	if s.frozen != nil {
		otherBytes -= int64(s.frozen.rows.CountBytes())
	}
	return otherBytes >= int64(s.store.getNodeDirtyBytes())
}

// setFrozen replaces the running checkpoint, and its part of Store.frozenBytes. next may be nil.
func (s *State) setFrozen(next *checkpoint) {
	if s.frozen != nil {
		s.store.frozenBytes.Add(-int64(s.frozen.rows.CountBytes()))
	}
	if s.frozen = next; next != nil {
		s.store.frozenBytes.Add(int64(next.rows.CountBytes()))
	}
}

// commitAll returns once the engine has every finished entry.
func (s *State) commitAll() {
	if s.hasUnfrozenEntries() {
		s.freezeDirty()
	}
	yield.RunWithoutYields(s.commitFrozen)
	s.releaseFrozen()
}

// freezeDirty begins a checkpoint. It first writes the previous one itself, which slows the
// apply loop down to the speed of the engine, and fails if that has ended in a fault.
func (s *State) freezeDirty() (isFrozen bool) {
	yield.RunWithoutYields(s.commitFrozen)
	if s.releaseFrozen(); s.frozen != nil {
		return false
	}
	next := &checkpoint{marker: s.stateMarker, segments: s.segments.BeginCheckpoint()}
	next.rows = s.rows.BeginCheckpoint() // It includes what the segment store has just left to the rows.
	next.filter = s.filter.keyCoverage
	s.isSummaryUnwritten.Store(false)
	s.cancelParallelReads()
	s.setFrozen(next)
	s.frozenMarker, s.keptIntervalCount, s.hasUnfrozenWrites = s.stateMarker, 0, false
	s.reportDirtyBytes()
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.unwritten = next
	return true
}

// commitFrozen runs on the commit loop, or without yields on the apply loop.
func (s *State) commitFrozen() {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	defer s.captureSnapshots()
	frozen := s.unwritten
	if s.unwritten = nil; frozen == nil {
		return
	}
	stepCommitState.Record()
	if next, err := frozen.writeBatch(s.store, s.id, s.summary); err == nil {
		s.setCommittedSummary(next)
		frozen.isCommitted.Store(true)
	}
}

func (s *State) releaseFrozen() {
	if s.frozen != nil && s.frozen.isCommitted.Load() {
		s.setFrozen(nil)
		s.rows.FinishCheckpoint()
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

// forceFlush makes a checkpoint durable in the background, from any goroutine, unless its previous call
// is still at that. It is the running checkpoint if there is one, so the caller may have to repeat the call.
func (s *State) forceFlush() (isStarted bool) {
	a := s.getAttachment()
	if a == nil || a.isFlushForced.Swap(true) {
		return false
	}
	a.post(func() {
		if s.releaseFrozen(); s.frozen == nil && !s.isInEntry && s.hasUnfrozenEntries() {
			s.commitInBackground()
		}
		if s.isInEntry && s.frozen == nil && !s.hasUnflushedBatch() { // The replica has halted within an entry.
			a.isFlushForced.Store(false)
			return
		}
		// It follows the task that writes the checkpoint.
		s.store.commitLoop.Post(func() { s.store.requestFlush(func() { a.isFlushForced.Store(false) }) })
	})
	return true
}

func (s *State) getCommittedMarker() stateMarker {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.committed.stateMarker
}

// takeUnflushed returns what the next flush of the engine makes durable.
func (s *State) takeUnflushed() (storedMarker, []*segment.Checkpoint) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	checkpoints := s.unflushedCheckpoints
	s.unflushedCheckpoints = nil
	return s.committed, checkpoints
}

// setCommittedSummary requires commitMutex.
func (s *State) setCommittedSummary(next summary) {
	s.summary = next
	s.publishConfirmed()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unflushedCheckpoints = append(s.unflushedCheckpoints, next.segments)
	s.committed = next.getStoredMarker()
	s.durableIndex.Store(min(s.durableIndex.Load(), next.marker.applied.Index))
}

func (s *State) hasUnflushedBatch() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.committed != s.durable || len(s.unflushedCheckpoints) > 0
}

// setDurableMarker ignores a generation that was replaced during the flush.
func (s *State) setDurableMarker(marker storedMarker) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if marker.generation == s.committed.generation {
		s.durable = marker
		s.durableIndex.Store(marker.applied.Index)
	}
}
