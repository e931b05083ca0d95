package node

import (
	"slices"
	"strconv"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/protocol/control"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
	"github.com/nivara-health/quorate/internal/protocol/partition"
	"github.com/nivara-health/quorate/internal/protocol/replica"
	"github.com/nivara-health/quorate/internal/protocol/storage"
)

// hostedGroup is this node's replica of a group, with its application.
type hostedGroup struct {
	entry       *groupEntry
	replica     *replica.Replica
	application group.Application
	service     group.Service
	// control is nil for a partition.
	control  *control.Control
	recorder *export.Recorder
	// partition is nil for the control group.
	partition *partition.Partition
	// The remaining fields belong to the gossiper's loop.
	isIneligible bool
	// isArchiveStalledAlone is true while the replica cannot write a segment, although another has reached the archive.
	isArchiveStalledAlone bool
	// settledCatalog is nodepb.GroupReport.SettledCatalog during settledTerm.
	settledCatalog *nodepb.CatalogPosition
	settledTerm    uint64
}

// FormatGroupID returns a partition's number, or "control".
func FormatGroupID(id group.ID) string {
	if id == group.ControlID {
		return "control"
	}
	return strconv.Itoa(int(id))
}

// createGroup returns a replica that has not started. isFounder bootstraps it.
func (n *Node) createGroup(entry *groupEntry, isFounder bool) *hostedGroup {
	name := FormatGroupID(entry.id)
	newApplyLoop, runInline := n.config.Runtime.NewLoop, n.config.Runtime.RunInline
	if n.countAssignedPartitions() >= partition.MinSharingReplicas {
		newApplyLoop, runInline = n.config.Runtime.NewPooledLoop, nil
	}
	raftLoop, applyLoop := n.config.Runtime.NewSharedLoop("raft-"+name), newApplyLoop("apply-"+name)
	log, state := n.config.Store.OpenGroup(entry.id, raftLoop, applyLoop)
	hosted := &hostedGroup{entry: entry, replica: replica.New(replica.Config{
		Group: entry.id, NodeID: n.config.ID, Nodes: n.config.Cluster.GetReplicas(entry.id), Target: entry.getTarget(), Create: isFounder,
		RaftLoop: raftLoop, ApplyLoop: applyLoop, Network: n.config.Network, Log: log, State: state, Logger: n.config.Logger,
		SnapshotLoop: n.config.Runtime.NewLoop("snapshot-" + name), SnapshotChunkBytes: n.config.SnapshotChunkBytes,
		RunInline:  runInline,
		DigestLoop: n.digestLoop, UploadLimit: &n.uploadLimit, Throttle: n.throttle, ReadTrustedClock: n.guard.ReadTrustedClock,
		OnCreated: n.recordCreation, OnFault: n.config.OnFault, MayResume: version.SecondReleasePeers.AppliesAt(n.GetProtocolVersion()),
		GetAbsenceCount: n.config.GetAbsenceCount,
		OnStatus:        func(status group.Status) { n.updateStatus(entry, status) },
	})}
	defer entry.hosted.Store(hosted)
	defer hosted.attachRecorder(applyLoop, state)
	if entry.id == group.ControlID {
		application := control.New(control.Config{
			Cluster: n.config.Cluster, Loop: applyLoop, Store: state, Replica: hosted.replica,
			VerifyArtifact: n.config.VerifyArtifact, VerifyLoop: n.config.Runtime.NewLoop("verify"),
			Partitions: n.router, PublishCatalog: n.publishCatalog, Logger: n.config.Logger,
			LoadSettleCount: n.config.LoadSettleCount,
		})
		hosted.application, hosted.service, hosted.control = application, application, application
		return hosted
	}
	hosted.partition = n.createPartition(entry.id, applyLoop, state, hosted.replica)
	hosted.application, hosted.service = hosted.partition, hosted.partition
	return hosted
}

func (n *Node) createPartition(id group.ID, applyLoop loop.Loop, state *storage.State, owner *replica.Replica) *partition.Partition {
	var store kv.Store = state.GetOverlay()
	if n.config.WrapState != nil {
		store = n.config.WrapState(id, store)
	}
	return partition.New(partition.Config{
		ID: id, NodeID: n.config.ID, Cluster: n.config.Cluster, Loop: applyLoop, Store: store, CommittedStore: state, Replica: owner,
		Network: n.config.Network, Loader: n.config.Loader, Archive: n.config.Archive, ReadTrustedClock: n.guard.ReadTrustedClock,
		Frontier: n.gossiper.frontier, ReadLog: owner.ReadLog, NewScratchStore: state.NewScratchStore,
		ListReplicas:          func(peer group.ID) []group.NodeID { return n.directory[peer].getReplicas() },
		GetPeerDedupRetention: n.gossiper.getPeerRetention,
		Exports:               n.createExportSource(state, owner), FeedPageBytes: n.config.SnapshotChunkBytes, Memory: state.GetMemoryCharge(),
		Pacer: &n.pacer, CountReplicas: n.countPartitionReplicas, ProcessorCount: n.config.ProcessorCount, Workers: n.config.Workers,
		GetProtocolVersion: n.GetProtocolVersion, Signer: n.config.Signer, GetLeader: n.GetLeader, NewExecutor: n.dispatcher.NewExecutor, OnFault: n.config.OnFault, Logger: n.config.Logger,
	})
}

func (n *Node) updateStatus(entry *groupEntry, status group.Status) {
	previous := entry.status.Swap(&status)
	if previous.Leading != status.Leading {
		n.gossiper.loop.Post(n.gossiper.triggerBroadcast)
	}
	if previous.ReplacingVoter && !status.ReplacingVoter && status.Leading {
		n.gossiper.loop.Post(func() { n.sendReport(nil) })
	}
	if previous.Leader != status.Leader || previous.Leading != status.Leading {
		n.router.notifyLeaderChange()
	}
}

func (n *Node) publishCatalog(encoded []byte) {
	n.gossiper.loop.Post(func() {
		if n.catalogs.adoptAndSave(encoded) && n.directory.getControl().status.Load().Leading {
			n.gossiper.triggerBroadcast()
		}
	})
}

// updateLeaderEligibility moves leadership away from an untrusted clock, a stalling process or stalled archive writes.
// If no replica's clock is trusted the leader stays, because it can still serve reads.
func (n *Node) updateLeaderEligibility() {
	isTrusted := n.guard.IsTrusted()
	for hosted := range n.listHosted {
		n.updateArchiveStall(hosted)
		isIneligible := !isTrusted && n.gossiper.hasPeerWithTrustedClock(hosted.entry) || n.gossiper.isStallingAlone(hosted.entry) ||
			hosted.isArchiveStalledAlone
		if isIneligible != hosted.isIneligible {
			hosted.isIneligible = isIneligible
			hosted.replica.SetLeaderEligible(!isIneligible)
		}
	}
}

func (n *Node) listHosted(yield func(*hostedGroup) bool) {
	for _, entry := range n.directory {
		if hosted := entry.hosted.Load(); hosted != nil && !yield(hosted) {
			return
		}
	}
}

func (n *Node) countPartitionReplicas() (replicaCount int) {
	for hosted := range n.listHosted {
		if hosted.partition != nil && !hosted.entry.isRetired.Load() {
			replicaCount++
		}
	}
	return replicaCount
}

// countAssignedPartitions also counts the replicas that have not been created yet.
func (n *Node) countAssignedPartitions() (partitionCount int) {
	for _, entry := range n.directory.getPartitions() {
		if slices.Contains(entry.getTarget(), n.config.ID) {
			partitionCount++
		}
	}
	return partitionCount
}

// findHosted returns nil if this node has no replica of the group.
func (n *Node) findHosted(id group.ID) *hostedGroup {
	if entry := n.directory.findGroup(uint32(id)); entry != nil {
		return entry.hosted.Load()
	}
	return nil
}
