package gossip

// The archive frontier travels in the heartbeats, so it adds no message. Each node repeats a position for a few intervals
// after it has learned of its change. A random range of the others repairs losses, and informs a node that has restarted.

import (
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/session"
)

const (
	// maxRepeatCount intervals take a change to 24 neighbors. Every node that learns it does the same, so hardly any is missed.
	maxRepeatCount = 3
	// The random range has one in repairDivisor partitions, and at least minRepairCount.
	repairDivisor  = 16
	minRepairCount = 8
)

// encodeFrontier returns Heartbeat.archived_positions.
func (g *Gossiper) encodeFrontier() []byte {
	for _, id := range g.Frontier.TakeChanges() {
		g.repeatEndBeats[id] = g.beat + uint64(min(getGossipCycle(len(g.peers))/Interval, maxRepeatCount))
	}
	partitionCount := len(g.Directory.GetPartitions())
	repairOffset, repairCount := g.Loop.GetRandom().IntN(partitionCount), max(partitionCount/repairDivisor, minRepairCount)
	return g.Frontier.ListPositions(func(id group.ID) bool {
		return g.beat < g.repeatEndBeats[id] || (int(id)+repairOffset)%partitionCount < repairCount
	}).Encode()
}

// mergeFrontier takes Heartbeat.archived_positions.
func (g *Gossiper) mergeFrontier(encoded []byte) {
	positions, _ := session.Decode(encoded) // A malformed value has none.
	g.Frontier.PublishPositions(positions...)
}
