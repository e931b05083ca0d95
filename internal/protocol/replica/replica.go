// Package replica runs one Raft replica of a group: replication, elections,
// reads, snapshots and recovery. docs/internals/recovery.md describes the protocol.
//
// A replica uses two loops. The raft loop owns the log and all protocol state.
// The apply loop owns the state and the application (see applier).
//
// A disk cannot show that it is old, so terms and votes are never stored on it. A
// start ends in a rejoin or a cold start under a new Raft ID, unless the restart
// marker proves that the disk is the one that the previous process left.
package replica

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/replica/election"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/recovery"
	"github.com/nivara-health/quorate/internal/protocol/replica/snapshot"
	"github.com/nivara-health/quorate/internal/protocol/roundtrip"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/tick"
)

const tickPeriod = health.TickPeriod

// Config holds a replica's identity and dependencies.
type Config struct {
	Group  group.ID
	NodeID group.NodeID
	// Nodes are the machines with which the group was created; empty if this node does not know them.
	Nodes []group.NodeID
	// Target and VoteRules are the initial arguments of SetTarget. A nil Target selects Nodes.
	Target    []group.NodeID
	VoteRules membership.VoteRules
	// Create makes an empty replica a founding member of a new group. It must be
	// true only until OnCreated is called for the first time in the node's life.
	Create bool
	// GetAbsenceCount, unless it is nil, counts the times that the memory of this process may have been reverted.
	GetAbsenceCount func() uint64

	// RaftLoop and ApplyLoop are the loops that Log and State were opened with.
	RaftLoop  loop.Loop
	ApplyLoop loop.Loop
	// Ticker is shared by the replicas of a node, and sends through Network. If it is nil, nothing waits for a tick.
	Ticker *tick.Ticker
	// RoundTrips is shared too. If it is nil, all peers are near.
	RoundTrips *roundtrip.Table
	// GetProtocolVersion returns the cluster's version. If it is nil, that is the newest.
	GetProtocolVersion func() uint32
	// SnapshotLoop reads and writes the replica's snapshots, which would delay commits on RaftLoop.
	SnapshotLoop loop.Loop
	// DigestLoop hashes states. The replicas of a node share it, so that hashing takes at most one core.
	DigestLoop loop.Loop
	Network    network.Network
	Log        *storage.Log
	State      *storage.State
	Logger     *slog.Logger
	// SnapshotChunkBytes is the size of a message of a snapshot or of a log stream; 0 selects the default.
	SnapshotChunkBytes int
	// UploadLimit is shared by the replicas of a node; nil is no limit.
	UploadLimit *snapshot.UploadLimit
	// Throttle is also shared; nil is no limit.
	Throttle *Throttle
	// ReplayMonitor is also shared; with nil, no replica considers the others.
	ReplayMonitor *ReplayMonitor
	// UncommittedBytes is also shared, and sums the uncommitted entries of the node's leaders. It may be nil.
	UncommittedBytes *TickSum

	// ReadTrustedClock returns the wall clock and whether the node trusts it. It
	// must be safe for concurrent use. If it is nil, the loop's clock is trusted.
	ReadTrustedClock func() (unixNanos int64, trusted bool)

	// The callbacks are optional, run on either loop, and must not block.

	// OnCreated is called if Create is true, once the replica's initial state is durable.
	OnCreated func()
	// OnStatus is called after each change of GetStatus, and ahead of it while the apply loop is stalled.
	OnStatus func(group.Status)
	// OnFault is called once if the application or the storage fails. The replica has then stopped.
	OnFault func(error)
}

// Phase is a replica's stage of recovery.
type Phase string

// The phases of a replica.
const (
	// PhaseRecovering asks to rejoin and polls for a cold start.
	PhaseRecovering Phase = "recovering"
	// PhaseFrozen has promised a cold-start ballot and keeps its log unchanged.
	PhaseFrozen Phase = "frozen"
	// PhaseMember takes part in Raft.
	PhaseMember Phase = "member"
	// PhaseRetired is not assigned to the group and has no data. It only answers polls.
	PhaseRetired Phase = "retired"
	// PhaseFailed has stopped after a fault.
	PhaseFailed Phase = "failed"
)

// Details describes a replica for operators. It is at most one tick old.
type Details struct {
	Phase Phase
	// Epoch and FirstIndex are 0 outside PhaseMember.
	Epoch        uint64
	FirstIndex   uint64
	LastIndex    uint64
	CommitIndex  uint64
	AppliedIndex uint64
	// Complete is false while the replica counts as absent in a cold start.
	Complete bool
	// Required is false if the replica is known to hold no vote.
	Required bool
	// HasAppliedBacklog is true once the replica has caught up, and has then also applied what was committed
	// meanwhile. Until then it confirms no new entry, so its group cannot spare another voter in its place.
	HasAppliedBacklog bool
	// FailureReason is the first line of the error that has ended in PhaseFailed.
	FailureReason string
}

// Replica implements group.Replica. Its other exported methods are safe for concurrent use.
type Replica struct {
	config Config
	logger *slog.Logger
	tasks  guardedLoop
	inbox  inbox
	// drainInboxTask and finishWriteTask are bound once.
	drainInboxTask, finishWriteTask func()
	applier                         applier
	commits                         commitMonitor
	details                         atomic.Pointer[Details]
	// absenceCount is the last result of Config.GetAbsenceCount.
	absenceCount uint64
	// voterGate, starter and speculator are nil unless the application is one.
	voterGate  group.VoterGate
	starter    group.Starter
	speculator group.Speculator

	// The remaining fields belong to the raft loop.
	recovery *recovery.Recovery
	// isReplacingState is true while the apply loop creates, installs or wipes the state.
	isReplacingState bool
	// dispatched is the last entry handed to the apply loop, and applied the last that it is known to have finished.
	dispatched, applied storage.Position
	dispatches          dispatchQueue
	publishedStatus     group.Status
	voteRules           membership.VoteRules

	member          *member // Set in PhaseMember.
	writes          pendingWrites
	compactionLimit compactionLimit
	health          health.Monitor
	shutdown        shutdown
	snapshotConfig  snapshot.Config
	comparer        *snapshot.Comparer
	queueReady      func()
	witness         witnessProgress
	failureReason   string
}

// New returns a replica that does nothing until Start.
func New(config Config) *Replica {
	if config.SnapshotChunkBytes == 0 {
		config.SnapshotChunkBytes = snapshot.DefaultChunkBytes
	}
	if config.Target == nil {
		config.Target = config.Nodes
	}
	if config.Ticker == nil {
		config.Ticker = tick.New(config.RaftLoop, config.Network)
	}
	if config.GetProtocolVersion == nil {
		config.GetProtocolVersion = func() uint32 { return version.Supported.Newest }
	}
	if config.ReadTrustedClock == nil {
		config.ReadTrustedClock = func() (int64, bool) { return config.RaftLoop.GetUnixNanos(), true }
	}
	r := &Replica{config: config, voteRules: config.VoteRules, logger: config.Logger.With("group", config.Group)}
	if config.GetAbsenceCount != nil {
		r.absenceCount = config.GetAbsenceCount()
	}
	r.tasks = guardedLoop{loop: config.RaftLoop, onLogFault: r.fail, processReady: r.processReady}
	r.snapshotConfig = snapshot.Config{
		NodeID: config.NodeID, RaftLoop: config.RaftLoop, ApplyLoop: config.ApplyLoop,
		SnapshotLoop: config.SnapshotLoop, DigestLoop: config.DigestLoop, State: config.State, Logger: r.logger,
		ChunkBytes: config.SnapshotChunkBytes, UploadLimit: config.UploadLimit, GetProtocolVersion: config.GetProtocolVersion,
		Log: config.Log, MaxRetainedBytes: snapshot.DefaultMaxRetainedBytes, Host: snapshotHost{r}, Applier: &r.applier,
	}
	r.comparer = snapshot.NewComparer(&r.snapshotConfig)
	r.applier.initialize(r)
	r.recovery = recovery.New(recovery.Config{
		NodeID: config.NodeID, Founders: config.Nodes, Target: config.Target,
		Loop: config.RaftLoop, Log: config.Log, Logger: r.logger,
		ReadTrustedClock: config.ReadTrustedClock,
	}, recoveryHost{r})
	r.details.Store(&Details{Phase: PhaseRecovering, Required: true})
	r.queueReady, r.drainInboxTask, r.finishWriteTask = r.tasks.queueReady, r.drainInbox, r.finishWrite
	return r
}

// Start restores application and begins recovery. Call it once.
func (r *Replica) Start(application group.Application) {
	position := r.config.State.GetApplied()
	r.voterGate, _ = application.(group.VoterGate)
	r.starter, _ = application.(group.Starter)
	r.speculator, _ = application.(group.Speculator)
	r.config.ApplyLoop.Post(func() { r.applier.application, r.applier.speculator = application, r.speculator })
	r.tasks.post(func() { r.open(position) })
}

// NotifyDisconnect is a hint that peer's process has ended.
func (r *Replica) NotifyDisconnect(peer group.NodeID) {
	r.tasks.postAfter(election.MessageDelay, func() { r.suspectNode(peer) })
}

// GetStatus returns what the application was last told. Do not modify its slices.
func (r *Replica) GetStatus() group.Status { return *r.applier.status.Load() }

// GetDetails returns the replica's phase and indexes.
func (r *Replica) GetDetails() Details { return *r.details.Load() }

// GetApplyDelay returns how long the apply loop has run no new task, within half a second.
func (r *Replica) GetApplyDelay() time.Duration { return r.health.GetApplyDelay() }

// HandOver prepares a shutdown: the replica transfers leadership and never
// campaigns again. It calls done on the raft loop once another replica leads or
// none can, within two seconds.
func (r *Replica) HandOver(done func()) {
	r.config.RaftLoop.Post(func() {
		if r.tasks.hasFailed {
			done()
			return
		}
		r.shutdown.addRequest(r.member, r.health.GetTickCount(), done)
		r.queueReady()
	})
}

// SetLeaderEligible with false makes the replica lead only if no other can.
func (r *Replica) SetLeaderEligible(eligible bool) {
	r.config.RaftLoop.Post(func() { r.health.SetEligible(eligible) })
}

// ForceRecovery lets this replica begin a cold start with a bare majority during
// the next 30 seconds. It can lose acknowledged entries if one of those disks is
// old. A leader instead sends its snapshots without a comparison for that time.
func (r *Replica) ForceRecovery() { r.tasks.post(r.recovery.Force) }

var _ group.EpochLeaver = (*Replica)(nil)

// LeaveEpoch implements group.EpochLeaver.
func (r *Replica) LeaveEpoch(lostEpoch uint64) {
	r.tasks.post(func() { r.recovery.LeaveEpochBefore(lostEpoch) })
}

// fail stops the replica for good.
func (r *Replica) fail(err error) {
	r.recovery.Stop()
	r.tasks.hasFailed = true
	r.config.Log.RetainEntriesAfter(0) // No tick would end it, and the node may keep running.
	r.failureReason, _, _ = strings.Cut(err.Error(), "\n")
	r.publishDetails()
	r.shutdown.finishIfDue(nil, r.health.GetTickCount())
	r.logger.Error("replica stopped", "error", err)
	if r.config.OnFault != nil {
		r.config.OnFault(fmt.Errorf("group %d: %w", r.config.Group, err))
	}
}

func (r *Replica) handleTick() {
	now := r.config.RaftLoop.GetElapsed()
	if !r.health.ObserveTick(now) {
		return
	}
	r.checkHealth(now)
	r.commits.observeTick(r.dispatched.Index)
	r.collectApplied()
	if r.member != nil && r.member.node != nil {
		r.tickMember()
		r.processReady()
	}
	r.tickComparisons()
	if m := r.member; m != nil && m.node != nil && m.tickRestartState(r.health.GetTickCount(), r.dispatched.Index) {
		r.queueReady()
	}
	r.recovery.Tick()
	r.shutdown.finishIfDue(r.member, r.health.GetTickCount())
	r.publishDetails()
}

func (r *Replica) checkHealth(now time.Duration) {
	var oldest health.Write
	if len(r.writes) > 0 {
		oldest = r.writes[0].Write
	}
	r.health.CheckDisk(oldest, now)
	switch isProbeDue, hasStalled := r.health.CheckApplyLoop(); {
	case isProbeDue:
		r.config.ApplyLoop.Post(func() { r.tasks.post(r.health.ObserveApplyProbe) })
	case hasStalled:
		r.logger.Warn("the apply loop is stalled; this replica declines leadership until it continues")
	}
}

// reportStalledStatus lets the node route requests to the new leader while status waits
// for the apply loop. Call it before posting status, whose own report then follows this one.
func (r *Replica) reportStalledStatus(status group.Status) {
	if r.health.IsApplyStalled() && !status.Leading && r.config.OnStatus != nil {
		status.CaughtUp = false
		r.config.OnStatus(status)
	}
}

// publishStatus posts a changed status to the apply loop, behind the entries dispatched so far.
func (r *Replica) publishStatus() {
	var status group.Status
	if m := r.member; m != nil {
		status = group.Status{
			Leader: membership.GetNodeID(m.leaderID), Term: m.term,
			Voters: m.voterNodes, ReplacingVoter: m.isReplacingVoter,
		}
		if l := m.leadership; l != nil {
			status.Leading = r.dispatched.Term == m.term
			status.HandingOver = l.handover != nil
			status.CurrentNodes, status.CurrentNonVoter = l.currentNodes, l.nonVoter.node
		}
		m.isCaughtUp = m.isCaughtUp || status.Leading || m.hasRejoined(r.dispatched.Index)
		status.CaughtUp = m.isCaughtUp
	}
	if !isStatusEqual(status, r.publishedStatus) {
		r.publishedStatus = status
		r.reportStalledStatus(status)
		published := status
		r.config.ApplyLoop.Post(func() { r.applier.updateStatus(published) })
	}
}

func isStatusEqual(a, b group.Status) bool {
	return a.Leader == b.Leader && a.Term == b.Term && a.Leading == b.Leading &&
		a.CaughtUp == b.CaughtUp && a.HandingOver == b.HandingOver && a.ReplacingVoter == b.ReplacingVoter &&
		slices.Equal(a.Voters, b.Voters) && slices.Equal(a.CurrentNodes, b.CurrentNodes) && a.CurrentNonVoter == b.CurrentNonVoter
}

func (r *Replica) getPhase() Phase {
	switch {
	case r.tasks.hasFailed:
		return PhaseFailed
	case r.member != nil:
		return PhaseMember
	case r.recovery.IsFrozen():
		return PhaseFrozen
	case r.recovery.IsRetired():
		return PhaseRetired
	}
	return PhaseRecovering
}

func (r *Replica) publishDetails() {
	details := Details{
		Phase:         r.getPhase(),
		LastIndex:     r.config.Log.GetLastPosition().Index,
		CommitIndex:   r.dispatched.Index,
		AppliedIndex:  r.applied.Index,
		Complete:      r.recovery.IsComplete(),
		Required:      r.recovery.IsRequired(),
		FailureReason: r.failureReason,
	}
	if m := r.member; m != nil {
		details.Epoch, details.CommitIndex = m.epoch, max(m.commitIndex, r.dispatched.Index)
		details.FirstIndex, _ = r.config.Log.FirstIndex() // Never fails.
		details.HasAppliedBacklog = m.isCaughtUp && r.GetStatus().CaughtUp &&
			(m.isApplyCurrent || r.details.Load().HasAppliedBacklog)
	}
	if details != *r.details.Load() {
		changed := details
		r.details.Store(&changed)
	}
}
