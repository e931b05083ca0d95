package runner

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/version"
)

// The reads that an attempt brings may suit only the inputs of the run that discovered them. The decider then repeats
// that run, or schedules one for a time ahead, which the coordinator awaits.

const (
	// A schedule allows for the duration of the last discovery, and half as much again within these bounds.
	minScheduleMarginNanos = 2 * state.NanosPerMillisecond
	maxScheduleMarginNanos = 500 * state.NanosPerMillisecond
	// The first allows for at most roundTripNanos a restart. A discovery may have waited for the locks of
	// another scheduled run, and each would otherwise hold its own for longer than the one before.
	roundTripNanos = 10 * state.NanosPerMillisecond
	// A query must be answered within one request timeout, which leaves no time for a second schedule.
	queryRoundTripNanos = 50 * state.NanosPerMillisecond
	// MaxScheduleWaitNanos bounds the wait of an early attempt. One that arrives earlier is scheduled again.
	MaxScheduleWaitNanos = 1000 * state.NanosPerMillisecond
)

// runAttempt runs the handler on the decider. It replaces seed if the run used another.
func (r *Runner) runAttempt(attempt *corepb.Attempt, c *Call, seed *audit.Hash) *corepb.Outcome {
	first, hasStableInputs := attempt.FirstRun, version.StableRunInputs.AppliesAt(r.metadata.Version)
	if first != nil && hasStableInputs {
		copy(seed[:], first.Seed)
	}
	outcome := r.RunHandler(c, attempt.Fetched, max(attempt.UnixNanos, state.GetRunTime(r.metadata)), *seed)
	missingRead, earlierFuel := outcome.MissingRead, r.workspace.consumedFuel
	if first == nil || missingRead == nil {
		return outcome
	}
	// If a row key depends on the time or the seed, each fresh run misses another
	// row, and only the first run's inputs lead to the rows that were fetched.
	copy(seed[:], first.Seed)
	outcome = r.RunHandler(c, attempt.Fetched, first.UnixNanos, *seed)
	r.workspace.consumedFuel += earlierFuel
	if hasStableInputs && !IsAborted(outcome) && !isSameRead(missingRead, outcome.MissingRead) {
		if lookahead := planLookahead(missingRead, attempt.Discovered); lookahead != nil {
			return &corepb.Outcome{
				Status: corepb.OutcomeStatus_OUTCOME_STATUS_MISSING_READ, MissingRead: lookahead, MissingReadRun: first,
			}
		}
	}
	return outcome
}

// runOnSchedule is runAttempt, except that no run with a past time is final. It may replace attempt.FirstRun.
func (r *Runner) runOnSchedule(attempt *corepb.Attempt, c *Call, seed *audit.Hash) *corepb.Outcome {
	runScheduled := func() *corepb.Outcome {
		copy(seed[:], attempt.FirstRun.Seed)
		outcome := r.RunHandler(c, attempt.Fetched, attempt.FirstRun.UnixNanos, *seed)
		if outcome.MissingRead != nil {
			outcome.MissingReadRun = attempt.FirstRun
		}
		return outcome
	}
	first, now := attempt.FirstRun, max(attempt.UnixNanos, state.GetRunTime(r.metadata))
	var outcome *corepb.Outcome
	if first.GetLeadNanos() == 0 {
		outcome = r.runAttempt(attempt, c, seed)
	} else {
		outcome = runScheduled()
	}
	if !version.RunClock.AppliesAt(r.metadata.Version) || outcome.Status != corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED ||
		now <= outcome.UnixNanos && outcome.UnixNanos <= now+MaxScheduleWaitNanos {
		return outcome
	}
	discoveryNanos, earlierFuel := max(now-(first.UnixNanos-first.LeadNanos), 0), r.workspace.consumedFuel
	restartNanos := int64(roundTripNanos)
	if c.IsQuery() {
		restartNanos = queryRoundTripNanos
	}
	restartNanos += state.GetAttemptDelayNanos(r.metadata)
	leadNanos := min(discoveryNanos+min(max(discoveryNanos/2, minScheduleMarginNanos), maxScheduleMarginNanos),
		max(int64(attempt.RestartCount+1)*restartNanos, 2*first.LeadNanos))
	attempt.FirstRun = &corepb.RunInputs{UnixNanos: now + leadNanos, Seed: bytes.Clone(first.Seed), LeadNanos: leadNanos}
	outcome = runScheduled()
	outcome.IsRescheduled = outcome.MissingRead != nil
	r.workspace.consumedFuel += earlierFuel
	return outcome
}
