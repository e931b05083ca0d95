// Package node assembles one node: its replicas, their applications, and the
// routing of requests and messages. It is deterministic, and the same in a real
// process and in a simulation: everything else is injected.
package node

import (
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/protocol/clockguard"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/matching"
	"github.com/nivara-health/quorate/internal/protocol/node/catalogcache"
	"github.com/nivara-health/quorate/internal/protocol/node/directory"
	"github.com/nivara-health/quorate/internal/protocol/node/gossip"
	"github.com/nivara-health/quorate/internal/protocol/node/indexquery"
	"github.com/nivara-health/quorate/internal/protocol/node/report"
	"github.com/nivara-health/quorate/internal/protocol/node/router"
	"github.com/nivara-health/quorate/internal/protocol/node/timebarrier"
	"github.com/nivara-health/quorate/internal/protocol/partition/backgroundstep"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
	"github.com/nivara-health/quorate/internal/protocol/partition/release"
	"github.com/nivara-health/quorate/internal/protocol/replica"
	"github.com/nivara-health/quorate/internal/protocol/replica/snapshot"
	"github.com/nivara-health/quorate/internal/protocol/roundtrip"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/tick"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// catalogValueName names the cached catalog in the store, and the version of its format.
const catalogValueName = "catalog/1"

// frontierValueName does so for the archive frontier.
const frontierValueName = "frontier/1"

// Config holds a node's identity and dependencies. Its functions must be safe
// for concurrent use, and only VerifyArtifact may block.
type Config struct {
	ID      group.NodeID
	Cluster *config.Cluster
	Runtime loop.Runtime
	// Outputs, if set, limits the unanswered commands with large outputs.
	Outputs *flow.OutputWindow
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
	// OnFault reports that a replica has stopped for good. The caller should stop the node, unless err is group.ErrEntryFailed.
	OnFault func(err error)

	// The remaining fields are optional.

	// SetPeers receives the nodes that have not been removed, from New on and after each change.
	SetPeers func(peers []config.Peer)
	// GetUptime, SavedClockBaseline and SaveClockBaseline let the clock guard
	// see a step across a restart. See clockguard.Config.
	GetUptime          func() time.Duration
	SavedClockBaseline int64
	SaveClockBaseline  func(baseline int64)
	SnapshotChunkBytes int
	// ProcessorCount and Workers are those of partition.Config. Without either, handlers run serially.
	ProcessorCount int
	Workers        runner.Workers
	// ReadIdleShare is that of replica.Throttle. Without it, snapshots run at full speed.
	ReadIdleShare func() float64
	// GetAbsenceCount is that of replica.Config.
	GetAbsenceCount func() uint64
	// ReadCPUUsage describes the time since its last call. Without it, leaders are balanced by count.
	ReadCPUUsage func() topology.CPUUsage
	// ReadDiskUsage returns the size of the data directory and the free space on its disk, without blocking. Without it, the disk has room.
	ReadDiskUsage func() (dataBytes, freeBytes uint64)
	// MinProtocolVersion, unless it is 0, replaces version.OldestServed. Only the simulator sets it, to write the log of an
	// earlier protocol without faults. Below version.OldestServed a node keeps none of its promises.
	MinProtocolVersion uint32
	// OnEntry is that of partition.Config.
	OnEntry func(*core.Machine, kv.Store)
	// ObserveCommit is that of partition.Config, and GatewayTracer the Tracer of executor.DispatcherConfig.
	ObserveCommit func(*release.Commit)
	GatewayTracer executor.Tracer
	// WrapState lets a fault test intercept the store of each partition.
	WrapState func(group.ID, kv.Store) kv.Store
	Archive   *checkpoint.Archive
	// Backups is nil if the node writes none.
	Backups *export.Location
	// GetArchiveLeaseExpiry returns the uptime until which this node's own checks of the
	// archive exclude that a restored cluster pays. Without it, the node needs no such lease.
	GetArchiveLeaseExpiry func() time.Duration
	// GetArchiveCheckDuration, if set, returns how long the last successful one of those checks took.
	GetArchiveCheckDuration func() time.Duration
	// IsAwaitingArchiveCheck makes the node refuse commands and reads while it returns true.
	IsAwaitingArchiveCheck func() bool
	// HasServingRecord, if set, is passed on to the peers; see HasPeerServingRecord.
	HasServingRecord func() bool
	// ArchiveAccessScores, if set, is exchanged with the peers.
	ArchiveAccessScores *gossip.AccessScores
	// WrapOutbox, if set, lets a simulation intercept each executor's calls to its partition.
	WrapOutbox func(executor.Outbox) executor.Outbox
}

// Node implements network.Receiver and server.Backend. It is safe for
// concurrent use, and runs until its Runtime stops.
type Node struct {
	gossip.Links
	// creationTime is monotonic.
	creationTime     time.Duration
	ticker           *tick.Ticker
	ranking          tick.Ranking
	expiryActivity   backgroundstep.Activity
	roundTrips       *roundtrip.Table
	config           Config
	directory        *directory.Directory
	router           *router.Router
	indexQueries     *indexquery.Coordinator
	timeBarrier      *timebarrier.Barrier
	gossiper         *gossip.Gossiper
	catalogs         *catalogcache.Cache
	reporter         *report.Reporter
	addresses        *addressBook
	eligibility      leaderEligibility
	founder          founder
	frontier         *checkpoint.Frontier
	frontierSaver    *checkpoint.FrontierSaver
	gossipLoop       loop.Loop
	guard            *clockguard.Guard
	dispatcher       *executor.Dispatcher
	matcher          *matching.Matcher
	exports          *export.Service
	digestLoop       loop.Loop
	exportLoop       loop.Loop
	uploadLimit      snapshot.UploadLimit
	replayMonitor    replica.ReplayMonitor
	uncommittedBytes replica.TickSum
	// throttle is nil without Config.ReadIdleShare.
	throttle *replica.Throttle
	// topology is the catalog's, or else that of the config.
	topology atomic.Pointer[wire.Topology]

	// storedGroups were on the disk at Start.
	storedGroups   []group.ID
	uncreatedCount atomic.Int32
	// isStarted publishes hosted and dispatcher, whose loops may send before Start has stored them.
	isStarted, isStopping atomic.Bool
}

// New returns a Node that sends nothing until Start.
func New(configuration Config) (*Node, error) {
	if configuration.GetUptime == nil {
		configuration.GetUptime = configuration.Runtime.GetElapsed
	}
	if configuration.ReadDiskUsage == nil {
		configuration.ReadDiskUsage = func() (dataBytes, freeBytes uint64) { return 0, 0 }
	}
	cachedCatalog, err := configuration.Store.GetNodeValue(catalogValueName)
	if err != nil {
		return nil, fmt.Errorf("read the cached catalog: %w", err)
	}
	storedFrontier, err := configuration.Store.GetNodeValue(frontierValueName)
	if err != nil {
		return nil, fmt.Errorf("read the stored frontier: %w", err)
	}
	n := &Node{config: configuration, creationTime: configuration.Runtime.GetElapsed(), directory: directory.New(configuration.Cluster)}
	n.roundTrips = roundtrip.NewTable(n.config.Runtime.GetElapsed)
	n.ranking.RoundTrips = n.roundTrips
	n.ticker = tick.New(n.config.Runtime.NewSharedLoop("tick"), n.config.Network)
	if n.config.ReadIdleShare != nil {
		n.throttle = &replica.Throttle{IsLoaded: n.ticker.IsLoaded, ReadIdleShare: n.config.ReadIdleShare}
	}
	routerLoop := n.config.Runtime.NewLoop("router")
	n.router = router.New(n.config.ID, routerLoop, n.config.Network, n.directory)
	n.indexQueries = &indexquery.Coordinator{Loop: routerLoop, PartitionCount: n.config.Cluster.Placement.GetPartitionCount(), Route: n.routeAfterArchiveCheck}
	n.router.RoundTrips = n.roundTrips
	n.router.FindNearFollower = neighborhood{n.config.ID, n.roundTrips, n.topology.Load, n.GetLiveness}.findNearFollower
	n.exports, n.digestLoop = n.createExportService(), n.config.Runtime.NewLoop("digest")
	n.createGossiper(storedFrontier)
	n.timeBarrier = timebarrier.New(timebarrier.Config{Loop: routerLoop, Network: n.config.Network, ReadTrustedClock: n.guard.ReadTrustedClock, GetTopology: n.topology.Load})
	n.Links = n.gossiper.GetLinks()
	n.matcher = n.createMatcher()
	n.adoptTopology(topology.ConvertConfig(configuration.Cluster))
	n.catalogs.Adopt(cachedCatalog)
	n.guard.Evaluate()
	return n, nil
}

// Start starts the replicas. Call it once, before any request. Earlier messages are dropped.
func (n *Node) Start() {
	n.dispatcher = executor.NewDispatcher(executor.DispatcherConfig{
		WrapOutbox: n.config.WrapOutbox, Tracer: n.config.GatewayTracer,
		NodeID: n.config.ID, Cluster: n.config.Cluster, Loop: n.gossipLoop, Network: n.config.Network,
		Client: n.config.GatewayClient, IsClockTrusted: n.guard.IsTrusted, Logger: n.config.Logger,
		HasArchiveLease: n.HasArchiveLease, GetRoundTrip: n.roundTrips.GetRoundTrip,
		RestartMarker: n.config.Store.GetRestartMarker(),
	})
	n.dispatcher.SetNodes(topology.ListCoordinators(n.topology.Load()), topology.CountVotes(n.topology.Load()))
	n.uncreatedCount.Store(1)
	n.storedGroups = n.config.Store.GetGroups()
	for _, entry := range n.directory.GetGroups() {
		isFounder := n.config.Create && slices.Contains(n.config.Cluster.GetReplicas(entry.ID), n.config.ID)
		if isFounder {
			n.uncreatedCount.Add(1)
		}
		if isFounder || isHostedBy(entry, n.config.ID, n.storedGroups) {
			n.createGroup(entry, isFounder)
		}
	}
	// Replicas that the gossiper's loop creates from here on start there.
	initial := slices.Collect(n.directory.ListHosted)
	n.isStarted.Store(true)
	n.gossipLoop.Post(n.gossiper.Start)
	n.matcher.Start()
	for _, hosted := range initial {
		hosted.Replica.Start(hosted.Application)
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
		n.receiveForReplica(from, message)
	case network.KindPartition:
		if hosted := n.directory.FindHosted(message.Group); hosted != nil && hosted.Partition != nil {
			hosted.Partition.Receive(from, message.Payload)
		}
	case network.KindRequest:
		err = n.router.ServeForwards(from, message.Payload)
	case network.KindResponse:
		err = n.router.ReceiveResponse(from, message.Payload)
	case network.KindGossip:
		err = n.gossiper.Receive(from, message.Payload)
	case network.KindGatewayBudget:
		n.dispatcher.Receive(from, message.Payload)
	case network.KindTimeConfirmation:
		err = n.timeBarrier.Receive(from, message.Payload)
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
	for hosted := range n.directory.ListHosted {
		hosted.Replica.NotifyDisconnect(peer)
	}
	n.gossiper.NotifyDisconnect(peer)
	n.router.NotifyDisconnect(peer)
	n.dispatcher.NotifyDisconnect(peer)
}

// DrainGatewayCalls follows HandOver. See executor.Dispatcher.DrainCalls.
func (n *Node) DrainGatewayCalls(done func()) { n.dispatcher.DrainCalls(done) }

// HandOver prepares a shutdown. The node is no longer ready, but goes on routing
// requests. It calls done, on any loop, once each group has another leader or can have none.
func (n *Node) HandOver(done func()) {
	n.isStopping.Store(true)
	n.gossipLoop.Post(n.frontierSaver.SaveIfChanged)
	var remainingCount atomic.Int32
	countDown := func() {
		if remainingCount.Add(-1) == 0 {
			done()
		}
	}
	remainingCount.Store(1)
	for hosted := range n.directory.ListHosted {
		remainingCount.Add(1)
		hosted.Replica.HandOver(countDown)
	}
	countDown()
}
