package node

// This file makes the node follow the topology in its catalog, and reports to
// the control group's leader. It runs on the gossiper's loop, or before Start.

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/control"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
	"github.com/nivara-health/quorate/internal/protocol/replica"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

const standbyInterval = time.Second

// adoptTopology ignores nil, so the config's nodes stay in effect until the control group has recorded a topology.
func (n *Node) adoptTopology(next *wire.Topology) {
	if len(next.GetGroups()) != len(n.directory) || proto.Equal(next, n.topology.Load()) {
		return
	}
	n.topology.Store(next)
	members := topology.ListMembers(next)
	n.setPeers(n.listPeers(false))
	memberIDs := make([]group.NodeID, len(members))
	for index, member := range members {
		memberIDs[index] = group.NodeID(member.Id)
	}
	slices.Sort(memberIDs)
	n.gossiper.setNeighbors(topology.ListNeighbors(next, n.config.ID), memberIDs)
	for index, entry := range n.directory {
		entry.placement.Store(next.Groups[index])
	}
	if !n.isStarted.Load() {
		return
	}
	n.dispatcher.SetNodes(topology.ListCoordinators(next), topology.CountVotes(next))
	for _, entry := range n.directory {
		if hosted := entry.hosted.Load(); hosted != nil {
			hosted.replica.SetTarget(entry.getTarget())
		} else if entry.isPlacedOn(n.config.ID) {
			n.startGroup(entry)
		}
	}
}

// startGroup starts an empty replica, unless there is one. It runs until the
// process ends: a replica that the group does not need is retired and idle.
func (n *Node) startGroup(entry *groupEntry) {
	if entry.hosted.Load() == nil && !n.isStopping.Load() {
		hosted := n.createGroup(entry, false)
		hosted.replica.Start(hosted.application)
	}
}

// receiveForUnhostedGroup starts a replica of a group that counts on this node although
// its topology does not say so, as after the loss of its disk while the control group is down.
func (n *Node) receiveForUnhostedGroup(id group.ID) {
	if entry := n.directory.findGroup(uint32(id)); entry != nil && !entry.isStartRequested.Swap(true) {
		n.gossiper.loop.Post(func() { n.startGroup(entry) })
	}
}

// reportPlacement runs in each gossip interval.
func (n *Node) reportPlacement() {
	for hosted := range n.listHosted {
		hosted.entry.isRetired.Store(hosted.replica.GetDetails().Phase == replica.PhaseRetired)
		n.checkCancelledMoves(hosted)
	}
	// The offset spreads the reports of all nodes over the interval.
	if (n.gossiper.beat+uint64(n.config.ID))%uint64(control.ReportInterval/gossipInterval) == 0 {
		n.sendReport(n.sampleLoad())
	}
	if n.gossiper.beat%uint64(standbyInterval/gossipInterval) == 1 {
		n.openStandbyConnections()
	}
}

// checkCancelledMoves asks the leader whether the destinations of its group's cancelled moves are out of it for good.
func (n *Node) checkCancelledMoves(hosted *hostedGroup) {
	if cancelled := hosted.entry.placement.Load().GetCancelledNodes(); len(cancelled) > 0 && hosted.entry.status.Load().Leading {
		position := n.catalogs.getPosition()
		hosted.replica.ConfirmAbsence(topology.DecodeNodeIDs(cancelled), func(term uint64) {
			n.gossiper.loop.Post(func() { hosted.settledCatalog, hosted.settledTerm = position, term })
		})
	}
}

func (h *hostedGroup) getSettledCatalog(term uint64) *nodepb.CatalogPosition {
	if h.settledTerm != term {
		return &nodepb.CatalogPosition{}
	}
	return h.settledCatalog
}

// openStandbyConnections sends an empty message to each other replica on the lane of appends, which followers do
// not use between them. A new leader's first entry would otherwise wait for two TLS handshakes in turn.
func (n *Node) openStandbyConnections() {
	var peers []group.NodeID
	for _, entry := range n.directory {
		if entry.isPlacedOn(n.config.ID) {
			peers = append(peers, entry.getReplicas()...)
		}
	}
	slices.Sort(peers)
	for _, peer := range slices.Compact(peers) {
		if peer != n.config.ID {
			n.config.Network.Send(peer, network.LaneNormal, encodeGossip(&nodepb.Gossip{}))
		}
	}
}

// sendReport tells the control group's leader that this node runs, and the voters of the groups that it leads.
func (n *Node) sendReport(load *nodepb.LoadReport) {
	leader := n.directory.getControl().getLeader()
	if leader == 0 {
		return
	}
	report := &nodepb.NodeReport{Load: load, BlocksRemoval: n.isRemovalBlocked.Load()}
	for hosted := range n.listHosted {
		if status := hosted.entry.status.Load(); status.Leading && !status.ReplacingVoter {
			report.Groups = append(report.Groups, &nodepb.GroupReport{
				Group: uint32(hosted.entry.id), Term: status.Term,
				Voters: topology.EncodeNodeIDs(status.Voters), CurrentNodes: topology.EncodeNodeIDs(status.CurrentNodes),
				SettledCatalog: hosted.getSettledCatalog(status.Term),
			})
		}
	}
	n.config.Network.Send(leader, network.LaneUrgent, encodeGossip(&nodepb.Gossip{Content: &nodepb.Gossip_NodeReport{NodeReport: report}}))
}

func (n *Node) handleReport(from group.NodeID, report *nodepb.NodeReport) {
	hosted := n.directory.getControl().hosted.Load()
	if hosted == nil {
		return
	}
	var groups []control.GroupReport
	for _, led := range report.Groups {
		if entry := n.directory.findGroup(led.Group); entry != nil {
			groups = append(groups, control.GroupReport{
				Index: slices.Index(n.directory, entry), Term: led.Term,
				IsFromEarlierRelease: led.SettledCatalog == nil, SettledEpoch: led.SettledCatalog.GetEpoch(), SettledLogIndex: led.SettledCatalog.GetLogIndex(),
				GroupReport: topology.GroupReport{Leader: uint32(from), Voters: led.Voters, CurrentNodes: led.CurrentNodes},
			})
		}
	}
	hosted.control.RecordReport(from, groups, n.decodeLoad(report.Load), report.BlocksRemoval)
}
