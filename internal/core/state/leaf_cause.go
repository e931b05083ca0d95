package state

// A resubmitted command repeats lost history through every callback, send and timer that follows from it, on any
// partition and for any gateway. From protocol 3, each of them therefore carries the periods in which its causes were due
// or ran, and the outbox that finally gets an intent compares those with its own ended reconciliations.
//
// Old periods are dropped, or a recurring timer would stay under reconciliation for good. The keys that lost
// history has paid stay under it regardless, and the intents of such a long chain are still looked up (package losthistory).

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// A cause is kept for at least maxCausePeriodCount further steps, and at least 24 hours.
	maxCausePeriodCount = 5
	// Steps that begin within causePeriodNanos share a period.
	causePeriodNanos = 6 * 3_600_000 * NanosPerMillisecond
)

// LeafCause says what has led to a leaf.
type LeafCause struct {
	// DueUnixNanos is the time since which the leaf's own work has been due.
	DueUnixNanos int64
	Inherited    []*wire.CausePeriod
	IsFromClient bool
	// Caller is what the leaf's sends and intents inherit. It is valid until they are stored.
	Caller wire.Caller
	// Trace is inherited too, except by timers. It may be nil.
	Trace *wire.TraceContext
}

// ListPeriods returns the periods that the leaf's sends and intents carry. Its own work ends at nowUnixNanos.
func (c *LeafCause) ListPeriods(nowUnixNanos int64) []*wire.CausePeriod {
	periods := make([]*wire.CausePeriod, 0, len(c.Inherited)+1)
	for _, period := range c.Inherited {
		periods = append(periods, period.CloneVT())
	}
	if len(periods) == 0 || c.DueUnixNanos-periods[len(periods)-1].StartUnixNanos >= causePeriodNanos {
		periods = append(periods, &wire.CausePeriod{StartUnixNanos: c.DueUnixNanos})
	}
	last := periods[len(periods)-1]
	last.DurationNanos = max(last.DurationNanos, nowUnixNanos-last.StartUnixNanos)
	return periods[max(len(periods)-maxCausePeriodCount, 0):]
}

// MayOmitCauses reports whether ListPeriods may have dropped a period that precedes periods.
func MayOmitCauses(periods []*wire.CausePeriod) bool { return len(periods) >= maxCausePeriodCount }
