package server

import (
	"strconv"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/topology"
)

// addPlacement completes status from the leaders' reports: those of the partitions, then that of the control group. Each may be nil.
func (s *Server) addPlacement(status *client.Status, reports []*wire.PartitionStatus, isLocal bool) {
	loaded := s.backend.GetCatalog()
	if loaded == nil || len(loaded.GetWireCatalog().GetTopology().GetGroups()) != len(reports) {
		return
	}
	current := loaded.GetWireCatalog().Topology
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
		status.Zones = convertSlice(topology.ListZones(current), func(zone string) client.ZoneStatus { return s.assessZone(current, reports, zone) })
	}
}

func (s *Server) assessZone(current *wire.Topology, reports []*wire.PartitionStatus, zone string) client.ZoneStatus {
	assessed := client.ZoneStatus{Name: zone, Archive: client.ArchiveSurvivalUnknown, FailingGroups: []string{}}
	for index, placement := range current.Groups {
		if !topology.KeepsMajority(current, reports[index].GetCurrentNodes(), len(placement.Replicas), zone) {
			assessed.FailingGroups = append(assessed.FailingGroups, formatGroupIndex(current, index))
		}
	}
	if s.assessArchive != nil {
		assessed.Archive = s.assessArchive(zone)
	}
	assessed.SurvivesLoss = len(assessed.FailingGroups) == 0 && assessed.Archive != client.ArchiveStops
	return assessed
}

func formatGroupIndex(current *wire.Topology, index int) string {
	if index == len(current.Groups)-1 {
		return "control"
	}
	return strconv.Itoa(index)
}
