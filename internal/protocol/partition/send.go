package partition

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/access"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

// proposeDueSends proposes an entry, at whose end the machine delivers the due
// sends and timers, and ends expired waits. A busy partition needs none, because every entry does that.
func (l *leader) proposeDueSends() {
	l.proposeCallerHolds()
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

// proposeCallerHolds logs the revocations in the node's catalog that the partition lacks. So they also reach one that was
// down, or that has lost them with its history.
func (l *leader) proposeCallerHolds() {
	if l.config.GetCatalog == nil || l.isStopped() {
		return
	}
	current := l.config.GetCatalog()
	if current == l.comparedCatalog || !l.view.HasRule(version.CallerHolds) || l.readiness.GetUnavailableReason() != "" {
		return
	}
	l.comparedCatalog = current
	for _, credential := range current.GetCredentials() {
		if unixNanos := credential.RevocationUnixNanos; unixNanos != 0 && !l.machine.GetSends().Callers.HasRevocation(access.GetCallerKey(credential), unixNanos) {
			l.addInternalItem(&corepb.Item{Operation: &corepb.Item_EffectOperation{EffectOperation: &wire.EffectOperation{
				Action: wire.EffectAction_EFFECT_ACTION_HOLD_CALLER, Key: access.GetCallerKey(credential), RevocationUnixNanos: unixNanos,
			}}})
		}
	}
}

// mayVisitRows is false during a payment hold, and while a cold start may yet begin one. A restore may have lost visits that have paid, and their
// repetitions must see what the lost-payment handlers book.
func (l *leader) mayVisitRows() bool {
	return len(l.machine.GetJobs().Runs.ListRuns()) > 0 && len(l.paymentHolds.ListPaymentHolds()) == 0 && l.readiness.GetUnreadableReason() == ""
}
