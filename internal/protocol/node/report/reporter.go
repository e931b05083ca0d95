// Package report tells the leader of the control group that a node runs, its load, and the voters of the groups that it leads.
package report

import (
	"slices"
	"strings"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/protocol/control"
	"github.com/nivara-health/quorate/internal/protocol/node/catalogcache"
	"github.com/nivara-health/quorate/internal/protocol/node/directory"
	"github.com/nivara-health/quorate/internal/protocol/node/gossip"
	"github.com/nivara-health/quorate/internal/protocol/node/nodepb"
	"github.com/nivara-health/quorate/internal/protocol/replica"
	"github.com/nivara-health/quorate/internal/protocol/roundtrip"
	"github.com/nivara-health/quorate/internal/protocol/tick"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// Reporter runs on the gossiper's loop. Its exported fields are set before the first call.
type Reporter struct {
	NodeID    group.NodeID
	Loop      loop.Loop
	Network   network.Network
	Directory *directory.Directory
	Catalogs  *catalogcache.Cache
	// Signer may be nil.
	Signer *audit.Signer
	// ReadCPUUsage and ReadDiskUsage are those of node.Config.
	ReadCPUUsage  func() topology.CPUUsage
	ReadDiskUsage func() (dataBytes, freeBytes uint64)
	// Ticker and ObserveLoad are told each sample of the load.
	ObserveLoad        func(busyShare, processShare float64)
	Ticker             *tick.Ticker
	RoundTrips         *roundtrip.Table
	GetTopology        func() *wire.Topology
	GetProtocolVersion func() uint32

	load             loadMeter
	isRemovalBlocked atomic.Bool
	// zoneRoundTrips were in the last report.
	zoneRoundTrips []*nodepb.ZoneRoundTrip
	// settled has the last result of checkCancelledMoves for each group.
	settled map[group.ID]settledCatalog
}

// settledCatalog is nodepb.GroupReport.SettledCatalog during term.
type settledCatalog struct {
	position *nodepb.CatalogPosition
	term     uint64
}

// SetRemovalBlocked sets what the next reports say. It is safe for concurrent use.
func (r *Reporter) SetRemovalBlocked(isBlocked bool) { r.isRemovalBlocked.Store(isBlocked) }

// ReportPlacement runs in each gossip interval.
func (r *Reporter) ReportPlacement(beat uint64) {
	for hosted := range r.Directory.ListHosted {
		hosted.Entry.IsRetired.Store(hosted.Replica.GetDetails().Phase == replica.PhaseRetired)
		r.checkCancelledMoves(hosted)
	}
	r.updateTickRoundTrip()
	// The offset spreads the reports of all nodes over the interval.
	if (beat+uint64(r.NodeID))%uint64(control.ReportInterval/gossip.Interval) == 0 {
		r.SendReport(r.sampleLoad())
	}
	if beat%uint64(gossip.StandbyInterval/gossip.Interval) == 1 {
		r.openStandbyConnections()
	}
}

// checkCancelledMoves asks the leader whether the destinations of its group's cancelled moves are out of it for good.
func (r *Reporter) checkCancelledMoves(hosted *directory.Hosted) {
	if cancelled := hosted.Entry.Placement.Load().GetCancelledNodes(); len(cancelled) > 0 && hosted.Entry.Status.Load().Leading {
		if r.settled == nil {
			r.settled = map[group.ID]settledCatalog{}
		}
		position := r.Catalogs.GetPosition()
		hosted.Replica.ConfirmAbsence(topology.DecodeNodeIDs(cancelled), func(term uint64) {
			r.Loop.Post(func() { r.settled[hosted.Entry.ID] = settledCatalog{position, term} })
		})
	}
}

func (r *Reporter) getSettledCatalog(id group.ID, term uint64) *nodepb.CatalogPosition {
	if settled := r.settled[id]; settled.term == term {
		return settled.position
	}
	return &nodepb.CatalogPosition{}
}

// openStandbyConnections sends an empty message to each other replica on the lane of appends, which followers do
// not use between them. A new leader's first entry would otherwise wait for two TLS handshakes in turn.
func (r *Reporter) openStandbyConnections() {
	var peers []group.NodeID
	for _, entry := range r.Directory.GetGroups() {
		if entry.IsPlacedOn(r.NodeID) {
			peers = append(peers, entry.GetReplicas()...)
		}
	}
	slices.Sort(peers)
	for _, peer := range slices.Compact(peers) {
		if peer != r.NodeID {
			r.Network.Send(peer, network.LaneNormal, nodepb.EncodeGossip(&nodepb.Gossip{}))
		}
	}
}

// SendReport tells the control group's leader that this node runs, and the voters of the groups that it leads.
func (r *Reporter) SendReport(load *nodepb.LoadReport) {
	var receivers []group.NodeID
	if controlGroup := r.Directory.GetControl(); controlGroup.GetLeader() != 0 {
		receivers = []group.NodeID{controlGroup.GetLeader()}
	} else if topology.FindNode(r.GetTopology(), uint32(r.NodeID)).GetIsUnstarted() {
		receivers = controlGroup.GetReplicas() // It may get no heartbeat, and so learn of no leader, before its first report.
	} else {
		return
	}
	report := &nodepb.NodeReport{Load: load, BlocksRemoval: r.isRemovalBlocked.Load(), RoundTrips: r.listZoneRoundTrips(), PeerDelays: r.listPeerDelays()}
	if r.Signer != nil {
		report.VerifierKey = r.Signer.GetVerifierKey()
	}
	for hosted := range r.Directory.ListHosted {
		if entry := hosted.Entry; entry.IsStored.Load() && entry.Placement.Load().GetState() == wire.GroupState_GROUP_STATE_FOUNDING {
			report.FoundedPartitions = append(report.FoundedPartitions, uint32(entry.ID))
		}
		if status := hosted.Entry.Status.Load(); status.Leading && !status.ReplacingVoter {
			report.Groups = append(report.Groups, &nodepb.GroupReport{
				Group: uint32(hosted.Entry.ID), Term: status.Term,
				Voters: topology.EncodeNodeIDs(status.Voters), CurrentNodes: topology.EncodeNodeIDs(status.CurrentNodes),
				CurrentNonVoter: uint32(status.CurrentNonVoter), SettledCatalog: r.getSettledCatalog(hosted.Entry.ID, status.Term),
			})
		}
	}
	for _, receiver := range receivers {
		r.Network.Send(receiver, network.LaneUrgent, nodepb.EncodeGossip(&nodepb.Gossip{Content: &nodepb.Gossip_NodeReport{NodeReport: report}}))
	}
}

// HandleReport passes a node's report to the hosted replica of the control group.
func (r *Reporter) HandleReport(from group.NodeID, report *nodepb.NodeReport) {
	hosted := r.Directory.GetControl().Hosted.Load()
	if hosted == nil {
		return
	}
	var groups []control.GroupReport
	for _, led := range report.Groups {
		if entry := r.Directory.FindGroup(led.Group); entry != nil {
			groups = append(groups, control.GroupReport{
				ID: entry.ID, Term: led.Term,
				SettledEpoch: led.SettledCatalog.GetEpoch(), SettledLogIndex: led.SettledCatalog.GetLogIndex(),
				GroupReport: topology.GroupReport{Leader: uint32(from), Voters: led.Voters, CurrentNodes: led.CurrentNodes, CurrentNonVoter: led.CurrentNonVoter},
			})
		}
	}
	hosted.Control.RecordFounderReport(from, control.FounderReport{VerifierKey: strings.Clone(report.VerifierKey), FoundedPartitions: report.FoundedPartitions})
	hosted.Control.RecordRoundTrips(from, decodeRoundTrips(report.RoundTrips), decodePeerDelays(report.PeerDelays))
	hosted.Control.RecordReport(from, groups, r.decodeLoad(report.Load), report.BlocksRemoval)
}
