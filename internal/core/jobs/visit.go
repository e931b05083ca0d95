package jobs

// A visit's request is built anew for each try, from the row and the version of that moment. A send's is fixed, and so
// would keep a row's wrong field, or the projection of a version that a fix has replaced.

import (
	"bytes"
	"cmp"
	"unicode/utf8"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/jobrules"
)

const (
	maxFailureMessageBytes = 512
	// FailureDiscarded is the code of a failure whose retries an operator has discarded.
	FailureDiscarded = "discarded"
)

var stepCommitVisit = probe.NewStep("core.commit_job_visit")

// GetVersion returns the version for which CanVisit has last returned true.
func (r *Run) GetVersion() *modules.Version { return r.version }

// BuildRequest returns nil if the row is gone, or the run no longer selects it. It requires that CanVisit has just returned true.
func (r *Run) BuildRequest(visit *corepb.JobVisit) []byte {
	rowKey := visit.RowKey
	stored := r.base.Store.Get(rowKey)
	entity := state.GetRowEntity(rowKey)
	_, entityID := placement.ParseEntity(entity)
	key := rowKey[len(entity)+len(r.job.Table)+3:]
	if len(stored) == 0 || !r.job.BelongsTo(r.key.Tenant, []byte(entityID), stored[1:]) || r.hasIndex() && !r.hasIndexKeyInRange(entityID, key, stored[1:]) {
		return nil
	}
	request := wire.JobVisitRequest{
		JobId: r.key.ID, RunId: cmp.Or(visit.RunId, r.start.RunId), Request: r.start.Specification.Options.Request,
		DueUnixSeconds: cmp.Or(visit.DueUnixNanos, r.start.DueUnixNanos) / state.NanosPerSecond, EntityId: entityID, Row: r.job.ProjectRow(stored[1:]),
	}
	if utf8.Valid(key) {
		request.Key = string(key)
	} else {
		request.BinaryKey = key
	}
	return wire.Marshal(&request)
}

// IsRequestCurrent reports whether the attempt of a visit, whose row was not locked, would still begin with request.
func (t *Runs) IsRequestCurrent(visit *corepb.JobVisit, request []byte) bool {
	run := t.FindRun(visit.Serial)
	return run != nil && run.CanVisit() && bytes.Equal(run.BuildRequest(visit), request)
}

// RecordResult takes a try of the visit in send, before the send queue settles it. That must not retry an abandoned one,
// which exists only without version.OverdueVisitsStay.
func (t *Runs) RecordResult(send *corepb.Send, result state.Result) (isAbandoned bool) {
	run := t.FindRun(send.JobVisit.Serial)
	switch {
	case run == nil:
	case result.Record != nil && result.Record.Rejection == nil:
		stepCommitVisit.Record()
		run.progress.UnreportedCounts.VisitedCount++
		run.EndVisit(send, nil)
	case result.Record != nil:
		run.EndVisit(send, result.Record.Rejection)
	case result.SendFailure != nil:
		if send.Failure == nil {
			run.recordFirstFailure(send, result.SendFailure)
		}
		if version.OverdueVisitsStay.AppliesAt(t.base.Metadata.Version) {
			t.checkDeadline(run, send, result.SendFailure)
		} else if nextDue := run.start.NextDueUnixNanos; send.Failure != nil && nextDue != 0 &&
			t.base.Metadata.LogUnixNanos >= max(nextDue, send.Failure.FirstUnixNanos+jobrules.MaxVisitWaitNanos) {
			run.EndVisit(send, result.SendFailure)
			return true
		}
	}
	return false
}

// recordFirstFailure takes a visit that r has not counted as retrying.
func (r *Run) recordFirstFailure(send *corepb.Send, cause *wire.Rejection) {
	r.progress.RetryingCount++
	r.progress.UnreportedCounts.RetryingCount++
	r.reportFailure(send, cause, true)
}

// EndVisit takes a visit that r will not try again. cause is nil unless it counts as failed.
func (r *Run) EndVisit(send *corepb.Send, cause *wire.Rejection) {
	progress, wasRetrying := r.progress, send.Failure != nil
	progress.PendingCount, r.isChanged = progress.PendingCount-1, true
	if wasRetrying {
		progress.RetryingCount--
		progress.UnreportedCounts.RetryingCount--
	}
	if cause != nil {
		progress.RejectedCount++
		progress.UnreportedCounts.FailedCount++
	}
	if wasRetrying || cause != nil && progress.RejectedCount <= MaxListedFailureCount {
		r.reportFailure(send, cause, false)
	}
}

// reportFailure removes the row from the list if cause is nil.
func (r *Run) reportFailure(send *corepb.Send, cause *wire.Rejection, isRetrying bool) {
	r.sendReport(&corepb.JobReport{Failure: &wire.JobFailure{
		RowKey: send.JobVisit.RowKey, Code: cause.GetCode(), Message: truncateText(cause.GetMessage(), maxFailureMessageBytes), IsRetrying: isRetrying,
		RunId: send.JobVisit.RunId, DueUnixNanos: send.JobVisit.DueUnixNanos,
	}})
}
