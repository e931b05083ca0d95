package node

import (
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/group"
)

// groupEntry is what a node knows about one group. It is safe for concurrent use.
type groupEntry struct {
	id       group.ID
	replicas []group.NodeID
	// service is nil unless this node hosts a replica. It is set before the node starts.
	service group.Service
	// status is the hosted replica's last Status; the zero Status if there is none.
	status atomic.Pointer[group.Status]
	// claimedLeader is the other node that claims to lead, or 0.
	claimedLeader atomic.Uint32
}

// getLeader returns 0 if no leader is known.
func (e *groupEntry) getLeader() group.NodeID {
	if leader := e.status.Load().Leader; leader != 0 {
		return leader
	}
	return group.NodeID(e.claimedLeader.Load())
}

// directory lists the partitions in order, then the control group.
type directory []*groupEntry

func newDirectory(cluster *config.Cluster) directory {
	var entries directory
	addEntry := func(id group.ID) {
		entry := &groupEntry{id: id, replicas: cluster.GetReplicas(id)}
		entry.status.Store(&group.Status{})
		entries = append(entries, entry)
	}
	for partition := range cluster.PartitionReplicas {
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
