package partition

import (
	"sync/atomic"
)

// archiveBacklog tracks the part of the ledger that waits for the archive.
type archiveBacklog struct {
	partition *Partition
	// Any goroutine may read these.
	byteCount      atomic.Uint64
	sinceUnixNanos atomic.Int64
}

// GetArchiveBacklog returns the size of the ledger that is not archived, and the
// time of its oldest entry, which is 0 if nothing waits. It is safe for concurrent use.
func (p *Partition) GetArchiveBacklog() (byteCount uint64, sinceUnixNanos int64) {
	return p.archiveBacklog.byteCount.Load(), p.archiveBacklog.sinceUnixNanos.Load()
}

// updateArchive follows each entry, and runs periodically.
func (b *archiveBacklog) updateArchive() {
	p := b.partition
	if p.machine == nil {
		return
	}
	state, sinceUnixNanos := p.machine.GetLedger().GetArchiveState(), int64(0)
	if state.HasBacklog() {
		sinceUnixNanos = state.BacklogSinceUnixNanos
	}
	b.byteCount.Store(state.BacklogBytes)
	b.sinceUnixNanos.Store(sinceUnixNanos)
	if p.leader != nil {
		p.leader.archiver.Advance(p.leader.released.Position.Index)
	}
}

func (b *archiveBacklog) isFull() bool {
	p := b.partition
	state := p.machine.GetLedger().GetArchiveState()
	return p.config.Archive != nil && state.HasBacklog() && state.BacklogBytes >= p.config.Archive.MaxBacklogBytes
}
