package topology

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/clockguard"
)

// ListZones returns the zones of the members in ascending order, or nil if there are fewer than two.
func ListZones(t *wire.Topology) (zones []string) {
	for _, node := range ListMembers(t) {
		zones = append(zones, node.Zone)
	}
	if slices.Sort(zones); len(zones) == 0 || zones[0] == zones[len(zones)-1] {
		return nil
	}
	return slices.Compact(zones)
}

// KeepsMajority reports whether a majority of voterCount is current, outside zone, and without a broken link among them.
// Links to one of them would not suffice, since only those with the newest log can be elected.
func KeepsMajority(t *wire.Topology, currentNodes []uint32, voterCount int, zone string, isLinkBroken func(first, second group.NodeID) bool) bool {
	return hasConnectedSubset(omitZone(t, DecodeNodeIDs(currentNodes), zone), voterCount/2+1, isLinkBroken)
}

// ListOpposingClocks returns those of untrustedNodes that are outside zone, if they are enough for the clock guard
// of a survivor to distrust its own clock. Until the loss of zone, the clocks there may outvote them.
func ListOpposingClocks(t *wire.Topology, untrustedNodes []group.NodeID, zone string) []group.NodeID {
	opposing := omitZone(t, slices.Clone(untrustedNodes), zone)
	if len(opposing) < clockguard.MaxRequiredPeerCount {
		return nil
	}
	return opposing
}

// omitZone modifies nodes.
func omitZone(t *wire.Topology, nodes []group.NodeID, zone string) []group.NodeID {
	return slices.DeleteFunc(nodes, func(id group.NodeID) bool { return FindNode(t, uint32(id)).GetZone() == zone })
}

func hasConnectedSubset(nodes []group.NodeID, size int, isLinkBroken func(first, second group.NodeID) bool) bool {
	for index, first := range nodes {
		reachable := slices.DeleteFunc(slices.Clone(nodes[index+1:]), func(second group.NodeID) bool { return isLinkBroken(first, second) })
		if size == 1 || len(reachable) >= size-1 && hasConnectedSubset(reachable, size-1, isLinkBroken) {
			return true
		}
	}
	return false
}
