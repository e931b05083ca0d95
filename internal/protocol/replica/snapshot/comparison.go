package snapshot

// This file compares the replicas' whole states, for a snapshot or a backup.
//
// The leader announces its commit position, which no replica has passed yet. Each voter
// takes a storage snapshot when it has applied that position, and reports a digest to all
// others: the state hash that its checkpoints keep, or else one of all its rows, read off the apply loop. Nothing is logged, so a comparison also
// works while nothing can commit. The replica that needs the outcome owns the
// comparison, and repeats the request. Each replica decides for itself, from a
// majority's digests, whether it must rebuild.

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

const (
	// maxComparisonCount bounds the comparisons that other replicas can make this one hold.
	maxComparisonCount = 16
	// requestPeriodTicks is the period of the owner's requests to a replica that has replied.
	requestPeriodTicks = 5
	// firstReportTicks is how long the owner waits for the first replies, and reportTicks for later ones.
	firstReportTicks = 3
	reportTicks      = 4 * requestPeriodTicks
	// comparisonTimeoutTicks is how long a comparison lasts without a request, or a backup's without enough replicas.
	comparisonTimeoutTicks = 100

	statusPending = replicapb.DigestReport_STATUS_PENDING
	statusHashed  = replicapb.DigestReport_STATUS_HASHED
	statusMissed  = replicapb.DigestReport_STATUS_MISSED
)

var stepHashState = probe.NewStep("replica.hash_state")

// Comparer holds the comparisons in which a replica takes part.
type Comparer struct {
	config      *Config
	comparisons []*comparison
	schedule    schedule
	// watcher belongs to the apply loop.
	watcher Watcher
}

// NewComparer returns a Comparer whose Watcher the caller must inform.
func NewComparer(config *Config) *Comparer {
	r := &Comparer{config: config}
	r.watcher = Watcher{config: config, comparer: r}
	return r
}

// GetWatcher returns the part that belongs to the apply loop.
func (r *Comparer) GetWatcher() *Watcher { return &r.watcher }

// comparison belongs to the raft loop, except where a field says otherwise.
type comparison struct {
	id uint64
	// hashComparison is constant, and nil in a comparison of the rows.
	hashComparison *replicapb.HashComparison
	// position is zero until the leader has announced it, and then constant.
	position storage.Position
	own      digestReport
	reports  map[group.NodeID]digestReport
	// onChange is set while this replica owns the comparison. It runs after each report and tick.
	onChange                                 func()
	ageTicks, silentTicks                    int
	isOutvoted, isDisputeLogged, hasMajority bool
	// awaitsAllVoters keeps the comparison owned while any voter is at work, since that may be the one that differs.
	awaitsAllVoters bool

	// onPosition runs on the apply loop while the state is at position. It leads to a call of setOwnReport.
	onPosition func()
	// restoreCount is Watcher.restoreCount at that time. It belongs to the apply loop.
	restoreCount int
	isRemoved    atomic.Bool
}

type digestReport struct {
	status replicapb.DigestReport_Status
	digest uint64
	// raftID sent the report, which arrived at tick.
	raftID uint64
	tick   int
	// laterRaftID sent the node's last report after its digest, or is 0.
	laterRaftID      uint64
	needsNoAdmission bool
}

func (d digestReport) agreesWith(other digestReport) bool {
	return d.status == statusHashed && other.status == statusHashed && d.digest == other.digest
}

func (d digestReport) differsFrom(other digestReport) bool {
	return d.status == statusHashed && other.status == statusHashed && d.digest != other.digest
}

func (c *comparison) isOwned() bool { return c != nil && c.onChange != nil }

// releaseOwnership ends the requests. The comparison stays until its timeout, for the replicas that differ.
func (c *comparison) releaseOwnership() { c.onChange = nil }

// CompareState calls onPosition while the state is at a position that the leader chooses. It then calls done with that
// state's digest once a majority has it too, or with an error, possibly without onPosition. Both run on the apply loop,
// unless the replica stops. The digest is the storage.RowHash, or the storage.StateDigest if hashComparison is nil.
func (r *Comparer) CompareState(hashComparison *replicapb.HashComparison, onPosition func(), done func(digest uint64, err error)) {
	r.beginComparison(hashComparison, onPosition, done)
}

func (r *Comparer) beginComparison(hashComparison *replicapb.HashComparison, onPosition func(), done func(uint64, error)) *comparison {
	c, lastPendingTick := r.addOwnComparison(hashComparison), r.config.Host.GetTickCount()
	isDone := false // Belongs to the apply loop.
	c.onPosition = func() {
		if !isDone {
			r.hashState(c)
			onPosition()
		}
	}
	c.onChange = func() {
		digest, err := c.own.digest, error(nil)
		leader, _ := r.config.Host.GetLeader()
		switch outcome := r.evaluateComparison(c, func(group.NodeID) bool { return false }); {
		case c.position.Index == 0 && (leader == 0 || c.ageTicks > reportTicks):
			err = errors.New("no leader has begun the comparison of the state")
		case outcome == outcomePending, c.awaitsAllVoters && outcome == outcomeConfirmed && r.hasPendingVoter(c):
			lastPendingTick = r.config.Host.GetTickCount()
			return
		case outcome == outcomeBlocked && r.config.Host.GetTickCount()-lastPendingTick <= comparisonTimeoutTicks:
			return
		case outcome != outcomeConfirmed:
			err = fmt.Errorf("no majority has confirmed the replica's state at index %d", c.position.Index)
		}
		c.releaseOwnership()
		r.config.ApplyLoop.Post(func() {
			isDone = true
			done(digest, err)
		})
	}
	if leader, _ := r.config.Host.GetLeader(); leader != 0 {
		r.sendDigestReport(c, leader, network.LaneUrgent, true)
	}
	c.onChange()
	return c
}

// addOwnComparison returns a comparison whose onChange the caller must set.
func (r *Comparer) addOwnComparison(hashComparison *replicapb.HashComparison) *comparison {
	return r.addComparison(r.config.RaftLoop.GetRandom().Uint64(), hashComparison)
}

func (r *Comparer) addComparison(id uint64, hashComparison *replicapb.HashComparison) *comparison {
	if len(r.comparisons) >= maxComparisonCount {
		idlest := slices.MaxFunc(r.comparisons, func(a, b *comparison) int { return a.silentTicks - b.silentTicks })
		if !idlest.isOwned() {
			r.removeComparison(idlest)
		}
	}
	c := &comparison{id: id, hashComparison: hashComparison, reports: map[group.NodeID]digestReport{}}
	c.onPosition = func() { r.hashState(c) }
	r.comparisons = append(r.comparisons, c)
	return c
}

func (r *Comparer) removeComparison(removed *comparison) {
	removed.isRemoved.Store(true)
	r.comparisons = slices.DeleteFunc(r.comparisons, func(c *comparison) bool { return c == removed })
}

// announcePosition runs on the leader. It uses both lanes of Raft's messages, so that no later commit index arrives first.
// A log stream can overtake it on the bulk lane. That follower then misses the position, and a new comparison follows if it is needed.
func (r *Comparer) announcePosition(c *comparison) {
	r.awaitPosition(c, r.config.Host.GetCommitPosition())
	r.broadcastDigestReport(c, network.LaneUrgent, true)
	r.broadcastDigestReport(c, network.LaneNormal, true)
}

func (r *Comparer) sendDigestReport(c *comparison, node group.NodeID, lane network.Lane, isRequest bool) {
	r.config.Host.Send(node, lane, &replicapb.Envelope{DigestReport: &replicapb.DigestReport{
		ComparisonId: c.id, Index: c.position.Index, Term: c.position.Term,
		Status: c.own.status, Digest: c.own.digest, IsRequest: isRequest, NeedsNoAdmission: c.own.needsNoAdmission,
		HashComparison: c.hashComparison,
	}})
}

func (r *Comparer) broadcastDigestReport(c *comparison, lane network.Lane, isRequest bool) {
	for _, node := range r.config.Host.GetVoters() {
		if node != r.config.NodeID {
			r.sendDigestReport(c, node, lane, isRequest)
		}
	}
}

// HandleReport needs no membership: a position has one content in every epoch.
func (r *Comparer) HandleReport(from uint64, message *replicapb.DigestReport) {
	node, position := membership.GetNodeID(from), storage.Position{Index: message.Index, Term: message.Term}
	var c *comparison
	index := slices.IndexFunc(r.comparisons, func(c *comparison) bool { return c.id == message.ComparisonId })
	if index >= 0 {
		c = r.comparisons[index]
	}
	_, isLeader := r.config.Host.GetLeader()
	switch {
	case position.Index == 0 && !isLeader, c == nil && !message.IsRequest:
		return
	case c == nil:
		c = r.addComparison(message.ComparisonId, message.HashComparison)
	}
	switch {
	case c.position.Index != 0:
	case position.Index == 0:
		r.announcePosition(c)
	default:
		r.awaitPosition(c, position)
	}
	if c.position != position {
		return
	}
	if message.IsRequest {
		c.silentTicks = 0
		r.sendDigestReport(c, node, network.LaneUrgent, false)
	}
	// A digest stays valid after its sender has restarted or forgotten it.
	if earlier := c.reports[node]; earlier.status == statusHashed {
		earlier.laterRaftID = from
		c.reports[node] = earlier
	} else {
		c.reports[node] = digestReport{
			status: message.Status, digest: message.Digest, raftID: from, tick: r.config.Host.GetTickCount(),
			needsNoAdmission: message.NeedsNoAdmission,
		}
		r.reviewComparison(c)
	}
}

func (r *Comparer) setOwnReport(c *comparison, status replicapb.DigestReport_Status, digest uint64) {
	c.own = digestReport{status: status, digest: digest}
	r.broadcastDigestReport(c, network.LaneUrgent, false)
	r.reviewComparison(c)
}

// reviewComparison follows each change of c's reports.
func (r *Comparer) reviewComparison(c *comparison) {
	if !c.hasMajority && r.countAgreeingVoters(c) >= r.config.Host.GetMajority() {
		c.hasMajority = true
		r.observeMajority(c)
	}
	for _, candidate := range r.config.Host.GetVoters() {
		expected := c.reports[candidate]
		if c.isOutvoted || c.hashComparison != nil || !expected.differsFrom(c.own) {
			continue
		}
		voters := slices.Sorted(slices.Values(r.config.Host.GetVoters()))
		agreeingNodes := slices.DeleteFunc(voters, func(node group.NodeID) bool {
			return !c.reports[node].agreesWith(expected)
		})
		if c.isOutvoted = len(agreeingNodes) >= r.config.Host.GetMajority(); c.isOutvoted {
			r.config.ApplyLoop.Post(func() { r.watcher.handleDivergence(c, agreeingNodes) })
		}
	}
	if c.isOwned() {
		c.onChange()
	}
}

func (r *Comparer) countAgreeingVoters(c *comparison) (count int) {
	for _, node := range r.config.Host.GetVoters() {
		if report, _ := r.getReport(c, node); report.agreesWith(c.own) {
			count++
		}
	}
	return count
}

func (r *Comparer) hasPendingVoter(c *comparison) bool {
	return slices.ContainsFunc(r.config.Host.GetVoters(), func(node group.NodeID) bool {
		report, isRecent := r.getReport(c, node)
		return isRecent && report.status == statusPending
	})
}

// checkDispute reports whether a voter differs from this replica.
func (r *Comparer) checkDispute(c *comparison) bool {
	isDisputed := slices.ContainsFunc(r.config.Host.GetVoters(), func(node group.NodeID) bool {
		return c.reports[node].differsFrom(c.own)
	})
	if isDisputed && !c.isDisputeLogged {
		if c.isDisputeLogged = true; c.hashComparison == nil {
			r.config.Logger.Error("replicas have diverged", "log_index", c.position.Index)
		} else {
			r.schedule.isDisputed = true
			r.config.Logger.Warn("the replicas' state hashes differ, so their rows will be compared", "log_index", c.position.Index)
		}
	}
	return isDisputed
}

// Tick repeats the requests, and removes the comparisons that nobody needs.
func (r *Comparer) Tick() {
	r.releaseStaleCheckpoint()
	for _, c := range slices.Clone(r.comparisons) {
		c.ageTicks++
		if c.silentTicks++; c.isOwned() {
			c.silentTicks = 0
		} else if c.silentTicks > comparisonTimeoutTicks {
			r.removeComparison(c)
			continue
		}
		c.own.needsNoAdmission = c.own.status == statusPending && c.position.Index != 0 &&
			r.config.Host.ApplyWithoutMembership(c.position)
		isDisputed := r.checkDispute(c)
		// A report that has overtaken the leader's announcement was dropped.
		lacksReports := c.hashComparison.GetKeepsState() && c.own.status == statusHashed && !c.hasMajority && c.ageTicks <= reportTicks
		for _, node := range r.config.Host.GetVoters() {
			_, hasReplied := c.reports[node]
			isRequestDue := c.isOwned() && (!hasReplied || c.ageTicks%requestPeriodTicks == 0) || lacksReports
			if node != r.config.NodeID && c.position.Index != 0 && (isRequestDue || isDisputed) {
				r.sendDigestReport(c, node, network.LaneUrgent, isRequestDue)
			}
		}
		r.reviewComparison(c)
	}
}

type comparisonOutcome int

const (
	// outcomePending means that enough replicas are at work.
	outcomePending comparisonOutcome = iota
	outcomeConfirmed
	// outcomeBlocked means that too many replicas are silent or differ.
	outcomeBlocked
	// outcomeMissed means that only another comparison can succeed.
	outcomeMissed
)

// evaluateComparison confirms this replica's digest if a majority has it, or else all
// voters but those that need a snapshot. A majority has held every compacted entry, so
// its other members have then lost data, and one more fault would exceed the fault model.
func (r *Comparer) evaluateComparison(c *comparison, needsSnapshot func(group.NodeID) bool) comparisonOutcome {
	var witnessCount, agreeingCount, pendingCount, missedCount int
	for _, node := range r.config.Host.GetVoters() {
		report, isRecent := r.getReport(c, node)
		if needsSnapshot(node) {
			continue
		}
		switch witnessCount++; {
		case report.agreesWith(c.own):
			agreeingCount++
		case report.status == statusMissed:
			missedCount++
		case isRecent && !report.differsFrom(c.own):
			pendingCount++
		}
	}
	switch requiredCount := min(r.config.Host.GetMajority(), witnessCount); {
	case c.own.status == statusMissed || c.isOutvoted:
		return outcomeMissed
	case c.own.status == statusHashed && agreeingCount >= requiredCount:
		return outcomeConfirmed
	case agreeingCount+pendingCount >= requiredCount || c.ageTicks < firstReportTicks:
		return outcomePending
	case missedCount > 0:
		return outcomeMissed
	}
	return outcomeBlocked
}

// getReport also says whether the report is a digest, or node has been heard within reportTicks.
func (r *Comparer) getReport(c *comparison, node group.NodeID) (report digestReport, isRecent bool) {
	if node == r.config.NodeID {
		return c.own, true
	}
	report, hasReplied := c.reports[node]
	age := r.config.Host.GetTickCount() - report.tick
	return report, hasReplied && (report.status == statusHashed || age <= reportTicks)
}
