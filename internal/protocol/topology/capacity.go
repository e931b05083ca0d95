package topology

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// maxHealingShare is the share of its processors that a node may use once it has a lost zone's voter.
	maxHealingShare = 0.8
	// A replica needs diskCopyFactor times its size, for its snapshot and its compaction. Beyond that,
	// minReserveBytes, or one part in reserveDivisor of the node's data if that is more, must remain free.
	diskCopyFactor  = 2
	minReserveBytes = 1 << 30
	reserveDivisor  = 4
	// capacityWeight is that of one report in the moving averages.
	capacityWeight = 0.1
)

// Capacities holds each node's last report, with moving averages of its shares. Unlike a LoadHistory, it outlasts a fault.
type Capacities map[uint32]LoadReport

// RecordReport does not keep report's memory.
func (c Capacities) RecordReport(id uint32, report LoadReport) {
	if last, found := c[id]; found {
		report.BusyShare = last.BusyShare + capacityWeight*(report.BusyShare-last.BusyShare)
		report.ProcessShare = last.ProcessShare + capacityWeight*(report.ProcessShare-last.ProcessShare)
	}
	report.ProcessorCount, report.Replicas = max(report.ProcessorCount, 1), slices.Clone(report.Replicas)
	c[id] = report
}

// mayHostReplica returns the test of the nodes that can take a replica of the group, beside those that they are receiving, and stay
// within maxShare. The replica is taken to cost what a follower would on its leader's node. What a node does not measure has room.
func (p *planner) mayHostReplica(groupIndex int, maxShare float64) func(*wire.TopologyNode) bool {
	source := p.Capacities[p.Groups[groupIndex].Leader]
	replicaBytes := source.DataBytes / uint64(max(len(source.Replicas), 1))
	replicaCores := estimateNode(nil, &nodeLoad{LoadReport: source}).followerCosts[groupIndex] * float64(source.ProcessorCount)
	return func(node *wire.TopologyNode) bool {
		load, found := p.Capacities[node.Id]
		replicaCount := p.incomingCounts[node.Id] + 1
		requiredBytes := diskCopyFactor*uint64(replicaCount)*replicaBytes + max(minReserveBytes, load.DataBytes/reserveDivisor)
		if load.DataBytes > 0 && load.FreeBytes < requiredBytes {
			return false
		}
		return !found || replicaCores == 0 ||
			min(load.BusyShare, maxIndirectFactor*load.ProcessShare)+float64(replicaCount)*replicaCores/float64(load.ProcessorCount) <= maxShare
	}
}
