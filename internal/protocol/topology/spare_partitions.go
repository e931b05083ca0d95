package topology

import (
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// CountPartitions includes the spares.
func CountPartitions(t *wire.Topology) int { return len(t.Groups) - 1 }

// OmitSpares returns a topology that shares the elements of t, without the partitions that are not in the placement table.
func OmitSpares(t *wire.Topology) *wire.Topology {
	isSpare := func(placement *wire.GroupPlacement) bool {
		return placement.State != wire.GroupState_GROUP_STATE_SERVING
	}
	return &wire.Topology{Nodes: t.GetNodes(), Groups: slices.DeleteFunc(slices.Clone(t.GetGroups()), isSpare)}
}

// AddFoundingPartition gives t the next partition, on the nodes of target.
func AddFoundingPartition(t *wire.Topology, target []uint32) {
	placement := &wire.GroupPlacement{Replicas: slices.Clone(target), Target: slices.Clone(target), State: wire.GroupState_GROUP_STATE_FOUNDING}
	t.Groups = slices.Insert(t.Groups, CountPartitions(t), placement)
}

// PlaceSpares returns the targets of count further partitions, on active nodes that isAvailable accepts. It does not change t.
// It refuses to give a zone more replicas than it would get if all active nodes were available, as during the outage of another zone.
func PlaceSpares(t *wire.Topology, count int, isAvailable func(id uint32) bool) (targets [][]uint32, _ error) {
	if count <= 0 {
		return nil, nil
	}
	t = t.CloneVT()
	p, replicaCount := newPlacer(t, isAvailable), len(t.Groups[0].Target)
	if len(p.candidates) < replicaCount {
		return nil, fmt.Errorf("%d active nodes are running, expected at least the replica count %d", len(p.candidates), replicaCount)
	}
	_, leastExcess := newPlacer(t, acceptAnyNode).chooseTarget(replicaCount)
	leaderCounts := map[uint32]int{}
	for _, node := range p.candidates {
		leaderCounts[node.Id] = CountLeaders(t, node.Id)
	}
	for range count {
		target, excess := p.chooseTarget(replicaCount)
		if excess > leastExcess {
			return nil, fmt.Errorf("too few zones have running nodes for %d replicas; start the other nodes, or remove them", replicaCount)
		}
		slices.SortStableFunc(target, func(a, b uint32) int { return leaderCounts[a] - leaderCounts[b] })
		leaderCounts[target[0]]++
		AddFoundingPartition(t, target)
		targets = append(targets, target)
	}
	return targets, nil
}

// chooseTarget returns the nodes of a new group, and the greatest number of replicas by which a zone exceeds its limit.
func (p *placer) chooseTarget(replicaCount int) (target []uint32, maxExcess int) {
	for range replicaCount {
		node, excess := p.chooseNode(target, replicaCount, acceptAnyDestination)
		target, maxExcess = append(target, node.Id), max(maxExcess, excess)
		p.replicaCounts[node.Id]++
	}
	return target, maxExcess
}
