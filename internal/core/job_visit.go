package core

import (
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/jobs"
	"github.com/nivara-health/quorate/internal/core/state"
)

// A visit that cannot begin is tried again after a quarter of its age, within these bounds. The lock that it meets is mostly that of the
// visit of its entity's previous row, so a send's shorter delay would repeat it in each entry until all those rows have had their turn.
const (
	minWaitingVisitDelayNanos = 64 * state.NanosPerMillisecond
	maxWaitingVisitDelayNanos = 5 * state.NanosPerSecond
)

// advanceJobs follows the due sends of each entry, and uses what they have left of their budgets.
func (d *sendDeliverer) advanceJobs() {
	runs := d.jobs.Runs.ListRuns()
	if len(runs) == 0 {
		return
	}
	defer d.jobs.Runs.StoreRuns()
	if !d.mayDeliver() {
		return
	}
	d.entry.Budget.Class = state.WorkSends
	for offset := range runs {
		// The runs of a module share its fuel, so they take turns to be first.
		run := runs[(d.entry.Index+uint64(offset))%uint64(len(runs))]
		hasBudget := func() bool {
			return !d.mustDelaySends(run.GetBudgetKey()) && !d.sends.Budget.IsHalfSpent(run.GetBudgetKey())
		}
		if d.entry.MayVisitRows && hasBudget() {
			run.RunStep(func(send *corepb.Send) bool {
				d.runVisit(run, send)
				return hasBudget()
			})
		}
	}
	d.jobs.Runs.ReportProgress()
}

// resumeVisit takes a visit that has left the send queue.
func (d *sendDeliverer) resumeVisit(send *corepb.Send) {
	switch run := d.jobs.Runs.FindRun(send.JobVisit.Serial); {
	case run == nil || run.IsCancelled():
	case d.isDiscarded(send):
		d.metadata.Sends.DiscardedCount++
		run.EndVisit(send, &wire.Rejection{Code: jobs.FailureDiscarded, Message: send.Failure.Code + ": " + send.Failure.Message})
	case !d.entry.MayVisitRows || !run.CanVisit():
		d.sends.PostponeSend(send, minWaitingVisitDelayNanos, maxWaitingVisitDelayNanos)
	default:
		d.runVisit(run, send)
	}
}

// runVisit requires that run.CanVisit has returned true in this entry.
func (d *sendDeliverer) runVisit(run *jobs.Run, send *corepb.Send) {
	// The holder of the lock may have committed a change of the row.
	if d.coordinator.holds.IsLocked(send.Command.Home) {
		d.sends.AwaitUnlock(send, send.Command.Home, minWaitingVisitDelayNanos)
		return
	}
	if send.Command.Payload = run.BuildRequest(send.JobVisit); send.Command.Payload == nil {
		d.sends.EndWait(send.Command.Id)
		run.EndVisit(send, nil)
		return
	}
	d.entry.Budget.ChargeBytes(state.WorkSends, len(send.Command.Payload))
	if !run.AdmitVisit(send) {
		d.sends.QueueSend(send)
		return
	}
	var result state.Result
	if resolved, err := d.calls.ResolveVisit(send, run.GetVersion()); err != nil {
		result.SendFailure = &wire.Rejection{Code: execution.RejectionHandlerError, Message: err.Error()}
	} else {
		result = d.runSend(send, &resolved)
	}
	if isAbandoned := d.jobs.Runs.RecordResult(send, result); !isAbandoned {
		d.sends.SettleSend(send, result)
	}
}

// isStaleVisit reports whether attempt is a visit whose row may no longer be selected. A home that
// also decides locks nothing, so the row can change while the attempt collects the rows of other partitions.
func (co *coordinator) isStaleVisit(attempt *corepb.Attempt) bool {
	visit := attempt.Send.GetJobVisit()
	return visit != nil && attempt.Route[0] == uint32(co.partition) && !co.jobs.Runs.IsRequestCurrent(visit, attempt.Command.Payload)
}
