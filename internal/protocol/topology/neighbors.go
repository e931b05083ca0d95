package topology

import (
	"cmp"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// maxFullMeshSize is the largest cluster in which every node is a neighbor of every other.
	maxFullMeshSize = 9
	// spareCoordinatorCount nodes can coordinate the gateways' limits while all control replicas are down.
	spareCoordinatorCount = 4
)

// ringOffsets grow geometrically, so that a few hops reach any node. One in
// three is a multiple of 3, so that each of three zones has a third of a node's neighbors.
var ringOffsets = []int{1, 3, 8, 22, 57, 130, 340}

// IsFullMesh reports whether, among memberCount nodes, each is a neighbor of every other.
func IsFullMesh(memberCount int) bool { return memberCount <= maxFullMeshSize }

// listRing returns the IDs of members, with the zones alternating. It reorders members.
func listRing(members []*wire.TopologyNode) []uint32 {
	ranks, zoneSizes := map[uint32]int{}, map[string]int{}
	for _, node := range members {
		ranks[node.Id] = zoneSizes[node.Zone]
		zoneSizes[node.Zone]++
	}
	slices.SortFunc(members, func(a, b *wire.TopologyNode) int {
		return cmp.Or(cmp.Compare(ranks[a.Id], ranks[b.Id]), cmp.Compare(a.Zone, b.Zone))
	})
	ring := make([]uint32, len(members))
	for index, node := range members {
		ring[index] = node.Id
	}
	return ring
}

// ListNeighbors returns, in ascending order, the nodes with which id gossips:
// those that share a group with it, and at most 14 on a ring. The relation is symmetric among the nodes of the ring.
// Beyond a full mesh the ring omits the unstarted nodes, which could otherwise be all the neighbors of a running one. They have the whole ring.
func ListNeighbors(t *wire.Topology, id group.NodeID) []group.NodeID {
	members := ListMembers(t)
	if !IsFullMesh(len(members)) {
		members = ListStartedMembers(t)
	}
	ring := listRing(members)
	neighbors, position := ring, slices.Index(ring, uint32(id))
	if !IsFullMesh(len(ring)) && position >= 0 {
		neighbors = nil
		for _, offset := range ringOffsets {
			if 2*offset <= len(ring) {
				neighbors = append(neighbors, ring[(position+offset)%len(ring)], ring[(position+len(ring)-offset)%len(ring)])
			}
		}
		for _, placement := range t.Groups {
			if nodes := ListGroupNodes(placement); slices.Contains(nodes, uint32(id)) {
				neighbors = append(neighbors, nodes...)
			}
		}
	}
	slices.Sort(neighbors)
	return DecodeNodeIDs(subtractIDs(slices.Compact(neighbors), []uint32{uint32(id)}))
}

// ListGroupNodes returns the nodes that are or will be replicas of a group.
func ListGroupNodes(placement *wire.GroupPlacement) []uint32 {
	return slices.Concat(placement.Replicas, subtractIDs(placement.Target, placement.Replicas))
}

// ListCoordinators returns the nodes that may divide the gateways' limits, in
// order of preference. The control replicas come first, because dead ones are replaced.
func ListCoordinators(t *wire.Topology) []group.NodeID {
	control := slices.Sorted(slices.Values(t.Groups[len(t.Groups)-1].Replicas))
	spares := subtractIDs(listRing(ListStartedMembers(t)), control)
	return DecodeNodeIDs(slices.Concat(control, spares[:min(len(spares), spareCoordinatorCount)]))
}
