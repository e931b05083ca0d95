package recovery

// The poll decides whether a cold start is worth trying. It binds nobody, so
// safety does not depend on anything in this file except hasQuorum and isQuorum.

import (
	"cmp"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/replica/replicapb"
)

const (
	// memberPollTicks is how long a member is leaderless before it polls.
	memberPollTicks = 3
	// replyLifetimeTicks is how long a reply is believed.
	replyLifetimeTicks = 3
	// stragglerTicks is the wait for all machines once a quorum has answered.
	stragglerTicks = 10
	// electionGraceTicks is how long voters that could elect a leader are left to do so,
	// and how long the leader of an older epoch is left to step down.
	electionGraceTicks = 40
	// reconnectionGraceTicks is the least time for an election after each interruption of the replies.
	reconnectionGraceTicks = 10
	// proposerStaggerTicks separates the attempts of consecutive machines.
	proposerStaggerTicks = 2
	// forceTicks is how long Force stays in effect.
	forceTicks = 300
	// warningTicks is the interval between warnings about a missing quorum.
	warningTicks = 300
)

// poll holds the latest reply of each machine, in the order of Recovery.nodes.
type poll struct {
	nonce   uint64
	replies []*replicapb.Envelope
	// replyTicks holds the tick at which each reply arrived.
	replyTicks []int
	// readyTicks counts the consecutive ticks at which a cold start was possible and needed.
	readyTicks int
	// electionTicks counts the ticks since the last leader at which both a cold start and an election were possible.
	// An outage therefore uses up none of electionGraceTicks, and a lost reply does not restart them.
	electionTicks int
	// connectedTicks counts the latest consecutive ones of those ticks.
	connectedTicks int
	// peerLeaderTicks counts the ticks at which only a peer had a leader.
	peerLeaderTicks  int
	backoffUntilTick int
	forcedUntilTick  int
}

// Force permits a cold start with a bare majority for forceTicks.
func (r *Recovery) Force() {
	r.config.Logger.Warn("operator permits a cold start with a bare majority")
	r.poll.forcedUntilTick = r.host.GetStatus().TickCount + forceTicks
}

// IsForced reports whether Force is in effect.
func (r *Recovery) IsForced() bool { return r.host.GetStatus().TickCount < r.poll.forcedUntilTick }

func (r *Recovery) resetPoll() {
	p := &r.poll
	p.nonce = r.config.Loop.GetRandom().Uint64()
	p.readyTicks, p.electionTicks, p.connectedTicks, p.peerLeaderTicks = 0, 0, 0, 0
	p.replies, p.replyTicks = make([]*replicapb.Envelope, len(r.nodes)), make([]int, len(r.nodes))
}

func (r *Recovery) tickPoll() {
	p := &r.poll
	for index := range r.nodes {
		if r.host.GetStatus().TickCount-p.replyTicks[index] > replyLifetimeTicks {
			p.replies[index] = nil
		}
	}
	r.sendPolls()
	r.contact = 0
	if slices.ContainsFunc(p.replies, hasLeader) {
		p.electionTicks, p.connectedTicks = 0, 0
		p.peerLeaderTicks++
	} else {
		r.countElectionTick()
	}
	if p.readyTicks++; !r.isColdStartDue() {
		p.readyTicks = 0
	}
	if r.leaderlessTicks%warningTicks == 0 && !slices.ContainsFunc(p.replies, hasLeader) {
		r.config.Logger.Warn(
			"group has no leader; it needs more machines, a trusted clock, or an operator's forced recovery",
			"machine_count", len(r.nodes), "complete_replica_count", countComplete(getPolledInventories(p.replies)))
	}
}

func (r *Recovery) countElectionTick() {
	p := &r.poll
	// A reply needs no disk, but a vote waits for every earlier write.
	syncedReplies := slices.Clone(p.replies)
	for index, reply := range syncedReplies {
		if reply.GetPollReply().GetHasPendingWrite() {
			syncedReplies[index] = nil
		}
	}
	// A stuck disk is not awaited if the other machines suffice for a cold start.
	isCounted := r.isColdStartPossible() && isElectionPossible(p.replies) &&
		(isElectionPossible(syncedReplies) || r.hasQuorum(getPolledInventories(syncedReplies)))
	if !isCounted {
		// The last replies were believed for longer than their senders were reachable.
		p.electionTicks -= min(p.connectedTicks, replyLifetimeTicks+1)
		p.connectedTicks = 0
		return
	}
	if p.connectedTicks == 0 && p.electionTicks > 0 {
		r.host.ResetCampaignBackoff()
	}
	p.electionTicks++
	p.connectedTicks++
}

func (r *Recovery) sendPolls() {
	for _, node := range r.listPollTargets() {
		r.sendPoll(node)
	}
}

func hasLeader(reply *replicapb.Envelope) bool { return reply.GetPollReply().GetHasLeader() }

// handlePoll asks the sender for a later configuration instead of adopting it, because a poll can be of any age.
func (r *Recovery) handlePoll(from uint64, poll *replicapb.Poll) {
	r.send(from, &replicapb.Envelope{PollReply: r.buildPollReply(poll.Nonce)})
	if !r.host.GetStatus().HasLeader && membership.IsLater(poll.Known, r.metadata.Configuration) {
		r.sendPoll(membership.GetNodeID(from))
	}
}

func (r *Recovery) sendPoll(node group.NodeID) {
	poll := &replicapb.Poll{Nonce: r.poll.nonce, Known: r.metadata.Configuration}
	r.host.Send(node, &replicapb.Envelope{Poll: poll})
}

func (r *Recovery) handlePollReply(envelope *replicapb.Envelope) {
	p, reply := &r.poll, envelope.PollReply
	if reply.Nonce != p.nonce || reply.Inventory == nil || r.host.GetStatus().HasLeader {
		return
	}
	r.learnFromPeer(reply.Known)
	if r.isObsolete(envelope) {
		r.LeaveObsoleteEpoch()
		return
	}
	r.retireIfReplaced(reply)
	index, rank := slices.Index(r.nodes, membership.GetNodeID(envelope.From)), slices.Index(r.nodes, r.config.NodeID)
	if index < 0 {
		return
	}
	p.replies[index], p.replyTicks[index] = envelope, r.host.GetStatus().TickCount
	waitTicks := rank * proposerStaggerTicks
	if slices.Contains(p.replies, nil) {
		waitTicks += stragglerTicks
	}
	isWaitOver := p.readyTicks >= waitTicks && r.host.GetStatus().TickCount >= p.backoffUntilTick
	if rank >= 0 && isWaitOver && r.proposal == nil && r.isColdStartDue() {
		r.BeginProposal()
	}
}

// isObsolete reports whether reply shows that a leader continues without this member.
func (r *Recovery) isObsolete(reply *replicapb.Envelope) bool {
	own, configuration := r.host.GetStatus(), reply.PollReply.Configuration
	switch {
	case !own.IsMember || !hasLeader(reply) || configuration == nil:
		return false
	case reply.Epoch == own.Epoch:
		return configuration.Index > own.Configuration.Index && !membership.HasRaftID(configuration, r.raftID)
	default:
		// The leader of an older epoch normally steps down soon.
		return reply.Epoch > own.Epoch || r.poll.peerLeaderTicks >= electionGraceTicks
	}
}

func (r *Recovery) isColdStartDue() bool {
	isGraceOver := r.poll.electionTicks >= electionGraceTicks && r.poll.connectedTicks >= reconnectionGraceTicks
	return r.isColdStartPossible() && (isGraceOver || !isElectionPossible(r.poll.replies))
}

func (r *Recovery) isColdStartPossible() bool {
	replies := r.poll.replies
	for _, reply := range replies {
		if hasLeader(reply) || reply.GetPollReply().GetIsFrozen() {
			return false
		}
	}
	inventories := getPolledInventories(replies)
	return r.hasQuorum(inventories) && hasClock(inventories) && !r.host.GetStatus().IsStopping
}

// getPolledInventories returns nil for each machine that has not replied.
func getPolledInventories(replies []*replicapb.Envelope) []*replicapb.Inventory {
	inventories := make([]*replicapb.Inventory, len(replies))
	for index, reply := range replies {
		inventories[index] = reply.GetPollReply().GetInventory()
	}
	return inventories
}

func countComplete(inventories []*replicapb.Inventory) (count int) {
	for _, inventory := range inventories {
		if inventory.GetIsComplete() {
			count++
		}
	}
	return count
}

// hasQuorum reports whether inventories, one or nil for each of r.nodes, suffice for a cold start.
func (r *Recovery) hasQuorum(inventories []*replicapb.Inventory) bool {
	incoming, outgoing := membership.ListHalves(r.metadata.Configuration)
	return isQuorum(selectMachines(inventories, r.nodes, incoming), r.IsForced()) &&
		isQuorum(selectMachines(inventories, r.nodes, outgoing), r.IsForced())
}

// selectMachines returns the elements for selected of values, which has one for each of nodes.
func selectMachines[T any](values []T, nodes, selected []group.NodeID) []T {
	subset := make([]T, len(selected))
	for index, node := range selected {
		subset[index] = values[slices.Index(nodes, node)]
	}
	return subset
}

// isQuorum judges one half of a configuration. A committed entry was on a majority of its
// machines, so any coveringCount of them hold it. One more tolerates an old disk. With an even number of machines, that is a majority.
func isQuorum(inventories []*replicapb.Inventory, isForced bool) bool {
	majority := len(inventories)/2 + 1
	completeCount := countComplete(inventories)
	hasAll := !slices.Contains(inventories, nil)
	if isForced {
		hasData := slices.ContainsFunc(inventories, func(inventory *replicapb.Inventory) bool {
			return inventory.GetLastIndex() > 0
		})
		return completeCount >= majority || hasAll && hasData
	}
	coveringCount := len(inventories) - majority + 1
	return completeCount > coveringCount || hasAll && completeCount == coveringCount
}

func getLatestClock(inventories []*replicapb.Inventory) (unixNanos int64) {
	for _, inventory := range inventories {
		unixNanos = max(unixNanos, inventory.GetUnixNanos())
	}
	return unixNanos
}

// hasClock reports whether the epoch's time is known. A genesis epoch sets no fence and needs none.
func hasClock(inventories []*replicapb.Inventory) bool {
	return getLatestClock(inventories) > 0 || isGenesis(inventories)
}

// isElectionPossible reports whether the live voters of the latest configuration form a quorum.
func isElectionPossible(replies []*replicapb.Envelope) bool {
	latest := slices.MaxFunc(replies, func(a, b *replicapb.Envelope) int {
		return cmp.Or(cmp.Compare(a.GetEpoch(), b.GetEpoch()),
			cmp.Compare(a.GetPollReply().GetConfiguration().GetIndex(), b.GetPollReply().GetConfiguration().GetIndex()))
	})
	configuration := latest.GetPollReply().GetConfiguration()
	if configuration == nil {
		return false
	}
	var liveIDs []uint64
	hasCandidate := false
	for _, reply := range replies {
		if reply.GetEpoch() == latest.Epoch {
			liveIDs = append(liveIDs, reply.From)
			hasCandidate = hasCandidate || reply.PollReply.CanCampaign
		}
	}
	return hasCandidate &&
		hasMajority(configuration.Voters, liveIDs) && hasMajority(configuration.OutgoingVoters, liveIDs)
}

// hasMajority is true for empty voters, the second half of a configuration that is not joint.
func hasMajority(voters, liveIDs []uint64) bool {
	liveCount := 0
	for _, voter := range voters {
		if slices.Contains(liveIDs, voter) {
			liveCount++
		}
	}
	return len(voters) == 0 || liveCount > len(voters)/2
}
