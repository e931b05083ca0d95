package topology

import (
	"slices"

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

// KeepsMajority reports whether the current voters outside zone are a majority of voterCount.
func KeepsMajority(t *wire.Topology, currentNodes []uint32, voterCount int, zone string) bool {
	remainingCount := 0
	for _, id := range currentNodes {
		if FindNode(t, id).GetZone() != zone {
			remainingCount++
		}
	}
	return 2*remainingCount > voterCount
}
