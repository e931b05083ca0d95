package server

import (
	"cmp"
	"math"
	"net/http"
	"sync"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/placement"
)

func (s *Server) getPartitions(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	partitions := s.backend.Describe().Partitions
	// An entity's ID can name a patient.
	showsIDs := access.HasRole(getCredential(r.Context()), access.RoleAdmin)
	list := client.PartitionList{Partitions: make([]client.PartitionSummary, len(partitions))}
	var requests sync.WaitGroup
	for index, partition := range partitions {
		requests.Go(func() {
			operation := &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{IncludeStoredBytes: true}}
			response, failure := s.execute(r.Context(), &wire.Request{Group: partition.Id, Operation: operation}, s.getStatusTimeout())
			summary := client.PartitionSummary{ID: int(partition.Id), State: client.PartitionUnknown}
			if failure != nil {
				summary.Error = protocol.FormatCode(failure.code) + ": " + failure.detail
			} else {
				status := response.GetPartitionStatus()
				summary.State, summary.Load = getPartitionState(status), convertLoad(status, showsIDs)
				summary.Leader = formatNode(cmp.Or(response.LeaderNode, partition.LeaderNode))
			}
			list.Partitions[index] = summary
		})
	}
	requests.Wait()
	return list, nil
}

func getPartitionState(status *wire.PartitionStatus) client.PartitionState {
	switch {
	case status.GetHaltReason() != "":
		return client.PartitionHalted
	case status.GetServing():
		return client.PartitionServing
	}
	return client.PartitionNotServing
}

func roundRate(rate float64) float64 { return math.Round(10*rate) / 10 }

func roundShare(share float64) float64 { return math.Round(1000*share) / 1000 }

// convertLoad returns nil for a leader of a release that measures none.
func convertLoad(status *wire.PartitionStatus, showsIDs bool) *client.PartitionLoad {
	load := status.GetLoad()
	if load == nil {
		return nil
	}
	return &client.PartitionLoad{
		CommandRate: roundRate(load.GetCommandRate()), DecidedRate: roundRate(load.DecidedRate), ParticipatedRate: roundRate(load.ParticipatedRate),
		EffectResultRate: roundRate(load.EffectResultRate), QueryRate: roundRate(load.QueryRate),
		BusyShare: roundShare(load.BusyShare), IsHot: load.IsHot(), StoredBytes: status.StoredBytes,
		BusiestEntities: convertSlice(load.BusiestEntities, func(source *wire.EntityLoad) client.EntityLoad {
			entity := client.EntityLoad{CommandRate: roundRate(source.CommandRate), Share: roundShare(source.CommandRate / load.GetCommandRate())}
			if entity.Type, entity.ID = placement.ParseEntity(source.Entity); !showsIDs {
				entity.ID = ""
			}
			return entity
		}),
	}
}

// convertHotSpot returns nil unless the partition is hot. It names no entity, since every token may read the status.
func convertHotSpot(load *wire.PartitionLoad) *client.HotPartition {
	if !load.IsHot() {
		return nil
	}
	return &client.HotPartition{BusyShare: roundShare(load.BusyShare), BusiestEntityShare: roundShare(load.GetBusiestEntityShare())}
}
