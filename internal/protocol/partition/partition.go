// Package partition serves one replica of a partition. It runs the state
// machine and, while it leads, admits and batches requests, feeds the
// channels and drives the executor.
//
// Nothing here is replicated: a new leader starts from the machine's state alone.
package partition

import (
	"cmp"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/partition/activity"
	"github.com/nivara-health/quorate/internal/protocol/partition/archiving"
	"github.com/nivara-health/quorate/internal/protocol/partition/auditread"
	"github.com/nivara-health/quorate/internal/protocol/partition/backgroundstep"
	"github.com/nivara-health/quorate/internal/protocol/partition/changefeed"
	"github.com/nivara-health/quorate/internal/protocol/partition/channel"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/coldstart"
	"github.com/nivara-health/quorate/internal/protocol/partition/epochclock"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
	"github.com/nivara-health/quorate/internal/protocol/partition/listing"
	"github.com/nivara-health/quorate/internal/protocol/partition/outcome"
	"github.com/nivara-health/quorate/internal/protocol/partition/paymenthold"
	"github.com/nivara-health/quorate/internal/protocol/partition/preload"
	"github.com/nivara-health/quorate/internal/protocol/partition/query"
	"github.com/nivara-health/quorate/internal/protocol/partition/readcheck"
	"github.com/nivara-health/quorate/internal/protocol/partition/readiness"
	"github.com/nivara-health/quorate/internal/protocol/partition/release"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/timefloor"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
	"github.com/nivara-health/quorate/internal/protocol/roundtrip"
	"github.com/nivara-health/quorate/internal/protocol/tick"
)

// maxQueuedPeerBytes bounds the peer messages that wait for the apply loop.
const maxQueuedPeerBytes = 2 * network.MaxPayloadBytes

// Config holds the dependencies of a Partition.
type Config struct {
	ID      group.ID
	NodeID  group.NodeID
	Cluster *config.Cluster
	// Loop is the group's apply loop.
	Loop loop.Loop
	// Store has the writes of the executed entries, and CommittedStore those of the committed ones.
	Store, CommittedStore kv.Store
	Replica               group.Replica
	Network               network.Network
	Loader                execution.Loader
	// ReadTrustedClock returns the wall clock, and whether entries may be stamped with it.
	ReadTrustedClock func() (unixNanos int64, trusted bool)
	// GetPeerDedupRetention, if set, returns the longest dedup retention in the configs of other nodes.
	GetPeerDedupRetention func() time.Duration
	// GetProtocolVersion returns the version for a new entry: the cluster's, never the build's
	// newest, which other replicas may lack. If it is nil, that is version.OldestServed.
	GetProtocolVersion func() uint32
	// GetCatalog returns the node's catalog, or nil. It may be nil.
	GetCatalog func() *catalog.Catalog
	// FindDeployedVersion returns the last version of module that every partition has activated, or nil. It may be nil.
	FindDeployedVersion func(module string) *schema.Module
	// GetLeader returns the node that leads a partition, or 0 if it is unknown.
	GetLeader   func(group.ID) group.NodeID
	NewExecutor func(loop.Loop, executor.Outbox) *executor.Executor
	// ListOtherGateways may be nil. It returns the gateways that only other nodes have in their configs.
	ListOtherGateways func() []string
	// GetTimeFloor, which may be nil, is timefloor.Config.GetNodeFloor.
	GetTimeFloor func() (unixNanos int64)
	// Ticker and Ranking are shared by the partitions of a node. If they are nil, the Partition has its own.
	Ticker  *tick.Ticker
	Ranking *tick.Ranking
	// RoundTrips is shared too. If it is nil, all peers are near.
	RoundTrips *roundtrip.Table
	// CountReplicas counts the replicas on this node, which share its scrub budget. It may be nil.
	CountReplicas func() int
	// ExpiryActivity is shared by the partitions of a node. If it is nil, the Partition has its own.
	ExpiryActivity *backgroundstep.Activity
	// ProcessorCount is the number of CPUs that the node may use for handlers.
	ProcessorCount int
	// Workers, if set, replaces the goroutines that execute handlers in parallel.
	Workers runner.Workers
	// Memory may be nil. It belongs to Store.
	Memory runner.Memory
	// IsMemoryOverloaded, if set, reports from any goroutine that a new command would wait too long for Memory.
	IsMemoryOverloaded func() bool
	// Outputs, if set, is shared by the node's partitions.
	Outputs *flow.OutputWindow
	// Archive may be nil; the ledger then stays in Store, and every released entry is stable. Only tests run without one.
	Archive *checkpoint.Archive
	// An Archive requires the next four. Frontier is shared by the partitions of a node.
	Frontier *checkpoint.Frontier
	// ListReplicas returns the nodes that host a partition.
	ListReplicas func(group.ID) []group.NodeID
	// ReadLog is replica.Replica.ReadLog.
	ReadLog func(firstIndex, lastIndex uint64, done func([]group.Entry))
	// NewScratchStore returns a view of CommittedStore that keeps its writes to itself. It is valid until the next commit.
	NewScratchStore func() kv.Store
	// Exports may be nil; exports of tables are then refused.
	Exports *changefeed.ExportSource
	// FeedPageBytes is the size of a page of the change feed or of an export; 0 selects the default.
	FeedPageBytes int
	// Signer is the node's key. Without one, the replica signs nothing and serves no proof.
	Signer *audit.Signer
	// EstimateStoredBytes returns the size of the replica on disk. Without it, that is 0.
	EstimateStoredBytes func() uint64
	// OnEntry, if set, lets a simulation inspect the machine and Store after each executed entry.
	OnEntry func(*core.Machine, kv.Store)
	// ObserveCommit, if set, runs on the Loop of a leader. It must not block, or retain its argument.
	ObserveCommit func(*release.Commit)
	// OnFault reports a fault of the host that occurred outside Apply.
	OnFault func(error)
	Logger  *slog.Logger
}

// Partition implements group.Application and group.Service.
type Partition struct {
	config Config
	loop   loop.Loop
	view   *view.Replica

	// Any goroutine may use these.
	queuedPeerBytes atomic.Int64
	divergence      atomic.Pointer[Divergence]
	certifiedVoters atomic.Pointer[[]group.NodeID]

	// machine is nil before the first Restore and after a fault.
	machine *core.Machine
	workers parallelWorkers
	status  group.Status
	// leader is nil unless status.Leading.
	leader *leader
	// lastEntryTime is the monotonic time at which the last entry with a stamp was applied.
	lastEntryTime              time.Duration
	activity                   activity.Meter
	dispatchTask, nodeTickTask onceTask

	requests request.Table
	// undispatched have been taken from the admission, and wait for the next dispatchTask.
	undispatched []*request.Request

	// verifier is nil while machine is.
	verifier *checkpoint.Verifier
	router   channel.Router

	busyTick view.TickTimer

	// The components have no pointer to the Partition. See components.go.
	readiness      readiness.Gate
	outcomes       outcome.Table
	digests        release.DigestExchange
	outputs        release.Queue
	coldStartCheck *coldstart.Check
	epochClock     *epochclock.Clock
	archiving      *archiving.Driver
	paymentHolds   *paymenthold.Holds
	timeFloor      *timefloor.Floor
	readChecker    *readcheck.Checker
	readWitness    *readcheck.Witness
	queries        *query.Runner
	preloader      *preload.Preloader
	auditReader    *auditread.Reader
	feedReader     *changefeed.Reader
	lister         *listing.Lister
}

// New returns a Partition that serves once its replica has restored it.
func New(configuration Config) *Partition {
	if configuration.CountReplicas == nil {
		configuration.CountReplicas = func() int { return 1 }
	}
	configuration.ExpiryActivity = cmp.Or(configuration.ExpiryActivity, &backgroundstep.Activity{})
	configuration.Ticker = cmp.Or(configuration.Ticker, tick.New(configuration.Loop, configuration.Network))
	configuration.Network, configuration.Ranking = configuration.Ticker, cmp.Or(configuration.Ranking, &tick.Ranking{})
	if configuration.GetProtocolVersion == nil {
		configuration.GetProtocolVersion = func() uint32 { return version.OldestServed }
	}
	p := &Partition{config: configuration, loop: configuration.Loop}
	p.requests.Init(configuration.ID, p.loop, configuration.ReadTrustedClock)
	p.requests.Outputs = configuration.Outputs
	p.view = newView(p)
	connectRecovery(p)
	connectReaders(p)
	connectOutputs(p)
	p.router = channel.Router{
		ID: configuration.ID, NodeID: configuration.NodeID, GetLeader: configuration.GetLeader,
		GetStatus: func() *group.Status { return &p.status }, Send: p.sendChannelMessage,
	}
	p.workers = parallelWorkers{processorCount: configuration.ProcessorCount, getElapsed: p.loop.GetElapsed}
	p.dispatchTask.bind(p.dispatchArrived)
	p.nodeTickTask.bind(p.runNodeTick)
	p.busyTick = view.TickTimer{Loop: p.loop, Task: p.runBusyTick}
	p.startIdleTicks()
	return p
}

// IsReady reports whether this replica is current and could serve a new
// command if it led. It is safe for concurrent use.
func (p *Partition) IsReady() bool { return p.readiness.IsReady() }

// AwaitsArchive reports whether this replica, as a leader, would refuse commands until it reads the archive. It is safe for concurrent use.
func (p *Partition) AwaitsArchive() bool { return p.readiness.AwaitsArchive() }

// IsStarting implements group.Starter.
func (p *Partition) IsStarting() bool { return p.readiness.IsComparing() }

// GetFenceUnixNanos returns the deduplication fence. It is safe for concurrent use.
func (p *Partition) GetFenceUnixNanos() int64 { return p.readiness.GetFenceUnixNanos() }

// UpdateStatus implements group.Application.
func (p *Partition) UpdateStatus(status group.Status) {
	if p.leader != nil && (!status.Leading || status.Term != p.leader.term) {
		p.stopLeading()
	}
	if status.Leader != p.status.Leader || status.Term != p.status.Term {
		p.digests.ReportedIndex = 0
		p.digests.TriggerReport()
	}
	p.archiving.RecordLeaderStatus(status)
	p.timeFloor.RecordVoters(p.status.Voters, status.Voters, p.loop.GetElapsed())
	p.status = status
	if !status.CaughtUp {
		p.readiness.MarkUnready()
	}
	if status.Leader == p.config.NodeID && !status.Leading && p.machine != nil {
		p.timeFloor.RequestFloorsEarly(status.Term)
	}
	if status.Leading && p.leader == nil && p.machine != nil {
		p.leader = newLeader(listLeaderDependencies(p))
		p.timeFloor.BeginFloorCollection(p.leader.term, p.leader.triggerPropose)
	}
	p.readiness.PublishFence()
	if p.leader != nil && status.HandingOver {
		p.leader.redirectQueued()
	}
	if p.machine != nil {
		p.digests.Tracker.SetVoters(status.Voters)
		p.digests.CompareDigests()
	}
	if p.leader == nil && len(p.outputs.Unconfirmed) > 0 {
		p.digests.PollDigests(status.Voters)
	}
	p.busyTick.ArmAtMultiple(view.BusyTickInterval)
}

func (p *Partition) stopLeading() {
	if stopped := p.leader; stopped != nil {
		p.leader = nil
		p.readiness.PublishFence()
		stopped.stop()
		p.feedReader.RedirectWaiters()
	}
}

// Receive accepts the payload of a network.KindPartition message. It is safe for concurrent use.
func (p *Partition) Receive(from group.NodeID, payload []byte) {
	byteCount := int64(len(payload))
	if p.queuedPeerBytes.Add(byteCount) > maxQueuedPeerBytes {
		p.queuedPeerBytes.Add(-byteCount)
		return
	}
	p.loop.Post(func() {
		p.queuedPeerBytes.Add(-byteCount)
		message := &corepb.PeerMessage{}
		if message.UnmarshalVTUnsafe(payload) != nil || p.router.RelayMessage(message) {
			return
		}
		if p.preloader.ReceivePreloadMessage(from, message); p.machine == nil {
			return
		}
		switch {
		case message.ChannelBatch != nil && p.leader != nil && p.coldStartCheck.GetColdStartReason() == "":
			p.leader.channels.ReceiveBatch(from, message)
		case message.ArchiveRequest != nil:
			p.archiving.ReceiveArchiveRequest(message.ArchiveRequest)
		case message.SegmentRequest != nil:
			p.archiving.RefuseSegmentRequest(from, message.SegmentRequest)
		case message.EndedEpoch != 0:
			leaveEpoch(p.config.Replica, message.EndedEpoch)
		case message.DigestReport != nil:
			p.digests.ReceiveDigestReport(from, message.DigestReport, message.ReplyRequested)
		case message.EpochAge != nil:
			p.epochClock.ReceiveEpochAge(from, message.EpochAge)
		case message.TimeFloor != nil:
			p.timeFloor.ReceiveTimeFloor(from, message.TimeFloor)
		case message.ReadCheckRequest != nil:
			p.readWitness.ReceiveRequest(from, message.ReadCheckRequest)
		case message.ReadCheckReply != nil:
			p.readChecker.ReceiveReply(from, message.ReadCheckReply)
		case message.CommitRequested && p.leader != nil:
			p.leader.updateFollowers()
		case message.SignatureRequest != nil:
			p.verifier.ReceiveRequest(from, message.SignatureRequest.Text)
		case message.SignatureReply != nil:
			if p.verifier.RecordKey(from, message.SignatureReply); p.leader != nil {
				p.leader.collector.ReceiveSignature(from, message.SignatureReply)
			}
		}
	})
}

// sendChannelMessage implements channel.Router.Send.
func (p *Partition) sendChannelMessage(node group.NodeID, partition group.ID, message *corepb.PeerMessage) bool {
	return (p.leader == nil || p.coldStartCheck.GetColdStartReason() == "") && p.view.SendPeerMessage(node, partition, message)
}
