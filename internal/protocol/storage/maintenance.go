package storage

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/segment"
)

// maintenanceInterval is the period at which the log's size is checked and its tail confirmed.
const maintenanceInterval = 100 * time.Millisecond

var stepRemoveSegment = probe.NewStep("storage.remove_segment")

func (s *Store) startMaintenance() {
	loop.PostEvery(s.fileLoop, maintenanceInterval, func() {
		if s.Err() == nil {
			s.wal.ConfirmTail()
			s.trimLog()
			s.maintainRetainedLogs()
			s.divideCaches()
			s.requestEvictions()
			for _, g := range s.listGroups() {
				g.log.evictEntries()
			}
		}
	})
	loop.PostEvery(s.flushLoop, s.limits.FlushInterval, func() {
		for _, g := range s.listGroups() {
			if g.state.hasUnflushedBatch() {
				s.requestFlush(nil)
				return
			}
		}
	})
}

// trimLog removes the oldest segments while the log is above its limit. A
// group that still needs one is asked to release it, and then calls trimLog again.
func (s *Store) trimLog() {
	for {
		size, oldestEnd := s.wal.GetExtent()
		if size <= uint64(s.limits.LogBytes) || oldestEnd == 0 {
			return
		}
		isReleased := true
		for _, g := range s.listGroups() {
			isReleased = g.log.requestRelease(oldestEnd, size-uint64(s.limits.LogBytes)) && isReleased
		}
		if !isReleased {
			return
		}
		stepRemoveSegment.Record()
		s.wal.RemoveOldestSegment()
	}
}

// requestFlush makes every committed batch durable, and then runs done, if not nil, on flushLoop.
func (s *Store) requestFlush(done func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if done != nil {
		s.flushWaiters = append(s.flushWaiters, done)
	}
	if !s.isFlushQueued {
		s.isFlushQueued = true
		s.flushLoop.Post(func() { s.options.Disk.RunSync(s.flushLoop, s.flushEngine) })
	}
}

func (s *Store) flushEngine() {
	s.mutex.Lock()
	groups, waiters := s.groups, s.flushWaiters
	s.flushWaiters, s.isFlushQueued = nil, false
	s.mutex.Unlock()

	markers, checkpoints := make([]storedMarker, len(groups)), make([][]*segment.Checkpoint, len(groups))
	for index, g := range groups {
		markers[index], checkpoints[index] = g.state.takeUnflushed()
	}
	if s.Err() != nil || s.recordFault(s.engine.Flush()) != nil {
		return
	}
	for index, g := range groups {
		g.state.setDurableMarker(markers[index])
		for _, checkpoint := range checkpoints[index] {
			checkpoint.MarkDurable()
		}
	}
	for _, waiter := range waiters {
		waiter()
	}
}
