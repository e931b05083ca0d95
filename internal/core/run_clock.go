package core

// From protocol 3, no run has a time before that of a write that it reads. Runs take their time from the partition's run
// clock, which follows the log time, and also the times in messages, whose senders' clocks may be ahead.
// So that a wrong clock does not spread, a leader logs no message whose time is far ahead of its own. The sender repeats it.
//
// The reads that an attempt brings may suit only the time with which they were discovered, which has then passed. The decider
// therefore schedules the run: it picks a time ahead, the request discovers its reads again for that time, and
// the run waits until the run clock passes it. The clock stops there for the run, which thus has its place in the order of times.

import (
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// maxMessageLeadNanos is the difference between two clocks that agree with a third.
	maxMessageLeadNanos = 2 * MaxClockSkewNanos
)

// advanceRunClock applies the runs that are scheduled until UnixNanos.
func (co *coordinator) advanceRunClock(unixNanos int64) {
	for version.RunClock.AppliesAt(co.metadata.Version) && co.metadata.RunUnixNanos < unixNanos {
		nextUnixNanos, isScheduled := co.waiters.FindNextSchedule(co.metadata.RunUnixNanos, unixNanos)
		if co.metadata.RunUnixNanos = nextUnixNanos; isScheduled {
			co.resumeWaiters()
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

// CountDueMessages returns the length of the prefix of messages that a leader whose clock reads UnixNanos may log.
func (m *Machine) CountDueMessages(messages [][]byte, unixNanos int64) int {
	if !version.RunClock.AppliesAt(m.metadata.Version) {
		return len(messages)
	}
	maxUnixNanos := max(unixNanos, m.metadata.LogUnixNanos) + maxMessageLeadNanos
	for index, encoded := range messages {
		if message, err := m.scratch.messageDecoder.DecodeMessage(encoded); err == nil && getWriteTime(message) > maxUnixNanos {
			return index
		}
	}
	return len(messages)
}

// isScheduledNow reports whether the run clock has stopped for attempt.
func (co *coordinator) isScheduledNow(attempt *corepb.Attempt) bool {
	return attempt.FirstRun.GetLeadNanos() != 0 && attempt.FirstRun.UnixNanos == state.GetRunTime(co.metadata)
}

// isEarly reports whether outcome would commit attempt before its scheduled time.
func (co *coordinator) isEarly(attempt *corepb.Attempt, outcome *corepb.Outcome) bool {
	return attempt.FirstRun.GetLeadNanos() != 0 && outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED &&
		outcome.UnixNanos > state.GetRunTime(co.metadata)
}

// awaitSchedule stores the attempt of the last run, which was early. It reports whether it has.
func (co *coordinator) awaitSchedule(attempt *corepb.Attempt) bool {
	stored := holds.NewWaiter(&corepb.ChannelMessage{Body: &corepb.ChannelMessage_Prepare{Prepare: attempt}}, attempt, attempt.FirstRun.UnixNanos)
	stored.ScheduledEntities = co.runner.ListLocalEntities()
	if stored.DeadlineUnixNanos-state.GetRunTime(co.metadata) > runner.MaxScheduleWaitNanos || !co.waiters.StoreWaiter(stored) {
		return false
	}
	if retention := attempt.LockRetention; retention != nil {
		co.holds.RetainLocks(&corepb.Attempt{Route: attempt.Route, Number: retention.AttemptNumber, Priority: attempt.Priority},
			stored.ScheduledEntities)
	}
	return true
}
