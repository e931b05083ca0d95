// Package leaders assigns each partition's leadership to one of its replicas. Assign is a pure function.
//
// # Problem
//
// A leader needs about twice a follower's processor time, partitions differ in work by orders of magnitude, and nodes
// differ in capacity. The cluster's throughput ends where its most loaded node saturates. A handover delays one
// partition's commands for a few round trips, so it must not answer noise.
//
// # Model
//
// A node's utilization is the cost of its replicas and leaderships over its capacity. Its load adds a small weight for
// each leadership, so an idle cluster is balanced by count under the same rules. Each node is in a tier: leaders should
// be in the best one, because distance or a delay makes the others slower.
//
// # Rules
//
//  1. Promotion. A leadership moves to the least loaded candidate of the best tier that can carry it.
//  2. Relief. A node gives up leaderships if a sequence of moves leaves it, and every node that receives one, less
//     loaded than it is now by a margin. A receiver may pass other leaderships on. Only a saturated node uses a worse tier,
//     and never for its most costly leadership, since the most commands would pay for the distance.
//  3. Once anything has moved, reliefs continue with a smaller margin.
//
// # Invariants
//
//   - Each relief lowers the list of loads, sorted in descending order, lexicographically. Assign therefore terminates.
//   - Rule 3 leaves a result well inside the margin of rule 2, and maxPromotedUtilization is below SaturatedUtilization. A
//     result is therefore a fixed point, also for inputs that differ from these by less than those gaps.
//
// # Rejected alternative
//
// Acting on each machine's measured busy share needs a settling time after each move, and a cooldown against a leader
// that overloads whichever node it is on. See journal/leader-placement.md.
package leaders

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	// evenShareWeight is the load that an even share of the leaderships adds without any work.
	evenShareWeight = 0.05
	// triggerMargin and finalMargin are the utilizations that a relief must save under rules 2 and 3.
	triggerMargin = 0.05
	finalMargin   = triggerMargin / 5
	// SaturatedUtilization is where a node's queues cost more than the distance to a worse tier. The kernel needs the rest.
	SaturatedUtilization = 0.7
	// maxPromotedUtilization is what a node can carry.
	maxPromotedUtilization = SaturatedUtilization - 2*triggerMargin
	// A relief passes leaderships on through at most maxChainLength receivers, and tries maxChainWidth first moves at each.
	maxChainLength = 2
	maxChainWidth  = 6
	// maxMovesPerPartition bounds the work of one call. The next continues from its result.
	maxMovesPerPartition = 8
)

// Node is one machine.
type Node struct {
	// Tier is lower for a node that should rather lead.
	Tier uint32
	// Capacity and FollowerCost are in cores. FollowerCost is what its replicas need if it leads none. Capacity is above 0.
	Capacity, FollowerCost float64
	// MaxLeaderCount bounds its promotions from the tier that directly follows its own.
	MaxLeaderCount int
}

// Partition is one leadership. Nodes are named by their index in Input.Nodes.
type Partition struct {
	Leader int
	// Candidates may lead it. It stays with Leader if there are none.
	Candidates []int
	// Cost is what the leader needs beyond a follower, in cores.
	Cost float64
	// IsTemporarilyFixed keeps a relief from moving it for the count alone: its node's utilization must exceed the margin.
	IsTemporarilyFixed bool
}

// Input is the state that Assign improves.
type Input struct {
	Nodes      []Node
	Partitions []Partition
	// DefersRelief suspends rule 2.
	DefersRelief bool
}

type nodeState struct {
	Node
	leaderCost float64
	// partitions are those that it leads.
	partitions []int
}

type move struct {
	partition, from, to int
	// load is that of the destination after the move, and maxLoad the greater of both nodes'.
	load, maxLoad float64
}

type assigner struct {
	nodes      []nodeState
	partitions []Partition
	// countWeight is the load of one leadership without work.
	countWeight float64
	moves       []move
}

// Assignment is the result of Assign.
type Assignment struct {
	// Leaders is indexed like Input.Partitions, and Utilizations like Input.Nodes.
	Leaders      []int
	Utilizations []float64
}

// Assign does not modify input.
func Assign(input Input) (assignment Assignment) {
	a := newAssigner(input)
	if a.promoteLeaders() || !input.DefersRelief && a.relieveAnyNode(triggerMargin) {
		for a.relieveAnyNode(finalMargin) || a.promoteLeaders() {
			if len(a.moves) > maxMovesPerPartition*len(a.partitions) {
				break
			}
		}
	}
	for _, partition := range a.partitions {
		assignment.Leaders = append(assignment.Leaders, partition.Leader)
	}
	for index := range a.nodes {
		assignment.Utilizations = append(assignment.Utilizations, a.nodes[index].getUtilization(0))
	}
	return assignment
}

func newAssigner(input Input) *assigner {
	a := &assigner{nodes: make([]nodeState, len(input.Nodes)), partitions: slices.Clone(input.Partitions)}
	bestTier, bestTierSize := ^uint32(0), 0
	for index, node := range input.Nodes {
		if !(node.Capacity > 0) {
			panic(fmt.Sprintf("capacity of node %d is %v, expected more than 0", index, node.Capacity))
		}
		if a.nodes[index].Node = node; node.Tier < bestTier {
			bestTier, bestTierSize = node.Tier, 0
		}
		if node.Tier == bestTier {
			bestTierSize++
		}
	}
	a.countWeight = evenShareWeight * min(float64(bestTierSize)/float64(max(len(a.partitions), 1)), 1)
	for index, partition := range a.partitions {
		leader := &a.nodes[partition.Leader]
		leader.partitions, leader.leaderCost = append(leader.partitions, index), leader.leaderCost+partition.Cost
	}
	return a
}

// getUtilization returns that of the node with a further cost.
func (n *nodeState) getUtilization(addedCost float64) float64 {
	return (n.FollowerCost + n.leaderCost + addedCost) / n.Capacity
}

// getLoad returns that of the node with addedCount further leaderships, which need addedCost.
func (a *assigner) getLoad(node, addedCount int, addedCost float64) float64 {
	state := &a.nodes[node]
	return state.getUtilization(addedCost) + float64(len(state.partitions)+addedCount)*a.countWeight
}

func (a *assigner) estimateMove(partition, to int) move {
	from, cost := a.partitions[partition].Leader, a.partitions[partition].Cost
	load := a.getLoad(to, 1, cost)
	return move{partition: partition, from: from, to: to, load: load, maxLoad: max(load, a.getLoad(from, -1, -cost))}
}

func (a *assigner) setLeader(index, node int) {
	partition := &a.partitions[index]
	from, to := &a.nodes[partition.Leader], &a.nodes[node]
	position := slices.Index(from.partitions, index)
	from.partitions, from.leaderCost = slices.Delete(from.partitions, position, position+1), from.leaderCost-partition.Cost
	to.partitions, to.leaderCost, partition.Leader = append(to.partitions, index), to.leaderCost+partition.Cost, node
}

func (a *assigner) applyMove(chosen move) {
	a.setLeader(chosen.partition, chosen.to)
	a.moves = append(a.moves, chosen)
}

// undoMoves keeps the first keptCount moves.
func (a *assigner) undoMoves(keptCount int) {
	for _, undone := range slices.Backward(a.moves[keptCount:]) {
		a.setLeader(undone.partition, undone.from)
	}
	a.moves = a.moves[:keptCount]
}

// promoteLeaders applies rule 1, to the most costly partitions first, and reports whether one has moved.
func (a *assigner) promoteLeaders() bool {
	moveCount := len(a.moves)
	for _, index := range sortIndexesDescending(len(a.partitions), func(index int) float64 { return a.partitions[index].Cost }) {
		partition := a.partitions[index]
		var promotions []move
		for _, candidate := range partition.Candidates {
			from, to := &a.nodes[partition.Leader], &a.nodes[candidate]
			// A partition that would saturate any node goes where it has no less room than now.
			canCarry := to.getUtilization(partition.Cost) <= max(maxPromotedUtilization, from.getUtilization(0))
			if to.Tier < from.Tier && canCarry && (to.Tier+1 < from.Tier || len(to.partitions) < to.MaxLeaderCount) {
				promotions = append(promotions, a.estimateMove(index, candidate))
			}
		}
		if len(promotions) > 0 {
			a.applyMove(slices.MinFunc(promotions, func(first, second move) int {
				return cmp.Or(cmp.Compare(a.nodes[first.to].Tier, a.nodes[second.to].Tier), cmp.Compare(first.load, second.load))
			}))
		}
	}
	return len(a.moves) > moveCount
}

// relieveAnyNode applies rule 2 once to each node for which it can, the most loaded first, and reports whether there was one.
func (a *assigner) relieveAnyNode(margin float64) bool {
	moveCount := len(a.moves)
	for _, node := range sortIndexesDescending(len(a.nodes), func(node int) float64 { return a.getLoad(node, 0, 0) }) {
		utilization, tier := a.nodes[node].getUtilization(0), a.nodes[node].Tier
		// The uncertainty of the work is at most the work, so counts that differ by two are balanced in an idle cluster.
		r := relief{
			maxLoad: a.getLoad(node, 0, 0) - a.countWeight/2 - margin*min(utilization/triggerMargin, 1),
			maxTier: tier, movesFixed: utilization > triggerMargin,
		}
		if !a.shedLoad(node, r, maxChainLength) && utilization > SaturatedUtilization {
			r.maxLoad, r.maxTier = min(r.maxLoad, a.getLoad(node, 0, 0)-triggerMargin), ^uint32(0)
			for _, index := range a.nodes[node].partitions {
				r.keptCost = max(r.keptCost, a.partitions[index].Cost)
			}
			a.shedLoad(node, r, 0)
		}
	}
	return len(a.moves) > moveCount
}

// relief holds the bounds for the nodes that one relief changes.
type relief struct {
	maxLoad    float64
	maxTier    uint32
	movesFixed bool
	// A partition that costs keptCost stays, unless that is 0.
	keptCost float64
}

// shedLoad lowers the load of node to r.maxLoad, or else changes nothing and returns false.
func (a *assigner) shedLoad(node int, r relief, chainLength int) bool {
	moveCount := len(a.moves)
	for a.getLoad(node, 0, 0) > r.maxLoad {
		if !a.shedLeadership(node, r, chainLength) {
			a.undoMoves(moveCount)
			return false
		}
	}
	return true
}

// shedLeadership moves one leadership of node to a receiver that stays within r.maxLoad, if need be by shedding others.
func (a *assigner) shedLeadership(node int, r relief, chainLength int) bool {
	var direct, chained []move
	for _, index := range a.nodes[node].partitions {
		partition := &a.partitions[index]
		if partition.IsTemporarilyFixed && !r.movesFixed || r.keptCost > 0 && partition.Cost == r.keptCost {
			continue
		}
		for _, candidate := range partition.Candidates {
			if candidate == node || a.nodes[candidate].Tier > r.maxTier {
				continue
			}
			if option := a.estimateMove(index, candidate); option.load <= r.maxLoad {
				direct = append(direct, option)
			} else if chainLength > 0 {
				chained = append(chained, option)
			}
		}
	}
	if len(direct) > 0 {
		a.applyMove(slices.MinFunc(direct, func(first, second move) int {
			return cmp.Or(cmp.Compare(a.nodes[first.to].Tier, a.nodes[second.to].Tier), cmp.Compare(first.maxLoad, second.maxLoad),
				cmp.Compare(first.load, second.load), cmp.Compare(first.partition, second.partition))
		}))
		return true
	}
	slices.SortFunc(chained, func(first, second move) int {
		return cmp.Or(cmp.Compare(first.load, second.load), cmp.Compare(first.partition, second.partition), cmp.Compare(first.to, second.to))
	})
	for _, option := range chained[:min(len(chained), maxChainWidth)] {
		moveCount, load := len(a.moves), a.getLoad(node, 0, 0)
		a.applyMove(option)
		// A receiver may return a lighter leadership, which must leave node with less than it had.
		if a.shedLoad(option.to, r, chainLength-1) && a.getLoad(node, 0, 0) < load {
			return true
		}
		a.undoMoves(moveCount)
	}
	return false
}

// sortIndexesDescending returns 0 to count-1, ordered by getKey and then by index.
func sortIndexesDescending(count int, getKey func(index int) float64) []int {
	indexes := make([]int, count)
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(first, second int) int { return cmp.Compare(getKey(second), getKey(first)) })
	return indexes
}
