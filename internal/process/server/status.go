package server

import (
	"context"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

// getStatusTimeout bounds the wait for all groups, which are asked at once. A request takes a round trip
// to its leader, and there another for the read check.
func (s *Server) getStatusTimeout() time.Duration {
	return 500*time.Millisecond + 3*s.links.GetFarthestRoundTrip()
}

// frontierLagMargin exceeds the time in which a healthy partition writes and publishes a segment that is due.
const frontierLagMargin = 3 * time.Second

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
		Nodes: convertSlice(description.Nodes, s.getNodeStatus),
		Control: client.GroupStatus{
			Leader:   formatNode(description.Control.GetLeaderNode()),
			Replicas: convertSlice(description.Control.GetReplicaNodes(), formatNode),
		},
		Partitions: make([]client.PartitionStatus, len(description.Partitions)),
		Gateways:   description.Gateways, ModuleGateways: listModuleGateways(description),
	}
	var requests sync.WaitGroup
	reports := make([]*wire.PartitionStatus, len(description.Partitions))
	for index, partition := range description.Partitions {
		requests.Go(func() {
			status.Partitions[index], reports[index] = s.getPartitionStatus(r.Context(), partition, isLocal)
		})
	}
	var controlReport *wire.PartitionStatus
	if !isLocal {
		requests.Go(func() { controlReport = s.fetchControlReport(r.Context()) })
	}
	requests.Wait()
	status.Activations = convertActivations(controlReport.GetActivations())
	s.addPlacement(&status, append(reports, controlReport), isLocal)
	status.AwaitedPartitions = listAwaitedPartitions(reports)
	if s.listArchiveLocations != nil {
		status.ArchiveLocations = s.listArchiveLocations()
	}
	return status, nil
}

func listAwaitedPartitions(reports []*wire.PartitionStatus) []int {
	isAwaited := map[int]bool{}
	for _, report := range reports {
		if time.Duration(report.GetFrontierLagNanos()) > checkpoint.GetSegmentInterval(len(reports))+frontierLagMargin {
			for _, id := range report.AwaitedPartitions {
				isAwaited[int(id)] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(isAwaited))
}

func (s *Server) getNodeStatus(node *wire.NodeDescription) client.NodeStatus {
	return client.NodeStatus{ID: formatNode(node.Id), URL: node.Url, Liveness: s.getLiveness(node.Id)}
}

func (s *Server) getLiveness(id uint32) client.Liveness {
	switch isUp, isKnown := s.backend.GetLiveness()[group.NodeID(id)]; {
	case !isKnown:
		return client.LivenessUnknown
	case isUp:
		return client.LivenessUp
	}
	return client.LivenessDown
}

// fetchControlReport returns nil unless the control group's leader answers.
func (s *Server) fetchControlReport(ctx context.Context) *wire.PartitionStatus {
	administration := &wire.AdministrationRequest{Operation: &wire.AdministrationRequest_GetStatus{GetStatus: true}}
	request := &wire.Request{Group: uint32(group.ControlID), Operation: &wire.Request_Administration{Administration: administration}}
	response, _ := s.execute(ctx, request, s.getStatusTimeout())
	return response.GetPartitionStatus()
}

func convertActivations(list *wire.ActivationList) []client.Activation {
	if list == nil {
		return nil
	}
	return convertSlice(list.Activations, func(source *wire.PendingActivation) client.Activation {
		return client.Activation{
			Module: source.Module, CodeHash: convertHash(source.CodeHash), Reason: source.Reason,
			WaitingPartitions: convertSlice(source.WaitingPartitions, func(id uint32) int { return int(id) }),
		}
	})
}

// getPartitionStatus also returns the replica's report, or nil if none answered.
func (s *Server) getPartitionStatus(
	ctx context.Context, partition *wire.GroupDescription, isLocal bool,
) (client.PartitionStatus, *wire.PartitionStatus) {
	operation := &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{Local: isLocal}}
	response, failure := s.execute(ctx, &wire.Request{Group: partition.Id, Operation: operation}, s.getStatusTimeout())
	status := convertPartitionStatus(response.GetPartitionStatus())
	status.ID, status.Leader = int(partition.Id), formatNode(partition.LeaderNode)
	status.Replicas = convertSlice(partition.ReplicaNodes, formatNode)
	if failure != nil {
		status.Error = protocol.FormatCode(failure.code) + ": " + failure.detail
	} else if response.LeaderNode != 0 {
		status.Leader = formatNode(response.LeaderNode)
	}
	return status, response.GetPartitionStatus()
}

func convertPartitionStatus(report *wire.PartitionStatus) client.PartitionStatus {
	if report == nil {
		report = &wire.PartitionStatus{}
	}
	status := client.PartitionStatus{
		Serving:             report.Serving,
		UnavailableReason:   report.UnavailableReason,
		HaltReason:          report.HaltReason,
		Epoch:               report.Epoch,
		AppliedIndex:        report.AppliedIndex,
		ArchivedIndex:       report.ArchivedIndex,
		LastArchivableIndex: report.LastArchivableIndex,
		ArchivedEpoch:       report.ArchivedEpoch,
		FrontierLagSeconds:  time.Duration(report.FrontierLagNanos).Round(time.Millisecond).Seconds(),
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
		BlockedJobRunCount:  report.BlockedJobRunCount,
		OverdueVisitCount:   report.OverdueVisitCount,
		PausedJobCount:      report.PausedJobCount,
		Expiries:            convertSlice(report.Expiries, convertExpiry),
		Hot:                 convertHotSpot(report.Load),
		Indexes:             convertSlice(report.Indexes, convertIndex),
	}
	if sends := report.Sends; sends != nil {
		status.Sends = client.SendQueue{
			QueuedCount: sends.QueuedCount, BlockedCount: sends.BlockedCount, BlockedReason: sends.BlockedReason,
			ExecutedCount: sends.ExecutedCount, RejectedCount: sends.RejectedCount,
			QueuedBytes: sends.QueuedBytes, DiscardedCount: sends.DiscardedCount, FailedCount: sends.FailedCount,
			NextDue: findNextDueTime(sends),
		}
	}
	for _, last := range report.GatewayErrors {
		if index := slices.IndexFunc(status.Outboxes, func(outbox client.Outbox) bool { return outbox.Gateway == last.Gateway }); index >= 0 {
			status.Outboxes[index].LastError, status.Outboxes[index].LastErrorAt = last.Text, convertTime(last.UnixNanos)
		}
	}
	for module, codeHash := range report.ActiveCodeHashes {
		status.ActiveCodeHashes[module] = convertHash(codeHash)
	}
	return status
}

func findNextDueTime(sends *wire.SendQueueState) time.Time {
	dueUnixNanos := sends.NextDueUnixNanos
	for _, subqueue := range sends.Subqueues {
		if !subqueue.IsRetry {
			dueUnixNanos = min(dueUnixNanos, subqueue.FirstDueUnixNanos)
		}
	}
	if sends.QueuedCount == 0 || dueUnixNanos == math.MaxInt64 {
		return time.Time{}
	}
	return convertTime(dueUnixNanos)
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
		AcceptedCount:        outbox.Payments.GetAcceptedCount(),
		ReturnableCount:      outbox.Payments.GetReturnableCount(),
		UnconfirmedCount:     outbox.Payments.GetUnconfirmedCount(),
		ReturnedCount:        outbox.Payments.GetReturnedCount(),

		ReturnedAfterAppliedCount: outbox.Payments.GetReturnedAfterAppliedCount(),

		Paused:               outbox.Paused,
		ReconcileSince:       convertTime(outbox.ReconcileSinceUnixNanos),
		Hold:                 convertPaymentHold(outbox.Hold),
		LostPaymentCount:     outbox.Matching.GetUnacknowledgedCount() - outbox.Matching.GetUnacknowledgedDecisionCount(),
		LostDecisionCount:    outbox.Matching.GetUnacknowledgedDecisionCount(),
		OpenLostPaymentCount: outbox.Matching.GetOpenCount(),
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
