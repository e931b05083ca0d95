// Package archiving decides when a replica writes segments: as a leader, as a follower, or while its group has no leader.
package archiving

import (
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/coldstart"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

// Config holds the dependencies of a Driver.
type Config struct {
	*view.Replica
	ColdStart *coldstart.Check
	Loader    execution.Loader
	// The rest is described in partition.Config.
	Frontier        *checkpoint.Frontier
	GetLeader       func(group.ID) group.NodeID
	ListReplicas    func(group.ID) []group.NodeID
	ReadLog         func(firstIndex, lastIndex uint64, done func([]group.Entry))
	NewScratchStore func() kv.Store
}

// Driver owns the Archiver of a replica.
type Driver struct {
	Config
	// Archiver is replaced with each term of leadership, state and epoch.
	Archiver   *checkpoint.Archiver
	leaderless leaderlessState

	// The rest may be read from any goroutine.
	backlogBytes          atomic.Uint64
	backlogSinceUnixNanos atomic.Int64
	frontierLagNanos      atomic.Int64
	waitNanos             atomic.Int64
}

// NewDriver returns the driver of a replica without a machine.
func NewDriver(config Config) *Driver {
	d := &Driver{Config: config}
	d.ReplaceArchiver(nil)
	return d
}

// Reset follows the loss of the machine.
func (d *Driver) Reset() {
	d.leaderless = leaderlessState{startTime: d.Loop.GetElapsed()}
	d.ReplaceArchiver(nil)
}

// SetFrontierLag sets the result of GetFrontierLag.
func (d *Driver) SetFrontierLag(lag time.Duration) { d.frontierLagNanos.Store(int64(lag)) }

// GetArchiveBacklog returns the size of the ledger that is not archived, and the
// time of its oldest entry, which is 0 if nothing waits. It is safe for concurrent use.
func (d *Driver) GetArchiveBacklog() (byteCount uint64, sinceUnixNanos int64) {
	return d.backlogBytes.Load(), d.backlogSinceUnixNanos.Load()
}

// GetFrontierLag returns how long a leader's oldest unstable entry has been released, or 0. It is safe for concurrent use.
func (d *Driver) GetFrontierLag() time.Duration {
	return time.Duration(d.frontierLagNanos.Load())
}

// IsArchiveStalled reports whether this replica would hold up payouts as a leader, because
// its write of a segment has exceeded checkpoint.StallTimeout. It is safe for concurrent use.
func (d *Driver) IsArchiveStalled() bool { return d.GetArchiveWait() >= checkpoint.StallTimeout }

// GetArchiveWait returns how long that write, or the comparison of a cold start, has lasted. It is safe for concurrent use.
func (d *Driver) GetArchiveWait() time.Duration { return time.Duration(d.waitNanos.Load()) }

// ReplaceArchiver begins a term of leadership or, with a nil propose, another state or epoch.
func (d *Driver) ReplaceArchiver(propose func(*corepb.Item)) {
	d.waitNanos.Store(0)
	d.Archiver = checkpoint.NewArchiver(checkpoint.ArchiverConfig{
		Archive: d.Archive, Frontier: d.Frontier, Cluster: d.Cluster, Loop: d.Loop, CheckRead: d.CheckRead,
		Advance: d.UpdateArchive, Propose: propose, Logger: d.Logger.With("partition", d.ID),
	})
}

// RefuseSegmentRequest answers a leader of the fifth release, which then writes the segment itself without waiting for its timeout.
func (d *Driver) RefuseSegmentRequest(from group.NodeID, request *corepb.SegmentRequest) {
	d.SendPeerMessage(from, d.ID, &corepb.PeerMessage{SegmentReply: &corepb.SegmentReply{Epoch: request.Epoch, Mark: request.Mark}})
}

// UpdateArchive follows each entry, and runs periodically.
func (d *Driver) UpdateArchive() {
	if d.GetMachine() == nil {
		return
	}
	state, sinceUnixNanos := d.GetMachine().GetLedger().GetArchiveState(), int64(0)
	if state.HasBacklog() {
		sinceUnixNanos = state.BacklogSinceUnixNanos
	}
	d.backlogBytes.Store(state.BacklogBytes)
	d.backlogSinceUnixNanos.Store(sinceUnixNanos)
	wait := d.ColdStart.GetComparisonDuration()
	if d.Committed.Archive.HasOutputCommit {
		wait = max(wait, d.Archiver.GetWriteDuration())
	}
	d.waitNanos.Store(int64(wait))
	d.Archiver.PublishMarked(d.Committed)
	switch {
	case !d.ColdStart.MayArchiveEpoch():
	case d.IsLeading():
		d.Archiver.AdvanceAsLeader(d.GetMachine())
	case d.isLeaderless():
		d.Archiver.AdvanceWithoutLeader(d.getTailMachine())
	default:
		d.Archiver.AdvanceAsFollower(d.GetMachine())
	}
}
