package invariants

import (
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/jobs"
	"github.com/nivara-health/quorate/internal/core/state"
)

// checkJobRuns requires that each run counts exactly its visits in the send queue and in attempts. A cancelled run drops them uncounted.
func (c *checker) checkJobRuns() {
	progresses := jobs.ReadProgresses(&c.store)
	// An entry that reads a corrupt value drops the visits that it dequeues afterwards. Its digest then differs, so the replica is rebuilt.
	if len(progresses) == 0 || c.MayHaveCorruptRows && c.metadata.HasReadCorruptValue {
		return
	}
	sends := state.ReadAll[corepb.Send](&c.store, state.SubqueuePrefix)
	for _, hold := range state.ReadAll[corepb.Hold](&c.store, state.HoldPrefix) {
		if route := hold.Attempt.GetRoute(); len(route) > 0 && route[0] == c.Status.Partition && hold.ExpiryUnixNanos == 0 {
			sends = append(sends, hold.Attempt.Send)
		}
	}
	for _, progress := range progresses {
		var pendingCount, retryingCount uint64
		isPending := map[string]bool{}
		for _, send := range sends {
			if visit := send.GetJobVisit(); visit.GetSerial() == progress.Directive.GetSerial() {
				identity := visit.GetRunId() + " " + string(visit.GetRowKey())
				c.require((visit.GetRunId() == "") == (progress.Directive.GetSerial()>>63 == 0), "run %d has a visit of the other kind of run", visit.GetSerial())
				c.require(!isPending[identity], "run %d has two pending visits of one row", visit.GetSerial())
				if isPending[identity], pendingCount = true, pendingCount+1; send.GetFailure() != nil {
					retryingCount++
				}
			}
		}
		if !progress.Directive.GetIsCancelled() {
			c.requireEqual("pending_count of a job's run", uint64(progress.PendingCount), pendingCount)
			c.requireEqual("retrying_count of a job's run", uint64(progress.RetryingCount), retryingCount)
		}
	}
}
