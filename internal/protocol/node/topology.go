package node

// This file makes the node follow the topology in its catalog. It runs on the gossiper's loop, or before Start.

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/node/directory"
	"github.com/nivara-health/quorate/internal/protocol/replica/membership"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// adoptTopology ignores nil, so the config's nodes stay in effect until the control group has recorded a topology.
func (n *Node) adoptTopology(next *wire.Topology) {
	if len(next.GetGroups()) != len(n.directory) || proto.Equal(next, n.topology.Load()) {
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
	n.gossiper.SetNeighbors(topology.ListNeighbors(next, n.config.ID), memberIDs)
	for index, entry := range n.directory {
		entry.Placement.Store(next.Groups[index])
	}
	if !n.isStarted.Load() {
		return
	}
	n.dispatcher.SetNodes(topology.ListCoordinators(next), topology.CountVotes(next))
	for _, entry := range n.directory {
		if hosted := entry.Hosted.Load(); hosted != nil {
			hosted.Replica.SetTarget(entry.GetTarget(), n.getVoteRules(entry))
		} else if entry.IsPlacedOn(n.config.ID) {
			n.startGroup(entry)
		}
	}
}

func (n *Node) getVoteRules(entry *directory.Entry) membership.VoteRules {
	current := n.topology.Load()
	return membership.VoteRules{
		NonVoter: group.NodeID(entry.Placement.Load().GetNonVoter()),
		GetZone:  func(id group.NodeID) string { return topology.FindNode(current, uint32(id)).GetZone() },
	}
}

// readDiskUsage implements report.Reporter.ReadDiskUsage.
func (n *Node) readDiskUsage() (dataBytes, freeBytes uint64) {
	if n.config.ReadDiskUsage == nil {
		return 0, 0
	}
	return n.config.ReadDiskUsage()
}

// startGroup starts an empty replica, unless there is one. It runs until the
// process ends: a replica that the group does not need is retired and idle.
func (n *Node) startGroup(entry *directory.Entry) {
	if entry.Hosted.Load() == nil && !n.isStopping.Load() {
		hosted := n.createGroup(entry, false)
		hosted.Replica.Start(hosted.Application)
	}
}

// receiveForUnhostedGroup starts a replica of a group that counts on this node although
// its topology does not say so, as after the loss of its disk while the control group is down.
func (n *Node) receiveForUnhostedGroup(id group.ID) {
	if entry := n.directory.FindGroup(uint32(id)); entry != nil && !entry.IsStartRequested.Swap(true) {
		n.gossipLoop.Post(func() { n.startGroup(entry) })
	}
}

// ArePeersCurrent reports whether the last Config.SetPeers had the URLs of a topology that
// the latest renewals of the token lease confirm. It is safe for concurrent use.
func (n *Node) ArePeersCurrent() bool {
	return n.addresses.isCurrent.Load() && n.gossiper.IsLeaseRenewedContinuously()
}
