package jobs

// Each partition has an equal part of a job's rate, which the selection of a row is charged to. A visit that
// then waits, for a partition or a fix, is charged again: all that have waited would otherwise run at once.

import (
	"cmp"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// chargeValidityNanos is how long after its charge a visit may begin. It covers an ordinary wait for a lock.
const chargeValidityNanos = 500 * state.NanosPerMillisecond

func (r *Run) getVisitIntervalNanos() int64 {
	rowsPerSecond := getRowsPerSecond(r.start.Specification.Options)
	return (state.NanosPerSecond*int64(max(r.progress.Directive.PartitionCount, 1)) + rowsPerSecond - 1) / rowsPerSecond
}

// getStaggerNanos spreads the visits of the partitions over one interval.
func (r *Run) getStaggerNanos() int64 {
	if !version.PacedVisits.AppliesAt(r.base.Metadata.Version) {
		return 0
	}
	partitionCount := int64(max(r.progress.Directive.PartitionCount, 1))
	return int64(r.base.Partition) % partitionCount * r.getVisitIntervalNanos() / partitionCount
}

// getNextStepTime lets a partition without rows finish at once, and so pass on its part of the rate.
func (r *Run) getNextStepTime() int64 {
	if r.progress.IsBeforeFirstRow {
		return r.progress.NextStepUnixNanos
	}
	return max(r.progress.NextVisitUnixNanos, r.progress.NextStepUnixNanos)
}

// AdmitVisit reports whether the rate lets the visit in send begin now. Otherwise send has the due time at which it will.
func (r *Run) AdmitVisit(send *corepb.Send) bool {
	visit, now := send.JobVisit, r.base.Metadata.LogUnixNanos
	chargedUnixNanos := cmp.Or(visit.ChargedUnixNanos, state.GetIDMillis(send.Command.Id)*state.NanosPerMillisecond)
	switch {
	case !version.PacedVisits.AppliesAt(r.base.Metadata.Version):
		return true
	case send.DueUnixNanos == visit.ChargedUnixNanos:
		// It has waited only for the rate. A new charge could keep it waiting for as long as the send queue is late.
	case now-chargedUnixNanos <= chargeValidityNanos:
		return true
	default:
		chargedUnixNanos = max(r.progress.NextVisitUnixNanos, now-maxBurstNanos)
		r.progress.NextVisitUnixNanos, r.isChanged = chargedUnixNanos+r.getVisitIntervalNanos(), true
		visit.ChargedUnixNanos, send.DueUnixNanos = chargedUnixNanos, chargedUnixNanos
	}
	return chargedUnixNanos <= now
}
