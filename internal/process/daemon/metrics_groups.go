package daemon

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/node"
)

// partitionStatusTimeout keeps a stalled partition from stalling a scrape.
const partitionStatusTimeout = time.Second

// collectGroups emits each group's metrics on its leader only, so that the cluster has one series for it.
func (m *metrics) collectGroups(emit emitter) {
	description := m.Describe()
	for _, described := range append([]*wire.GroupDescription{description.Control}, description.Partitions...) {
		if described.LeaderNode == 0 {
			emit("group_without_leader", "Present while this node knows no leader of the group.", 1, "group", node.FormatGroupID(group.ID(described.Id)))
		}
	}
	reports := m.ListReplicas()
	responses, requestCount := make(chan *wire.Response, len(reports)), 0
	for _, report := range reports {
		name := node.FormatGroupID(report.Group)
		emit("replica_apply_delay_seconds", "How long the apply loop has been blocked.", report.ApplyDelay.Seconds(), "group", name)
		emit("replica_halted", "1 if the replica has stopped at a log entry that it cannot apply.", convertBool(report.Details.FailureReason != ""), "group", name)
		if !report.Status.Leading {
			continue
		}
		emit("group_voters", "Machines that hold a vote.", float64(len(report.Status.Voters)), "group", name)
		emit("group_current_voters", "Voters whose replica is running and current.", float64(len(report.Status.CurrentNodes)), "group", name)
		if report.Group != group.ControlID {
			requestCount++
			operation := &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{Local: true, IncludeStoredBytes: true}}
			m.Node.Handle(&wire.Request{Group: uint32(report.Group), Operation: operation}, func(response *wire.Response) { responses <- response })
		}
	}
	timeout := time.After(partitionStatusTimeout)
	for range requestCount {
		select {
		case response := <-responses:
			if status := response.GetPartitionStatus(); status != nil {
				collectPartition(emit, status)
			}
		case <-timeout:
			return
		}
	}
}

func collectPartition(emit emitter, status *wire.PartitionStatus) {
	name := node.FormatGroupID(group.ID(status.Partition))
	emit("partition_serving", "1 if the leader admits commands.", convertBool(status.Serving), "group", name)
	emit("partition_halted", "1 if the partition has halted and needs a restore.", convertBool(status.HaltReason != ""), "group", name)
	emit("partition_audit_leaves", "Size of the audit tree.", float64(status.TreeSize), "group", name)
	emit("partition_locks", "Entities locked by undecided transactions.", float64(status.LockCount), "group", name)
	emit("partition_dedup_records", "Command IDs that are remembered.", float64(status.DedupRecordCount), "group", name)
	collectLoad(emit, name, status)
	sends := status.Sends // Nil before the first send. The alerts need these series from the start.
	emit("sends_queued", "Sends and timers in the queue.", float64(sends.GetQueuedCount()), "group", name)
	emit("sends_queued_bytes", "Size of the send queue.", float64(sends.GetQueuedBytes()), "group", name)
	emit("sends_discarded_total", "Sends that an operator has discarded.",
		float64(sends.GetDiscardedCount()), "group", name)
	emit("sends_failed", "Sends that wait for a retry after a failed run.",
		float64(sends.GetFailedCount()), "group", name)
	emit("sends_blocked", "Sends that no deployed version can run.", float64(sends.GetBlockedCount()), "group", name)
	emit("sends_executed_total", "Sent commands that have run.", float64(sends.GetExecutedCount()), "group", name)
	emit("sends_rejected_total", "Sent commands that their handler has rejected.",
		float64(sends.GetRejectedCount()), "group", name)
	var failedRowCount uint64
	for _, expiry := range status.Expiries {
		emitExpiry := func(metric, help string, value float64) {
			emit(metric, help, value, "group", "module", name, expiry.Module)
		}
		emitExpiry("expiry_retention_seconds", "How long rows are kept, or 0 if none is deleted.", time.Duration(expiry.RetentionNanos).Seconds())
		emitExpiry("expiry_floor_timestamp_seconds", "Rows before this Unix time may have been deleted.", time.Duration(expiry.FloorUnixNanos).Seconds())
		emitExpiry("expiry_passes_total", "Complete passes over the module's rows.", float64(expiry.PassCount))
		emitExpiry("expiry_deleted_rows_total", "Rows that have expired.", float64(expiry.ExpiredRowCount))
		emitExpiry("expiry_deleted_keys_total", "Effect keys that have expired.", float64(expiry.ExpiredKeyCount))
		emitExpiry("expiry_kept_rows", "Rows below the floor that the last pass has left.", float64(expiry.KeptRowCount))
		failedRowCount += expiry.FailedRowCount
	}
	// The alert needs this series from the start.
	emit("expiry_failed_rows", "Rows whose expiry handler has failed in the last pass.", float64(failedRowCount), "group", name)
	var unbuiltIndexCount, oversizedRowCount uint64
	for _, index := range status.Indexes {
		if index.RetiredUnixNanos != 0 {
			continue
		}
		if oversizedRowCount += index.OversizedRowCount; index.Phase != wire.IndexPhase_INDEX_PHASE_READY {
			unbuiltIndexCount++
		}
	}
	emit("job_runs_blocked", "Unpaused runs of jobs that the active version of their module cannot continue, or whose caller is held.", float64(status.BlockedJobRunCount), "group", name)
	emit("job_visits_overdue", "Failing visits for which their runs no longer wait. They are retried until they commit or are discarded.", float64(status.OverdueVisitCount), "group", name)
	emit("job_schedules_paused", "Paused jobs that could otherwise have a visit.", float64(status.PausedJobCount), "group", name)
	emit("indexes_building", "Declared indexes that cannot be scanned yet.", float64(unbuiltIndexCount), "group", name)
	emit("index_oversized_rows", "Rows whose keys exceed a limit of an index, whose scans then fail.", float64(oversizedRowCount), "group", name)
	for _, outbox := range status.Outboxes {
		emitOutbox := func(metric, help string, value float64) {
			emit(metric, help, value, "group", "gateway", name, outbox.Gateway)
		}
		emitOutbox("effects_pending", "Intents without a result.", float64(outbox.PendingCount))
		emitOutbox("effects_needing_review", "Intents that wait for an operator.", float64(outbox.NeedsReviewCount))
		emitOutbox("effects_failed_callbacks", "Results whose callback has failed.", float64(outbox.CallbackFailedCount))
		emitOutbox("effects_completed_total", "Intents that the gateway has applied or declined.", float64(outbox.AppliedCount+outbox.DeclinedCount))
		emitOutbox("effects_accepted", "Payments that the gateway has accepted and not decided.", float64(outbox.Payments.GetAcceptedCount()))
		emitOutbox("effects_returnable", "Applied payments whose return period has not ended.", float64(outbox.Payments.GetReturnableCount()))
		emitOutbox("effects_unconfirmed", "Payments whose last look-up has confirmed nothing.", float64(outbox.Payments.GetUnconfirmedCount()))
		emitOutbox("effects_returned_total", "Payments that have come back.", float64(outbox.Payments.GetReturnedCount()))
		emitOutbox("effects_paused", "1 if an operator has paused delivery.", convertBool(outbox.Paused))
		emitOutbox("effects_held", "1 while no call is made because payments have not been matched.", convertBool(outbox.Hold != nil))
		emitOutbox("effects_lost_payments", "Payments that the history lacks and no operator has acknowledged.",
			float64(outbox.Matching.GetUnacknowledgedCount()))
	}
}

// collectLoad emits the means of the last seconds. No label names an entity.
func collectLoad(emit emitter, name string, status *wire.PartitionStatus) {
	load := status.Load
	for kind, rate := range map[string]float64{
		"decided": load.GetDecidedRate(), "participated": load.GetParticipatedRate(), "effect_result": load.GetEffectResultRate(), "query": load.GetQueryRate(),
	} {
		emit("partition_operations_per_second", "Operations that the partition has executed, by kind.", rate, "group", "kind", name, kind)
	}
	emit("partition_busy_ratio", "Share of the time in which the partition executes, which it does serially.", load.GetBusyShare(), "group", name)
	emit("partition_busiest_entity_ratio", "Share of the partition's commands that write its busiest entity.", load.GetBusiestEntityShare(), "group", name)
	emit("partition_stored_bytes", "Estimated size of the leader's replica on disk.", float64(status.StoredBytes), "group", name)
}
