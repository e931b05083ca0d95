// Package directory holds what a node knows about each group: its placement, its leader and the hosted replica.
package directory

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/protocol/control"
	"github.com/nivara-health/quorate/internal/protocol/partition"
	"github.com/nivara-health/quorate/internal/protocol/replica"
	"github.com/nivara-health/quorate/internal/protocol/replica/recovery"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// Entry is what a node knows about one group. It is safe for concurrent use.
type Entry struct {
	ID group.ID
	// Cluster has the group's founding membership. Founders is empty if this node has joined after the group's creation.
	Cluster  *config.Cluster
	Founders []group.NodeID
	// IsFounding is true until an added partition may exchange messages, and then never again.
	// IsStored is true once its hosted replica has durably been created, or needs no creation.
	IsFounding, IsStored atomic.Bool

	Placement atomic.Pointer[wire.GroupPlacement]
	// Hosted is nil until this node starts a replica, and then never changes.
	Hosted           atomic.Pointer[Hosted]
	IsStartRequested atomic.Bool
	// IsRetired follows the hosted replica's phase.
	IsRetired atomic.Bool
	// Status is the hosted replica's last Status; the zero Status if there is none.
	Status atomic.Pointer[group.Status]
	// claimedLeader is the other node that claims to lead, or 0.
	claimedLeader atomic.Uint32
	// claimedTerm is the term of that claim.
	claimedTerm atomic.Uint64
	// hasUnfencedClaim is true if there is such a claim, and that leader waits for no fence.
	hasUnfencedClaim atomic.Bool
}

// SetClaim publishes the best claim of another node to lead. leader is 0 if there is none. It reports whether the leader has changed.
func (e *Entry) SetClaim(leader group.NodeID, term uint64, isFenced bool) bool {
	e.claimedTerm.Store(term)
	e.hasUnfencedClaim.Store(leader != 0 && !isFenced)
	return e.claimedLeader.Swap(uint32(leader)) != uint32(leader)
}

// GetService returns nil unless this node hosts a replica.
func (e *Entry) GetService() group.Service {
	if hosted := e.Hosted.Load(); hosted != nil {
		return hosted.Service
	}
	return nil
}

// GetFailureReason is empty unless the hosted replica has stopped for good.
func (e *Entry) GetFailureReason() string {
	if hosted := e.Hosted.Load(); hosted != nil && hosted.Replica != nil {
		return hosted.Replica.GetDetails().FailureReason
	}
	return ""
}

// GetReplicas returns the voters that the topology records.
func (e *Entry) GetReplicas() []group.NodeID {
	return topology.DecodeNodeIDs(e.Placement.Load().GetReplicas())
}

// GetTarget returns the replicas that the topology asks for.
func (e *Entry) GetTarget() []group.NodeID {
	return topology.DecodeNodeIDs(topology.ListLeadershipOrder(e.Placement.Load()))
}

// IsPlacedOn reports whether the topology gives node id a part in the group.
func (e *Entry) IsPlacedOn(id group.NodeID) bool {
	return slices.Contains(topology.ListGroupNodes(e.Placement.Load()), uint32(id))
}

// GetLeader returns 0 if no leader is known.
func (e *Entry) GetLeader() group.NodeID {
	if leader := e.Status.Load().Leader; leader != 0 {
		return leader
	}
	return group.NodeID(e.claimedLeader.Load())
}

// IsFenced reports whether the hosted replica of a partition waits for the fence of a cold start.
func (e *Entry) IsFenced(unixNanos int64) bool {
	hosted := e.Hosted.Load()
	return hosted != nil && hosted.Partition != nil && unixNanos <= hosted.Partition.GetFenceUnixNanos()
}

// hasMissedColdStart reports whether the group has a leader in a later epoch, where the hosted replica has no vote.
func (e *Entry) hasMissedColdStart() bool {
	return recovery.IsInLaterRound(e.claimedTerm.Load(), e.Status.Load().Term)
}

// IsSpare reports whether the group is a partition outside the placement table.
func (e *Entry) IsSpare() bool {
	return e.Placement.Load().GetState() != wire.GroupState_GROUP_STATE_SERVING
}

// Directory lists the groups. It only grows, and is safe for concurrent use.
type Directory struct {
	// entries has the partitions in order, then the control group. Each addition replaces the slice.
	entries atomic.Pointer[[]*Entry]
}

// New returns the groups of cluster's creation, without placements, leaders or replicas.
func New(cluster *config.Cluster) *Directory {
	partitionCount := cluster.GetTotalPartitionCount()
	entries := make([]*Entry, partitionCount+1)
	for index := range entries {
		id := topology.GetGroupID(index, partitionCount)
		entries[index] = newEntry(id, cluster, cluster.GetReplicas(id))
	}
	d := &Directory{}
	d.entries.Store(&entries)
	return d
}

func newEntry(id group.ID, cluster *config.Cluster, founders []group.NodeID) *Entry {
	entry := &Entry{ID: id, Cluster: cluster, Founders: founders}
	entry.Status.Store(&group.Status{})
	return entry
}

// AddPartition adds the next partition. Only one goroutine may call it.
func (d *Directory) AddPartition(cluster *config.Cluster, founders []group.NodeID, placement *wire.GroupPlacement) {
	partitions := d.GetPartitions()
	entry := newEntry(group.ID(len(partitions)), cluster, founders)
	entry.Placement.Store(placement)
	entry.IsFounding.Store(placement.State == wire.GroupState_GROUP_STATE_FOUNDING)
	d.entries.Store(new(slices.Concat(partitions, []*Entry{entry, d.GetControl()})))
}

// GetGroups returns the partitions in order, then the control group.
func (d *Directory) GetGroups() []*Entry { return *d.entries.Load() }

// GetPartitions omits the control group.
func (d *Directory) GetPartitions() []*Entry {
	entries := d.GetGroups()
	return entries[:len(entries)-1]
}

// GetControl returns the entry of the control group.
func (d *Directory) GetControl() *Entry {
	entries := d.GetGroups()
	return entries[len(entries)-1]
}

// FindGroup returns nil if there is no such group.
func (d *Directory) FindGroup(id uint32) *Entry {
	if partitions := d.GetPartitions(); id < uint32(len(partitions)) {
		return partitions[id]
	} else if id == uint32(group.ControlID) {
		return d.GetControl()
	}
	return nil
}

// Hosted is this node's replica of a group, with its application.
type Hosted struct {
	Entry       *Entry
	Replica     *replica.Replica
	Application group.Application
	Service     group.Service
	// Control is nil for a partition.
	Control  *control.Control
	Recorder *export.Recorder
	// Partition is nil for the control group.
	Partition *partition.Partition
}

// Describe returns the group as clients see it.
func (e *Entry) Describe() *wire.GroupDescription {
	return &wire.GroupDescription{Id: uint32(e.ID), LeaderNode: uint32(e.GetLeader()), ReplicaNodes: e.Placement.Load().GetReplicas()}
}

// maxReadyApplyDelay is several times the longest run under the default fuel limit.
const maxReadyApplyDelay = 5 * time.Second

func (h *Hosted) isReady() bool {
	return h.Replica.GetApplyDelay() < maxReadyApplyDelay && !h.Entry.hasMissedColdStart() &&
		h.Entry.Status.Load().CaughtUp && h.Replica.GetDetails().HasAppliedBacklog &&
		(h.Partition == nil || h.Partition.IsReady())
}

// IsArchiveStalled reports whether the replica would hold up payouts as a leader.
func (h *Hosted) IsArchiveStalled() bool {
	return h.Partition != nil && h.Partition.GetArchiving().IsArchiveStalled()
}

// DescribeGroup names a group in a message.
func DescribeGroup(id group.ID) string {
	if id == group.ControlID {
		return "the control group"
	}
	return fmt.Sprintf("partition %d", id)
}

// FindLeaderIndex returns the index of the first of nodes that leads a partition, or 0.
func (d *Directory) FindLeaderIndex(nodes []group.NodeID) int {
	isLeader := map[group.NodeID]bool{}
	for _, entry := range d.GetPartitions() {
		isLeader[entry.GetLeader()] = true
	}
	return max(slices.IndexFunc(nodes, func(node group.NodeID) bool { return isLeader[node] }), 0)
}

// ListHosted yields this node's replicas, in order of group.
func (d *Directory) ListHosted(yield func(*Hosted) bool) {
	for _, entry := range d.GetGroups() {
		if hosted := entry.Hosted.Load(); hosted != nil && !yield(hosted) {
			return
		}
	}
}

// CountPartitionReplicas counts the hosted partitions that are neither retired nor spares, which are idle.
func (d *Directory) CountPartitionReplicas() (replicaCount int) {
	for hosted := range d.ListHosted {
		if hosted.Partition != nil && !hosted.Entry.IsRetired.Load() && !hosted.Entry.IsSpare() {
			replicaCount++
		}
	}
	return replicaCount
}

// FindHosted returns nil if this node has no replica of the group.
func (d *Directory) FindHosted(id group.ID) *Hosted {
	if entry := d.FindGroup(uint32(id)); entry != nil {
		return entry.Hosted.Load()
	}
	return nil
}

// ListHoldingPartitions returns the partitions that this node leads with a payment hold.
func (d *Directory) ListHoldingPartitions() (partitions []group.ID) {
	for hosted := range d.ListHosted {
		if hosted.Partition != nil && hosted.Partition.IsHoldingPayments() {
			partitions = append(partitions, hosted.Entry.ID)
		}
	}
	return partitions
}
