package node

import (
	"strconv"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/protocol/control"
	"github.com/nivara-health/quorate/internal/protocol/node/directory"
	"github.com/nivara-health/quorate/internal/protocol/partition"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
	"github.com/nivara-health/quorate/internal/protocol/replica"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// FormatGroupID returns a partition's number, or "control".
func FormatGroupID(id group.ID) string {
	if id == group.ControlID {
		return "control"
	}
	return strconv.Itoa(int(id))
}

// createGroup returns a replica that has not started. isFounder bootstraps it.
func (n *Node) createGroup(entry *directory.Entry, isFounder bool) *directory.Hosted {
	name := FormatGroupID(entry.ID)
	raftLoop, applyLoop := n.config.Runtime.NewSharedLoop("raft-"+name), n.config.Runtime.NewPooledLoop("apply-"+name)
	log, state := n.config.Store.OpenGroup(entry.ID, raftLoop, applyLoop)
	onCreated := n.recordCreation
	if entry.IsStored.Store(!isFounder); entry.IsFounding.Load() {
		onCreated = func() { entry.IsStored.Store(true) }
	}
	hosted := &directory.Hosted{Entry: entry, Replica: replica.New(replica.Config{
		Group: entry.ID, NodeID: n.config.ID, Nodes: entry.Founders, Create: isFounder,
		Target: entry.GetTarget(), VoteRules: n.getVoteRules(entry),
		RaftLoop: raftLoop, ApplyLoop: applyLoop, Network: n.config.Network, Log: log, State: state, Logger: n.config.Logger,
		SnapshotLoop: n.config.Runtime.NewLoop("snapshot-" + name), SnapshotChunkBytes: n.config.SnapshotChunkBytes,
		Ticker: n.ticker, RoundTrips: n.roundTrips, GetProtocolVersion: n.GetProtocolVersion,
		DigestLoop: n.digestLoop, UploadLimit: &n.uploadLimit, ReplayMonitor: &n.replayMonitor, UncommittedBytes: &n.uncommittedBytes,
		Throttle: n.throttle, ReadTrustedClock: n.guard.ReadTrustedClock,
		OnCreated: onCreated, OnFault: n.config.OnFault,
		GetAbsenceCount: n.config.GetAbsenceCount,
		OnStatus:        func(status group.Status) { n.updateStatus(entry, status) },
	})}
	defer entry.Hosted.Store(hosted)
	defer attachRecorder(hosted, applyLoop, state)
	if entry.ID == group.ControlID {
		application := control.New(control.Config{
			Cluster: n.config.Cluster, Loop: applyLoop, Store: state, Replica: hosted.Replica, MinProtocolVersion: n.getMinProtocolVersion(),
			VerifyArtifact: n.config.VerifyArtifact, VerifyLoop: n.config.Runtime.NewLoop("verify"),
			Partitions: n.router, PublishCatalog: n.publishCatalog, Logger: n.config.Logger,
			ReadTrustedClock:        n.guard.ReadTrustedClock,
			CountArchivedPartitions: func(done func(int, error)) { countArchivedPartitions(n.config.Archive, done) },
		})
		hosted.Application, hosted.Service, hosted.Control = application, application, application
		return hosted
	}
	hosted.Partition = n.createPartition(entry, applyLoop, state, hosted.Replica)
	hosted.Application, hosted.Service = hosted.Partition, hosted.Partition
	return hosted
}

// entryMemory implements runner.Memory.
type entryMemory struct {
	*storage.MemoryCharge
	*flow.OutputWindow
}

func (n *Node) createPartition(entry *directory.Entry, applyLoop loop.Loop, state *storage.State, owner *replica.Replica) *partition.Partition {
	var store kv.Store = state.GetOverlay()
	if n.config.WrapState != nil {
		store = n.config.WrapState(entry.ID, store)
	}
	outputs := n.config.Outputs
	return partition.New(partition.Config{
		ID: entry.ID, NodeID: n.config.ID, Cluster: entry.Cluster, Loop: applyLoop, Store: store, CommittedStore: state, Replica: owner,
		Network: n.config.Network, Loader: n.config.Loader, Archive: n.config.Archive, ReadTrustedClock: n.guard.ReadTrustedClock,
		Frontier: n.frontier, ReadLog: owner.ReadLog, NewScratchStore: state.NewScratchStore, EstimateStoredBytes: state.EstimateStoredBytes,
		ListReplicas:          func(peer group.ID) []group.NodeID { return n.directory.GetPartitions()[peer].GetReplicas() },
		GetPeerDedupRetention: n.gossiper.GetPeerRetention,
		Exports:               n.createExportSource(state, owner), FeedPageBytes: n.config.SnapshotChunkBytes, Memory: entryMemory{state.GetMemoryCharge(), outputs},
		IsMemoryOverloaded: state.GetMemoryCharge().IsOverloaded, Outputs: outputs,
		Ticker: n.ticker, Ranking: &n.ranking, CountReplicas: n.directory.CountPartitionReplicas, ProcessorCount: n.config.ProcessorCount, Workers: n.config.Workers,
		ExpiryActivity:      &n.expiryActivity,
		RoundTrips:          n.roundTrips,
		GetTimeFloor:        n.timeBarrier.GetFloorUnixNanos,
		GetCatalog:          n.GetCatalog,
		FindDeployedVersion: func(module string) *schema.Module { return findDeployedVersion(n.GetCatalog(), module) },
		ListOtherGateways:   n.dispatcher.ListOtherGateways,
		OnEntry:             n.config.OnEntry,
		ObserveCommit:       n.config.ObserveCommit,
		GetProtocolVersion:  n.GetProtocolVersion, Signer: n.config.Signer, GetLeader: n.GetLeader, NewExecutor: n.dispatcher.NewExecutor, OnFault: n.config.OnFault, Logger: n.config.Logger,
	})
}

func findDeployedVersion(modules *catalog.Catalog, module string) *schema.Module {
	if _, codeHash, refusal := modules.GetActiveVersion(module); refusal == nil {
		return modules.GetVersion(codeHash)
	}
	return nil
}

func (n *Node) updateStatus(entry *directory.Entry, status group.Status) {
	previous := entry.Status.Swap(&status)
	if previous.Leading != status.Leading {
		n.gossipLoop.Post(n.gossiper.RequestBroadcast)
	}
	if previous.ReplacingVoter && !status.ReplacingVoter && status.Leading {
		n.gossipLoop.Post(func() { n.reporter.SendReport(nil) })
	}
	if previous.Leader != status.Leader || previous.Leading != status.Leading {
		n.router.NotifyLeaderChange()
	}
}

func (n *Node) publishCatalog(encoded []byte) {
	n.gossipLoop.Post(func() {
		if n.catalogs.AdoptAndSave(encoded) && n.directory.GetControl().Status.Load().Leading {
			n.gossiper.RequestBroadcast()
		}
	})
}
