package core

import "github.com/nivara-health/quorate/internal/library/prefetch"

// prefetchState overlaps the cache misses on what nearly every entry uses.
// Other partitions have run since the last entry, which may also have run on another processor.
func (m *Machine) prefetchState() {
	prefetch.LoadValue(m)
	prefetch.LoadValue(m.metadata)
	prefetch.LoadValue(m.ledger.GetTree())
	for _, outbox := range m.outboxes.States {
		prefetch.LoadValue(outbox)
	}
	prefetch.LoadValue(m.metadata.Archive)
	m.ledger.GetTree().PrefetchFrontier()
}
