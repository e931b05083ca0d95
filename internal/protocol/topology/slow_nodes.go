package topology

// A node is judged by the delay with which it answers its neighbors, whatever causes that: a host that stalls it, another program
// or its own link. One that stays slower than the other nodes of its rank gets a LeaderPenalty, unless they have lately had such
// stalls too. See journal/leader-latency.md.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// A delay counts only as far as it exceeds noiseFactor times the one that it is compared with, plus minDelay.
	noiseFactor = 2
	minDelay    = 1500 * time.Microsecond
	// A command waits for its leader delayWeight times: at its arrival, its proposal and its acknowledgement.
	delayWeight = 3
	// delayRoundCount consecutive rounds must show a delay. They outlast the 2 s for which one stall affects the reports.
	delayRoundCount = 14
	// A node's stalls are remembered for about stallRoundCount rounds. Up to stallNoiseFactor times the cost of the median node's, they are noise.
	stallRoundCount  = 2400
	stallNoiseFactor = 4
	// A node's report of its neighbors' delays counts for delayReportRounds.
	delayReportRounds = 4
	// A penalty ends after penaltyRoundCount rounds without a delay. That doubles with each further penalty, up to maxPenaltyShift times.
	penaltyRoundCount = 120
	maxPenaltyShift   = 6
	// From ownLoadShare of its processors on, a node's own work explains its delay, and would follow its leaders. Package leaders divides it.
	ownLoadShare = 0.5
	// A node that is busier than saturatedShare has no room for a slow node's leaders.
	saturatedShare = 0.9
)

// Delays is what one control leader has learned of the delays with which the nodes answer. Its zero value is ready for use.
type Delays struct {
	roundCount int
	// reports is keyed by the reporting node.
	reports map[uint32]delayReport
	nodes   map[uint32]*nodeDelay
}

type delayReport struct {
	delays map[uint32]time.Duration
	round  int
}

type nodeDelay struct {
	// medians are those of the neighbors' reports in the last consecutive rounds, at most delayRoundCount.
	medians []time.Duration
	// Both are moving averages of what a command would have saved on the median node of its rank. stallCost spans
	// stallRoundCount rounds, and counts only delays that have lasted. recentGain spans penaltyRoundCount rounds.
	stallCost, recentGain time.Duration
	// healthyRoundCount counts the rounds since the node was last slow.
	healthyRoundCount int
	// penaltyCount counts the node's recent penalties.
	penaltyCount int
}

// RecordReport takes ownership of the delays that the node id has measured of its neighbors.
func (d *Delays) RecordReport(id uint32, delays map[uint32]time.Duration) {
	if d.reports == nil {
		d.reports, d.nodes = map[uint32]delayReport{}, map[uint32]*nodeDelay{}
	}
	d.reports[id] = delayReport{delays, d.roundCount}
}

// GetLatestDelay returns 0 for a node that the last round has not measured.
func (d *Delays) GetLatestDelay(id uint32) time.Duration {
	if node := d.nodes[id]; node != nil && len(node.medians) > 0 {
		return node.medians[len(node.medians)-1]
	}
	return 0
}

// recordRound accepts a nil d. The median keeps a slow node from making its neighbors seem slow.
func (d *Delays) recordRound() {
	if d == nil {
		return
	}
	d.roundCount++
	samples := map[uint32][]time.Duration{}
	for _, report := range d.reports {
		if d.roundCount-report.round > delayReportRounds {
			continue
		}
		for id, delay := range report.delays {
			if samples[id] = append(samples[id], delay); d.nodes[id] == nil {
				d.nodes[id] = &nodeDelay{}
			}
		}
	}
	for id, node := range d.nodes {
		if len(samples[id]) == 0 {
			node.medians = nil
		} else {
			node.medians = append(node.medians[max(len(node.medians)+1-delayRoundCount, 0):], ComputeMedian(samples[id]))
		}
	}
}

// getDelayRange returns the least and the mean delay of the last delayRoundCount rounds, if all have measured the node. d may be nil.
func (d *Delays) getDelayRange(id uint32) (least, mean time.Duration, isMeasured bool) {
	if d == nil || d.nodes[id] == nil || len(d.nodes[id].medians) < delayRoundCount {
		return 0, 0, false
	}
	for _, median := range d.nodes[id].medians {
		mean += median
	}
	return slices.Min(d.nodes[id].medians), mean / delayRoundCount, true
}

// estimateGain returns the time that a command saves if its leader moves from a node with fromDelay to one with toDelay, apart from distance.
func estimateGain(fromDelay, toDelay time.Duration) time.Duration {
	return delayWeight * (fromDelay - noiseFactor*toDelay - minDelay)
}

// nodeSamples holds the figures of the nodes with which one is compared.
type nodeSamples struct{ delays, stallCosts []time.Duration }

// updatePenalties sets each node's LeaderPenalty.
func (p *planner) updatePenalties() {
	if p.Delays == nil {
		return
	}
	// A node is compared with the median of its rank or, if it is alone there, of all nodes.
	rankSizes, rankSamples, allSamples := map[uint32]int{}, map[uint32]*nodeSamples{}, &nodeSamples{}
	for _, node := range p.candidates {
		if rankSizes[node.LeaderRank]++; rankSamples[node.LeaderRank] == nil {
			rankSamples[node.LeaderRank] = &nodeSamples{}
		}
		if _, mean, isMeasured := p.Delays.getDelayRange(node.Id); isMeasured && p.Loads.getNode(node.Id).BusyShare < saturatedShare {
			for _, samples := range []*nodeSamples{rankSamples[node.LeaderRank], allSamples} {
				samples.delays, samples.stallCosts = append(samples.delays, mean), append(samples.stallCosts, p.Delays.nodes[node.Id].stallCost)
			}
		}
	}
	for _, node := range p.candidates {
		if rankSizes[node.LeaderRank] > 1 {
			p.updatePenalty(node, rankSamples[node.LeaderRank])
		} else {
			p.updatePenalty(node, allSamples)
		}
	}
}

func (p *planner) updatePenalty(node *wire.TopologyNode, compared *nodeSamples) {
	least, mean, isMeasured := p.Delays.getDelayRange(node.Id)
	if !isMeasured {
		return
	}
	history, comparedDelay := p.Delays.nodes[node.Id], ComputeMedian(compared.delays)
	var gain, meanGain time.Duration
	if len(compared.delays) > 0 && p.Loads.getNode(node.Id).ProcessShare < ownLoadShare {
		gain, meanGain = max(estimateGain(least, comparedDelay), 0), max(estimateGain(mean, comparedDelay), 0)
	}
	history.stallCost += (gain - history.stallCost) / stallRoundCount
	history.recentGain += (meanGain - history.recentGain) / penaltyRoundCount
	if history.healthyRoundCount++; meanGain > 0 && hasPenalty(node) {
		history.healthyRoundCount = 0
	}
	switch {
	case history.healthyRoundCount > 2*penaltyRoundCount<<maxPenaltyShift:
		history.penaltyCount = 0
	case history.healthyRoundCount > penaltyRoundCount<<min(max(history.penaltyCount-1, 0), maxPenaltyShift):
		p.setPenalty(node, wire.LeaderPenalty_LEADER_PENALTY_NONE)
	}
	if gain > 0 && !hasPenalty(node) && history.stallCost >= stallNoiseFactor*ComputeMedian(compared.stallCosts) {
		history.penaltyCount, history.healthyRoundCount = history.penaltyCount+1, 0
		p.setPenalty(node, wire.LeaderPenalty_LEADER_PENALTY_WITHIN_RANK)
	}
	// Leaders in another region pay the round trip for penaltyRoundCount rounds at least, so they go once staying has cost as much.
	switch roundTrip, found := p.Distances.findRoundTripToOtherRank(p.topology, node); {
	case !found || !hasPenalty(node):
	case min(gain, history.recentGain) > roundTrip:
		p.setPenalty(node, wire.LeaderPenalty_LEADER_PENALTY_ALL_RANKS)
	case max(meanGain, history.recentGain) < roundTrip/2:
		p.setPenalty(node, wire.LeaderPenalty_LEADER_PENALTY_WITHIN_RANK)
	}
}

// getLeaderLimits returns, for each rank, the number of partitions from which its nodes take no more from a slow node of
// that rank: half more than an even share. In a rank of up to three nodes, a single slow one leaves the others that much.
func (p *placer) getLeaderLimits() map[uint32]int {
	limits, partitionCount := map[uint32]int{}, len(p.topology.Groups)-1
	for _, node := range p.candidates {
		limits[node.LeaderRank]++
	}
	for rank, nodeCount := range limits {
		if limits[rank] = partitionCount; nodeCount > 3 {
			limits[rank] = (3*partitionCount + 2*nodeCount - 1) / (2 * nodeCount)
		}
	}
	return limits
}

func (p *planner) setPenalty(node *wire.TopologyNode, penalty wire.LeaderPenalty) {
	if node.LeaderPenalty != penalty {
		node.LeaderPenalty = penalty
		p.PenaltyChanges = append(p.PenaltyChanges, node)
	}
}

func hasPenalty(node *wire.TopologyNode) bool {
	return node.GetLeaderPenalty() != wire.LeaderPenalty_LEADER_PENALTY_NONE
}

// tiersPerRank leaves a gap after the slow nodes of a rank, so that leaders.Node.MaxLeaderCount applies only within a rank.
const tiersPerRank = 3

// getLeaderTier returns leaders.Node.Tier.
func getLeaderTier(node *wire.TopologyNode) uint32 {
	tier := tiersPerRank * node.GetLeaderRank()
	if node.GetLeaderPenalty() == wire.LeaderPenalty_LEADER_PENALTY_ALL_RANKS {
		tier += tiersPerRank * maxNodeID
	}
	if hasPenalty(node) {
		tier++
	}
	return tier
}
