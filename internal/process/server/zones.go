package server

import (
	"strconv"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// Links is what a node knows of the network between nodes.
type Links interface {
	IsLinkBroken(first, second group.NodeID) bool
	GetFarthestRoundTrip() time.Duration
	ListNodesWithUntrustedClock() []group.NodeID
}

type localLinks struct{}

func (localLinks) IsLinkBroken(_, _ group.NodeID) bool { return false }

func (localLinks) GetFarthestRoundTrip() time.Duration { return 0 }

func (localLinks) ListNodesWithUntrustedClock() []group.NodeID { return nil }

// addPlacement completes status from the leaders' reports: those of the partitions, then that of the control group. Each may be nil.
func (s *Server) addPlacement(status *client.Status, reports []*wire.PartitionStatus, isLocal bool) {
	loaded := s.backend.GetCatalog()
	if loaded == nil {
		return
	}
	current := topology.OmitSpares(loaded.GetWireCatalog().GetTopology())
	if len(current.Groups) != len(reports) {
		return
	}
	for index, placement := range current.Groups {
		if placement.NonVoter == 0 {
			continue
		}
		nonVoter := &client.NonVoter{Node: formatNode(placement.NonVoter), Current: reports[index].GetCurrentNonVoter() == placement.NonVoter}
		if index < len(status.Partitions) {
			status.Partitions[index].NonVoter = nonVoter
		} else {
			status.Control.NonVoter = nonVoter
		}
	}
	if !isLocal {
		status.Zones = convertSlice(topology.ListZones(current), func(zone string) client.ZoneStatus { return s.assessZone(status, current, reports, zone) })
	}
}

func (s *Server) assessZone(status *client.Status, current *wire.Topology, reports []*wire.PartitionStatus, zone string) client.ZoneStatus {
	assessed := client.ZoneStatus{Name: zone, Archive: client.ArchiveSurvivalUnknown, FailingGroups: []string{}}
	for index, placement := range current.Groups {
		leader := status.Control.Leader
		if index < len(status.Partitions) {
			leader = status.Partitions[index].Leader
		}
		switch {
		case reports[index] == nil && leader != "":
			assessed.UnknownGroups = append(assessed.UnknownGroups, formatGroupIndex(current, index))
		case !topology.KeepsMajority(current, reports[index].GetCurrentNodes(), len(placement.Replicas), zone, s.links.IsLinkBroken):
			assessed.FailingGroups = append(assessed.FailingGroups, formatGroupIndex(current, index))
		}
	}
	for _, id := range topology.ListOpposingClocks(current, s.links.ListNodesWithUntrustedClock(), zone) {
		assessed.UntrustedClocks = append(assessed.UntrustedClocks, id.String())
	}
	if s.assessArchive != nil {
		assessed.Archive = s.assessArchive(zone)
	}
	assessed.SurvivesLoss = len(assessed.FailingGroups)+len(assessed.UnknownGroups)+len(assessed.UntrustedClocks) == 0 && assessed.Archive == client.ArchiveSurvives
	return assessed
}

func formatGroupIndex(current *wire.Topology, index int) string {
	if index == len(current.Groups)-1 {
		return "control"
	}
	return strconv.Itoa(index)
}
