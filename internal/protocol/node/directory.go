package node

import (
	"slices"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/replica/recovery"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// groupEntry is what a node knows about one group. It is safe for concurrent use.
type groupEntry struct {
	id        group.ID
	placement atomic.Pointer[wire.GroupPlacement]
	// hosted is nil until this node starts a replica, and then never changes.
	hosted           atomic.Pointer[hostedGroup]
	isStartRequested atomic.Bool
	// isRetired follows the hosted replica's phase.
	isRetired atomic.Bool
	// status is the hosted replica's last Status; the zero Status if there is none.
	status atomic.Pointer[group.Status]
	// claimedLeader is the other node that claims to lead, or 0.
	claimedLeader atomic.Uint32
	// claimedTerm is the term of that claim.
	claimedTerm atomic.Uint64
	// hasUnfencedClaim is true if there is such a claim, and that leader waits for no fence.
	hasUnfencedClaim atomic.Bool
	// claims belongs to the gossiper's loop.
	claims     []*claim
	leaderless leaderlessState
}

// getService returns nil unless this node hosts a replica.
func (e *groupEntry) getService() group.Service {
	if hosted := e.hosted.Load(); hosted != nil {
		return hosted.service
	}
	return nil
}

func (e *groupEntry) getReplicas() []group.NodeID {
	return topology.DecodeNodeIDs(e.placement.Load().GetReplicas())
}

func (e *groupEntry) getTarget() []group.NodeID {
	return topology.DecodeNodeIDs(e.placement.Load().GetTarget())
}

func (e *groupEntry) isPlacedOn(id group.NodeID) bool {
	return slices.Contains(topology.ListGroupNodes(e.placement.Load()), uint32(id))
}

// getLeader returns 0 if no leader is known.
func (e *groupEntry) getLeader() group.NodeID {
	if leader := e.status.Load().Leader; leader != 0 {
		return leader
	}
	return group.NodeID(e.claimedLeader.Load())
}

// isFenced reports whether the hosted replica of a partition waits for the fence of a cold start.
func (e *groupEntry) isFenced(unixNanos int64) bool {
	hosted := e.hosted.Load()
	return hosted != nil && hosted.partition != nil && unixNanos <= hosted.partition.GetFenceUnixNanos()
}

// isReady judges a hosted voter by its own state, and any other group by its leader's claim.
func (e *groupEntry) isReady() bool {
	hosted := e.hosted.Load()
	if hosted != nil && (hosted.replica.GetDetails().Required || e.status.Load().Leading) {
		return e.getLeader() != 0 && hosted.isReady()
	}
	return e.hasUnfencedClaim.Load()
}

// hasMissedColdStart reports whether the group has a leader in a later epoch, where the hosted replica has no vote.
func (e *groupEntry) hasMissedColdStart() bool {
	return recovery.IsInLaterRound(e.claimedTerm.Load(), e.status.Load().Term)
}

// directory lists the partitions in order, then the control group.
type directory []*groupEntry

func newDirectory(partitionCount int) directory {
	var entries directory
	addEntry := func(id group.ID) {
		entry := &groupEntry{id: id}
		entry.status.Store(&group.Status{})
		entries = append(entries, entry)
	}
	for partition := range partitionCount {
		addEntry(group.ID(partition))
	}
	addEntry(group.ControlID)
	return entries
}

func (d directory) getPartitions() []*groupEntry { return d[:len(d)-1] }

func (d directory) getControl() *groupEntry { return d[len(d)-1] }

// findGroup returns nil if there is no such group.
func (d directory) findGroup(id uint32) *groupEntry {
	switch {
	case id == uint32(group.ControlID):
		return d.getControl()
	case id < uint32(len(d)-1):
		return d[id]
	default:
		return nil
	}
}
