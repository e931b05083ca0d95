package jobs

import (
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

var stepEndRun = probe.NewStep("core.end_job_run")

// applyReport relies on the order of a channel: a partition's reports of one run precede the beginning of the next.
func (o *Owner) applyReport(report *corepb.JobReport, partition uint32) {
	record := o.readRecord(report.Key)
	// Only lost history causes this, and the channel that carried the run's start reports that.
	if record == nil || !slices.Contains(listActivePartitions(record.Status), partition) {
		return
	}
	if report.IsFromOverdueRun {
		o.applyOverdueReport(record, report, partition)
	} else if slices.Contains(record.Status.Run.UnfinishedPartitions, partition) {
		o.applyRunReport(record, report, partition)
	}
	if run := record.Status.Run; report.PausedRevision == record.Revision || !slices.Contains(listActivePartitions(record.Status), partition) {
		run.UnpausedPartitions = slices.DeleteFunc(run.UnpausedPartitions, func(other uint32) bool { return other == partition })
	}
	o.storeRecord(record)
}

func (o *Owner) applyRunReport(record *corepb.JobRecord, report *corepb.JobReport, partition uint32) {
	run := record.Status.Run
	run.Counts.VisitedCount += report.Counts.GetVisitedCount()
	run.Counts.FailedCount += report.Counts.GetFailedCount()
	run.Counts.RetryingCount += report.Counts.GetRetryingCount()
	if report.Failure != nil {
		o.updateFailure(makeRunKey(failureKind, run.Serial, report.Failure.RowKey), report.Failure, &record.ListedFailureCount)
	}
	if report.IsFinished {
		run.UnfinishedPartitions = slices.DeleteFunc(run.UnfinishedPartitions, func(other uint32) bool { return other == partition })
		// Dividing the rate again after each partition would take a message for each pair of them.
		if unfinishedCount := uint32(len(run.UnfinishedPartitions)); unfinishedCount == 0 {
			o.endRun(record)
		} else if 4*unfinishedCount <= 3*record.PartitionCount {
			record.PartitionCount = unfinishedCount
			o.sendDirectives(record, nil)
		}
	}
}

// updateFailure stores failure under key, in a list of listedCount failures. One without a code deletes key.
func (o *Owner) updateFailure(key []byte, failure *wire.JobFailure, listedCount *uint32) {
	switch isListed := o.base.Store.Get(key) != nil; {
	case failure.Code == "" && isListed:
		*listedCount--
		o.base.Store.Delete(key)
	case failure.Code == "":
	case isListed:
		o.base.Store.WriteRecord(key, failure)
	case *listedCount < MaxListedFailureCount:
		*listedCount++
		o.base.Store.WriteRecord(key, failure)
	}
}

func (o *Owner) endRun(record *corepb.JobRecord) {
	stepEndRun.Record()
	status, ownerState := record.Status, o.readState()
	status.Run.EndUnixNanos = o.base.Metadata.LogUnixNanos
	index := slices.Index(ownerState.RunningKeys, status.Key)
	if index < 0 {
		o.base.Store.RecordFault(fmt.Errorf("the owner's state lacks run %d of a job", status.Run.Serial))
		return
	}
	yieldUnixNanos := ownerState.YieldUnixNanos[index]
	ownerState.RunningKeys = slices.Delete(ownerState.RunningKeys, index, index+1)
	ownerState.YieldUnixNanos = slices.Delete(ownerState.YieldUnixNanos, index, index+1)
	o.storeState(ownerState)
	o.queueCompletion(record)
	if record.CausePeriods = nil; status.NextDueUnixNanos != 0 {
		o.queueTimer(record, yieldUnixNanos)
	}
	key := placement.ParseJobKey(status.Key)
	o.advanceTenant(key)
	o.fillSlots(key)
}

// queueCompletion uses the active version or, if that cannot run the job or lacks its completion handler, the one that has started it.
func (o *Owner) queueCompletion(record *corepb.JobRecord) {
	key, run, specification := placement.ParseJobKey(record.Status.Key), record.Status.Run, record.Specification
	selected := o.Modules.GetActiveVersion(key.Module)
	job, err := findRunnableJob(selected, specification, o.base.Metadata.Version)
	if err != nil || job.CompletionHandler == "" && version.CompletionFallback.AppliesAt(o.base.Metadata.Version) {
		selected = o.Modules.GetVersion(specification.CodeHash)
		job, err = findRunnableJob(selected, specification, 0) // That version has accepted the caller, so no later rule applies.
	}
	if err != nil || job.CompletionHandler == "" {
		return
	}
	send := o.newSend(key.Module, job.CompletionHandler, o.base.Metadata.LogUnixNanos)
	send.Command.Payload = wire.Marshal(&wire.JobCompletionRequest{
		JobId: key.ID, RunId: run.RunId, Request: specification.Options.GetRequest(), DueUnixSeconds: run.DueUnixNanos / state.NanosPerSecond,
		VisitedCount: run.Counts.VisitedCount, FailedCount: run.Counts.FailedCount, IsCancelled: run.IsCancelled,
	})
	send.Command.FieldPresence = schema.EncodeDeclaredPresence(selected.GetHandler(job.CompletionHandler).Request)
	send.AcceptingCodeHash, send.Caller = selected.CodeHash[:], specification.Caller
	send.CausePeriods = o.listCausePeriods(record.CausePeriods, run.DueUnixNanos)
	o.Sends.QueueSend(send)
}
