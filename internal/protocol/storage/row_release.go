package storage

// Only a group's apply loop can free its rows, and it does so after each of its entries. But rows expire through the
// allocations of other groups. A group that is idle, or waits for a permit, must therefore free them too.
//
// A cache that shrinks at its usual pace is too slow for a burst: a table evicts nothing while its checkpoint waits, and
// each row that was read survives one eviction. So in a shortage, when the rows exceed what the process can afford,
// every group first writes its waiting checkpoint itself, and no row survives.

import "github.com/nivara-health/quorate/internal/library/yield"

// A shortage begins when the rows exceed their limit by 1/shortageDivisor of Limits.ReadCacheBytes.
const shortageDivisor = 16

// releaseCheckpoint ends the running checkpoint if it is written, and in a shortage writes it.
func (s *State) releaseCheckpoint() {
	if s.frozen != nil && s.store.rowBudget.HasShortage() {
		yield.RunWithoutYields(s.commitFrozen)
	}
	s.releaseFrozen()
}

// releaseWrittenRows may be called within an entry.
func (s *State) releaseWrittenRows() {
	if !s.rows.IsScanning() {
		s.releaseCheckpoint()
		s.rows.EvictRows()
	}
}

// GetRowBytes returns the memory of the row tables.
func (s *Store) GetRowBytes() int64 { return s.rowBudget.GetHeldBytes() }

// limitRowCache shrinks the cache so that GetRowBytes fits limitBytes, and the cache itself maxCleanBytes, but to no less
// than an eighth of Limits.ReadCacheBytes. The rows that wait for a checkpoint get at most a quarter of limitBytes, down to a quarter of Limits.NodeDirtyBytes.
func (s *Store) limitRowCache(limitBytes, maxCleanBytes int64) {
	maxDirtyBytes := int64(s.limits.NodeDirtyBytes)
	s.dirtyReductionBytes.Store(maxDirtyBytes - min(max(limitBytes/4, maxDirtyBytes/4), maxDirtyBytes))
	s.rowBudget.SetLimitBytes(min(limitBytes-s.countUnwrittenBytes(), maxCleanBytes))
	// The cache's minimum is no shortage, which would otherwise never end.
	affordableBytes := max(limitBytes, s.rowBudget.GetLimitBytes()+int64(s.getNodeDirtyBytes()))
	s.rowBudget.SetShortage(s.GetRowBytes() > affordableBytes+int64(s.limits.ReadCacheBytes/shortageDivisor))
}

// getNodeDirtyBytes returns what limitRowCache leaves of Limits.NodeDirtyBytes.
func (s *Store) getNodeDirtyBytes() int {
	return s.limits.NodeDirtyBytes - int(s.dirtyReductionBytes.Load())
}

func (s *Store) countUnwrittenBytes() int64 {
	return s.dirtyBytes.Load() + min(s.frozenBytes.Load(), int64(s.getNodeDirtyBytes()))
}

// IsRowBudgetExceeded reports whether groups hold rows that they could evict, beyond the node's budget.
func (s *Store) IsRowBudgetExceeded() bool {
	return s.GetRowBytes()-s.countUnwrittenBytes() > s.rowBudget.GetLimitBytes()
}

// EvictRowsOffline frees the expired rows of an offline state, which has no loop to do so while it is not used.
func (s *State) EvictRowsOffline() {
	s.releaseFrozen()
	s.segments.ReleaseMemory()
	for stepCount := s.rows.CountChunks(); s.rows.EvictRows() && stepCount > 0; {
		stepCount--
	}
}

// requestEvictions makes every open group evict rows and drop its flushed memtables, if either exceed their budget.
func (s *Store) requestEvictions() {
	shrinksMemtables := s.dirtyReductionBytes.Load() > 0 && s.segments.IsAboveHalfOfBudget()
	// No further chunk expires until this has changed.
	expiredBytes := s.rowBudget.GetAllocatedBytes() - s.rowBudget.GetLimitBytes()
	hasChanged := max(expiredBytes-s.evictedBytes, s.evictedBytes-expiredBytes) >= int64(s.limits.DirtyBytes)
	if (!hasChanged || !s.IsRowBudgetExceeded()) && !s.segments.IsFarAboveBudget() && !s.rowBudget.HasShortage() && !shrinksMemtables {
		return
	}
	s.evictedBytes = expiredBytes
	for _, g := range s.listGroups() {
		if state, a := g.state, g.state.getAttachment(); a != nil && !a.isEvictionQueued.Swap(true) {
			a.post(func() {
				a.isEvictionQueued.Store(false)
				state.releaseCheckpoint()
				if state.segments.ReleaseMemory(); shrinksMemtables && !state.isInEntry {
					state.segments.ShrinkMemtables()
					state.rows.RedoEntries()
				}
				state.evictInSteps(a, state.rows.CountChunks())
				state.writeRowsInShortage()
			})
		}
	}
}

// writeRowsInShortage begins the checkpoint of a group that has more than its part of the node's dirty rows, and may be idle.
func (s *State) writeRowsInShortage() {
	store := s.store
	if store.rowBudget.HasShortage() && s.frozen == nil && !s.isInEntry && s.reportDirtyBytes() >= store.getNodeDirtyBytes() &&
		s.countDirtyBytes() >= max(store.getNodeDirtyBytes()/len(store.listGroups()), 1) {
		s.beginCheckpoint()
	}
}
