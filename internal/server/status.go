package server

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/server/protocol"
	"github.com/nivara-health/quorate/internal/wire"
)

// statusTimeout bounds the wait for all partitions, which are asked at once.
const statusTimeout = 500 * time.Millisecond

func (s *Server) getStatus(_ http.ResponseWriter, r *http.Request) (any, *problem) {
	input := parameters{request: r}
	isLocal := input.getChoice("local", "false", "true")
	if input.failure != nil {
		return nil, input.failure
	}
	description := s.backend.Describe()
	status := client.Status{
		Node:  s.nodeID.String(),
		Ready: s.backend.IsReady(),
		Nodes: convertSlice(description.Nodes, func(node *wire.NodeDescription) client.NodeStatus {
			return client.NodeStatus{ID: formatNode(node.Id), URL: node.Url}
		}),
		Control: client.GroupStatus{
			Leader:   formatNode(description.Control.GetLeaderNode()),
			Replicas: convertSlice(description.Control.GetReplicaNodes(), formatNode),
		},
		Partitions: make([]client.PartitionStatus, len(description.Partitions)),
	}
	var requests sync.WaitGroup
	for index, partition := range description.Partitions {
		requests.Go(func() { status.Partitions[index] = s.getPartitionStatus(r.Context(), partition, isLocal) })
	}
	requests.Wait()
	return status, nil
}

func (s *Server) getPartitionStatus(ctx context.Context, partition *wire.GroupDescription, isLocal bool) client.PartitionStatus {
	operation := &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{Local: isLocal}}
	response, failure := s.execute(ctx, &wire.Request{Group: partition.Id, Operation: operation}, statusTimeout)
	status := convertPartitionStatus(response.GetPartitionStatus())
	status.ID, status.Leader = int(partition.Id), formatNode(partition.LeaderNode)
	status.Replicas = convertSlice(partition.ReplicaNodes, formatNode)
	if failure != nil {
		status.Error = protocol.FormatCode(failure.code) + ": " + failure.detail
	} else if response.LeaderNode != 0 {
		status.Leader = formatNode(response.LeaderNode)
	}
	return status
}

func convertPartitionStatus(report *wire.PartitionStatus) client.PartitionStatus {
	if report == nil {
		report = &wire.PartitionStatus{}
	}
	status := client.PartitionStatus{
		Serving:             report.Serving,
		HaltReason:          report.HaltReason,
		Epoch:               report.Epoch,
		AppliedIndex:        report.AppliedIndex,
		TreeSize:            report.TreeSize,
		AuditRoot:           convertHash(report.AuditRoot),
		LogTime:             convertTime(report.LogUnixNanos),
		DedupFloor:          convertTime(report.DedupFloorUnixNanos),
		Fence:               convertTime(report.FenceUnixNanos),
		DedupRecordCount:    report.DedupRecordCount,
		LockCount:           report.LockCount,
		LockedEntityTypes:   report.LockedEntityTypes,
		PendingAttemptCount: report.PendingAttemptCount,
		CurrentReplicas:     convertSlice(report.CurrentNodes, formatNode),
		ActiveCodeHashes:    map[string]client.Hash{},
		Outboxes:            convertSlice(report.Outboxes, convertOutbox),
	}
	if sends := report.Sends; sends != nil {
		status.Sends = client.SendQueue{
			QueuedCount: sends.QueuedCount, BlockedCount: sends.BlockedCount, BlockedReason: sends.BlockedReason,
			ExecutedCount: sends.ExecutedCount, RejectedCount: sends.RejectedCount,
			QueuedBytes: sends.QueuedBytes, DiscardedCount: sends.DiscardedCount,
		}
	}
	for module, codeHash := range report.ActiveCodeHashes {
		status.ActiveCodeHashes[module] = convertHash(codeHash)
	}
	return status
}

func convertOutbox(outbox *wire.OutboxState) client.Outbox {
	return client.Outbox{
		Gateway:              outbox.Gateway,
		LastSequence:         outbox.LastSequence,
		PendingCount:         outbox.PendingCount,
		NeedsReviewCount:     outbox.NeedsReviewCount,
		CallbackPendingCount: outbox.CallbackPendingCount,
		CallbackFailedCount:  outbox.CallbackFailedCount,
		AppliedCount:         outbox.AppliedCount,
		DeclinedCount:        outbox.DeclinedCount,
		Paused:               outbox.Paused,
		ReconcileSince:       convertTime(outbox.ReconcileSinceUnixNanos),
	}
}

func formatNode(id uint32) string {
	if id == 0 {
		return ""
	}
	return group.NodeID(id).String()
}

func convertTime(unixNanos int64) time.Time {
	if unixNanos == 0 {
		return time.Time{}
	}
	return time.Unix(0, unixNanos).UTC()
}

// convertSlice never returns nil, so that JSON has [] instead of null.
func convertSlice[From, To any](source []From, convert func(From) To) []To {
	converted := make([]To, len(source))
	for index, element := range source {
		converted[index] = convert(element)
	}
	return converted
}
