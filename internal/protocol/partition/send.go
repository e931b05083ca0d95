package partition

import (
	"time"

	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

// proposeDueSends proposes an entry, at whose end the machine delivers the due
// sends and timers, and ends expired waits. A busy partition needs none, because every entry does that.
func (l *leader) proposeDueSends() {
	if l.isStopped() || l.outcomes.CountProposals() > 0 || l.status.HandingOver {
		return
	}
	dueUnixNanos, isQueued := l.machine.GetNextDueTime()
	if runs := &l.machine.GetJobs().Runs; len(runs.ListRuns()) > 0 {
		if jobUnixNanos := runs.GetNextDueTime(l.mayVisitRows()); !isQueued || jobUnixNanos < dueUnixNanos {
			dueUnixNanos, isQueued = jobUnixNanos, true
		}
	}
	if !isQueued || l.readiness.GetUnavailableReason() != "" {
		return
	}
	unixNanos, _ := l.config.ReadTrustedClock()
	if remaining := time.Duration(dueUnixNanos - unixNanos); remaining <= 0 {
		l.proposeEntry()
	} else if remaining <= view.IdleTickInterval {
		l.busyTick.ArmAtMultiple(view.BusyTickInterval)
	}
}

// mayVisitRows is false during a payment hold. A restore may have lost visits that have paid, and their
// repetitions must see what the lost-payment handlers book.
func (l *leader) mayVisitRows() bool {
	return len(l.machine.GetJobs().Runs.ListRuns()) > 0 && len(l.paymentHolds.ListPaymentHolds()) == 0
}
