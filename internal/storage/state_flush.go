package storage

import (
	"time"

	"github.com/nivara-health/quorate/internal/loop"
	"github.com/nivara-health/quorate/internal/probe"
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
	// The offset spreads the batches of the groups over the interval.
	const offsetCount = 16
	applyLoop.PostAfter(interval+interval*time.Duration(s.id%offsetCount)/offsetCount, tick)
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
	if s.isInEntry {
		s.dirty, s.stateMarker, s.isInEntry = newWriteBuffer(), s.frozenMarker, false
	}
	s.commitAll()
	s.cache.dropRows()
	s.spare, s.deferredFlushes = nil, nil
}

// FinishEntry marks the end of the writes of the entry at position. Writes
// reach the disk only up to such a mark, atomically with its position.
func (s *State) FinishEntry(position Position) {
	s.applied, s.isInEntry = position, false
	s.filter.adoptLoadedKeys()
	s.releaseFrozen()
	s.cache.settleBudget()
	if s.dirty.size >= s.store.limits.DirtyBytes || len(s.dirty.ranges) >= maxDirtyRanges {
		s.commitInBackground()
	}
	s.runDeferredFlushes()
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
	s.filter.adoptLoadedKeys()
	s.releaseFrozen()
	s.cache.settleBudget()
	switch {
	case !s.hasUnfrozenEntries():
		// An idle group keeps no buffer memory.
		if s.spare = nil; cap(s.dirty.rows) > 0 {
			s.dirty = newWriteBuffer()
		}
	case !s.isInEntry && s.frozen == nil:
		s.commitInBackground()
	}
}

// commitInBackground sorts and writes the dirty rows off the apply loop.
func (s *State) commitInBackground() {
	s.freezeDirty()
	s.store.commitLoop.Post(s.commitFrozen)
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
	s.dirty.marker, s.frozenMarker = s.stateMarker, s.stateMarker
	s.frozen, s.dirty, s.spare = s.dirty, s.spare, nil
	if s.dirty == nil {
		s.dirty = newWriteBuffer()
	}
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	s.uncommitted = s.frozen
}

// commitFrozen runs on the apply loop or the commit loop.
func (s *State) commitFrozen() {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	buffer := s.uncommitted
	if s.uncommitted = nil; buffer == nil {
		return
	}
	stepCommitState.Record()
	batch, prefix := s.store.engine.NewSortedBatch(buffer.size), newStatePrefix(s.id, buffer.marker.generation)
	buffer.addRangesToBatch(batch, prefix)
	buffer.marker.addToBatch(batch, s.id)
	buffer.addRowsToBatch(batch, prefix)
	if s.store.commitBatch(batch) == nil {
		s.setCommittedMarker(buffer.marker)
		buffer.isCommitted.Store(true)
	}
}

func (s *State) releaseFrozen() {
	if s.frozen != nil && s.frozen.isCommitted.Load() {
		s.frozen.reset()
		s.frozen, s.spare = nil, s.frozen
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

func (s *State) setCommittedMarker(marker stateMarker) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.committed = marker
	s.durableIndex.Store(min(s.durableIndex.Load(), marker.applied.Index))
}

func (s *State) hasUnflushedBatch() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.committed != s.durable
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
