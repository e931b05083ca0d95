package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/clockguard"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

const (
	gossipInterval = 100 * time.Millisecond
	// gossipFanOut is how many peers, in turn, get a heartbeat in each interval.
	gossipFanOut = 8
	// relayAllowance lengthens the life of a claim, for relays that have more neighbors and so a longer cycle.
	relayAllowance = time.Second
	// minorityTimeout is how long past its turn a peer's heartbeat may be missing before the peer counts as unreachable.
	minorityTimeout = 400 * time.Millisecond
)

// getGossipLifetime returns how long a peer's heartbeat or clock reading counts.
func getGossipLifetime(peerCount int) time.Duration { return time.Second + 3*getGossipCycle(peerCount) }

// getGossipCycle returns the time between two heartbeats to one peer.
func getGossipCycle(peerCount int) time.Duration {
	return time.Duration((peerCount+gossipFanOut-1)/gossipFanOut) * gossipInterval
}

// gossiper exchanges heartbeats with its neighbors. From them it learns the leaders
// of other groups, the peers' clocks and the newest catalog. It runs on its loop.
type gossiper struct {
	nodeID    group.NodeID
	loop      loop.Loop
	network   network.Network
	directory directory
	guard     *clockguard.Guard
	catalogs  *catalogKeeper
	getUptime func() time.Duration
	// onLeaderChange, onStalling and onTick must not block.
	onLeaderChange func()
	onStalling     func()
	onTick         func()
	onReport       func(from group.NodeID, report *nodepb.NodeReport)
	// Any goroutine may read leaderTable.
	leaderTable atomic.Pointer[wire.LeaderTable]

	// peers are the neighbors, in ascending order. isRelaying is true unless every node neighbors every other:
	// one that hears all may be another's only path to a leader.
	peers      []*peerState
	isRelaying bool
	// beat counts the intervals since the start.
	beat          uint64
	nextPeerIndex int
	processID     uint64
	stalls        health.StallDetector
	liveness      livenessTracker
	// triggerBroadcast sends a heartbeat to every peer.
	triggerBroadcast func()
	// changedGroups have a new leader, and wait for relayLeaderChanges.
	changedGroups []*groupEntry
	// restartCount counts the calls of AnnounceRestart that have not been withdrawn.
	restartCount int
	restartPolls []*restartPoll
	// These are uptimes. Any goroutine may read them.
	getOwnArchiveLeaseExpiry func() time.Duration
	peerArchiveLeaseExpiry   atomic.Int64
	// hasServingRecord may be nil. Any goroutine may read hasPeerServingRecord.
	hasServingRecord     func() bool
	hasPeerServingRecord atomic.Bool
	hasArchiveAccess     func() bool
	frontierGossip
	// ownRetention is the dedup retention of this node's config.
	ownRetention time.Duration
	// maxPeerRetentionNanos is the longest dedup retention among peers. Any goroutine may read it.
	maxPeerRetentionNanos atomic.Int64
}

type peerState struct {
	id group.NodeID
	// heartbeat is nil if the peer is silent or has disconnected.
	heartbeat  *nodepb.Heartbeat
	receivedAt time.Duration
	// retentionNanos is the dedup retention in its last clock reply, however old.
	retentionNanos int64
}

func (g *gossiper) start() {
	g.processID = g.loop.GetRandom().Uint64()
	g.sendHeartbeats(len(g.peers))
	g.updateLiveness()
	g.startStallProbes()
	g.startStandbyConnections()
	loop.PostEvery(g.loop, gossipInterval, func() {
		g.guard.Evaluate()
		g.beat++
		oldest := g.loop.GetElapsed() - getGossipLifetime(len(g.peers))
		for _, peer := range g.peers {
			if peer.receivedAt < oldest {
				peer.heartbeat = nil
			}
		}
		if g.isRelaying {
			oldest -= relayAllowance
		}
		g.expireClaims(func(known *claim) bool { return known.updatedAt < oldest })
		g.sendHeartbeats(min(len(g.peers), gossipFanOut))
		g.updateLiveness()
		g.onTick()
	})
}

func (g *gossiper) sendHeartbeats(peerCount int) {
	heartbeat := &nodepb.Heartbeat{
		ProcessId: g.processID, UptimeNanos: int64(g.getUptime()), ClockTrusted: g.guard.IsTrusted(), Catalog: g.catalogs.getPosition(),
		RelayedClaims: g.listRelayedClaims(), StallFree: g.stalls.IsStallFree(g.loop.GetElapsed()),
		ArchivedPositions: g.encodeFrontier(), HasArchiveAccess: g.hasArchiveAccess(),
	}
	for _, entry := range g.directory {
		if status := entry.status.Load(); status.Leading {
			heartbeat.Claims = append(heartbeat.Claims, &nodepb.LeaderClaim{
				Group: uint32(entry.id), Term: status.Term, Node: uint32(g.nodeID), Beat: g.beat,
				IsFenced: entry.isFenced(g.loop.GetUnixNanos()),
			})
		}
	}
	g.liveness.addContacts(heartbeat, g.loop.GetElapsed(), g.getOldestContactTime())
	g.publishClaims(g.nodeID, heartbeat.Claims)
	message := encodeGossip(&nodepb.Gossip{Content: &nodepb.Gossip_Heartbeat{Heartbeat: heartbeat}})
	for range peerCount {
		g.nextPeerIndex = (g.nextPeerIndex + 1) % len(g.peers)
		g.network.Send(g.peers[g.nextPeerIndex].id, network.LaneUrgent, message)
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
		case *nodepb.Gossip_LeaderChanges:
			for _, relayed := range content.LeaderChanges.Claims {
				g.recordClaim(relayed, true)
			}
		case *nodepb.Gossip_ClockReply:
			g.handleClockReply(from, content.ClockReply)
		case *nodepb.Gossip_NodeReport:
			g.onReport(from, content.NodeReport)
		case *nodepb.Gossip_CatalogRequest:
			g.catalogs.handleRequest(from, content.CatalogRequest)
		case *nodepb.Gossip_CatalogReply:
			g.catalogs.handleReply(from, content.CatalogReply)
		}
	})
	return nil
}

func (g *gossiper) handleHeartbeat(from group.NodeID, heartbeat *nodepb.Heartbeat) {
	reading := g.guard.GetReading()
	reply := &nodepb.ClockReply{
		ProcessId: heartbeat.ProcessId, UptimeNanos: heartbeat.UptimeNanos, UnixNanos: reading.UnixNanos, Stepped: reading.IsStepped,
		IsUntrusted: reading.IsUntrusted, IsRestarting: g.restartCount > 0, ArchiveLeaseNanos: int64(g.getRemainingArchiveLease()),
		DedupRetentionNanos: int64(g.ownRetention), HasServingRecord: g.hasServingRecord != nil && g.hasServingRecord(),
	}
	if peer := g.findPeer(from); peer != nil {
		peer.heartbeat, peer.receivedAt = heartbeat, g.loop.GetElapsed()
	} else {
		reply.Catalog = g.catalogs.getPosition()
	}
	g.network.Send(from, network.LaneUrgent, encodeGossip(&nodepb.Gossip{Content: &nodepb.Gossip_ClockReply{ClockReply: reply}}))
	for _, direct := range heartbeat.Claims {
		g.recordClaim(direct, false)
	}
	g.expireClaims(func(known *claim) bool {
		return known.Node == uint32(from) && !slices.ContainsFunc(heartbeat.Claims, func(direct *nodepb.LeaderClaim) bool { return direct.Group == known.Group })
	})
	for _, relayed := range heartbeat.RelayedClaims {
		g.recordClaim(relayed, true)
	}
	g.mergeFrontier(heartbeat.ArchivedPositions)
	g.liveness.recordHeartbeat(from, heartbeat, g.loop.GetElapsed())
	if !g.liveness.hasLease(g.loop.GetElapsed()) {
		g.updateLiveness()
	}
	g.catalogs.fetchIfNewer(from, heartbeat.Catalog)
}

func (g *gossiper) handleClockReply(from group.NodeID, reply *nodepb.ClockReply) {
	if reply.ProcessId != g.processID {
		return
	}
	g.catalogs.fetchIfNewer(from, reply.Catalog)
	g.recordRestartReply(from, reply)
	g.recordPeerRetention(from, reply.DedupRetentionNanos)
	if reply.HasServingRecord {
		g.hasPeerServingRecord.Store(true)
	}
	g.adoptArchiveLease(time.Duration(reply.UptimeNanos), time.Duration(reply.ArchiveLeaseNanos))
	g.guard.RecordReading(from, time.Duration(reply.UptimeNanos), clockguard.Reading{
		UnixNanos: reply.UnixNanos, IsStepped: reply.Stepped, IsUntrusted: reply.IsUntrusted,
	})
	if g.guard.GetState() != clockguard.StateTrusted {
		g.guard.Evaluate()
	}
}

// notifyDisconnect is safe for concurrent use.
func (g *gossiper) notifyDisconnect(id group.NodeID) {
	g.loop.Post(func() {
		if peer := g.findPeer(id); peer != nil {
			peer.heartbeat = nil
		}
		g.expireClaims(func(known *claim) bool { return known.Node == uint32(id) })
	})
}

func (g *gossiper) findPeer(id group.NodeID) *peerState {
	index, found := slices.BinarySearchFunc(g.peers, id, func(peer *peerState, id group.NodeID) int { return int(peer.id) - int(id) })
	if !found {
		return nil
	}
	return g.peers[index]
}

// setNeighbors keeps what is known of the nodes that remain neighbors.
func (g *gossiper) setNeighbors(ids, members []group.NodeID) {
	g.liveness.nodeID = g.nodeID
	g.liveness.setMembers(members, g.loop.GetElapsed())
	peers := make([]*peerState, len(ids))
	for index, id := range ids {
		if peers[index] = g.findPeer(id); peers[index] == nil {
			peers[index] = &peerState{id: id, receivedAt: g.loop.GetElapsed()}
		}
	}
	g.peers, g.isRelaying = peers, !topology.IsFullMesh(len(members))
	g.guard.SetPeers(len(peers), getGossipLifetime(len(peers)))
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
	return slices.ContainsFunc(entry.getReplicas(), func(id group.NodeID) bool { return g.getHeartbeat(id).GetClockTrusted() })
}
