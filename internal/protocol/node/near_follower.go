package node

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/node/directory"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// findNearFollower keeps a session read in this node's zone if zones are distant, and leader is in another.
func (n *Node) findNearFollower(entry *directory.Entry, leader group.NodeID) group.NodeID {
	if !n.roundTrips.HasDistantPeer() {
		return 0
	}
	current := n.topology.Load()
	getZone := func(id group.NodeID) string { return topology.FindNode(current, uint32(id)).GetZone() }
	zone := getZone(n.config.ID)
	if getZone(leader) == zone {
		return 0
	}
	for _, id := range entry.GetReplicas() {
		if id != n.config.ID && getZone(id) == zone && n.GetLiveness()[id] && !n.roundTrips.IsSilent(id) {
			return id
		}
	}
	return 0
}
