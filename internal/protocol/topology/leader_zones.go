package topology

// All leaders go to the zone with the least mean latency for clients in all zones, or to the zones near it. A transaction
// then pays for no distance between leaders. Spreading them would balance the CPU instead: see journal/region-latency.md.
//
// A silent zone keeps its rank and its place in the targets. Its followers take over in the order of their own ranks.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// preferenceBonus is how much worse than the best zone the preferred one may be.
	preferenceBonus = 100 * time.Millisecond
	// rankMargin is how much better than its predecessor a zone must be to overtake it.
	rankMargin = 3 * time.Millisecond
	// settleRoundCount consecutive rounds must propose other ranks. A lossy link has good
	// seconds too, so a zone that has lost the leaders needs returnRoundCount to get them back.
	settleRoundCount = 10
	returnRoundCount = 4 * settleRoundCount
	// Zones that have shared a rank for firstRankRoundCount rounds are near each other, and only a fault ranks them later.
	firstRankRoundCount = 120
)

// Distances is what one control leader has learned of the round trips between zones.
type Distances struct {
	// PreferredZone is that of config.Cluster.
	PreferredZone string

	// reports holds each node's last round trips, by zone. A node without a distant zone has none.
	reports map[uint32]map[string]time.Duration
	// changeCount consecutive rounds have proposed other ranks, and moveCount other zones for the leaders.
	changeCount, moveCount int
	// demotedZones had the leaders before the last move.
	demotedZones []string
	// stableRoundCount rounds have kept the ranks. hasFirstRanks is true if their last change was the cluster's first.
	stableRoundCount int
	hasFirstRanks    bool
	// latest is from the last round whose reports were complete.
	latest zoneDistances
	// least holds the least round trip above 0 that each pair of zones has had.
	least zoneDistances
}

// RecordReport takes ownership of roundTrips.
func (d *Distances) RecordReport(id uint32, roundTrips map[string]time.Duration) {
	if d.reports == nil {
		d.reports, d.least = map[uint32]map[string]time.Duration{}, zoneDistances{}
	}
	d.reports[id] = roundTrips
}

// zoneDistances holds the round trip of each ordered pair of different zones.
type zoneDistances map[[2]string]time.Duration

// combineReports returns for each pair the greater of the two zones' medians, and false if no node has measured some pair.
// No process that starts during a zone's loss can measure that zone, so such a pair counts as the most distant one.
func (d *Distances) combineReports(nodes []*wire.TopologyNode, zones []string, outages *ZoneHistory) (zoneDistances, bool) {
	samples := map[[2]string][]time.Duration{}
	for _, node := range nodes {
		report, hasReported := d.reports[node.Id]
		for _, zone := range zones {
			if roundTrip, isMeasured := report[zone]; isMeasured || hasReported && len(report) == 0 {
				pair := [2]string{node.Zone, zone}
				samples[pair] = append(samples[pair], roundTrip)
			}
		}
	}
	distances, farthest := zoneDistances{}, time.Duration(0)
	var unmeasuredPairs [][2]string
	for index, from := range zones {
		for _, to := range zones[:index] {
			forward, backward := [2]string{from, to}, [2]string{to, from}
			if len(samples[forward])+len(samples[backward]) == 0 {
				if !outages.isLost(from) && !outages.isLost(to) {
					return nil, false
				}
				unmeasuredPairs = append(unmeasuredPairs, forward, backward)
			}
			distances[forward] = max(ComputeMedian(samples[forward]), ComputeMedian(samples[backward]))
			distances[backward], farthest = distances[forward], max(farthest, distances[forward])
			if distance := distances[forward]; distance > 0 {
				distance = min(distance, cmp.Or(d.least[forward], distance))
				d.least[forward], d.least[backward] = distance, distance
			}
		}
	}
	for _, pair := range unmeasuredPairs {
		distances[pair] = farthest
	}
	return distances, true
}

// ComputeMedian sorts values, and returns the lower median, or 0.
func ComputeMedian[T time.Duration | float64](values []T) T {
	if slices.Sort(values); len(values) == 0 {
		return 0
	}
	return values[(len(values)-1)/2]
}

// estimateLatency returns the mean time of a command if zone leads: the round trips of its client and of its quorum. The client's is the least
// that was measured, plus the excess that all links of zone share. The varying round trips of a faulty zone then do not reorder the others.
func (d *Distances) estimateLatency(t *wire.Topology, zone string, zones []string) time.Duration {
	var clientSum, quorumSum time.Duration
	var excesses []time.Duration
	for _, other := range zones {
		if pair := [2]string{zone, other}; d.latest[pair] > 0 {
			least := cmp.Or(d.least[pair], d.latest[pair])
			clientSum, excesses = clientSum+least, append(excesses, max(d.latest[pair]-least, 0))
		} else if other != zone {
			excesses = append(excesses, 0)
		}
	}
	clientSum += time.Duration(len(excesses)) * slices.Min(excesses)
	partitions := t.Groups[:len(t.Groups)-1]
	for _, placement := range partitions {
		quorumSum += d.latest.getQuorumRoundTrip(t, zone, ListTargetVoters(placement))
	}
	return clientSum/time.Duration(len(zones)) + quorumSum/time.Duration(len(partitions))
}

// getQuorumRoundTrip returns the time in which a majority of voters answers a leader in zone.
func (distances zoneDistances) getQuorumRoundTrip(t *wire.Topology, zone string, voters []uint32) time.Duration {
	roundTrips := make([]time.Duration, 0, 8)
	for _, id := range voters {
		roundTrips = append(roundTrips, distances[[2]string{zone, FindNode(t, id).GetZone()}])
	}
	if slices.Sort(roundTrips); len(roundTrips) == 0 {
		return 0
	}
	return roundTrips[len(roundTrips)/2]
}

// getLatest accepts a nil d. Its result has 0 for a pair that is not measured.
func (d *Distances) getLatest() zoneDistances {
	if d == nil {
		return nil
	}
	return d.latest
}

// findRoundTripToOtherRank returns the least round trip from the zone of node to one of another rank. d may be nil.
func (d *Distances) findRoundTripToOtherRank(t *wire.Topology, node *wire.TopologyNode) (least time.Duration, found bool) {
	for _, other := range t.Nodes {
		if other.LeaderRank == node.LeaderRank || !isActive(other) {
			continue
		}
		if roundTrip, isMeasured := d.getLatest()[[2]string{node.Zone, other.Zone}]; isMeasured && (!found || roundTrip < least) {
			least, found = roundTrip, true
		}
	}
	return least, found
}

// proposeRanks returns nil if the reports do not suffice. Zones that are near each other share a rank, unless one is preferred.
func (d *Distances) proposeRanks(t *wire.Topology, currentRanks map[string]uint32, outages *ZoneHistory) map[string]uint32 {
	zones := slices.Sorted(maps.Keys(currentRanks))
	distances, isComplete := d.combineReports(ListMembers(t), zones, outages)
	if !isComplete {
		return nil
	}
	d.latest = distances
	scores := map[string]time.Duration{}
	for _, zone := range zones {
		scores[zone] = d.estimateLatency(t, zone, zones) + time.Duration(currentRanks[zone])*rankMargin
		if zone == d.PreferredZone {
			scores[zone] -= preferenceBonus
		}
	}
	slices.SortStableFunc(zones, func(a, b string) int { return cmp.Compare(scores[a], scores[b]) })
	ranks, rankCount := map[string]uint32{}, uint32(0)
	for index, zone := range zones {
		nearIndex := slices.IndexFunc(zones[:index], func(better string) bool {
			return better != d.PreferredZone && distances[[2]string{zone, better}] == 0
		})
		if nearIndex >= 0 {
			ranks[zone] = ranks[zones[nearIndex]]
		} else {
			ranks[zone], rankCount = rankCount, rankCount+1
		}
	}
	return ranks
}

// updateRanks sets each node's LeaderRank, and reports whether other zones now have the best. d may be nil.
func (d *Distances) updateRanks(t *wire.Topology, outages *ZoneHistory) (hasMoved bool) {
	if d == nil {
		return false
	}
	members, ranks := ListMembers(t), map[string]uint32{}
	for _, node := range members {
		ranks[node.Zone] = max(ranks[node.Zone], node.LeaderRank) // A node that was just added has 0.
	}
	if len(ranks) > 1 {
		previous := ranks
		ranks = d.settleRanks(ranks, d.proposeRanks(t, ranks, outages))
		hasMoved = !slices.Equal(listBestZones(previous), listBestZones(ranks))
		if d.stableRoundCount++; !maps.Equal(previous, ranks) {
			d.hasFirstRanks = len(listBestZones(previous)) == len(previous) && d.stableRoundCount <= firstRankRoundCount
			d.stableRoundCount = 0
		}
	}
	for _, node := range members {
		node.LeaderRank = ranks[node.Zone]
	}
	return hasMoved
}

// settleRanks returns proposed, which may be nil, once enough rounds have differed from current, and otherwise current.
func (d *Distances) settleRanks(current, proposed map[string]uint32) map[string]uint32 {
	if proposed == nil || maps.Equal(proposed, current) {
		d.changeCount, d.moveCount = 0, 0
		return current
	}
	from, to := listBestZones(current), listBestZones(proposed)
	if d.changeCount++; slices.Equal(from, to) {
		if d.moveCount = 0; d.changeCount < settleRoundCount {
			return current
		}
	} else {
		if d.moveCount++; d.moveCount < settleRoundCount || d.moveCount < returnRoundCount && slices.Equal(to, d.demotedZones) {
			return current
		}
		d.demotedZones = from
	}
	d.changeCount, d.moveCount = 0, 0
	return proposed
}

func listBestZones(ranks map[string]uint32) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(ranks)), func(zone string) bool { return ranks[zone] != 0 })
}

// ListLeaderZones returns the zones with the best rank, in ascending order.
func ListLeaderZones(t *wire.Topology) (zones []string) {
	for _, node := range ListMembers(t) {
		if node.LeaderRank == 0 {
			zones = append(zones, node.Zone)
		}
	}
	slices.Sort(zones)
	return slices.Compact(zones)
}
