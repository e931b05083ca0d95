package jobs

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/schema"
)

var stepEndRun = probe.NewStep("core.end_job_run")

// applyReport relies on the order of a channel: a partition's reports of one run precede the beginning of the next.
func (o *Owner) applyReport(report *corepb.JobReport, partition uint32) {
	record := o.readRecord(report.Key)
	// Only lost history causes this, and the channel that carried the run's start reports that.
	if record == nil || !slices.Contains(record.Status.Run.GetUnfinishedPartitions(), partition) {
		return
	}
	run, isSender := record.Status.Run, func(other uint32) bool { return other == partition }
	run.Counts.VisitedCount += report.Counts.GetVisitedCount()
	run.Counts.FailedCount += report.Counts.GetFailedCount()
	run.Counts.RetryingCount += report.Counts.GetRetryingCount()
	if report.Failure != nil {
		o.updateFailure(record, report.Failure)
	}
	if report.IsFinished || report.PausedRevision == record.Revision {
		run.UnpausedPartitions = slices.DeleteFunc(run.UnpausedPartitions, isSender)
	}
	if report.IsFinished {
		run.UnfinishedPartitions = slices.DeleteFunc(run.UnfinishedPartitions, isSender)
		// Dividing the rate again after each partition would take a message for each pair of them.
		if unfinishedCount := uint32(len(run.UnfinishedPartitions)); unfinishedCount == 0 {
			o.endRun(record)
		} else if 4*unfinishedCount <= 3*record.PartitionCount {
			record.PartitionCount = unfinishedCount
			o.sendDirectives(record, nil)
		}
	}
	o.storeRecord(record)
}

func (o *Owner) updateFailure(record *corepb.JobRecord, failure *wire.JobFailure) {
	key := makeRunKey(failureKind, record.Status.Run.Serial, failure.RowKey)
	switch isListed := o.base.Store.Get(key) != nil; {
	case failure.Code == "" && isListed:
		record.ListedFailureCount--
		o.base.Store.Delete(key)
	case failure.Code == "":
	case isListed:
		o.base.Store.WriteRecord(key, failure)
	case record.ListedFailureCount < MaxListedFailureCount:
		record.ListedFailureCount++
		o.base.Store.WriteRecord(key, failure)
	}
}

func (o *Owner) endRun(record *corepb.JobRecord) {
	stepEndRun.Record()
	status, ownerState := record.Status, o.readState()
	status.Run.EndUnixNanos = o.base.Metadata.LogUnixNanos
	ownerState.RunningKeys = slices.DeleteFunc(ownerState.RunningKeys, func(key string) bool { return key == status.Key })
	o.storeState(ownerState)
	o.queueCompletion(record)
	if record.CausePeriods = nil; status.NextDueUnixNanos != 0 {
		o.queueTimer(record)
	}
}

// findCompletionHandler returns nil unless version, which may be nil, has a handler for the completion of the job with name.
func findCompletionHandler(version *modules.Version, name string) *schema.Handler {
	if version == nil || version.FindJob(name) == nil {
		return nil
	}
	return version.GetHandler(version.FindJob(name).CompletionHandler)
}

// queueCompletion uses the handler of the active version or, if that cannot take the request, the one of the version that has started the job.
func (o *Owner) queueCompletion(record *corepb.JobRecord) {
	key, run, specification := placement.ParseJobKey(record.Status.Key), record.Status.Run, record.Specification
	payload := wire.Marshal(&wire.JobCompletionRequest{
		JobId: key.ID, RunId: run.RunId, Request: specification.Options.GetRequest(), DueUnixSeconds: run.DueUnixNanos / state.NanosPerSecond,
		VisitedCount: run.Counts.VisitedCount, FailedCount: run.Counts.FailedCount, IsCancelled: run.IsCancelled,
	})
	for _, version := range []*modules.Version{o.Modules.GetActiveVersion(key.Module), o.Modules.GetVersion(specification.CodeHash)} {
		if handler := findCompletionHandler(version, key.Name); handler != nil && handler.ValidateRequest(payload) == nil {
			send := o.newSend(key.Module, handler.Name, o.base.Metadata.LogUnixNanos)
			send.Command.Payload, send.Command.FieldPresence = payload, schema.EncodeDeclaredPresence(handler.Request)
			send.AcceptingCodeHash, send.Caller = version.CodeHash[:], specification.Caller
			send.CausePeriods = o.listCausePeriods(record.CausePeriods, run.DueUnixNanos)
			o.Sends.QueueSend(send)
			return
		}
	}
}
