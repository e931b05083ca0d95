package jobs

// A partition reports its overdue run before the end of the run from which the first visit came. So the owner always has
// that partition among the unfinished or the overdue ones, and takes no pause or cancellation for confirmed without it.

import (
	"encoding/binary"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/sdk/jobrules"
)

const (
	// The serial of an overdue run is this bit and the serial of the run that has created it.
	overdueSerialBit = 1 << 63
	// MaxOverdueRunCount bounds those of a partition, and maxRetryBytes the retries of a module there. Beyond them a visit stays in its run.
	MaxOverdueRunCount = 256
	maxRetryBytes      = 128 << 20
)

var (
	stepMakeVisitOverdue = probe.NewStep("core.make_visit_overdue")
	stepEndOverdueVisit  = probe.NewStep("core.end_overdue_visit")
)

func (r *Run) isOverdueRun() bool { return r.progress.Directive.Serial&overdueSerialBit != 0 }

// findOverdueRun returns nil if the job with key has no overdue visit on this partition.
func (t *Runs) findOverdueRun(key string) *Run {
	for _, run := range t.list {
		if run.isOverdueRun() && run.start.Key == key {
			return run
		}
	}
	return nil
}

// CountOverdueVisits counts those of this partition.
func (t *Runs) CountOverdueVisits() (visitCount uint64) {
	for _, run := range t.list {
		if run.isOverdueRun() {
			visitCount += uint64(run.progress.PendingCount)
		}
	}
	return visitCount
}

// openOverdueRun returns the overdue run of the job of run, which it creates if necessary, or nil at a limit.
func (t *Runs) openOverdueRun(run *Run) *Run {
	if t.Sends.CountRetryBytes(run.key.Module) >= maxRetryBytes {
		return nil
	}
	if overdueRun := t.findOverdueRun(run.start.Key); overdueRun != nil {
		return overdueRun
	}
	if firstIndex := slices.IndexFunc(t.list, (*Run).isOverdueRun); firstIndex >= 0 && len(t.list)-firstIndex >= MaxOverdueRunCount {
		return nil
	}
	directive := run.progress.Directive.CloneVT()
	directive.Serial, directive.PartitionCount = directive.Serial|overdueSerialBit, uint32(len(t.listPartitions(run.start.Specification)))
	t.base.Store.WriteRecord(makeRunKey(startKind, directive.Serial, nil), &corepb.JobRunStart{Key: run.start.Key, Specification: run.start.Specification})
	return t.addRun(&corepb.JobProgress{Directive: directive, Phase: corepb.JobPhase_JOB_PHASE_SELECTED, UnreportedCounts: &wire.JobCounts{}})
}

// checkDeadline takes a visit of run whose try has failed with cause. It replaces send.JobVisit, which may belong to a stored attempt.
func (t *Runs) checkDeadline(run *Run, send *corepb.Send, cause *wire.Rejection) {
	now := t.base.Metadata.LogUnixNanos
	if run.isOverdueRun() || run.IsCancelled() {
		return
	}
	if send.JobVisit = send.JobVisit.CloneVT(); send.Failure == nil {
		send.JobVisit.DeadlineUnixNanos = jobrules.GetVisitDeadline(now, run.start.NextDueUnixNanos)
		return
	}
	send.JobVisit.DeadlineUnixNanos = jobrules.GetVisitDeadline(send.Failure.FirstUnixNanos, run.start.NextDueUnixNanos)
	if now < send.JobVisit.DeadlineUnixNanos {
		return
	}
	overdueRun := t.openOverdueRun(run)
	if overdueRun == nil {
		return
	}
	stepMakeVisitOverdue.Record()
	run.progress.UnreportedCounts.FailedCount++
	run.EndVisit(send, nil)
	send.JobVisit.Serial, send.JobVisit.RunId, send.JobVisit.DueUnixNanos = overdueRun.progress.Directive.Serial, run.start.RunId, run.start.DueUnixNanos
	overdueRun.progress.PendingCount++
	overdueRun.recordFirstFailure(send, cause)
}

// redirectOverdueRun applies directive, which has its OverdueKey or belongs to run, to the job's overdue run.
func (t *Runs) redirectOverdueRun(directive *corepb.JobDirective, run *Run) {
	key := directive.OverdueKey
	if run != nil {
		key = run.start.Key
	}
	if overdueRun := t.findOverdueRun(key); overdueRun != nil {
		own := overdueRun.progress.Directive
		own.Revision, own.IsPaused, own.IsCancelled = directive.Revision, directive.IsPaused, own.IsCancelled || directive.IsJobCancelled
		overdueRun.isChanged = true
	}
}

func makeOverduePrefix(key string) []byte {
	return append(append([]byte{state.JobPrefix, overdueKind}, key...), 0)
}

// applyOverdueReport takes a report of the overdue run of partition. The visits that a cancellation drops stay listed.
func (o *Owner) applyOverdueReport(record *corepb.JobRecord, report *corepb.JobReport, partition uint32) {
	status := record.Status
	status.OverdueVisitCount += report.Counts.GetRetryingCount()
	if failure := report.Failure; failure != nil {
		key := append(binary.BigEndian.AppendUint64(makeOverduePrefix(status.Key), uint64(failure.DueUnixNanos)), failure.RowKey...)
		if failure.IsRetrying {
			o.updateFailure(key, failure, &record.ListedOverdueCount)
		} else {
			o.updateFailure(key, &wire.JobFailure{}, &record.ListedOverdueCount)
			o.recordOverdueResult(record, report)
		}
	}
	switch index := slices.Index(status.OverduePartitions, partition); {
	case report.IsFinished && index >= 0:
		status.OverduePartitions = slices.Delete(status.OverduePartitions, index, index+1)
	case !report.IsFinished && index < 0:
		// A directive without the job's key may have arrived after the partition had finished the run.
		status.OverduePartitions = append(status.OverduePartitions, partition)
		o.sendDirective(record, nil, partition)
	}
}

// recordOverdueResult corrects the record of the run of an overdue visit that has ended, unless a later run has replaced that.
func (o *Owner) recordOverdueResult(record *corepb.JobRecord, report *corepb.JobReport) {
	stepEndOverdueVisit.Record()
	if run := record.Status.Run; run.RunId == report.Failure.RunId {
		run.Counts.VisitedCount += report.Counts.GetVisitedCount()
		run.Counts.FailedCount += report.Counts.GetFailedCount() - 1
		o.updateFailure(makeRunKey(failureKind, run.Serial, report.Failure.RowKey), report.Failure, &record.ListedFailureCount)
	}
}
