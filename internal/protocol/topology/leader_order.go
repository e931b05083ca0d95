package topology

// A partition's target is its order of leadership, and its planned leader is the first voter that is alive. A silent node keeps
// its position, so the same leaderships return to it, and the order behind it is already balanced when it fails. Elections do not
// follow that order, since the longest log wins: GroupPlacement.ActingLeader makes the winner hand over.
// This file derives the inputs of package leaders, and writes its results.

import (
	"cmp"
	"math"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/topology/leaders"
)

// planLeaders orders the voters of each partition, and returns the utilization that each candidate will then have.
func (p *planner) planLeaders() (utilizations map[uint32]float64) {
	isPresent := map[uint32]bool{}
	for _, node := range p.candidates {
		isPresent[node.Id] = true
	}
	p.sortFollowers(isPresent)
	p.LeaderMoves, utilizations = p.assignLeaders(isPresent, nil)
	for _, placement := range p.topology.Groups[:len(p.topology.Groups)-1] {
		if position := findLeaderPosition(ListTargetVoters(placement), isPresent); position > 0 && p.MayNameActingLeaders {
			placement.ActingLeader = placement.Target[position]
		}
	}
	if !p.hasRanks() {
		return utilizations
	}
	p.sortFollowers(isPresent)
	// The successors are the leaders of a cluster without its best rank.
	bestRank, survives := slices.MinFunc(p.candidates, compareRanks).LeaderRank, map[uint32]bool{}
	for _, node := range p.candidates {
		survives[node.Id] = node.LeaderRank > bestRank
	}
	p.assignLeaders(survives, isPresent)
	return utilizations
}

// ListLeadershipOrder returns the target with its acting leader, if any, first. The caller must not modify it.
func ListLeadershipOrder(placement *wire.GroupPlacement) []uint32 {
	// A move that follows planLeaders in the same round can replace the acting leader.
	if id := placement.GetActingLeader(); slices.Contains(ListTargetVoters(placement), id) {
		return orderLike(placement.Target, []uint32{id})
	}
	return placement.GetTarget()
}

func compareRanks(a, b *wire.TopologyNode) int { return cmp.Compare(a.LeaderRank, b.LeaderRank) }

// isEligible is false for a node that should not lead even once it reports again.
func (p *planner) isEligible(id uint32) bool {
	node := FindNode(p.topology, id)
	return isActive(node) && p.GetLiveness(id) != Dead && !p.Zones.isLost(node.Zone)
}

func findLeaderPosition(voters []uint32, isPresent map[uint32]bool) int {
	return slices.IndexFunc(voters, func(id uint32) bool { return isPresent[id] })
}

// sortFollowers moves each partition's ineligible voters to the end, and sorts those behind its planned leader by rank.
func (p *planner) sortFollowers(isPresent map[uint32]bool) {
	// A penalty within a rank is left to assignLeaders, which bounds what the other nodes receive.
	getOrder := func(id uint32) uint32 { return getLeaderTier(FindNode(p.topology, id)) / tiersPerRank }
	for _, placement := range p.topology.Groups[:len(p.topology.Groups)-1] {
		voters := ListTargetVoters(placement)
		eligible := slices.DeleteFunc(slices.Clone(voters), func(id uint32) bool { return !p.isEligible(id) })
		if position := findLeaderPosition(eligible, isPresent); position >= 0 {
			slices.SortStableFunc(eligible[position+1:], func(a, b uint32) int { return cmp.Compare(getOrder(a), getOrder(b)) })
			copy(voters, orderLike(voters, eligible))
		}
	}
}

// assignLeaders balances the leaders among the nodes that are present, and returns the changes. If isReallyPresent
// is not nil, the others are only assumed to have failed, and no partition's planned leader changes.
func (p *planner) assignLeaders(isPresent, isReallyPresent map[uint32]bool) (moves []Move, utilizations map[uint32]float64) {
	input, nodes := leaders.Input{DefersRelief: !p.Loads.isLivenessStable()}, []*wire.TopologyNode(nil)
	nodeIndexes, leaderLimits := map[uint32]int{}, p.getLeaderLimits()
	for _, node := range p.candidates {
		if isPresent[node.Id] {
			nodeIndexes[node.Id], nodes = len(nodes), append(nodes, node)
			input.Nodes = append(input.Nodes, leaders.Node{
				Tier: getLeaderTier(node), Capacity: p.Loads.getCapacity(node.Id), MaxLeaderCount: leaderLimits[node.LeaderRank],
			})
		}
	}
	fillUnknownCapacities(input.Nodes)
	var groupIndexes []int
	hasSilentLeader := false
	for index, placement := range p.topology.Groups[:len(p.topology.Groups)-1] {
		cost, voters := p.Loads.getCost(index), ListTargetVoters(placement)
		for _, id := range placement.Target {
			if isPresent[id] {
				input.Nodes[nodeIndexes[id]].FollowerCost += cost.follower
			}
		}
		position := findLeaderPosition(voters, isPresent)
		if position < 0 {
			continue
		}
		partition := leaders.Partition{Leader: nodeIndexes[voters[position]], Cost: cost.leader, IsTemporarilyFixed: position == 0}
		for _, id := range voters[position:] {
			if isPresent[id] && p.mayTakeLeadership(index, position, id, isReallyPresent) {
				partition.Candidates = append(partition.Candidates, nodeIndexes[id])
			}
		}
		hasSilentLeader = hasSilentLeader || position > 0
		groupIndexes, input.Partitions = append(groupIndexes, index), append(input.Partitions, partition)
	}
	// A restart moves only the leaderships of its node, unless their work overloads another.
	for index := range input.Partitions {
		input.Partitions[index].IsTemporarilyFixed = input.Partitions[index].IsTemporarilyFixed && hasSilentLeader
	}
	assignment, utilizations := leaders.Assign(input), map[uint32]float64{}
	for index, node := range nodes {
		utilizations[node.Id] = assignment.Utilizations[index]
	}
	for index, leader := range assignment.Leaders {
		if from, to := nodes[input.Partitions[index].Leader], nodes[leader]; from != to {
			target := p.topology.Groups[groupIndexes[index]].Target
			fromPosition, toPosition := slices.Index(target, from.Id), slices.Index(target, to.Id)
			target[fromPosition], target[toPosition] = to.Id, from.Id
			move := Move{GroupIndex: groupIndexes[index], From: from.Id, To: to.Id, Reason: ReasonLoad}
			if getLeaderTier(to) < getLeaderTier(from) {
				move.Reason = ReasonLatency
			}
			moves = append(moves, move)
		}
	}
	return moves, utilizations
}

// mayTakeLeadership reports whether the voter id may exchange positions with the one at leaderPosition.
func (p *planner) mayTakeLeadership(groupIndex, leaderPosition int, id uint32, isReallyPresent map[uint32]bool) bool {
	voters, report := ListTargetVoters(p.topology.Groups[groupIndex]), p.Groups[groupIndex]
	if isReallyPresent == nil {
		return id == voters[leaderPosition] || report != nil && slices.Contains(report.CurrentNodes, id)
	}
	// Successors stay in the order of sortFollowers.
	return leaderPosition > findLeaderPosition(voters, isReallyPresent) &&
		getLeaderTier(FindNode(p.topology, id))/tiersPerRank == getLeaderTier(FindNode(p.topology, voters[leaderPosition]))/tiersPerRank
}

// fillUnknownCapacities gives the median capacity to each node that has not measured its own. If none has, no work counts.
func fillUnknownCapacities(nodes []leaders.Node) {
	var capacities []float64
	for _, node := range nodes {
		if node.Capacity > 0 {
			capacities = append(capacities, node.Capacity)
		}
	}
	median := cmp.Or(ComputeMedian(capacities), math.Inf(1))
	for index := range nodes {
		nodes[index].Capacity = cmp.Or(nodes[index].Capacity, median)
	}
}
