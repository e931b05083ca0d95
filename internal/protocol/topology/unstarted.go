package topology

// An operator may add nodes long before their machines exist. Such a node has no clock, token or replica, so the quorums
// of the clock guard, the token lease and a revocation omit it. A node that has run once counts until it is removed.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

// ListStartedMembers returns the members that count toward a quorum of nodes.
func ListStartedMembers(t *wire.Topology) []*wire.TopologyNode {
	return slices.DeleteFunc(slices.Clone(ListMembers(t)), (*wire.TopologyNode).GetIsUnstarted)
}

// ListUnstartedNodes returns the other members.
func ListUnstartedNodes(t *wire.Topology) (ids []group.NodeID) {
	for _, member := range ListMembers(t) {
		if member.IsUnstarted {
			ids = append(ids, group.NodeID(member.Id))
		}
	}
	return ids
}

// MarkAddedNodes marks the nodes of next that previous lacks as unstarted.
func MarkAddedNodes(previous, next *wire.Topology) {
	for _, node := range next.Nodes {
		node.IsUnstarted = node.IsUnstarted || FindNode(previous, node.Id) == nil
	}
}
