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
func PlaceSpares(t *wire.Topology, count int, isAvailable func(id uint32) bool) (targets [][]uint32, _ error) {
	t = t.CloneVT()
	p, replicaCount := newPlacer(t, isAvailable), len(t.Groups[0].Target)
	if count > 0 && len(p.candidates) < replicaCount {
		return nil, fmt.Errorf("%d active nodes are running, expected at least the replica count %d", len(p.candidates), replicaCount)
	}
	leaderCounts := map[uint32]int{}
	for _, node := range p.candidates {
		leaderCounts[node.Id] = CountLeaders(t, node.Id)
	}
	for range count {
		var target []uint32
		for range replicaCount {
			node, _ := p.chooseNode(target, replicaCount, acceptAnyDestination)
			target = append(target, node.Id)
			p.replicaCounts[node.Id]++
		}
		slices.SortStableFunc(target, func(a, b uint32) int { return leaderCounts[a] - leaderCounts[b] })
		leaderCounts[target[0]]++
		AddFoundingPartition(t, target)
		targets = append(targets, target)
	}
	return targets, nil
}
