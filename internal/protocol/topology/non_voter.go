package topology

// No move gives a zone a majority of a group's voters, so every majority spans two zones. Two zones can then hold only
// an even number of voters, and the remaining replica is a non-voter. A commit rule over zones would keep its vote,
// but would have to be repeated wherever a majority is final. See journal/zone-healing.md.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// minReplicaCountWithNonVoter leaves a spare voter, and a majority that can outvote a diverged replica.
const minReplicaCountWithNonVoter = 5

// hasZoneMajority reports whether one zone holds a majority of voters.
func (p *placer) hasZoneMajority(voters []uint32) bool {
	for _, count := range p.countByZone(voters) {
		if 2*count > len(voters) {
			return true
		}
	}
	return false
}

// mayTakeVote returns the test of the nodes that can replace the voter from without giving their zone a majority.
// All pass it if a zone has one already, as in a cluster that was created in two zones.
func (p *placer) mayTakeVote(voters []uint32, from uint32) func(*wire.TopologyNode) bool {
	if p.hasZoneMajority(voters) {
		return acceptAnyDestination
	}
	return p.mayJoinVoters(subtractIDs(voters, []uint32{from}))
}

// mayJoinVoters returns the test of the nodes that can vote beside voters without giving their zone a majority.
func (p *placer) mayJoinVoters(voters []uint32) func(*wire.TopologyNode) bool {
	zoneCounts := p.countByZone(voters)
	return func(node *wire.TopologyNode) bool { return 2*(zoneCounts[node.Zone]+1) <= len(voters)+1 }
}

func acceptAnyDestination(*wire.TopologyNode) bool { return true }

// canSpreadVoters reports whether the active nodes, running or not, can hold voterCount voters without a majority in one zone.
func (p *placer) canSpreadVoters(voterCount int) bool {
	capacity := 0
	for _, nodeCount := range p.zoneSizes {
		capacity += min(nodeCount, voterCount/2)
	}
	return capacity >= voterCount
}

func (p *planner) mayHaveNonVoter(placement *wire.GroupPlacement) bool {
	replicaCount := len(placement.Target)
	return p.Zones != nil && replicaCount >= minReplicaCountWithNonVoter && replicaCount%2 == 1 && !p.hasZoneMajority(ListTargetVoters(placement))
}

// setNonVoter moves id to the end of the target.
func setNonVoter(placement *wire.GroupPlacement, id uint32) {
	placement.Target, placement.NonVoter = append(subtractIDs(placement.Target, []uint32{id}), id), id
}

// assignVotes decides which replica of a group has no vote. It copies no data, so no limit applies.
func (p *planner) assignVotes(index int) {
	placement, report := p.topology.Groups[index], p.Groups[index]
	if report == nil {
		return
	}
	nonVoter, voters := placement.NonVoter, ListTargetVoters(placement)
	isReady := isActive(FindNode(p.topology, nonVoter)) &&
		(report.CurrentNonVoter == nonVoter && p.isAvailable(nonVoter) || slices.Contains(report.CurrentNodes, nonVoter))
	if isReady && (!p.hasZoneMajority(placement.Target) || p.hasZoneMajority(voters)) {
		placement.NonVoter = 0
		return
	}
	if !isReady && len(p.LostZones) == 0 || !p.canMove(index) {
		return
	}
	for _, id := range slices.Backward(voters) {
		isLagging := !slices.Contains(report.CurrentNodes, id)
		// With a bare majority, a reboot would stop the group until the zone returns. Three of four voters suffice for a cold start.
		isSuspensionDue := nonVoter == 0 && isLagging && p.Zones.isLost(p.getZone(id)) &&
			len(report.CurrentNodes) == len(voters)/2+1 && p.mayHaveNonVoter(placement)
		isExchangeDue := isReady && (isLagging && !p.isAlive(id) || !isActive(FindNode(p.topology, id))) &&
			p.mayTakeVote(voters, id)(FindNode(p.topology, nonVoter))
		if isSuspensionDue || isExchangeDue {
			setNonVoter(placement, id)
			return
		}
	}
}

// planNonVoterMove replaces a non-voter that is dead or drained, or moves it to a zone in which it can vote again.
func (p *planner) planNonVoterMove(index int) {
	placement, report := p.topology.Groups[index], p.Groups[index]
	from, voters := placement.NonVoter, ListTargetVoters(placement)
	if from == 0 || !p.canMove(index) {
		return
	}
	reason, isPermitted := ReasonZone, p.mayJoinVoters(voters)
	switch {
	case report.CurrentNonVoter != from && p.isDue(from, placement.Target, report, ReasonDead):
		reason, isPermitted = ReasonDead, acceptAnyDestination
	case p.isDue(from, placement.Target, report, ReasonDrain):
		reason, isPermitted = ReasonDrain, acceptAnyDestination
	case !p.hasZoneMajority(placement.Target):
		return
	}
	to, _ := p.chooseDestination(index, from, maxOptionalShare, isPermitted)
	if to != nil && p.incomingCounts[to.Id] < maxIncomingCount {
		// A leader with an older target may still give it a vote.
		placement.CancelledNodes = append(subtractIDs(placement.CancelledNodes, []uint32{from, to.Id}), from)
		p.beginMove(Move{GroupIndex: index, From: from, To: to.Id, Reason: reason})
	}
}
