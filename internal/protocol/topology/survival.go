package topology

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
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
	survivors := slices.DeleteFunc(DecodeNodeIDs(currentNodes), func(id group.NodeID) bool { return FindNode(t, uint32(id)).GetZone() == zone })
	return hasConnectedSubset(survivors, voterCount/2+1, isLinkBroken)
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
