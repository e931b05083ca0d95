package topology

import (
	"cmp"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
)

// placer chooses nodes for replicas and leaders, and keeps count of what each node's targets give it.
type placer struct {
	topology *wire.Topology
	// candidates may receive a replica.
	candidates []*wire.TopologyNode
	// zoneSizes counts the active nodes.
	zoneSizes     map[string]int
	replicaCounts map[uint32]int
}

func newPlacer(t *wire.Topology, isAvailable func(id uint32) bool) *placer {
	p := &placer{topology: t, zoneSizes: map[string]int{}, replicaCounts: map[uint32]int{}}
	for _, node := range t.Nodes {
		if isActive(node) {
			p.zoneSizes[node.Zone]++
			if isAvailable(node.Id) {
				p.candidates = append(p.candidates, node)
			}
		}
	}
	for _, placement := range t.Groups {
		for _, id := range placement.Target {
			p.replicaCounts[id]++
		}
	}
	return p
}

// getZoneLimit returns how many replicas of a group one zone should hold: a
// minority if there are enough zones, and otherwise an even share.
func (p *placer) getZoneLimit(replicaCount int) int {
	zoneCount := max(len(p.zoneSizes), 1)
	return max((replicaCount+zoneCount-1)/zoneCount, (replicaCount-1)/2)
}

func (p *placer) getZone(id uint32) string { return FindNode(p.topology, id).GetZone() }

func (p *placer) countByZone(ids []uint32) map[string]int {
	counts := map[string]int{}
	for _, id := range ids {
		counts[p.getZone(id)]++
	}
	return counts
}

// chooseNode returns the least loaded candidate that isPermitted accepts and that keeps its
// zone within the limit when it joins kept, or else the one that exceeds it least.
// excess is the number of replicas by which its zone then exceeds the limit.
func (p *placer) chooseNode(kept []uint32, replicaCount int, isPermitted func(*wire.TopologyNode) bool) (chosen *wire.TopologyNode, excess int) {
	zoneCounts, limit := p.countByZone(kept), p.getZoneLimit(replicaCount)
	for _, node := range p.candidates {
		if slices.Contains(kept, node.Id) || !isPermitted(node) {
			continue
		}
		nodeExcess := max(zoneCounts[node.Zone]+1-limit, 0)
		if chosen == nil || cmp.Or(cmp.Compare(nodeExcess, excess), cmp.Compare(p.getRank(node), p.getRank(chosen)),
			cmp.Compare(zoneCounts[node.Zone], zoneCounts[chosen.Zone])) < 0 {
			chosen, excess = node, nodeExcess
		}
	}
	return chosen, excess
}

// getRank orders destinations by their replica counts, with the relieved nodes last.
func (p *placer) getRank(node *wire.TopologyNode) int {
	if isRelieved(node) {
		return len(p.topology.Groups) + p.replicaCounts[node.Id]
	}
	return p.replicaCounts[node.Id]
}

func acceptAnyNode(uint32) bool { return true }

// balanceLeaders reorders the partitions' targets until no preferred leader is
// ineligible, has a worse rank or penalty than another eligible replica of its partition, or leads two partitions more than one of its own rank.
// It undoes no placement by load, and moves the leader of a partition whose index isPinned only to a better rank.
func (p *placer) balanceLeaders(isEligible func(id uint32) bool, isPinned map[int]bool) {
	partitions := p.topology.Groups[:len(p.topology.Groups)-1]
	leaderCounts := map[uint32]int{}
	for _, placement := range partitions {
		leaderCounts[placement.Target[0]]++
	}
	isUneven := func(partition int, from, to uint32) bool {
		source, destination := FindNode(p.topology, from), FindNode(p.topology, to)
		if getLeaderOrder(destination) != getLeaderOrder(source) {
			if differsOnlyInPenalty(source, destination) && hasPenalty(source) && leaderCounts[to] >= p.getLeaderLimit(destination.LeaderRank) {
				return false
			}
			// A penalty is a newer measurement than a mark of relief.
			return getLeaderOrder(destination) < getLeaderOrder(source) && (!isRelieved(destination) || hasPenalty(source))
		}
		return !isPinned[partition] && leaderCounts[to]+1 < leaderCounts[from] && !source.GetReceivedLoad() && !isRelieved(destination)
	}
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for partition, placement := range partitions {
			target := ListTargetVoters(placement)
			for index, id := range target {
				if isEligible(id) && (!isEligible(target[0]) || isUneven(partition, target[0], id)) {
					leaderCounts[target[0]]--
					leaderCounts[id]++
					target[0], target[index], hasChanged = id, target[0], true
				}
			}
		}
	}
}

// spreadSuccessors divides each node's partitions among their other replicas. The second replica of a target
// campaigns first, so one that is second in all of them would take the whole load of a failed leader.
func spreadSuccessors(partitions []*wire.GroupPlacement) {
	pairCounts := map[[2]uint32]int{}
	for _, placement := range partitions {
		leader, followers := placement.Target[0], placement.Target[1:]
		slices.SortStableFunc(followers, func(a, b uint32) int {
			return cmp.Compare(pairCounts[[2]uint32{leader, a}], pairCounts[[2]uint32{leader, b}])
		})
		if len(followers) > 0 {
			pairCounts[[2]uint32{leader, followers[0]}]++
		}
	}
}

// PlaceReplicas sets the replicas of each group of a new cluster, which must have at least as many nodes as
// either count.
func PlaceReplicas(cluster *config.Cluster, replicaCount, controlReplicaCount int) {
	t := ConvertConfig(cluster)
	p, partitionCount := newPlacer(t, acceptAnyNode), cluster.Placement.GetPartitionCount()
	for index, placement := range t.Groups {
		count := replicaCount
		if index == partitionCount {
			count = controlReplicaCount
		}
		for range count {
			node, _ := p.chooseNode(placement.Target, count, acceptAnyDestination)
			placement.Target = append(placement.Target, node.Id)
			p.replicaCounts[node.Id]++
		}
	}
	// The greedy choice can leave the last groups only loaded nodes in the zones that they need.
	// Its count of 0 makes every replica a possible source.
	corrector := &planner{placer: p, incomingCounts: map[uint32]int{}, minReplicaCounts: map[string]int{"": 0}}
	for _, placement := range t.Groups {
		corrector.Groups = append(corrector.Groups, &GroupReport{CurrentNodes: placement.Target})
	}
	for index := 0; index < len(t.Groups); index++ {
		clear(corrector.incomingCounts)
		if corrector.planMove(index, ReasonBalance) {
			index = -1
		}
	}
	// Leaders begin on the nodes with the fewest replicas, and spread over the zones.
	zoneLeaderCounts := map[string]int{}
	for _, placement := range t.Groups {
		slices.SortStableFunc(placement.Target, func(a, b uint32) int {
			return cmp.Or(cmp.Compare(p.replicaCounts[a], p.replicaCounts[b]),
				cmp.Compare(zoneLeaderCounts[FindNode(t, a).Zone], zoneLeaderCounts[FindNode(t, b).Zone]))
		})
		zoneLeaderCounts[FindNode(t, placement.Target[0]).Zone]++
	}
	p.balanceLeaders(acceptAnyNode, nil)
	spreadSuccessors(t.Groups[:partitionCount])
	cluster.PartitionReplicas = make([][]group.NodeID, partitionCount)
	for index := range partitionCount {
		cluster.PartitionReplicas[index] = DecodeNodeIDs(t.Groups[index].Target)
	}
	cluster.ControlReplicas = DecodeNodeIDs(t.Groups[partitionCount].Target)
}
