// Package gossip exchanges heartbeats between nodes. They carry leaders' claims, clocks, liveness, leases and the archive frontier.
package gossip

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/clockguard"
	"github.com/nivara-health/quorate/internal/protocol/node/catalogcache"
	"github.com/nivara-health/quorate/internal/protocol/node/directory"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
	"github.com/nivara-health/quorate/internal/protocol/roundtrip"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

const (
	// Interval is the period of the heartbeats.
	Interval = 100 * time.Millisecond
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
	return time.Duration((peerCount+gossipFanOut-1)/gossipFanOut) * Interval
}

// Config holds the dependencies of a gossiper. None of its functions may block.
type Config struct {
	NodeID    group.NodeID
	Loop      loop.Loop
	Network   network.Network
	Directory *directory.Directory
	Guard     *clockguard.Guard
	Catalogs  *catalogcache.Cache
	Frontier  *checkpoint.Frontier
	// ServingPartitionCount is that of the placement table. Clients learn of no other partition's leader.
	ServingPartitionCount int
	// RoundTrips is written by the gossiper only.
	RoundTrips *roundtrip.Table
	// OwnRetention is the dedup retention of this node's config.
	OwnRetention time.Duration

	GetUptime func() time.Duration
	// GetOwnArchiveLeaseExpiry returns an uptime. It, GetArchiveCheckDuration and HasServingRecord may be nil.
	GetOwnArchiveLeaseExpiry func() time.Duration
	GetArchiveCheckDuration  func() time.Duration
	HasServingRecord         func() bool
	HasArchiveAccess         func() bool
	// AccessScores may be nil.
	AccessScores *AccessScores

	OnLeaderChange func()
	OnStalling     func()
	OnTick         func()
	OnReport       func(from group.NodeID, report *nodepb.NodeReport)
}

// Gossiper exchanges heartbeats with its neighbors. From them it learns the leaders
// of other groups, the peers' clocks and the newest catalog. It runs on its loop.
type Gossiper struct {
	Config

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
	links         linkTracker
	// triggerBroadcast sends a heartbeat to every peer.
	triggerBroadcast func()
	// partitionClaims is indexed by partition.
	partitionClaims []claimList
	controlClaims   claimList
	// changedGroups have a new leader, and wait for relayLeaderChanges.
	changedGroups []*directory.Entry
	// restartCount counts the calls of AnnounceRestart that have not been withdrawn.
	restartCount int
	restartPolls []*restartPoll
	// repeatEndBeats has, for each partition, the first beat at which its last change of frontier is no longer repeated.
	repeatEndBeats map[group.ID]uint64

	// Any goroutine may read the rest. peerArchiveLeaseExpiry is an uptime.
	leaderTable            atomic.Pointer[wire.LeaderTable]
	peerArchiveLeaseExpiry atomic.Int64
	hasPeerServingRecord   atomic.Bool
	// maxPeerRetentionNanos is the longest dedup retention among peers.
	maxPeerRetentionNanos atomic.Int64
}

// New returns a gossiper that sends nothing until its start.
func New(config Config) *Gossiper {
	g := &Gossiper{Config: config, repeatEndBeats: map[group.ID]uint64{}}
	g.leaderTable.Store(wire.NewLeaderTable(config.ServingPartitionCount))
	g.triggerBroadcast = loop.NewTrigger(g.Loop, func() { g.sendHeartbeats(len(g.peers)) })
	return g
}

// GetBeat counts the intervals since the start.
func (g *Gossiper) GetBeat() uint64 { return g.beat }

// RequestBroadcast sends a heartbeat to every peer, in a later task.
func (g *Gossiper) RequestBroadcast() { g.triggerBroadcast() }

type peerState struct {
	id group.NodeID
	// heartbeat is nil if the peer is silent or has disconnected.
	heartbeat  *nodepb.Heartbeat
	receivedAt time.Duration
	// retentionNanos is the dedup retention in its last clock reply, however old.
	retentionNanos int64
	// silentIntervalCount counts the intervals for which only others have heard it.
	silentIntervalCount int
}

// Start begins the heartbeats.
func (g *Gossiper) Start() {
	g.processID = g.Loop.GetRandom().Uint64()
	g.sendHeartbeats(len(g.peers))
	g.updateLiveness()
	g.startStallProbes()
	g.startStandbyConnections()
	loop.PostEvery(g.Loop, Interval, func() {
		g.Guard.Evaluate()
		g.beat++
		oldest := g.Loop.GetElapsed() - getGossipLifetime(len(g.peers))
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
		g.updateLinks()
		g.publishUntrustedNodes()
		g.RoundTrips.Publish(func(id group.NodeID) bool { return g.findPeer(id) != nil }, max(getGossipCycle(len(g.peers)), 2*Interval)+Interval/4)
		g.OnTick()
	})
}

func (g *Gossiper) sendHeartbeats(peerCount int) {
	heartbeat := &nodepb.Heartbeat{
		ProcessId: g.processID, UptimeNanos: int64(g.GetUptime()), ClockTrusted: g.Guard.IsTrusted(), Catalog: g.Catalogs.GetPosition(),
		RelayedClaims: g.listRelayedClaims(), StallFree: g.stalls.IsStallFree(g.Loop.GetElapsed()),
		ArchivedPositions: g.encodeFrontier(), HasArchiveAccess: g.HasArchiveAccess(), BrokenLinks: g.links.listBrokenLinks(g.Loop.GetElapsed()),
	}
	if g.GetArchiveCheckDuration != nil {
		heartbeat.ArchiveCheckNanos = int64(g.GetArchiveCheckDuration())
	}
	for _, entry := range g.Directory.GetGroups() {
		if status := entry.Status.Load(); status.Leading {
			heartbeat.Claims = append(heartbeat.Claims, &nodepb.LeaderClaim{
				Group: uint32(entry.ID), Term: status.Term, Node: uint32(g.NodeID), Beat: g.beat,
				IsFenced: entry.IsFenced(g.Loop.GetUnixNanos()),
			})
		}
	}
	g.liveness.addContacts(heartbeat, g.Loop.GetElapsed(), g.getOldestContactTime())
	g.publishClaims(g.NodeID, heartbeat.Claims)
	message := nodepb.EncodeGossip(&nodepb.Gossip{Content: &nodepb.Gossip_Heartbeat{Heartbeat: heartbeat}})
	for range peerCount {
		g.nextPeerIndex = (g.nextPeerIndex + 1) % len(g.peers)
		g.Network.Send(g.peers[g.nextPeerIndex].id, network.LaneUrgent, message)
	}
}

// Receive is safe for concurrent use.
func (g *Gossiper) Receive(from group.NodeID, payload []byte) error {
	gossip := &nodepb.Gossip{}
	if err := gossip.UnmarshalVTUnsafe(payload); err != nil {
		return err
	}
	g.Loop.Post(func() {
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
			g.OnReport(from, content.NodeReport)
		case *nodepb.Gossip_CatalogRequest:
			g.Catalogs.HandleRequest(from, content.CatalogRequest)
		case *nodepb.Gossip_CatalogReply:
			g.Catalogs.HandleReply(from, content.CatalogReply)
		}
	})
	return nil
}

func (g *Gossiper) handleHeartbeat(from group.NodeID, heartbeat *nodepb.Heartbeat) {
	g.RoundTrips.RecordContact(from)
	reading := g.Guard.GetReading()
	reply := &nodepb.ClockReply{
		ProcessId: heartbeat.ProcessId, UptimeNanos: heartbeat.UptimeNanos, UnixNanos: reading.UnixNanos, Stepped: reading.IsStepped,
		IsUntrusted: reading.IsUntrusted, IsRestarting: g.restartCount > 0, ArchiveLeaseNanos: int64(g.GetRemainingArchiveLease()),
		DedupRetentionNanos: int64(g.OwnRetention), HasServingRecord: g.HasServingRecord != nil && g.HasServingRecord(),
		ArchiveAccessScore: g.AccessScores.getOwnScore(),
	}
	if peer := g.findPeer(from); peer != nil {
		peer.heartbeat, peer.receivedAt = heartbeat, g.Loop.GetElapsed()
	} else {
		reply.Catalog = g.Catalogs.GetPosition()
	}
	g.Network.Send(from, network.LaneUrgent, nodepb.EncodeGossip(&nodepb.Gossip{Content: &nodepb.Gossip_ClockReply{ClockReply: reply}}))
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
	g.liveness.recordHeartbeat(from, heartbeat, g.Loop.GetElapsed())
	g.links.recordHeartbeat(heartbeat, g.Loop.GetElapsed())
	if !g.liveness.hasLease(g.Loop.GetElapsed()) {
		g.updateLiveness()
	}
	g.Catalogs.FetchIfNewer(from, heartbeat.Catalog)
}

func (g *Gossiper) handleClockReply(from group.NodeID, reply *nodepb.ClockReply) {
	if reply.ProcessId != g.processID {
		return
	}
	g.RoundTrips.RecordSample(from, g.GetUptime()-time.Duration(reply.UptimeNanos))
	g.Catalogs.FetchIfNewer(from, reply.Catalog)
	g.recordRestartReply(from, reply)
	g.recordPeerRetention(from, reply.DedupRetentionNanos)
	if reply.HasServingRecord {
		g.hasPeerServingRecord.Store(true)
	}
	g.AccessScores.recordPeerScore(from, reply.ArchiveAccessScore, time.Duration(reply.UptimeNanos))
	g.adoptArchiveLease(time.Duration(reply.UptimeNanos), time.Duration(reply.ArchiveLeaseNanos))
	g.Guard.RecordReading(from, time.Duration(reply.UptimeNanos), clockguard.Reading{
		UnixNanos: reply.UnixNanos, IsStepped: reply.Stepped, IsUntrusted: reply.IsUntrusted,
	})
	if g.Guard.GetState() != clockguard.StateTrusted {
		g.Guard.Evaluate()
	}
}

// NotifyDisconnect is safe for concurrent use.
func (g *Gossiper) NotifyDisconnect(id group.NodeID) {
	g.Loop.Post(func() {
		if peer := g.findPeer(id); peer != nil {
			peer.heartbeat = nil
		}
		g.expireClaims(func(known *claim) bool { return known.Node == uint32(id) })
	})
}

func (g *Gossiper) findPeer(id group.NodeID) *peerState {
	index, found := slices.BinarySearchFunc(g.peers, id, func(peer *peerState, id group.NodeID) int { return int(peer.id) - int(id) })
	if !found {
		return nil
	}
	return g.peers[index]
}

// SetNeighbors keeps what is known of the nodes that remain neighbors. unstarted are the members that count toward no quorum.
func (g *Gossiper) SetNeighbors(ids, members, unstarted []group.NodeID) {
	g.liveness.nodeID, g.liveness.unstarted = g.NodeID, unstarted
	g.liveness.setMembers(members, g.Loop.GetElapsed())
	peers := make([]*peerState, len(ids))
	for index, id := range ids {
		if peers[index] = g.findPeer(id); peers[index] == nil {
			peers[index] = &peerState{id: id, receivedAt: g.Loop.GetElapsed()}
		}
	}
	g.peers, g.isRelaying = peers, !topology.IsFullMesh(len(members))
	started := slices.DeleteFunc(slices.Clone(ids), func(id group.NodeID) bool { return slices.Contains(unstarted, id) })
	g.Guard.SetPeers(len(started), getGossipLifetime(len(peers)))
}

// GetHeartbeat returns nil for this node and for a silent peer.
func (g *Gossiper) GetHeartbeat(id group.NodeID) *nodepb.Heartbeat {
	if peer := g.findPeer(id); peer != nil {
		return peer.heartbeat
	}
	return nil
}

// HasPeerWithTrustedClock reports whether another replica of the group could stamp entries.
func (g *Gossiper) HasPeerWithTrustedClock(entry *directory.Entry) bool {
	return slices.ContainsFunc(entry.GetReplicas(), func(id group.NodeID) bool { return g.GetHeartbeat(id).GetClockTrusted() })
}
