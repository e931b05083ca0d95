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

// requestEvictions makes every group evict, if the rows of those that have not done so exceed the node's budget.
func (s *Store) requestEvictions() {
	// Dirty and frozen rows may exceed the budget. Without further allocations, no further chunk expires.
	unwrittenBytes := s.dirtyBytes.Load() + min(s.frozenBytes.Load(), int64(s.limits.NodeDirtyBytes))
	allocatedBytes := s.rowBudget.GetAllocatedBytes()
	if s.rowBudget.GetHeldBytes()-unwrittenBytes <= int64(s.limits.ReadCacheBytes) || allocatedBytes-s.evictedAllocationBytes < int64(s.limits.DirtyBytes) {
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
