package storage

// Only a group's apply loop can free its rows, and it does so after each of its entries. But rows expire through the
// allocations of other groups. A group that is idle, or waits for a permit, must therefore free them too.

// releaseWrittenRows may be called within an entry.
func (s *State) releaseWrittenRows() {
	if !s.rows.IsScanning() {
		s.releaseFrozen()
		s.rows.EvictRows()
	}
}

// GetRowBytes returns the memory of the row tables.
func (s *Store) GetRowBytes() int64 { return s.rowBudget.GetHeldBytes() }

// LimitRowCache shrinks the cache so that GetRowBytes fits limitBytes, to no less than a quarter of Limits.ReadCacheBytes, or restores it.
func (s *Store) LimitRowCache(limitBytes int64) {
	s.rowBudget.SetLimitBytes(limitBytes - s.countUnwrittenBytes())
}

func (s *Store) countUnwrittenBytes() int64 {
	return s.dirtyBytes.Load() + min(s.frozenBytes.Load(), int64(s.limits.NodeDirtyBytes))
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
	// No further chunk expires until this has changed.
	expiredBytes := s.rowBudget.GetAllocatedBytes() - s.rowBudget.GetLimitBytes()
	hasChanged := max(expiredBytes-s.evictedBytes, s.evictedBytes-expiredBytes) >= int64(s.limits.DirtyBytes)
	if (!hasChanged || !s.IsRowBudgetExceeded()) && !s.segments.IsFarAboveBudget() {
		return
	}
	s.evictedBytes = expiredBytes
	for _, g := range s.listGroups() {
		if state, a := g.state, g.state.getAttachment(); a != nil && !a.isEvictionQueued.Swap(true) {
			a.post(func() {
				a.isEvictionQueued.Store(false)
				state.releaseFrozen()
				state.segments.ReleaseMemory()
				state.evictInSteps(a, state.rows.CountChunks())
			})
		}
	}
}
