package node

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/node/directory"
	"github.com/nivara-health/quorate/internal/protocol/roundtrip"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// neighborhood is what a node knows of the nodes near it. It is safe for concurrent use.
type neighborhood struct {
	nodeID      group.NodeID
	roundTrips  *roundtrip.Table
	getTopology func() *wire.Topology
	getLiveness func() map[group.NodeID]bool
}

// findNearFollower keeps a session read in this node's zone if zones are distant, and leader is in another.
func (h neighborhood) findNearFollower(entry *directory.Entry, leader group.NodeID) group.NodeID {
	if !h.roundTrips.HasDistantPeer() {
		return 0
	}
	current := h.getTopology()
	getZone := func(id group.NodeID) string { return topology.FindNode(current, uint32(id)).GetZone() }
	zone := getZone(h.nodeID)
	if getZone(leader) == zone {
		return 0
	}
	for _, id := range entry.GetReplicas() {
		if id != h.nodeID && getZone(id) == zone && h.getLiveness()[id] && !h.roundTrips.IsSilent(id) {
			return id
		}
	}
	return 0
}

// ListRoundTrips is that of roundtrip.Table.
func (n *Node) ListRoundTrips() map[group.NodeID]time.Duration { return n.roundTrips.ListRoundTrips() }
