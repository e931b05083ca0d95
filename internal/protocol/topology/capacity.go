package topology

import "github.com/nivara-health/quorate/internal/contract/wire"

const (
	// maxHealingShare is the share of its processors that a node may use once it has a lost zone's voter.
	maxHealingShare = 0.8
	// maxOptionalShare is that share once it has a replica that nothing forces on it.
	maxOptionalShare = 0.6
	// A replica needs diskCopyFactor times its size, for its snapshot and its compaction. Beyond that,
	// minReserveBytes, or one part in reserveDivisor of the node's data if that is more, must remain free.
	diskCopyFactor  = 2
	minReserveBytes = 1 << 30
	reserveDivisor  = 4
)

// mayHostReplica returns the test of the nodes that can take a replica of the group, beside those that they are receiving, and stay
// within maxShare. What a node does not measure has room, and a group without work, like the control group, needs only disk space.
func (p *planner) mayHostReplica(groupIndex int, maxShare float64) func(*wire.TopologyNode) bool {
	replicaBytes, replicaCores := p.Loads.getMeanReplicaBytes(p.Groups[groupIndex].Leader), p.Loads.getCost(groupIndex).follower
	return func(node *wire.TopologyNode) bool {
		load := p.Loads.getNode(node.Id)
		replicaCount := p.incomingCounts[node.Id] + 1
		requiredBytes := diskCopyFactor*uint64(replicaCount)*replicaBytes + max(minReserveBytes, load.DataBytes/reserveDivisor)
		if load.DataBytes > 0 && load.FreeBytes < requiredBytes {
			return false
		}
		if load.Cores == 0 || replicaCores == 0 {
			return true
		}
		// The node's use is in its own cores, and replicaCores in those of the median speed.
		return load.ProcessShare*load.Cores/load.AvailableCores+float64(replicaCount)*replicaCores/p.Loads.getCapacity(node.Id) <= maxShare
	}
}
