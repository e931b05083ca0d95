package snapshot

// This file decides when a leader compares its group's states, and which earlier state the replicas keep.
//
// State hashes only confirm. If they differ, a comparison of the rows decides who rebuilds, and corrects every
// hash. So a fault in the hash's bookkeeping can cost a read of the state, but never a replica.
//
// While one more loss would leave the leader as the only witness of a snapshot, all replicas keep the last
// state that a majority has confirmed. Keeping it always would cost each checkpoint its undo history, and
// make all replicas write at the same moment. See journal/confirmed-checkpoints.md.

import (
	"math"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

const (
	// StaggerTicks precedes a process's first periodic comparison, and separates those of consecutive groups. It is coprime to the intervals.
	StaggerTicks = 3001
	// The periodic comparison is of the hashes, and of the rows in a protocol without them.
	hashIntervalTicks = int(5 * time.Minute / health.TickPeriod)
	rowIntervalTicks  = int(6 * time.Hour / health.TickPeriod)
	// checkpointIntervalTicks is the period at which a kept state is replaced. It bounds the log that is kept with it.
	checkpointIntervalTicks = int(10 * time.Second / health.TickPeriod)
	// checkpointRetryTicks follows the start of a checkpoint that a replica has missed, because it had passed the position.
	checkpointRetryTicks = int(time.Second / health.TickPeriod)
	// minDegradedTicks lets a new leader hear from its peers.
	minDegradedTicks = 2
	// maxStaleTicks of commits without a confirmation release a kept state, in case the leader's release was lost.
	maxStaleTicks = 3 * checkpointIntervalTicks
)

var (
	stepConfirmCheckpoint = probe.NewStep("replica.confirm_checkpoint")
	stepResolveDispute    = probe.NewStep("replica.resolve_dispute")
)

// schedule belongs to the raft loop of a Comparer.
type schedule struct {
	// isDisputed means that two state hashes have differed, and no majority has had this replica's rows since.
	isDisputed bool
	// resolution and checkpoint are nil, or the last comparisons that this replica has begun for those purposes.
	resolution, checkpoint                 *comparison
	nextResolutionTick, nextCheckpointTick int
	degradedTicks                          int
	// holderNodes have been current ever since the last checkpoint began. Another replica may lack it.
	holderNodes []group.NodeID
	// confirmed has been the kept state for staleTicks in which the group committed.
	confirmed  storage.ConfirmedCheckpoint
	staleTicks int
}

func (r *Comparer) hasStateHashes() bool {
	return version.StateHashes.AppliesAt(r.config.GetProtocolVersion())
}

// TickLeader begins the comparisons that are due. currentNodes are the voters that are current, this one included.
func (r *Comparer) TickLeader(id group.ID, voterCount int, currentNodes []group.NodeID) {
	if voterCount == 1 {
		return
	}
	hashComparison, intervalTicks := (*replicapb.HashComparison)(nil), rowIntervalTicks
	if r.hasStateHashes() {
		hashComparison, intervalTicks = &replicapb.HashComparison{}, hashIntervalTicks
		r.resolveDispute()
		r.updateCheckpoint(id, voterCount, currentNodes)
	}
	if elapsedTicks := r.config.Host.GetTickCount() - StaggerTicks - int(id)*StaggerTicks%intervalTicks; elapsedTicks >= 0 && elapsedTicks%intervalTicks == 0 {
		r.beginComparison(hashComparison, func() {}, r.logFailure)
	}
}

func (r *Comparer) logFailure(_ uint64, err error) {
	if err != nil {
		r.config.Logger.Warn("the periodic comparison of the replicas' states has failed", "error", err)
	}
}

func (r *Comparer) resolveDispute() {
	s, tick := &r.schedule, r.config.Host.GetTickCount()
	if s.isDisputed && !s.resolution.isOwned() && tick >= s.nextResolutionTick {
		stepResolveDispute.Record()
		s.resolution, s.nextResolutionTick = r.beginComparison(nil, func() {}, r.logFailure), tick+hashIntervalTicks
		s.resolution.awaitsAllVoters = true
	}
}

// countCheckpointDelayTicks returns how long a group is degraded before its first checkpoint, which gives the later ones their phase. The
// loss of a zone degrades all groups at once. Their checkpoints would wait for each other, just when every survivor is needed for each receipt.
func countCheckpointDelayTicks(id group.ID) int {
	if id == group.ControlID {
		return minDegradedTicks
	}
	return minDegradedTicks + int(id)%checkpointIntervalTicks
}

func (r *Comparer) updateCheckpoint(id group.ID, voterCount int, currentNodes []group.NodeID) {
	s, tick, majority := &r.schedule, r.config.Host.GetTickCount(), voterCount/2+1
	currentCount := len(currentNodes)
	s.holderNodes = slices.DeleteFunc(s.holderNodes, func(node group.NodeID) bool { return !slices.Contains(currentNodes, node) })
	// The leader and the voters that are not current would be a majority.
	isDegraded := 1+voterCount-currentCount >= majority
	if s.degradedTicks++; !isDegraded || currentCount < majority {
		s.degradedTicks = 0
	}
	if s.checkpoint.isOwned() {
		return
	}
	confirmed, isRetaining := r.config.State.GetConfirmedCheckpoint()
	keepsState := s.degradedTicks >= countCheckpointDelayTicks(id) && confirmed.Position != r.config.Host.GetCommitPosition()
	releasesStates := !isDegraded && isRetaining
	isFirst := !isRetaining && (s.checkpoint == nil || !s.checkpoint.hashComparison.KeepsState)
	// A replica that has caught up since the last checkpoint may be the next lone survivor.
	isDue := isFirst || tick >= s.nextCheckpointTick || keepsState && (len(s.holderNodes) < currentCount || s.isRetryDue())
	if !keepsState && !releasesStates || !isDue {
		return
	}
	s.holderNodes = slices.Clone(currentNodes)
	options := &replicapb.HashComparison{KeepsState: keepsState, ReleasesStates: releasesStates}
	s.checkpoint, s.nextCheckpointTick = r.beginComparison(options, func() {}, func(uint64, error) {}), tick+checkpointIntervalTicks
}

// isRetryDue reports whether the last checkpoint has ended without a majority, although no state differs.
func (s *schedule) isRetryDue() bool {
	c := s.checkpoint
	return c != nil && c.hashComparison.KeepsState && !c.hasMajority && !s.isDisputed && c.ageTicks >= checkpointRetryTicks
}

// releaseStaleCheckpoint runs at each tick.
func (r *Comparer) releaseStaleCheckpoint() {
	s := &r.schedule
	switch confirmed, isRetaining := r.config.State.GetConfirmedCheckpoint(); {
	case !isRetaining || confirmed != s.confirmed:
		s.confirmed, s.staleTicks = confirmed, 0
	case s.staleTicks == maxStaleTicks:
		s.staleTicks = 0
		r.config.State.ReleaseCheckpoints(math.MaxUint64)
	case r.config.Host.IsCommitting():
		s.staleTicks++
	}
}

// observeMajority follows once a majority has this replica's result of c.
func (r *Comparer) observeMajority(c *comparison) {
	if c.hashComparison == nil {
		r.schedule.isDisputed = false
	} else if c.hashComparison.KeepsState {
		stepConfirmCheckpoint.Record()
		r.config.State.ConfirmCheckpoint(storage.ConfirmedCheckpoint{Position: c.position, Hash: c.own.digest})
	}
}
