package gossip

// A new leader contacts every other leader at once, and each replies. With 64 partitions that would be 126 TLS
// handshakes just when it has a backlog. Any two nodes with replicas therefore keep standby connections. They open
// them at a constant rate and not when a leader changes, which would only move the burst (journal/failover.md).

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/network"
)

// standbyPeersPerInterval connects a restarted node to 64 leaders in about the time until it leads again.
const standbyPeersPerInterval = 2

func (g *Gossiper) startStandbyConnections() {
	opener, isOpener := g.Network.(network.StandbyOpener)
	if !isOpener {
		return
	}
	var remaining []group.NodeID
	loop.PostEvery(g.Loop, Interval, func() {
		if len(remaining) == 0 && g.beat%uint64(StandbyInterval/Interval) == 1 {
			remaining = g.listStandbyPeers()
		}
		for range min(standbyPeersPerInterval, len(remaining)) {
			index := g.Directory.FindLeaderIndex(remaining)
			opener.OpenStandby(remaining[index])
			remaining = slices.Delete(remaining, index, index+1)
		}
	})
}

// listStandbyPeers returns the nodes that may lead a partition, in random order, or none if this node may not.
func (g *Gossiper) listStandbyPeers() (peers []group.NodeID) {
	for _, entry := range g.Directory.GetPartitions() {
		peers = append(append(peers, entry.GetReplicas()...), entry.GetTarget()...)
	}
	slices.Sort(peers)
	peers = slices.Compact(peers)
	ownIndex, isFound := slices.BinarySearch(peers, g.NodeID)
	if !isFound {
		return nil
	}
	peers = slices.Delete(peers, ownIndex, ownIndex+1)
	g.Loop.GetRandom().Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	return peers
}

// StandbyInterval is the period in which standby connections are opened.
const StandbyInterval = time.Second
