package report

import (
	"maps"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// listZoneRoundTrips returns the value of NodeReport.round_trips.
func (r *Reporter) listZoneRoundTrips() (encoded []*nodepb.ZoneRoundTrip) {
	roundTrips := r.RoundTrips.ListRoundTrips()
	if roundTrips == nil {
		r.zoneRoundTrips = nil
		return nil
	}
	current, byZone := r.GetTopology(), map[string][]time.Duration{}
	for id, roundTrip := range roundTrips {
		zone := topology.FindNode(current, uint32(id)).GetZone()
		byZone[zone] = append(byZone[zone], roundTrip)
	}
	ownZone := topology.FindNode(current, uint32(r.NodeID)).GetZone()
	// If even the own zone seems distant, the samples show an overload, which gathering the leaders would worsen.
	if topology.ComputeMedian(byZone[ownZone]) > 0 {
		return r.zoneRoundTrips
	}
	delete(byZone, ownZone)
	for _, zone := range slices.Sorted(maps.Keys(byZone)) {
		encoded = append(encoded, &nodepb.ZoneRoundTrip{Zone: zone, Micros: uint32(topology.ComputeMedian(byZone[zone]).Microseconds())})
	}
	r.zoneRoundTrips = encoded
	return encoded
}

func decodeRoundTrips(encoded []*nodepb.ZoneRoundTrip) map[string]time.Duration {
	roundTrips := make(map[string]time.Duration, len(encoded))
	for _, measured := range encoded {
		roundTrips[measured.Zone] = time.Duration(measured.Micros) * time.Microsecond
	}
	return roundTrips
}

// listPeerDelays returns the value of NodeReport.peer_delays.
func (r *Reporter) listPeerDelays() (encoded []*nodepb.PeerDelay) {
	current := r.GetTopology()
	delays := r.RoundTrips.ListDelays(func(id group.NodeID) string { return topology.FindNode(current, uint32(id)).GetZone() })
	for _, id := range slices.Sorted(maps.Keys(delays)) {
		encoded = append(encoded, &nodepb.PeerDelay{Node: uint32(id), Micros: uint32(delays[id].Microseconds())})
	}
	return encoded
}

func decodePeerDelays(encoded []*nodepb.PeerDelay) map[uint32]time.Duration {
	delays := make(map[uint32]time.Duration, len(encoded))
	for _, measured := range encoded {
		delays[measured.Node] = time.Duration(measured.Micros) * time.Microsecond
	}
	return delays
}

// updateTickRoundTrip tells the ticker the longest time in which a partition that this node leads reaches its quorum.
func (r *Reporter) updateTickRoundTrip() {
	var longest time.Duration
	for hosted := range r.Directory.ListHosted {
		if status := hosted.Entry.Status.Load(); status.Leading && hosted.Partition != nil {
			longest = max(longest, r.RoundTrips.GetQuorumRoundTrip(status.Voters))
		}
	}
	r.Ticker.SetRoundTrip(longest)
}
