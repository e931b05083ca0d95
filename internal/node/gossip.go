package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/clockguard"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/loop"
	"github.com/nivara-health/quorate/internal/network"
	"github.com/nivara-health/quorate/internal/node/nodepb"
	"github.com/nivara-health/quorate/internal/wire"
)

const (
	gossipInterval = 100 * time.Millisecond
	// gossipFanOut is how many peers, in turn, get a heartbeat in each interval.
	gossipFanOut = 8
	// minorityTimeout is how long past its turn a peer's heartbeat may be missing before the peer counts as unreachable.
	minorityTimeout = 400 * time.Millisecond
)

// getGossipLifetime returns how long a peer's heartbeat or clock reading counts.
func getGossipLifetime(peerCount int) time.Duration { return time.Second + 3*getGossipCycle(peerCount) }

// getGossipCycle returns the time between two heartbeats to one peer.
func getGossipCycle(peerCount int) time.Duration {
	return time.Duration((peerCount+gossipFanOut-1)/gossipFanOut) * gossipInterval
}

// gossiper exchanges heartbeats with all peers. From them it learns the leaders
// of other groups, the peers' clocks and the newest catalog. It runs on its loop.
type gossiper struct {
	nodeID    group.NodeID
	loop      loop.Loop
	network   network.Network
	directory directory
	guard     *clockguard.Guard
	catalogs  *catalogKeeper
	getUptime func() time.Duration
	// onLeaderChange and onTick must not block.
	onLeaderChange func()
	onTick         func()
	// Any goroutine may read leaderTable.
	leaderTable atomic.Pointer[wire.LeaderTable]

	peers         []*peerState
	nextPeerIndex int
	processID     uint64
	// triggerBroadcast sends a heartbeat to every peer.
	triggerBroadcast func()
}

type peerState struct {
	id group.NodeID
	// heartbeat is nil if the peer is silent or has disconnected.
	heartbeat  *nodepb.Heartbeat
	receivedAt time.Duration
}

func (g *gossiper) start() {
	g.processID = g.loop.GetRandom().Uint64()
	g.sendHeartbeats(len(g.peers))
	loop.PostEvery(g.loop, gossipInterval, func() {
		g.guard.Evaluate()
		for _, peer := range g.peers {
			if g.loop.GetElapsed()-peer.receivedAt > getGossipLifetime(len(g.peers)) {
				g.setHeartbeat(peer, nil)
			}
		}
		g.sendHeartbeats(min(len(g.peers), gossipFanOut))
		g.onTick()
	})
}

func (g *gossiper) sendHeartbeats(peerCount int) {
	heartbeat := &nodepb.Heartbeat{
		ProcessId: g.processID, UptimeNanos: int64(g.getUptime()), ClockTrusted: g.guard.IsTrusted(), Catalog: g.catalogs.getPosition(),
	}
	for _, entry := range g.directory {
		if status := entry.status.Load(); status.Leading {
			heartbeat.Claims = append(heartbeat.Claims, &nodepb.LeaderClaim{Group: uint32(entry.id), Term: status.Term})
		}
	}
	g.publishClaims(g.nodeID, heartbeat.Claims)
	message := encodeGossip(&nodepb.Gossip{Content: &nodepb.Gossip_Heartbeat{Heartbeat: heartbeat}})
	for range peerCount {
		g.network.Send(g.peers[g.nextPeerIndex].id, network.LaneUrgent, message)
		g.nextPeerIndex = (g.nextPeerIndex + 1) % len(g.peers)
	}
}

func encodeGossip(gossip *nodepb.Gossip) network.Message {
	return network.Message{Kind: network.KindGossip, Payload: wire.Marshal(gossip)}
}

// receive is safe for concurrent use.
func (g *gossiper) receive(from group.NodeID, payload []byte) error {
	gossip := &nodepb.Gossip{}
	if err := gossip.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	g.loop.Post(func() {
		switch content := gossip.Content.(type) {
		case *nodepb.Gossip_Heartbeat:
			g.handleHeartbeat(from, content.Heartbeat)
		case *nodepb.Gossip_ClockReply:
			g.handleClockReply(from, content.ClockReply)
		case *nodepb.Gossip_CatalogRequest:
			g.catalogs.handleRequest(from, content.CatalogRequest)
		case *nodepb.Gossip_CatalogReply:
			g.catalogs.handleReply(from, content.CatalogReply)
		}
	})
	return nil
}

func (g *gossiper) handleHeartbeat(from group.NodeID, heartbeat *nodepb.Heartbeat) {
	peer := g.findPeer(from)
	if peer == nil {
		return
	}
	reading := g.guard.GetReading()
	g.network.Send(from, network.LaneUrgent, encodeGossip(&nodepb.Gossip{Content: &nodepb.Gossip_ClockReply{ClockReply: &nodepb.ClockReply{
		ProcessId: heartbeat.ProcessId, UptimeNanos: heartbeat.UptimeNanos, UnixNanos: reading.UnixNanos, Stepped: reading.IsStepped,
	}}}))
	peer.receivedAt = g.loop.GetElapsed()
	g.setHeartbeat(peer, heartbeat)
	g.catalogs.fetchIfNewer(from, heartbeat.Catalog)
}

func (g *gossiper) handleClockReply(from group.NodeID, reply *nodepb.ClockReply) {
	if reply.ProcessId != g.processID {
		return
	}
	g.guard.RecordReading(from, time.Duration(reply.UptimeNanos), clockguard.Reading{UnixNanos: reply.UnixNanos, IsStepped: reply.Stepped})
	if g.guard.GetState() != clockguard.StateTrusted {
		g.guard.Evaluate()
	}
}

// notifyDisconnect is safe for concurrent use.
func (g *gossiper) notifyDisconnect(id group.NodeID) {
	g.loop.Post(func() {
		if peer := g.findPeer(id); peer != nil {
			g.setHeartbeat(peer, nil)
		}
	})
}

func (g *gossiper) findPeer(id group.NodeID) *peerState {
	index, found := slices.BinarySearchFunc(g.peers, id, func(peer *peerState, id group.NodeID) int { return int(peer.id) - int(id) })
	if !found {
		return nil
	}
	return g.peers[index]
}

func (g *gossiper) setHeartbeat(peer *peerState, heartbeat *nodepb.Heartbeat) {
	previous := peer.heartbeat.GetClaims()
	peer.heartbeat = heartbeat
	if slices.EqualFunc(previous, heartbeat.GetClaims(), func(a, b *nodepb.LeaderClaim) bool { return a.Group == b.Group && a.Term == b.Term }) {
		return
	}
	for _, claim := range slices.Concat(previous, heartbeat.GetClaims()) {
		if entry := g.directory.findGroup(claim.Group); entry != nil {
			entry.claimedLeader.Store(uint32(g.findClaimedLeader(entry)))
		}
	}
	g.publishClaims(peer.id, heartbeat.GetClaims())
	g.onLeaderChange()
}

// findClaimedLeader prefers the highest term, because a deposed leader may not know it yet.
func (g *gossiper) findClaimedLeader(entry *groupEntry) group.NodeID {
	var leader group.NodeID
	var highestTerm uint64
	for _, id := range entry.replicas {
		for _, claim := range g.getHeartbeat(id).GetClaims() {
			if claim.Group == uint32(entry.id) && claim.Term >= highestTerm {
				leader, highestTerm = id, claim.Term
			}
		}
	}
	return leader
}

// getHeartbeat returns nil for this node and for a silent peer.
func (g *gossiper) getHeartbeat(id group.NodeID) *nodepb.Heartbeat {
	if peer := g.findPeer(id); peer != nil {
		return peer.heartbeat
	}
	return nil
}

// hasPeerWithTrustedClock reports whether another replica of the group could stamp entries.
func (g *gossiper) hasPeerWithTrustedClock(entry *groupEntry) bool {
	return slices.ContainsFunc(entry.replicas, func(id group.NodeID) bool { return g.getHeartbeat(id).GetClockTrusted() })
}
