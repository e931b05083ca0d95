package topology

// An overloaded node gives up a leadership, or else a replica, if the destination would then still be less busy than
// the node is now, by loadMargin. So each move lowers the greater of two loads. Its cost is estimated from above, so
// a load that would overload any node stays where it is. A busy node is overloaded only if it answers with a delay, and a move
// must save more of that than it adds in distance. See journal/load-placement.md and journal/leader-latency.md.

import (
	"cmp"
	"math"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	loadMargin = 0.15
	// minRelief is the share of a node's processors that a move must free.
	minRelief = 0.005
	// A node with less work than minNodeWork, about 40 commands a second, is idle, whatever else runs on its machine.
	minNodeWork = 0.002
	// leaderCostFactor is the cost of a leader over that of a follower.
	leaderCostFactor = 2.5
	// maxIndirectFactor bounds the machine's use that a process causes, in the kernel and in tunnels too, over its own.
	maxIndirectFactor = 3
)

// nodeEstimate is the load of a settled node, with the moves of this round.
type nodeEstimate struct {
	*wire.TopologyNode
	load      *nodeLoad
	busyShare float64
	// followerCosts holds the share of the processors that each replica needs as a follower, by group index.
	followerCosts map[int]float64
}

// loadMove is a possible move, with the busy shares that it would leave.
type loadMove struct {
	groupIndex         int
	isLeadership       bool
	from, to           *nodeEstimate
	fromShare, toShare float64
}

type loadPlanner struct {
	*planner
	// estimates is in ascending order of ID.
	estimates []*nodeEstimate
	moveLimit int
}

// estimateNode divides the use of the machine among the node's replicas, in proportion to their work.
func estimateNode(node *wire.TopologyNode, load *nodeLoad) *nodeEstimate {
	estimate := &nodeEstimate{TopologyNode: node, load: load, busyShare: load.BusyShare, followerCosts: map[int]float64{}}
	totalWork := 0.0
	for _, replica := range load.Replicas {
		if totalWork += replica.Work; replica.IsLeading {
			totalWork += (leaderCostFactor - 1) * replica.Work
		}
	}
	if totalWork >= minNodeWork {
		causedShare := min(load.BusyShare, maxIndirectFactor*load.ProcessShare)
		for _, replica := range load.Replicas {
			estimate.followerCosts[replica.GroupIndex] = causedShare * replica.Work / totalWork
		}
	}
	return estimate
}

// balanceLoad relieves each overloaded node, the busiest first.
func (p *planner) balanceLoad(moveLimit int) {
	l := &loadPlanner{planner: p, moveLimit: moveLimit}
	l.discardUnsettledLoads()
	var sources []*nodeEstimate
	for _, node := range p.candidates {
		if load := p.Loads.nodes[node.Id]; load != nil && load.reportCount >= p.Loads.settleCount {
			l.estimates = append(l.estimates, estimateNode(node, load))
			if load.overloadedCount >= p.Loads.settleCount && !p.hasForeignDelay(node) {
				sources = append(sources, l.estimates[len(l.estimates)-1])
			}
		}
	}
	slices.SortStableFunc(sources, func(a, b *nodeEstimate) int { return cmp.Compare(b.busyShare, a.busyShare) })
	for _, source := range sources {
		hasMoved := false
		for l.applyBestMove(source, true) {
			hasMoved = true
		}
		if !hasMoved && source.load.overloadedCount >= replicaSettleFactor*p.Loads.settleCount {
			l.applyBestMove(source, false)
		}
	}
	l.returnLeaders()
}

// discardUnsettledLoads forgets the measurements that a fault or an unfinished move distorts.
func (l *loadPlanner) discardUnsettledLoads() {
	// A zone's loss lasts, and concentrates the leaders on fewer nodes.
	if l.silentCount > l.lostCount {
		clear(l.Loads.nodes)
	}
	for index, placement := range l.topology.Groups[:len(l.topology.Groups)-1] {
		report := l.Groups[index]
		if report == nil || len(subtractIDs(ListTargetVoters(placement), report.Voters)) > 0 {
			for _, id := range ListGroupNodes(placement) {
				delete(l.Loads.nodes, id)
			}
		} else if report.Leader != placement.Target[0] {
			delete(l.Loads.nodes, placement.Target[0])
		}
	}
}

// applyBestMove makes the permitted move from source that leaves the lowest maximum, and reports whether there was one.
func (l *loadPlanner) applyBestMove(source *nodeEstimate, isLeadership bool) bool {
	if source.busyShare < overloadedShare {
		return false
	}
	var moves []loadMove
	for _, replica := range source.load.Replicas {
		index := replica.GroupIndex
		if replica.IsLeading != isLeadership || l.Loads.isCoolingDown(index) || !l.canMove(index) {
			continue
		}
		for _, destination := range l.estimates {
			move := estimateMove(index, isLeadership, source, destination)
			if max(move.toShare+loadMargin, move.fromShare+minRelief) <= source.busyShare && l.lowersLatency(move) && l.isPermitted(move) {
				moves = append(moves, move)
			}
		}
	}
	if len(moves) == 0 {
		return false
	}
	l.applyMove(slices.MinFunc(moves, func(a, b loadMove) int {
		if isLeadership && a.to.LeaderRank != b.to.LeaderRank {
			return cmp.Compare(a.to.LeaderRank, b.to.LeaderRank)
		}
		return cmp.Or(cmp.Compare(max(a.fromShare, a.toShare), max(b.fromShare, b.toShare)),
			cmp.Compare(a.toShare, b.toShare))
	}))
	return true
}

func estimateMove(groupIndex int, isLeadership bool, from, to *nodeEstimate) loadMove {
	relief := from.followerCosts[groupIndex]
	cost := relief * float64(from.load.ProcessorCount) / float64(to.load.ProcessorCount)
	if isLeadership {
		// The destination is taken to need as much for the leader as the source, unless it is slower as a follower.
		relief *= leaderCostFactor - 1
		cost = leaderCostFactor*max(cost, to.followerCosts[groupIndex]) - to.followerCosts[groupIndex]
	}
	return loadMove{groupIndex, isLeadership, from, to, from.busyShare - relief, to.busyShare + cost}
}

// lowersLatency reports whether the delay that move saves exceeds the round trip to a zone of a worse rank, which
// the clients in the leaders' zone and the transactions with its other leaders would pay.
func (l *loadPlanner) lowersLatency(move loadMove) bool {
	gain := estimateGain(move.from.load.Delay, move.to.load.Delay)
	if move.to.LeaderRank > move.from.LeaderRank {
		gain -= l.Distances.getLatest()[[2]string{move.from.Zone, move.to.Zone}]
	}
	return gain > 0 && !hasPenalty(move.to.TopologyNode)
}

func (l *loadPlanner) isPermitted(move loadMove) bool {
	target := l.topology.Groups[move.groupIndex].Target
	position, currentNodes := slices.Index(target, move.from.Id), l.Groups[move.groupIndex].CurrentNodes
	if move.isLeadership {
		return position == 0 && slices.Contains(target, move.to.Id) && slices.Contains(currentNodes, move.to.Id) && !l.skipsUnsettledNode(move, currentNodes)
	}
	return position > 0 && !slices.Contains(target, move.to.Id) && len(currentNodes) >= len(target) &&
		l.moveCount < l.moveLimit && l.incomingCounts[move.to.Id] < maxIncomingCount &&
		l.countByZone(subtractIDs(target, []uint32{move.from.Id}))[move.to.Zone] < l.getZoneLimit(len(target)) &&
		l.mayTakeVote(target, move.from.Id)(move.to.TopologyNode)
}

// skipsUnsettledNode reports whether move leaves for a worse rank while the load of a better placed replica is still unknown.
func (l *loadPlanner) skipsUnsettledNode(move loadMove, currentNodes []uint32) bool {
	return move.to.LeaderRank > move.from.LeaderRank && slices.ContainsFunc(currentNodes, func(id uint32) bool {
		return l.getLeaderRank(id) < move.to.LeaderRank &&
			!slices.ContainsFunc(l.estimates, func(estimate *nodeEstimate) bool { return estimate.Id == id })
	})
}

func (l *loadPlanner) applyMove(chosen loadMove) {
	l.performMove(chosen)
	chosen.from.RelievedAtBusyPercent, chosen.to.ReceivedLoad = uint32(math.Round(100*chosen.from.load.BusyShare)), true
}

func (l *loadPlanner) performMove(chosen loadMove) {
	from, to, target := chosen.from, chosen.to, l.topology.Groups[chosen.groupIndex].Target
	move := Move{GroupIndex: chosen.groupIndex, From: from.Id, To: to.Id, Reason: ReasonLoad}
	if chosen.isLeadership {
		target[slices.Index(target, to.Id)] = from.Id
		target[0] = to.Id
		l.LeaderMoves = append(l.LeaderMoves, move)
	} else {
		l.beginMove(move)
	}
	from.busyShare, to.busyShare = chosen.fromShare, chosen.toShare
	l.Loads.recordMove(move)
}

// isRelieved reports whether the node has given up work by load. Balancing by count then gives it none.
func isRelieved(node *wire.TopologyNode) bool { return node.GetRelievedAtBusyPercent() > 0 }

// restoreCountBalance lets balancing by count give node its share, from any other node.
func restoreCountBalance(t *wire.Topology, node *wire.TopologyNode) {
	node.RelievedAtBusyPercent = 0
	for _, other := range t.Nodes {
		other.ReceivedLoad = false
	}
}
