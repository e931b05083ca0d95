package health

import "time"

const (
	// ProcessProbePeriod is the period of the timer with which a node observes its whole process.
	ProcessProbePeriod = 25 * time.Millisecond
	// DistrustPeriod is how long stalls count against a process after they have ended.
	DistrustPeriod = 5 * time.Second
	// One stall counts for at most maxCountedStall, so that only repeated ones reach maxExcessStallTime.
	maxCountedStall    = TickPeriod
	maxExcessStallTime = 120 * time.Millisecond
	// Stalls may take 1/stallShareDivisor of the time without adding to excessStallTime.
	stallShareDivisor = 3
	// stallFreePeriod is how long a process must have had no stall to take over from a stalling one.
	stallFreePeriod = LeaseTicks * TickPeriod
	// A process that begins stalling again within recurrencePeriod takes over from none for as long, since its own next stall is due.
	recurrencePeriod = 3 * time.Minute
	// From saturatedShare of the processors in use, the load explains late timers. Leadership would take that load along.
	saturatedShare = 0.9
)

// StallDetector observes an event that is due once in each period: a node's timer, a replica's tick
// or a leader's heartbeat. A delay beyond the tolerance is a stall. Its times are monotonic.
type StallDetector struct {
	period, tolerance time.Duration
	lastEventTime     time.Duration
	lastStallTime     time.Duration
	// excessStallTime is a leaky bucket of the stalls' durations.
	excessStallTime time.Duration
	stallingUntil   time.Duration
	// recurringUntil is recurrencePeriod after the last time that stalling began again.
	recurringUntil time.Duration
	// isSelfSaturated is true while the process itself uses its processors fully.
	isSelfSaturated bool
	// saturatedUntil is DistrustPeriod after the last time that any processes did.
	saturatedUntil time.Duration
}

// NewProcessDetector returns a detector for a timer of ProcessProbePeriod that starts at now.
func NewProcessDetector(now time.Duration) StallDetector {
	return StallDetector{period: ProcessProbePeriod, tolerance: ProcessProbePeriod, lastEventTime: now}
}

// ObserveEvent returns how long after its period the event has occurred; that is negative for an early one.
func (d *StallDetector) ObserveEvent(now time.Duration) (delay time.Duration) {
	delay, d.lastEventTime = now-d.lastEventTime-d.period, now
	countedDelay := min(delay, maxCountedStall)
	if delay > d.tolerance {
		d.excessStallTime, d.lastStallTime = d.excessStallTime+countedDelay, now
	}
	d.excessStallTime = max(d.excessStallTime-(d.period+countedDelay)/stallShareDivisor, 0)
	if d.isSelfSaturated {
		d.excessStallTime = 0
	} else if d.excessStallTime > maxExcessStallTime {
		if d.stallingUntil != 0 && !d.IsStalling(now) && now < d.stallingUntil+recurrencePeriod {
			d.recurringUntil = now + recurrencePeriod
		}
		d.excessStallTime, d.stallingUntil = maxExcessStallTime, now+DistrustPeriod
	}
	return delay
}

// ObserveLoad takes the shares of the node's processors that all processes, and this one, have used since its last call.
// A process does not count as stalling by its own load, and one without spare processors takes over from none.
func (d *StallDetector) ObserveLoad(now time.Duration, busyShare, processShare float64) {
	if d.isSelfSaturated = processShare >= saturatedShare; d.isSelfSaturated {
		d.stallingUntil = min(d.stallingUntil, now)
	}
	if busyShare >= saturatedShare {
		d.saturatedUntil = now + DistrustPeriod
	}
}

// IsStalling reports whether repeated stalls took too large a share of the time, within DistrustPeriod.
func (d *StallDetector) IsStalling(now time.Duration) bool { return now < d.stallingUntil }

// IsStallFree begins after IsStalling has ended, so that stalls which all nodes shared move no leader when they end.
func (d *StallDetector) IsStallFree(now time.Duration) bool {
	return now >= max(d.lastStallTime, d.stallingUntil, d.recurringUntil, d.saturatedUntil)+stallFreePeriod
}

// isPunctual reports whether there was no stall at all within DistrustPeriod. The start counts as one.
func (d *StallDetector) isPunctual(now time.Duration) bool {
	return now-d.lastStallTime >= DistrustPeriod
}
