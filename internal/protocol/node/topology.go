package node

// This file makes the node follow the topology in its catalog. It runs on the gossiper's loop, or before Start.

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/node/directory"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

func (n *Node) adoptTopology(next *wire.Topology) {
	if proto.Equal(next, n.topology.Load()) {
		return
	}
	n.topology.Store(next)
	members := topology.ListMembers(next)
	n.addresses.setPeers(n.addresses.listPeers(false))
	memberIDs := make([]group.NodeID, len(members))
	for index, member := range members {
		memberIDs[index] = group.NodeID(member.Id)
	}
	slices.Sort(memberIDs)
	n.gossiper.SetNeighbors(topology.ListNeighbors(next, n.config.ID), memberIDs, topology.ListUnstartedNodes(next))
	for index, placement := range next.Groups {
		if entry := n.directory.FindGroup(uint32(topology.GetGroupID(index, topology.CountPartitions(next)))); entry != nil {
			entry.Placement.Store(placement)
			entry.IsFounding.CompareAndSwap(true, placement.State == wire.GroupState_GROUP_STATE_FOUNDING)
		}
	}
	if !n.isStarted.Load() {
		return
	}
	n.dispatcher.SetNodes(topology.ListCoordinators(next), topology.CountVotes(next))
	for _, entry := range n.directory.GetGroups() {
		if hosted := entry.Hosted.Load(); hosted != nil {
			hosted.Replica.SetTarget(entry.GetTarget(), n.getVoteRules(entry))
		} else if isHostedBy(entry, n.config.ID, n.storedGroups) {
			n.startGroup(entry, false)
		}
	}
}

// isHostedBy reports whether node runs a replica of the group without founding it. One that it has only stored then retires.
func isHostedBy(entry *directory.Entry, node group.NodeID, storedGroups []group.ID) bool {
	return !entry.IsFounding.Load() && (entry.IsPlacedOn(node) || slices.Contains(storedGroups, entry.ID))
}

func (n *Node) getVoteRules(entry *directory.Entry) membership.VoteRules {
	current := n.topology.Load()
	return membership.VoteRules{
		NonVoter: group.NodeID(entry.Placement.Load().GetNonVoter()),
		GetZone:  func(id group.NodeID) string { return topology.FindNode(current, uint32(id)).GetZone() },
	}
}

// startGroup starts a replica, unless there is one. It runs until the
// process ends: a replica that the group does not need is retired and idle.
func (n *Node) startGroup(entry *directory.Entry, isFounder bool) {
	if entry.Hosted.Load() == nil && !n.isStopping.Load() {
		hosted := n.createGroup(entry, isFounder)
		hosted.Replica.Start(hosted.Application)
	}
}

// receiveForReplica also starts a replica of a group that counts on this node although
// its topology does not say so, as after the loss of its disk while the control group is down.
func (n *Node) receiveForReplica(from group.NodeID, message network.Message) {
	entry := n.directory.FindGroup(uint32(message.Group))
	if entry == nil || entry.IsFounding.Load() {
		return
	}
	if hosted := entry.Hosted.Load(); hosted != nil {
		hosted.Replica.Receive(from, message.Payload)
	} else if !entry.IsStartRequested.Swap(true) {
		n.gossipLoop.Post(func() { n.startGroup(entry, false) })
	}
}

// ArePeersCurrent reports whether the last Config.SetPeers had the URLs of a topology that
// the latest renewals of the token lease confirm. It is safe for concurrent use.
func (n *Node) ArePeersCurrent() bool {
	return n.addresses.isCurrent.Load() && n.gossiper.IsLeaseRenewedContinuously()
}
