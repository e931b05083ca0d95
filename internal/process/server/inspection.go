package server

import (
	"math"
	"net/http"
	"sync"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
)

type activityDocument struct {
	// Time is this node's clock, which ages of locks are relative to.
	Time                time.Time           `json:"time"`
	LatencyBoundsMicros []int64             `json:"latency_bounds_micros"`
	Partitions          []partitionActivity `json:"partitions"`
}

type partitionActivity struct {
	ID int `json:"id"`
	// Error is set if no leader answered. activityReport is then nil.
	Error string `json:"error,omitempty"`
	*activityReport
}

type activityReport struct {
	// Node has counted the commands, since its replica started.
	Node            string       `json:"node"`
	LatencyCounts   []uint64     `json:"latency_counts"`
	ErrorCount      uint64       `json:"error_count"`
	LockHolderCount uint64       `json:"lock_holder_count"`
	LockHolders     []lockHolder `json:"lock_holders"`
}

type lockHolder struct {
	CommandID   client.CommandID `json:"command_id,omitzero"`
	Module      string           `json:"module"`
	Handler     string           `json:"handler"`
	Route       []uint32         `json:"route"`
	LockedAt    time.Time        `json:"locked_at"`
	EntityTypes []string         `json:"entity_types"`
}

type effectTraceDocument struct {
	Intents       []client.Intent `json:"intents"`
	Results       []effectResult  `json:"results"`
	NextLeafIndex uint64          `json:"next_leaf_index"`
	TreeSize      uint64          `json:"tree_size"`
}

type effectResult struct {
	LeafIndex uint64    `json:"leaf_index"`
	Time      time.Time `json:"time"`
	Outcome   string    `json:"outcome"`
	KeyPrefix string    `json:"key_prefix"`
}

func getOwnToken(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	return convertCredential(getCredential(r.Context())), nil
}

func (s *Server) getActivity(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	document := activityDocument{Time: time.Now().UTC(), Partitions: make([]partitionActivity, s.backend.Describe().PartitionCount)}
	for bucket := range wire.LatencyBucketCount {
		document.LatencyBoundsMicros = append(document.LatencyBoundsMicros, wire.GetLatencyBound(bucket).Microseconds())
	}
	var requests sync.WaitGroup
	for partition := range document.Partitions {
		requests.Go(func() {
			operation := &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{IncludeActivity: true}}
			response, failure := s.execute(r.Context(), &wire.Request{Group: uint32(partition), Operation: operation}, s.getStatusTimeout())
			if failure != nil {
				document.Partitions[partition] = partitionActivity{ID: partition, Error: protocol.FormatCode(failure.code) + ": " + failure.detail}
				return
			}
			activity := response.GetPartitionStatus().GetActivity()
			report := &activityReport{
				Node: formatNode(activity.GetNode()), LatencyCounts: append([]uint64{}, activity.GetLatencyCounts()...), ErrorCount: activity.GetErrorCount(),
				LockHolderCount: activity.GetLockHolderCount(), LockHolders: convertSlice(activity.GetLockHolders(), convertLockHolder),
			}
			document.Partitions[partition] = partitionActivity{ID: partition, activityReport: report}
		})
	}
	requests.Wait()
	return document, nil
}

func convertLockHolder(source *wire.LockHolder) lockHolder {
	holder := lockHolder{Module: source.Module, Handler: source.Handler, Route: source.Route, LockedAt: convertTime(source.UnixNanos), EntityTypes: source.EntityTypes}
	copy(holder.CommandID[:], source.CommandId)
	return holder
}

func (s *Server) getEffectTrace(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	input := parameters{request: r}
	request := &wire.Request{Operation: &wire.Request_TraceEffects{TraceEffects: &wire.TraceEffectsRequest{
		LeafIndex:      input.getNumber("leaf_index", 0, math.MaxInt64),
		FirstLeafIndex: input.getNumber("first_leaf_index", 0, math.MaxInt64),
	}}}
	response, failure := s.executeOnPartition(&input, request)
	if failure != nil {
		return nil, failure
	}
	trace := response.GetEffectTrace()
	return effectTraceDocument{
		Intents: convertSlice(trace.GetIntents(), func(intent *wire.Intent) client.Intent { return convertIntent(int(request.Group), intent) }),
		Results: convertSlice(trace.GetResults(), func(result *wire.RecordedEffectResult) effectResult {
			return effectResult{result.LeafIndex, convertTime(result.UnixNanos), result.Outcome.FormatName(), result.KeyPrefix}
		}),
		NextLeafIndex: trace.GetNextLeafIndex(), TreeSize: trace.GetTreeSize(),
	}, nil
}
