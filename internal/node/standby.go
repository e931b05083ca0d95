package node

// A new leader contacts every other leader at once, and each replies. With 64 partitions that would be 126 TLS
// handshakes just when it has a backlog. Any two nodes with replicas therefore keep standby connections. They open
// them at a constant rate and not when a leader changes, which would only move the burst (journal/failover.md).

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/loop"
	"github.com/nivara-health/quorate/internal/network"
)

// standbyPeersPerInterval connects a restarted node to 64 leaders in 3 s, and to 300 nodes in 15 s.
const standbyPeersPerInterval = 2

// standbyProgress keeps planned handovers away from the nodes that have not dialed every peer since their start.
type standbyProgress struct {
	// isConnecting belongs to the gossiper's loop.
	isConnecting    bool
	connectingPeers atomic.Pointer[[]group.NodeID]
}

// isPeerConnecting is safe for concurrent use. It is false for a silent peer.
func (s *standbyProgress) isPeerConnecting(id group.NodeID) bool {
	ids := s.connectingPeers.Load()
	return ids != nil && slices.Contains(*ids, id)
}

func (s *standbyProgress) publishConnectingPeers(peers []*peerState) {
	var ids []group.NodeID
	for _, peer := range peers {
		if peer.heartbeat.GetConnecting() {
			ids = append(ids, peer.id)
		}
	}
	s.connectingPeers.Store(&ids)
}

func (g *gossiper) startStandbyConnections() {
	opener, isOpener := g.network.(network.StandbyOpener)
	if !isOpener {
		return
	}
	var remaining []group.NodeID
	var nextListTime time.Duration
	g.standby.isConnecting = true
	loop.PostEvery(g.loop, gossipInterval, func() {
		if now := g.loop.GetElapsed(); len(remaining) == 0 && now >= nextListTime {
			remaining, nextListTime = g.listStandbyPeers(), now+standbyInterval
		}
		for range min(standbyPeersPerInterval, len(remaining)) {
			index := g.directory.findLeaderIndex(remaining)
			opener.OpenStandby(remaining[index])
			remaining = slices.Delete(remaining, index, index+1)
		}
		g.standby.isConnecting = g.standby.isConnecting && len(remaining) > 0
		g.standby.publishConnectingPeers(g.peers)
	})
}

// listStandbyPeers returns the nodes that may lead a partition, in random order, or none if this node may not.
func (g *gossiper) listStandbyPeers() (peers []group.NodeID) {
	for _, entry := range g.directory.getPartitions() {
		peers = append(append(peers, entry.getReplicas()...), entry.getTarget()...)
	}
	slices.Sort(peers)
	peers = slices.Compact(peers)
	ownIndex, isFound := slices.BinarySearch(peers, g.nodeID)
	if !isFound {
		return nil
	}
	peers = slices.Delete(peers, ownIndex, ownIndex+1)
	g.loop.GetRandom().Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	return peers
}

// findLeaderIndex returns the index of the first of nodes that leads a partition, or 0.
func (d directory) findLeaderIndex(nodes []group.NodeID) int {
	isLeader := map[group.NodeID]bool{}
	for _, entry := range d.getPartitions() {
		isLeader[entry.getLeader()] = true
	}
	return max(slices.IndexFunc(nodes, func(node group.NodeID) bool { return isLeader[node] }), 0)
}
