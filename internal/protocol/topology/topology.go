// Package topology decides which nodes hold the replicas of each group. Its
// functions are deterministic and do no I/O. docs/operating/cluster.md describes the rules.
package topology

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
)

// maxNodeID bounds the nodes that a cluster has ever had.
const maxNodeID = 1<<16 - 1

// ErrUnknownNode is the error of a change to a node that the topology does not list.
var ErrUnknownNode = errors.New("is not a node of this cluster")

// ConvertConfig returns the topology at the cluster's creation. For a node that
// was added later it holds only the seeds, and groups without replicas.
func ConvertConfig(cluster *config.Cluster) *wire.Topology {
	t := &wire.Topology{}
	for _, peer := range cluster.Nodes {
		t.Nodes = append(t.Nodes, &wire.TopologyNode{Id: uint32(peer.ID), Url: peer.URL, Zone: peer.Zone, LeaderRank: cluster.GetZoneRank(peer.Zone)})
	}
	slices.SortFunc(t.Nodes, func(a, b *wire.TopologyNode) int { return cmp.Compare(a.Id, b.Id) })
	partitionCount := cluster.GetTotalPartitionCount()
	for index := range partitionCount + 1 {
		replicas := EncodeNodeIDs(cluster.GetReplicas(GetGroupID(index, partitionCount)))
		t.Groups = append(t.Groups, &wire.GroupPlacement{Replicas: replicas, Target: slices.Clone(replicas)})
	}
	for _, spare := range t.Groups[cluster.Placement.GetPartitionCount():partitionCount] {
		spare.State = wire.GroupState_GROUP_STATE_SPARE
	}
	return t
}

// GetGroupID returns the ID of the group at index in Topology.Groups.
func GetGroupID(index, partitionCount int) group.ID {
	if index == partitionCount {
		return group.ControlID
	}
	return group.ID(index)
}

// EncodeNodeIDs converts ids to their type in messages.
func EncodeNodeIDs(ids []group.NodeID) []uint32 { return convertIDs[uint32](ids) }

// DecodeNodeIDs is the inverse of EncodeNodeIDs.
func DecodeNodeIDs(ids []uint32) []group.NodeID { return convertIDs[group.NodeID](ids) }

func convertIDs[To, From ~uint16 | ~uint32](ids []From) []To {
	converted := make([]To, len(ids))
	for index, id := range ids {
		converted[index] = To(id)
	}
	return converted
}

// FindNode returns nil if t has never had a node with that ID.
func FindNode(t *wire.Topology, id uint32) *wire.TopologyNode {
	if index, found := searchNode(t, id); found {
		return t.Nodes[index]
	}
	return nil
}

func searchNode(t *wire.Topology, id uint32) (index int, found bool) {
	return slices.BinarySearchFunc(t.GetNodes(), id, func(node *wire.TopologyNode, id uint32) int { return cmp.Compare(node.Id, id) })
}

// ListMembers returns the nodes that have not been removed.
func ListMembers(t *wire.Topology) []*wire.TopologyNode {
	return slices.DeleteFunc(slices.Clone(t.GetNodes()), func(node *wire.TopologyNode) bool { return node.State == wire.NodeState_NODE_STATE_REMOVED })
}

// CountReplicas returns the number of groups of which the node is, will be or may still become a replica.
func CountReplicas(t *wire.Topology, id uint32) (count int) {
	for _, placement := range t.Groups {
		if slices.Contains(placement.Replicas, id) || slices.Contains(placement.Target, id) || slices.Contains(placement.CancelledNodes, id) {
			count++
		}
	}
	return count
}

// CountLeaders returns the number of partitions whose preferred leader the node is.
func CountLeaders(t *wire.Topology, id uint32) (count int) {
	for index, placement := range t.Groups {
		if index < len(t.Groups)-1 && slices.Index(ListLeadershipOrder(placement), id) == 0 {
			count++
		}
	}
	return count
}

// ListMoves returns the moves in progress, without their reasons.
func ListMoves(t *wire.Topology) (moves []Move) {
	for index, placement := range t.Groups {
		outgoing, incoming := subtractIDs(placement.Replicas, placement.Target), subtractIDs(placement.Target, placement.Replicas)
		for position := range min(len(outgoing), len(incoming)) {
			moves = append(moves, Move{GroupIndex: index, From: outgoing[position], To: incoming[position]})
		}
	}
	return moves
}

func isActive(node *wire.TopologyNode) bool {
	return node != nil && node.State == wire.NodeState_NODE_STATE_ACTIVE
}

// ChangeNode applies an operator's change to t. It changes nothing if t already
// reflects it, or if it returns an error.
func ChangeNode(t *wire.Topology, change *wire.TopologyNode) error {
	name, existing := group.NodeID(change.Id), FindNode(t, change.Id)
	switch {
	case change.Id == 0 || change.Id > maxNodeID:
		return fmt.Errorf("node ID is %d, expected 1 to %d", change.Id, maxNodeID)
	case existing == nil && change.Url != "":
		return addNode(t, change)
	case existing == nil:
		return fmt.Errorf("%s %w", name, ErrUnknownNode)
	case change.Url != "" && (change.Url != existing.Url || change.Zone != existing.Zone):
		return fmt.Errorf("%s exists with another url or zone", name)
	case existing.State == wire.NodeState_NODE_STATE_REMOVED:
		if change.State == wire.NodeState_NODE_STATE_LEAVING {
			return nil
		}
		return fmt.Errorf("%s was removed; add its machine as a new node", name)
	case change.Url != "":
		// A repeated addition does not undo a later drain.
		return nil
	case isActive(existing) && !isActive(change):
		remainingCount := len(slices.DeleteFunc(slices.Clone(t.Nodes), func(node *wire.TopologyNode) bool { return !isActive(node) })) - 1
		for _, placement := range t.Groups {
			if remainingCount < len(placement.Target) {
				return fmt.Errorf("without %s, %d active nodes would remain for groups of %d replicas; add a node first", name, remainingCount, len(placement.Target))
			}
		}
	}
	existing.State = change.State
	return nil
}

// ApplyChange applies change to t, as ChangeNode does, or else replaces a member's URL.
func ApplyChange(t *wire.Topology, change *wire.NodeChange) error {
	if !change.ReplacesUrl {
		return ChangeNode(t, change.Node)
	}
	existing := FindNode(t, change.Node.Id)
	if existing == nil || existing.State == wire.NodeState_NODE_STATE_REMOVED {
		return fmt.Errorf("%s %w", group.NodeID(change.Node.Id), ErrUnknownNode)
	}
	for _, other := range ListMembers(t) {
		if other != existing && other.Url == change.Node.Url {
			return fmt.Errorf("url %s belongs to %s", other.Url, group.NodeID(other.Id))
		}
	}
	existing.Url = change.Node.Url
	return nil
}

func addNode(t *wire.Topology, node *wire.TopologyNode) error {
	members := ListMembers(t)
	if len(members) >= config.MaxNodeCount {
		return fmt.Errorf("the cluster has %d nodes, the limit", len(members))
	}
	for _, other := range members {
		if other.Url == node.Url {
			return fmt.Errorf("url %s belongs to %s", node.Url, group.NodeID(other.Id))
		}
		if (other.Zone == "") != (node.Zone == "") {
			return fmt.Errorf("zone is %q and that of %s is %q, expected a zone for all nodes or for none", node.Zone, group.NodeID(other.Id), other.Zone)
		}
	}
	index, _ := searchNode(t, node.Id)
	t.Nodes = slices.Insert(t.Nodes, index, &wire.TopologyNode{Id: node.Id, Url: node.Url, Zone: node.Zone})
	return nil
}
