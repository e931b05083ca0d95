package core

// From protocol 3, no run has a time before that of a write that it reads. Runs take their time from the partition's run
// clock, which follows the log time, and also the times in messages, whose senders' clocks may be ahead.
// So that a wrong clock does not spread, a leader logs no message whose time is far ahead of its own. The sender repeats it.
//
// The reads that an attempt brings may suit only the time with which they were discovered, which has then passed. The decider
// therefore schedules the run: it picks a time ahead, the request discovers its reads again for that time, and
// the run waits until the run clock passes it. The clock stops there for the run, which thus has its place in the order of times.

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// maxMessageLeadNanos is the difference between two clocks that agree with a third.
	maxMessageLeadNanos = 2 * MaxClockSkewNanos
	// A schedule allows for the duration of the last discovery, and half as much again within these bounds.
	minScheduleMarginNanos = 2 * state.NanosPerMillisecond
	maxScheduleMarginNanos = 500 * state.NanosPerMillisecond
	// The first allows for at most roundTripNanos a restart. A discovery may have waited for the locks of
	// another scheduled run, and each would otherwise hold its own for longer than the one before.
	roundTripNanos = 10 * state.NanosPerMillisecond
	// A query must be answered within one request timeout, which leaves no time for a second schedule.
	queryRoundTripNanos = 50 * state.NanosPerMillisecond
	// An attempt that arrives more than maxScheduleWaitNanos early is scheduled again.
	maxScheduleWaitNanos = 1000 * state.NanosPerMillisecond
)

// advanceRunClock applies the runs that are scheduled until unixNanos.
func (m *Machine) advanceRunClock(unixNanos int64) {
	for version.RunClock.AppliesAt(m.metadata.Version) && m.metadata.RunUnixNanos < unixNanos {
		nextUnixNanos, isScheduled := unixNanos, false
		for _, pending := range m.waiters.waiters {
			if deadline := pending.DeadlineUnixNanos; pending.isScheduled() && m.metadata.RunUnixNanos < deadline && deadline <= nextUnixNanos {
				nextUnixNanos, isScheduled = deadline, true
			}
		}
		if m.metadata.RunUnixNanos = nextUnixNanos; isScheduled {
			m.resumeWaiters()
		}
	}
}

// getWriteTime returns a bound of the times at which the rows in message were written.
func getWriteTime(message *corepb.ChannelMessage) int64 {
	if outcome := message.GetOutcome(); outcome.GetStatus() == corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED {
		return outcome.UnixNanos
	}
	return max(message.GetPrepare().GetUnixNanos(), message.GetReferenceUpdate().GetUnixNanos())
}

// CountDueMessages returns the length of the prefix of messages that a leader whose clock reads unixNanos may log.
func (m *Machine) CountDueMessages(messages [][]byte, unixNanos int64) int {
	if !version.RunClock.AppliesAt(m.metadata.Version) {
		return len(messages)
	}
	maxUnixNanos := max(unixNanos, m.metadata.LogUnixNanos) + maxMessageLeadNanos
	for index, encoded := range messages {
		if message := (&corepb.ChannelMessage{}); message.UnmarshalVTUnsafe(encoded) == nil && getWriteTime(message) > maxUnixNanos {
			return index
		}
	}
	return len(messages)
}

// runOnSchedule is runAttempt, except that no run with a past time is final. It may replace attempt.FirstRun.
func (r *handlerRunner) runOnSchedule(attempt *corepb.Attempt, c *call, seed *audit.Hash) *corepb.Outcome {
	runScheduled := func() *corepb.Outcome {
		copy(seed[:], attempt.FirstRun.Seed)
		outcome := r.runHandler(c, attempt.Fetched, attempt.FirstRun.UnixNanos, *seed)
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
		now <= outcome.UnixNanos && outcome.UnixNanos <= now+maxScheduleWaitNanos {
		return outcome
	}
	discoveryNanos, earlierFuel := max(now-(first.UnixNanos-first.LeadNanos), 0), r.scratch.workspace.consumedFuel
	restartNanos := int64(roundTripNanos)
	if c.isQuery() {
		restartNanos = queryRoundTripNanos
	}
	leadNanos := min(discoveryNanos+min(max(discoveryNanos/2, minScheduleMarginNanos), maxScheduleMarginNanos),
		max(int64(attempt.RestartCount+1)*restartNanos, 2*first.LeadNanos))
	attempt.FirstRun = &corepb.RunInputs{UnixNanos: now + leadNanos, Seed: bytes.Clone(first.Seed), LeadNanos: leadNanos}
	outcome = runScheduled()
	outcome.IsRescheduled = outcome.MissingRead != nil
	r.scratch.workspace.consumedFuel += earlierFuel
	return outcome
}

// isScheduledNow reports whether the run clock has stopped for attempt.
func (m *Machine) isScheduledNow(attempt *corepb.Attempt) bool {
	return attempt.FirstRun.GetLeadNanos() != 0 && attempt.FirstRun.UnixNanos == state.GetRunTime(m.metadata)
}

// isEarly reports whether outcome would commit attempt before its scheduled time.
func (m *Machine) isEarly(attempt *corepb.Attempt, outcome *corepb.Outcome) bool {
	return attempt.FirstRun.GetLeadNanos() != 0 && outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED &&
		outcome.UnixNanos > state.GetRunTime(m.metadata)
}

// awaitSchedule stores the attempt of the last run, which was early. It reports whether it has.
func (m *Machine) awaitSchedule(attempt *corepb.Attempt) bool {
	stored := newWaiter(&corepb.ChannelMessage{Body: &corepb.ChannelMessage_Prepare{Prepare: attempt}}, attempt, attempt.FirstRun.UnixNanos)
	stored.ScheduledEntities = m.scratch.workspace.listLocalEntities()
	if stored.DeadlineUnixNanos-state.GetRunTime(m.metadata) > maxScheduleWaitNanos || !m.waiters.storeWaiter(stored) {
		return false
	}
	if retention := attempt.LockRetention; retention != nil {
		m.holds.retainLocks(&corepb.Attempt{Route: attempt.Route, Number: retention.AttemptNumber, Priority: attempt.Priority},
			stored.ScheduledEntities)
	}
	return true
}

func (w waiter) isScheduled() bool { return w.Entity == "" }

// isAnyEntityScheduled reports whether locking entities would make a run that is older than priority miss its time.
func (t *waiterTable) isAnyEntityScheduled(entities []string, priority []byte) bool {
	return slices.ContainsFunc(t.waiters, func(pending waiter) bool {
		return bytes.Compare(pending.Priority, priority) < 0 &&
			slices.ContainsFunc(pending.ScheduledEntities, func(entity string) bool { return slices.Contains(entities, entity) })
	})
}
