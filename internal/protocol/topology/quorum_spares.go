package topology

// With two replicas in the leaders' zone and two in the next, a partition has a near successor for its leader, and its quorum needs only one of
// two distant followers. An even spread gives that to a third of the partitions. The zones' ranks are unknown when a cluster is created, so
// replicas move once they are, but only while they are small. No other move gives up a rank without need. See journal/leader-latency.md.

import "github.com/nivara-health/quorate/internal/contract/wire"

// maxQuorumMoveBytes is the mean size of the replicas on a leader's node up to which a replica moves for ReasonQuorum.
const maxQuorumMoveBytes = 64 << 20

// areRanksSettled is false while the ranks may be those of a passing fault: until they have lasted as long as a node's death takes.
// A cluster's first ranks count at once.
func (p *planner) areRanksSettled() bool {
	return p.isCreating || p.Distances != nil && p.Zones != nil &&
		(p.Distances.hasFirstRanks || p.Distances.stableRoundCount >= p.Zones.healingRounds/healingFactor)
}

// mayMoveForQuorum reports whether the partition is small enough for planQuorumMove, and the ranks are worth a copy.
func (p *planner) mayMoveForQuorum(index int) bool {
	replicaBytes := p.Loads.getMeanReplicaBytes(p.Groups[index].Leader)
	return p.mayMoveOptionally(index) && p.areRanksSettled() && p.topology.Groups[index].NonVoter == 0 &&
		replicaBytes > 0 && replicaBytes <= maxQuorumMoveBytes
}

// planQuorumMove moves a voter of the partition to a zone of a better rank, if that has room under the zone limit and no fewer nodes.
func (p *planner) planQuorumMove(index int) {
	placement := p.topology.Groups[index]
	// Of the worst rank, the node with the most replicas gives one up. No zone loses its last.
	var from *wire.TopologyNode
	zoneCounts := p.countByZone(placement.Target)
	for _, id := range placement.Target[1:] {
		node := FindNode(p.topology, id)
		if zoneCounts[node.Zone] == 1 {
			continue
		}
		if from == nil || node.LeaderRank > from.LeaderRank || node.LeaderRank == from.LeaderRank && p.replicaCounts[id] > p.replicaCounts[from.Id] {
			from = node
		}
	}
	if !p.hasRoomAtBetterRank(placement.Target, from.GetLeaderRank()) {
		return
	}
	mayTakeVote, mayHost := p.mayTakeVote(placement.Target, from.Id), p.mayHostReplica(index, maxOptionalShare)
	to, excess := p.chooseNode(subtractIDs(placement.Target, []uint32{from.Id}), len(placement.Target), func(node *wire.TopologyNode) bool {
		return node.LeaderRank < from.LeaderRank && p.zoneSizes[node.Zone] >= p.zoneSizes[from.Zone] && !p.isAvoided(node.Id) && mayTakeVote(node) && mayHost(node)
	})
	if to != nil && excess == 0 && p.incomingCounts[to.Id] < maxIncomingCount {
		p.beginMove(Move{GroupIndex: index, From: from.Id, To: to.Id, Reason: ReasonQuorum})
	}
}

// hasRoomAtBetterRank reports whether a zone that precedes rank holds fewer of target than the zone limit.
func (p *planner) hasRoomAtBetterRank(target []uint32, rank uint32) bool {
	zoneCounts := p.countByZone(target)
	for zone, zoneRank := range p.zoneRanks {
		if zoneRank < rank && zoneCounts[zone] < min(p.getZoneLimit(len(target)), p.zoneSizes[zone]) {
			return true
		}
	}
	return false
}

// chooseRankedDestination is chooseDestination for a voter, among the nodes that pass keepsSpares.
// A move that is not for ReasonBalance takes any other node if none of those keeps the zone limit.
func (p *planner) chooseRankedDestination(index int, from uint32, reason Reason) (chosen *wire.TopologyNode, excess int) {
	placement := p.topology.Groups[index]
	mayTakeVote := p.mayTakeVote(ListTargetVoters(placement), from)
	if p.hasRanks() && !p.Zones.isLost(p.getZone(from)) {
		source, zoneCounts := FindNode(p.topology, from), p.countByZone(placement.Target)
		chosen, excess = p.chooseDestination(index, from, maxHealingShare, func(node *wire.TopologyNode) bool {
			return mayTakeVote(node) && p.keepsSpares(zoneCounts, source, node)
		})
		if reason == ReasonBalance || chosen != nil && excess == 0 {
			return chosen, excess
		}
	}
	return p.chooseDestination(index, from, maxHealingShare, mayTakeVote)
}

// keepsSpares reports whether a move leaves a group in as many zones, and takes no zone's further replica to a worse rank
// unless that adds a zone. Moves by count and for ReasonQuorum therefore never undo each other.
func (p *planner) keepsSpares(zoneCounts map[string]int, from, to *wire.TopologyNode) bool {
	if to.Zone == from.Zone || zoneCounts[to.Zone] == 0 {
		return true
	}
	return zoneCounts[from.Zone] > 1 && (to.LeaderRank == from.LeaderRank || to.LeaderRank < from.LeaderRank && p.areRanksSettled())
}

func (p *planner) hasRanks() bool {
	for _, rank := range p.zoneRanks {
		if rank > 0 {
			return true
		}
	}
	return false
}
