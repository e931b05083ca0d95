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
	// pairCounts holds the number of groups that two nodes share.
	pairCounts map[[2]uint32]int
	// isAvoided marks the nodes that are the last choice for a replica.
	isAvoided func(id uint32) bool
}

func newPlacer(t *wire.Topology, isAvailable func(id uint32) bool) *placer {
	p := &placer{
		topology: t, zoneSizes: map[string]int{}, isAvoided: func(uint32) bool { return false },
		replicaCounts: map[uint32]int{}, pairCounts: map[[2]uint32]int{},
	}
	for _, node := range t.Nodes {
		if isActive(node) {
			p.zoneSizes[node.Zone]++
			if isAvailable(node.Id) {
				p.candidates = append(p.candidates, node)
			}
		}
	}
	for _, placement := range t.Groups {
		for position, id := range placement.Target {
			p.countReplica(id, placement.Target[:position], 1)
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
			cmp.Compare(zoneCounts[node.Zone], zoneCounts[chosen.Zone]),
			cmp.Compare(p.countSharedGroups(node, kept), p.countSharedGroups(chosen, kept))) < 0 {
			chosen, excess = node, nodeExcess
		}
	}
	return chosen, excess
}

// countSharedGroups returns the groups that node shares with those of kept that are in its zone. A leadership moves only between
// the replicas of its group, so two nodes that are always together could pass no work to the rest of their zone.
func (p *placer) countSharedGroups(node *wire.TopologyNode, kept []uint32) (count int) {
	for _, id := range kept {
		if shared := p.pairCounts[[2]uint32{node.Id, id}]; shared > 0 && p.getZone(id) == node.Zone {
			count += shared
		}
	}
	return count
}

// countReplica adds delta to the counts of the replica on id, whose group also has the other nodes of target.
func (p *placer) countReplica(id uint32, target []uint32, delta int) {
	p.replicaCounts[id] += delta
	for _, other := range target {
		if other != id {
			p.pairCounts[[2]uint32{id, other}] += delta
			p.pairCounts[[2]uint32{other, id}] += delta
		}
	}
}

// getRank orders destinations by their replica counts, with the avoided nodes last.
func (p *placer) getRank(node *wire.TopologyNode) int {
	if p.isAvoided(node.Id) {
		return len(p.topology.Groups) + p.replicaCounts[node.Id]
	}
	return p.replicaCounts[node.Id]
}

func acceptAnyNode(uint32) bool { return true }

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

// correctPlacement makes at once the moves that Plan would make in a new cluster. The greedy choice ignores
// the zones' ranks, and can leave the last groups only loaded nodes in the zones that they need.
func (p *planner) correctPlacement() {
	for moveCount := -1; len(p.Moves) > moveCount; {
		moveCount = len(p.Moves)
		for index := range len(p.topology.Groups) - 1 {
			clear(p.incomingCounts)
			p.describeZones()
			p.planQuorumMove(index)
		}
		for index := range p.topology.Groups {
			clear(p.incomingCounts)
			p.describeZones()
			p.planMove(index, ReasonBalance)
		}
	}
}

// PlaceReplicas sets the replicas of each group of a new cluster, which must have at least as many nodes as
// either count.
func PlaceReplicas(cluster *config.Cluster, replicaCount, controlReplicaCount int) {
	t := ConvertConfig(cluster)
	p, partitionCount := newPlacer(t, acceptAnyNode), cluster.GetTotalPartitionCount()
	for index, placement := range t.Groups {
		count := replicaCount
		if index == partitionCount {
			count = controlReplicaCount
		}
		for range count {
			node, _ := p.chooseNode(placement.Target, count, acceptAnyDestination)
			placement.Target = append(placement.Target, node.Id)
			p.countReplica(node.Id, placement.Target, 1)
		}
	}
	corrector := &planner{placer: p, isCreating: true, incomingCounts: map[uint32]int{}}
	corrector.GetLiveness = func(uint32) Liveness { return Alive }
	for _, placement := range t.Groups {
		corrector.Groups = append(corrector.Groups, &GroupReport{CurrentNodes: placement.Target})
	}
	corrector.correctPlacement()
	// Leaders begin on the nodes with the fewest replicas, and spread over the zones.
	zoneLeaderCounts := map[string]int{}
	for _, placement := range t.Groups {
		slices.SortStableFunc(placement.Target, func(a, b uint32) int {
			return cmp.Or(compareRanks(FindNode(t, a), FindNode(t, b)), cmp.Compare(p.replicaCounts[a], p.replicaCounts[b]),
				cmp.Compare(zoneLeaderCounts[FindNode(t, a).Zone], zoneLeaderCounts[FindNode(t, b).Zone]))
		})
		zoneLeaderCounts[FindNode(t, placement.Target[0]).Zone]++
	}
	corrector.planLeaders()
	if !corrector.hasRanks() {
		spreadSuccessors(t.Groups[:partitionCount])
	}
	cluster.PartitionReplicas = make([][]group.NodeID, partitionCount)
	for index := range partitionCount {
		cluster.PartitionReplicas[index] = DecodeNodeIDs(t.Groups[index].Target)
	}
	cluster.ControlReplicas = DecodeNodeIDs(t.Groups[partitionCount].Target)
}
