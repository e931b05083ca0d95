package partition

import (
	"sync/atomic"
)

// archiveGauges may be read from any goroutine.
type archiveGauges struct {
	backlogBytes          atomic.Uint64
	backlogSinceUnixNanos atomic.Int64
}

// GetArchiveBacklog returns the size of the ledger that is not archived, and the
// time of its oldest entry, which is 0 if nothing waits. It is safe for concurrent use.
func (p *Partition) GetArchiveBacklog() (byteCount uint64, sinceUnixNanos int64) {
	return p.archiveGauges.backlogBytes.Load(), p.archiveGauges.backlogSinceUnixNanos.Load()
}

// updateArchive follows each entry, and runs periodically.
func (p *Partition) updateArchive() {
	if p.machine == nil {
		return
	}
	state, sinceUnixNanos := p.machine.GetLedger().GetArchiveState(), int64(0)
	if state.HasBacklog() {
		sinceUnixNanos = state.BacklogSinceUnixNanos
	}
	p.archiveGauges.backlogBytes.Store(state.BacklogBytes)
	p.archiveGauges.backlogSinceUnixNanos.Store(sinceUnixNanos)
	if p.leader != nil {
		p.leader.archiver.Advance(p.leader.released.Position.Index)
	}
}

func (p *Partition) isArchiveBacklogFull() bool {
	state := p.machine.GetLedger().GetArchiveState()
	return p.config.Archive != nil && state.HasBacklog() && state.BacklogBytes >= p.config.Archive.MaxBacklogBytes
}
