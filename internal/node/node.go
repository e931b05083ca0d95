// Package node assembles one node: its replicas, their applications, and the
// routing of requests and messages. It is deterministic, and the same in a real
// process and in a simulation: everything else is injected.
package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/backup/export"
	"github.com/nivara-health/quorate/internal/clockguard"
	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/execution"
	"github.com/nivara-health/quorate/internal/executor"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/kv"
	"github.com/nivara-health/quorate/internal/loop"
	"github.com/nivara-health/quorate/internal/network"
	"github.com/nivara-health/quorate/internal/partition"
	"github.com/nivara-health/quorate/internal/storage"
	"github.com/nivara-health/quorate/internal/wire"
)

// catalogValueName names the cached catalog in the store, and the version of its format.
const catalogValueName = "catalog/1"

// Config holds a node's identity and dependencies. Its functions must be safe
// for concurrent use, and only VerifyArtifact may block.
type Config struct {
	ID      group.NodeID
	Cluster *config.Cluster
	Runtime loop.Runtime
	Network network.Network
	// Store must have been opened with Runtime.
	Store          *storage.Store
	Loader         execution.Loader
	VerifyArtifact func(artifact *wire.Artifact) error
	Signer         *audit.Signer
	GatewayClient  executor.Client
	Logger         *slog.Logger

	// Create bootstraps the hosted groups. OnCreated is then called once their
	// initial state is durable. Until the caller has durably recorded never to
	// set Create again, it must deliver no message or request to the node.
	Create    bool
	OnCreated func()
	// OnFault reports that a replica has stopped for good. The caller should stop the node.
	OnFault func(err error)

	// The remaining fields are optional.

	// GetUptime, SavedClockBaseline and SaveClockBaseline let the clock guard
	// see a step across a restart. See clockguard.Config.
	GetUptime          func() time.Duration
	SavedClockBaseline int64
	SaveClockBaseline  func(baseline int64)
	SnapshotChunkBytes int
	// ProcessorCount and Workers are those of partition.Config. Without either, handlers run serially.
	ProcessorCount int
	Workers        core.Workers
	// WrapState lets a fault test intercept the store of each partition.
	WrapState func(group.ID, kv.Store) kv.Store
	Archive   *partition.Archive
	// WrapOutbox, if set, lets a simulation intercept each executor's calls to its partition.
	WrapOutbox func(executor.Outbox) executor.Outbox
}

// Node implements network.Receiver and server.Backend. It is safe for
// concurrent use, and runs until its Runtime stops.
type Node struct {
	pacer      partition.Pacer
	config     Config
	directory  directory
	router     *router
	gossiper   *gossiper
	catalogs   *catalogKeeper
	guard      *clockguard.Guard
	dispatcher *executor.Dispatcher
	exports    *export.Service
	// hosted is indexed like directory; nil where the node has no replica.
	hosted []*hostedGroup

	uncreatedCount atomic.Int32
	// isStarted publishes hosted and dispatcher, whose loops may send before Start has stored them.
	isStarted, isStopping atomic.Bool
}

// New returns a Node that sends nothing until Start.
func New(configuration Config) (*Node, error) {
	if configuration.GetUptime == nil {
		configuration.GetUptime = configuration.Runtime.GetElapsed
	}
	cachedCatalog, err := configuration.Store.GetNodeValue(catalogValueName)
	if err != nil {
		return nil, fmt.Errorf("read the cached catalog: %w", err)
	}
	n := &Node{config: configuration, directory: newDirectory(configuration.Cluster)}
	n.router = newRouter(n.config.ID, n.config.Runtime.NewLoop("router"), n.config.Network, n.directory)
	n.exports = n.createExportService()
	n.createGossiper()
	n.catalogs.adopt(cachedCatalog)
	return n, nil
}

func (n *Node) createGossiper() {
	var peers []*peerState
	for _, peer := range n.config.Cluster.Nodes {
		if peer.ID != n.config.ID {
			peers = append(peers, &peerState{id: peer.ID})
		}
	}
	slices.SortFunc(peers, func(a, b *peerState) int { return cmp.Compare(a.id, b.id) })
	n.guard = clockguard.New(clockguard.Config{
		GetUnixNanos: n.config.Runtime.GetUnixNanos, GetUptime: n.config.GetUptime,
		PeerCount: len(peers), SampleLifetime: getGossipLifetime(len(peers)),
		SavedBaseline: n.config.SavedClockBaseline, SaveBaseline: n.config.SaveClockBaseline, Logger: n.config.Logger,
	})
	// A write to the store can stall, and gossip must not.
	gossipLoop, cacheLoop := n.config.Runtime.NewLoop("gossip"), n.config.Runtime.NewLoop("catalog-cache")
	n.catalogs = &catalogKeeper{
		loop: gossipLoop, network: n.config.Network, control: n.directory.getControl(), logger: n.config.Logger,
		save: func(encoded []byte) {
			cacheLoop.Post(func() { n.config.Store.SetNodeValue(catalogValueName, encoded, nil) })
		},
	}
	n.gossiper = &gossiper{
		nodeID: n.config.ID, loop: gossipLoop, network: n.config.Network, directory: n.directory, guard: n.guard, catalogs: n.catalogs,
		getUptime: n.config.GetUptime, onLeaderChange: n.router.notifyLeaderChange, peers: peers,
	}
	n.gossiper.onTick = func() {
		n.updateLeaderEligibility()
		n.router.isInMinority.Store(n.gossiper.isInMinority())
	}
	n.gossiper.leaderTable.Store(wire.NewLeaderTable(len(n.directory.getPartitions())))
	n.gossiper.triggerBroadcast = loop.NewTrigger(gossipLoop, func() { n.gossiper.sendHeartbeats(len(peers)) })
}

// Start starts the replicas. Call it once, before any request. Earlier messages are dropped.
func (n *Node) Start() {
	n.dispatcher = executor.NewDispatcher(executor.DispatcherConfig{
		WrapOutbox: n.config.WrapOutbox,
		NodeID:     n.config.ID, Cluster: n.config.Cluster, Loop: n.gossiper.loop, Network: n.config.Network,
		Client: n.config.GatewayClient, IsClockTrusted: n.guard.IsTrusted, Logger: n.config.Logger,
	})
	n.uncreatedCount.Store(1)
	n.hosted = make([]*hostedGroup, len(n.directory))
	for index, entry := range n.directory {
		if slices.Contains(entry.replicas, n.config.ID) {
			n.uncreatedCount.Add(1)
			n.hosted[index] = n.createGroup(entry)
		}
	}
	n.isStarted.Store(true)
	n.gossiper.loop.Post(n.gossiper.start)
	for hosted := range n.listHosted {
		hosted.replica.Start(hosted.application)
	}
	if n.config.Create {
		n.recordCreation()
	}
}

func (n *Node) recordCreation() {
	if n.uncreatedCount.Add(-1) == 0 && n.config.OnCreated != nil {
		n.config.OnCreated()
	}
}

// Receive implements network.Receiver.
func (n *Node) Receive(from group.NodeID, message network.Message) {
	if !n.isStarted.Load() {
		return
	}
	var err error
	switch message.Kind {
	case network.KindReplica:
		if hosted := n.findHosted(message.Group); hosted != nil {
			hosted.replica.Receive(from, message.Payload)
		}
	case network.KindPartition:
		if hosted := n.findHosted(message.Group); hosted != nil && hosted.partition != nil {
			hosted.partition.Receive(from, message.Payload)
		}
	case network.KindRequest:
		err = n.router.serveForwards(from, message.Payload)
	case network.KindResponse:
		err = n.router.receiveResponse(from, message.Payload)
	case network.KindGossip:
		err = n.gossiper.receive(from, message.Payload)
	case network.KindGatewayBudget:
		n.dispatcher.Receive(from, message.Payload)
	}
	if err != nil {
		n.config.Logger.Error("dropping a malformed message", "peer", from.String(), "kind", int(message.Kind), "error", err)
	}
}

// NotifyDisconnect implements network.Receiver.
func (n *Node) NotifyDisconnect(peer group.NodeID) {
	if !n.isStarted.Load() {
		return
	}
	for hosted := range n.listHosted {
		if slices.Contains(hosted.entry.replicas, peer) {
			hosted.replica.NotifyDisconnect(peer)
		}
	}
	n.gossiper.notifyDisconnect(peer)
	n.router.notifyDisconnect(peer)
	n.dispatcher.NotifyDisconnect(peer)
}

// HandOver prepares a shutdown. The node is no longer ready, but goes on routing
// requests. It calls done, on any loop, once each group has another leader or can have none.
func (n *Node) HandOver(done func()) {
	n.isStopping.Store(true)
	var remainingCount atomic.Int32
	countDown := func() {
		if remainingCount.Add(-1) == 0 {
			done()
		}
	}
	remainingCount.Store(1)
	for hosted := range n.listHosted {
		remainingCount.Add(1)
		hosted.replica.HandOver(countDown)
	}
	countDown()
}
