package storage

import (
	"sort"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

var (
	stepCompactLog      = probe.NewStep("storage.compact_log")
	stepForceStateFlush = probe.NewStep("storage.force_state_flush")
)

// AllowCompaction permits the Store to drop the entries up to index, which it
// does in a task of the raft loop when the node's log is full and the state is
// durable. The limit may be lowered. It is 0 after OpenGroup and after a Reset.
func (l *Log) AllowCompaction(index uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.compactionLimit = index
}

// Compact drops the entries up to index now, as far as the state is durable.
// They may be present again after a restart.
func (l *Log) Compact(index uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.compactPrefix(index)
}

func (l *Log) compactPrefix(index uint64) {
	_, checkpointIndex := l.state.getRetainedIndexes()
	index = min(index, l.state.GetDurableIndex(), checkpointIndex, l.getLastIndex(), l.retained.getReleasedIndex())
	if index <= l.base.Index {
		return
	}
	stepCompactLog.Record()
	count := int(index - l.base.Index)
	l.base = Position{Index: index, Term: l.slots[count-1].term}
	clear(l.slots[:count])
	l.slots, l.evictedCount = l.slots[count:], max(l.evictedCount-count, 0)
	l.checkpointPosition, l.staged = 0, l.staged[min(count, len(l.staged)):]
}

// evictEntries drops the cached entries that are synced and no longer in the log's tail.
func (l *Log) evictEntries() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	syncedEnd, tailBytes := l.store.wal.GetSyncedEnd(), uint64(l.store.limits.EntryCacheBytes)
	for ; l.evictedCount < len(l.slots) && l.slots[l.evictedCount].position+tailBytes < syncedEnd; l.evictedCount++ {
		l.slots[l.evictedCount].cached = nil
	}
}

// hasReleased reports whether replay needs none of the group's records below walPosition.
func (l *Log) hasReleased(walPosition uint64) bool {
	return !l.hasRecords || l.checkpointPosition >= walPosition && l.countSlotsBelow(walPosition) == 0
}

func (l *Log) countSlotsBelow(walPosition uint64) int {
	return sort.Search(len(l.slots), func(i int) bool { return l.slots[i].position >= walPosition })
}

// requestRelease starts to release the records below walPosition, and reports
// whether that is complete. excessBytes is how far the node's log is above its limit.
func (l *Log) requestRelease(walPosition, excessBytes uint64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case l.hasReleased(walPosition):
		return true
	case l.loop == nil:
		return l.releaseRecords(walPosition, excessBytes)
	case !l.isReleaseQueued:
		l.isReleaseQueued = true
		l.loop.Post(func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			if l.isReleaseQueued = false; l.releaseRecords(walPosition, excessBytes) {
				l.store.fileLoop.Post(l.store.trimLog)
			}
		})
	}
	return false
}

func (l *Log) releaseRecords(walPosition, excessBytes uint64) (isReleased bool) {
	limit := l.compactionLimit
	checkpointIndex, _ := l.state.getRetainedIndexes()
	if count := l.countSlotsBelow(walPosition); count > 0 {
		target := min(l.base.Index+uint64(count), limit, checkpointIndex)
		l.compactPrefix(target)
		awaitsCopy := l.retained.getReleasedIndex() < min(target, l.state.GetDurableIndex())
		if l.base.Index < target && (!awaitsCopy || l.state.GetDurableIndex() < target) && l.state.forceFlush() {
			stepForceStateFlush.Record()
		}
		if awaitsCopy {
			l.requestCopy(walPosition + excessBytes)
			return false
		}
	}
	if l.countSlotsBelow(walPosition) > 0 {
		// Entries that the state already has are usually released within seconds, which copies nothing.
		isBrieflyRetained := min(checkpointIndex, limit) < l.state.getCommittedMarker().applied.Index && excessBytes < uint64(l.store.limits.LogBytes)
		return !isBrieflyRetained && l.relocateEntries(excessBytes) && l.hasReleased(walPosition)
	}
	if l.checkpointPosition < walPosition {
		l.writeRecord(&storagepb.LogRecord{Base: storagepb.LogRecord_BASE_COMPACTED}, nil, 0)
	}
	return true
}
