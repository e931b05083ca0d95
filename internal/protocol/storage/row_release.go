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

// IsRowBudgetExceeded reports whether groups hold rows that they could evict, beyond the node's budget.
func (s *Store) IsRowBudgetExceeded() bool {
	unwrittenBytes := s.dirtyBytes.Load() + min(s.frozenBytes.Load(), int64(s.limits.NodeDirtyBytes))
	return s.rowBudget.GetHeldBytes()-unwrittenBytes > s.rowBudget.GetLimitBytes()
}

// EvictRowsOffline frees the expired rows of an offline state, which has no loop to do so while it is not used.
func (s *State) EvictRowsOffline() {
	s.releaseFrozen()
	for stepCount := s.rows.CountChunks(); s.rows.EvictRows() && stepCount > 0; {
		stepCount--
	}
}

// requestEvictions makes every open group evict. Without further allocations, no further chunk expires.
func (s *Store) requestEvictions() {
	allocatedBytes := s.rowBudget.GetAllocatedBytes()
	if !s.IsRowBudgetExceeded() || allocatedBytes-s.evictedAllocationBytes < int64(s.limits.DirtyBytes) {
		return
	}
	s.evictedAllocationBytes = allocatedBytes
	for _, g := range s.listGroups() {
		if state, a := g.state, g.state.getAttachment(); a != nil && !a.isEvictionQueued.Swap(true) {
			a.post(func() {
				a.isEvictionQueued.Store(false)
				state.releaseFrozen()
				state.evictInSteps(a, state.rows.CountChunks())
			})
		}
	}
}
