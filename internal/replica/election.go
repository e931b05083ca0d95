package replica

// Raft's own election timer draws from crypto/rand, so it would make simulations
// unrepeatable. Only a leader's RawNode is ticked; this file times elections.

import (
	"cmp"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/network"
	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/replica/membership"
	"github.com/nivara-health/quorate/internal/replica/recovery"
	"github.com/nivara-health/quorate/internal/replica/replicapb"
)

const (
	// quorumCheckTicks is how often a leader checks that a quorum has answered, and the timeout of a transfer.
	quorumCheckTicks = 5
	// leaderLeaseTicks is the silence after which a follower grants votes. It campaigns one tick later.
	leaderLeaseTicks = 5
	// suspectedLeaseTicks replaces leaderLeaseTicks for suspicionTicks after a disconnect.
	suspectedLeaseTicks = 2
	suspicionTicks      = 4
	// unhealthyDelayTicks postpones the campaign of a replica that should lead only if no other can.
	unhealthyDelayTicks = 10
	// stalePreVoteDelayTicks ends that delay after the pre-vote of a shorter log: the others have then failed to win.
	stalePreVoteDelayTicks = 3
	// campaignRetryTicks is the least interval between campaigns; it grows to maxCampaignRetryTicks.
	campaignRetryTicks    = 2
	maxCampaignRetryTicks = 10
	// campaignStagger separates the campaigns of consecutive machines.
	campaignStagger = 25 * time.Millisecond
	// leaseExpiryDelay lets the other followers reach health.FastTimeout before the first campaign.
	leaseExpiryDelay = 15 * time.Millisecond
	// disconnectDelay lets the last messages of a dead process arrive before the hint is used.
	disconnectDelay = 5 * time.Millisecond
)

var (
	stepSuspectLeader = probe.NewStep("replica.suspect_leader")
	stepFastTimeout   = probe.NewStep("replica.fast_timeout")
)

// election is a follower's failure detector.
type election struct {
	silentTicks    int
	suspectedTicks int
	// retryTicks counts down to the next permitted campaign.
	retryTicks    int
	campaignCount int
	// unhealthyDeadlineTick ends unhealthyDelayTicks early. It is 0 until a pre-vote has a shorter log than this replica.
	unhealthyDeadlineTick int
	// generation changes with each event that cancels a scheduled campaign.
	generation uint64
	// lastLeader is left out when campaigns are staggered.
	lastLeader group.NodeID
}

// recordContact notes a message from a leader, which counts only if its term is current.
func (e *election) recordContact(isCurrent bool) {
	if isCurrent {
		e.silentTicks, e.retryTicks, e.campaignCount, e.unhealthyDeadlineTick = 0, 0, 0, 0
		e.generation++
	}
}

// recordVoteRequest gives the candidate of a new term time to win.
func (e *election) recordVoteRequest(isNewTerm bool) {
	if isNewTerm {
		e.retryTicks = max(e.retryTicks, campaignRetryTicks+1)
		e.generation++
	}
}

// recordPreVote notes a candidate and the end of its log. Without a spare voter, only the longest log can win.
func (r *Replica) recordPreVote(m *member, lastTerm, lastIndex uint64) {
	own := r.config.Log.GetLastPosition()
	if m.leaderID == 0 && m.election.unhealthyDeadlineTick == 0 && cmp.Or(cmp.Compare(lastTerm, own.Term), cmp.Compare(lastIndex, own.Index)) < 0 {
		m.election.unhealthyDeadlineTick = r.health.GetTickCount() + stalePreVoteDelayTicks
	}
}

func (r *Replica) tickMember() {
	m := r.member
	if m.leadership != nil {
		r.tickLeader(m)
	} else {
		r.tickFollower(m)
	}
	r.allowCompaction()
	m.isApplyCurrent = r.applied.Index >= m.commitIndexAtLastTick
	m.commitIndexBeforeLastTick, m.commitIndexAtLastTick = m.commitIndexAtLastTick, m.commitIndex
}

func (r *Replica) tickFollower(m *member) {
	e := &m.election
	m.receiver.Tick(m.term)
	r.armFastTimeout(m)
	e.silentTicks++
	e.retryTicks--
	leaseTicks := leaderLeaseTicks
	if e.suspectedTicks > 0 {
		e.suspectedTicks--
		leaseTicks = suspectedLeaseTicks
	}
	if e.silentTicks >= leaseTicks {
		r.forgetLeader(m)
	}
	if !r.isWillingToLead() && (e.unhealthyDeadlineTick == 0 || r.health.GetTickCount() < e.unhealthyDeadlineTick) {
		leaseTicks += unhealthyDelayTicks
	}
	if e.silentTicks > leaseTicks && e.retryTicks <= 0 {
		r.scheduleCampaign(m)
	}
}

func (r *Replica) forgetLeader(m *member) {
	if m.leaderID != 0 {
		m.election.lastLeader = membership.GetNodeID(m.leaderID)
		_ = m.node.ForgetLeader() // Never fails.
		r.queueReady()
	}
}

// suspectNode acts on a hint that node's replica has ended. A wrong hint is
// harmless: the other followers refuse the pre-vote while they hear the leader.
func (r *Replica) suspectNode(node group.NodeID) {
	m := r.member
	if m == nil || m.node == nil || node == r.config.NodeID {
		return
	}
	if m.leadership != nil {
		m.leadership.markSilent(node)
		return
	}
	if membership.GetNodeID(m.leaderID) != node {
		return
	}
	stepSuspectLeader.Record()
	r.expireLease(m)
	if r.isWillingToLead() {
		r.scheduleCampaign(m)
	}
}

// expireLease makes this follower grant votes before leaderLeaseTicks have passed.
func (r *Replica) expireLease(m *member) {
	m.election.suspectedTicks = suspicionTicks
	m.election.silentTicks = max(m.election.silentTicks, leaderLeaseTicks)
	r.forgetLeader(m)
}

// announceResignation spares the followers their timeout when a leader that can
// still send has stepped down because it receives nothing.
func (r *Replica) announceResignation(m *member) {
	for _, voter := range membership.ListVoters(m.configuration) {
		r.send(voter, network.LaneUrgent, &replicapb.Envelope{Resignation: &replicapb.Resignation{Term: m.term}})
	}
}

// scheduleCampaign campaigns after a delay that follows the order of r.recovery.GetNodes().
func (r *Replica) scheduleCampaign(m *member) {
	e := &m.election
	rank := max(slices.Index(r.recovery.GetNodes(), r.config.NodeID), 0)
	if slices.Contains(r.recovery.GetNodes()[:rank], e.lastLeader) {
		rank--
	}
	delay := disconnectDelay + time.Duration(rank)*campaignStagger + r.getRandomDelay(campaignStagger/5)
	if e.campaignCount > 0 {
		delay = r.getRandomDelay(tickPeriod * 3 / 2)
	}
	e.retryTicks = min(campaignRetryTicks+e.campaignCount, maxCampaignRetryTicks)
	e.campaignCount++
	node, generation := m.node, e.generation
	r.postAfter(delay, func() {
		if m.node == node && e.generation == generation {
			r.campaign(m)
		}
	})
}

func (r *Replica) campaign(m *member) {
	if r.canCampaign(m) {
		_ = m.node.Campaign() // Never fails.
		r.queueReady()
	}
}

// canCampaign is false until the log holds the epoch's first entry: only that
// entry shows that the log extends the one that the cold start chose.
func (r *Replica) canCampaign(m *member) bool {
	return !r.shutdown.isRequested && m.node != nil && m.isPrefixVerified && membership.HoldsVote(m.configuration, r.recovery.GetRaftID()) &&
		recovery.GetEpochID(r.config.Log.GetLastPosition().Term) >= m.epoch
}

// recordLeaderContact notes a message from a leader, which counts only if its term is current.
func (r *Replica) recordLeaderContact(m *member, isCurrent bool) {
	m.election.recordContact(isCurrent)
	if isCurrent {
		r.health.ObserveLeaderContact(r.config.RaftLoop.GetElapsed())
	}
}

// armFastTimeout runs at each tick of a follower, and sets a timer at the last one before health.FastTimeout.
func (r *Replica) armFastTimeout(m *member) {
	deadline, now := r.health.GetFastDeadline(), r.config.RaftLoop.GetElapsed()
	if m.leaderID == 0 || deadline <= now || deadline > now+tickPeriod {
		return
	}
	node, generation := m.node, m.election.generation
	isSilent := func() bool { return m.node == node && m.election.generation == generation }
	r.postAfter(deadline-now, func() {
		if !isSilent() || !r.health.IsSilenceConclusive(deadline, r.config.RaftLoop.GetElapsed()) {
			return
		}
		stepFastTimeout.Record()
		r.expireLease(m)
		r.postAfter(leaseExpiryDelay, func() {
			if isSilent() && r.isWillingToLead() && m.election.retryTicks <= 0 {
				r.scheduleCampaign(m)
			}
		})
	})
}
