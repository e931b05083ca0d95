package partition

import (
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

// archiveGauges may be read from any goroutine.
type archiveGauges struct {
	backlogBytes          atomic.Uint64
	backlogSinceUnixNanos atomic.Int64
	frontierLagNanos      atomic.Int64
	isStalled             atomic.Bool
}

// GetArchiveBacklog returns the size of the ledger that is not archived, and the
// time of its oldest entry, which is 0 if nothing waits. It is safe for concurrent use.
func (p *Partition) GetArchiveBacklog() (byteCount uint64, sinceUnixNanos int64) {
	return p.archiveGauges.backlogBytes.Load(), p.archiveGauges.backlogSinceUnixNanos.Load()
}

// GetFrontierLag returns how long a leader's oldest unstable entry has been released, or 0. It is safe for concurrent use.
func (p *Partition) GetFrontierLag() time.Duration {
	return time.Duration(p.archiveGauges.frontierLagNanos.Load())
}

// IsArchiveStalled reports whether this replica would hold up payouts as a leader, because
// its write of a segment has exceeded checkpoint.StallTimeout. It is safe for concurrent use.
func (p *Partition) IsArchiveStalled() bool { return p.archiveGauges.isStalled.Load() }

// replaceArchiver begins a term of leadership or, with a nil propose, another state or epoch.
func (p *Partition) replaceArchiver(propose func(*corepb.Item)) {
	p.archiveGauges.isStalled.Store(false)
	p.archiver = checkpoint.NewArchiver(checkpoint.ArchiverConfig{
		Archive: p.config.Archive, Frontier: p.config.Frontier, Cluster: p.config.Cluster, Loop: p.loop, CheckRead: p.checkRead,
		Propose: propose, Logger: p.config.Logger.With("partition", p.config.ID),
	})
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
	p.archiveGauges.isStalled.Store(p.outputs.committed.Archive.HasOutputCommit && (p.archiver.IsStalled() || p.isComparisonStalled()))
	p.archiver.PublishMarked(&p.outputs.committed)
	switch {
	case !p.mayArchiveEpoch():
	case p.leader != nil:
		p.archiver.AdvanceAsLeader(p.machine)
	case p.isLeaderless():
		p.archiver.AdvanceWithoutLeader(p.getTailMachine())
	default:
		p.archiver.AdvanceAsFollower()
	}
}

func (p *Partition) isArchiveBacklogFull() bool {
	state := p.machine.GetLedger().GetArchiveState()
	return p.config.Archive != nil && state.HasBacklog() && state.BacklogBytes >= p.config.Archive.MaxBacklogBytes
}
