package topology

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// A zone is lost after replace_after divided by lossDivisor, and its replicas move after healingFactor times replace_after.
	lossDivisor   = 10
	healingFactor = 3
	// minLossRounds exceeds the time in which the reports of a zone that is only restarting resume.
	minLossRounds = 12
)

// ZoneHistory is what one control leader has learned of the zones' outages. It counts rounds of Plan.
type ZoneHistory struct {
	lossRounds, healingRounds int
	outages                   map[string]*zoneOutage
}

// zoneOutage ends only after half of lossRounds without a fault, so the faulty rounds of a lossy zone add up.
type zoneOutage struct{ faultyRounds, consecutiveHealthyRounds int }

// NewZoneHistory takes the rounds of silence after which a node is dead.
func NewZoneHistory(deadRounds int) *ZoneHistory {
	return &ZoneHistory{
		lossRounds: max(deadRounds/lossDivisor, minLossRounds), healingRounds: healingFactor * deadRounds,
		outages: map[string]*zoneOutage{},
	}
}

// zoneTally counts a zone's active nodes. A voter votes in a group that has a report, and lags if most of those votes do.
type zoneTally struct {
	nodeCount, silentNodeCount, voterCount, laggingVoterCount int
	// hasLiveLaggingVoter is false if silence explains all lag.
	hasLiveLaggingVoter bool
}

// tallyZones returns nil for a cluster with fewer than two zones.
func tallyZones(t *wire.Topology, observation Observation) map[string]zoneTally {
	voteCounts, laggingVoteCounts := map[uint32]int{}, map[uint32]int{}
	for _, report := range observation.Groups {
		if report == nil {
			continue
		}
		for _, id := range report.Voters {
			if voteCounts[id]++; !slices.Contains(report.CurrentNodes, id) {
				laggingVoteCounts[id]++
			}
		}
	}
	tallies := map[string]zoneTally{}
	for _, node := range t.Nodes {
		if !isActive(node) {
			continue
		}
		tally, isAlive := tallies[node.Zone], observation.GetLiveness(node.Id) == Alive
		if tally.nodeCount++; !isAlive {
			tally.silentNodeCount++
		}
		if voteCounts[node.Id] > 0 {
			tally.voterCount++
		}
		if 2*laggingVoteCounts[node.Id] > voteCounts[node.Id] {
			tally.laggingVoterCount++
			tally.hasLiveLaggingVoter = tally.hasLiveLaggingVoter || isAlive
		}
		tallies[node.Zone] = tally
	}
	if len(tallies) < 2 {
		return nil
	}
	return tallies
}

// isFaulty also holds for a zone whose nodes report although it is slow, lossy or reachable in one direction.
func (z zoneTally) isFaulty() bool {
	return 2*z.silentNodeCount > z.nodeCount || z.hasLiveLaggingVoter && 2*z.laggingVoterCount > z.voterCount
}

func (h *ZoneHistory) recordRound(tallies map[string]zoneTally) {
	for zone, outage := range h.outages {
		if outage.consecutiveHealthyRounds++; !tallies[zone].isFaulty() && outage.consecutiveHealthyRounds > h.lossRounds/2 {
			delete(h.outages, zone)
		}
	}
	for zone, tally := range tallies {
		if !tally.isFaulty() {
			continue
		}
		if h.outages[zone] == nil {
			h.outages[zone] = &zoneOutage{}
		}
		h.outages[zone].faultyRounds++
		h.outages[zone].consecutiveHealthyRounds = 0
	}
}

// getFaultyRounds accepts a nil h.
func (h *ZoneHistory) getFaultyRounds(zone string) int {
	if h == nil || h.outages[zone] == nil {
		return 0
	}
	return h.outages[zone].faultyRounds
}

func (h *ZoneHistory) isLost(zone string) bool {
	return h != nil && h.getFaultyRounds(zone) > h.lossRounds
}

func (h *ZoneHistory) isHealing(zone string) bool {
	return h != nil && h.getFaultyRounds(zone) > h.healingRounds
}

// listLostZones returns them in ascending order.
func (h *ZoneHistory) listLostZones() (zones []string) {
	for zone := range h.outages {
		if h.isLost(zone) {
			zones = append(zones, zone)
		}
	}
	slices.Sort(zones)
	return zones
}
