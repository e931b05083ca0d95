package node

// Its peers refuse a removed node, so it must have given them its operator actions by then. The control
// group's leader therefore completes the removal of a running node only once its reports allow that.

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// IsAwaitingRemoval reports whether this node is leaving or removed, and has no replica left.
func (n *Node) IsAwaitingRemoval() bool {
	current, id := n.topology.Load(), uint32(n.config.ID)
	state := topology.FindNode(current, id).GetState()
	return (state == wire.NodeState_NODE_STATE_LEAVING || state == wire.NodeState_NODE_STATE_REMOVED) &&
		topology.CountReplicas(current, id) == 0
}

// SetRemovalBlocked sets what this node's next reports say. It is safe for concurrent use.
func (n *Node) SetRemovalBlocked(isBlocked bool) { n.reporter.SetRemovalBlocked(isBlocked) }
