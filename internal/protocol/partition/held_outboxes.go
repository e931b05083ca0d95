package partition

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
)

// omitHeld hides every outbox from the executor while one is held, since the lost history may have moved
// an effect between gateways, and until the release is stable. A later term has nothing stable before it.
func (l *leader) omitHeld(outboxes []*wire.OutboxState) []*wire.OutboxState {
	if l.paymentHolds.IsHoldingPayments() || l.getStableIndex() < l.holdReleaseIndex {
		return nil
	}
	return outboxes
}

// updatePaymentHolds replaces the executor if the holds change, so that none keeps a held intent in memory.
func (l *leader) updatePaymentHolds(holds []*wire.PaymentHold) {
	if !l.paymentHolds.Replace(holds) || l.executor == nil {
		return
	}
	if len(holds) == 0 {
		l.holdReleaseIndex = l.released.Position.Index
		l.waitUntilStable(l.released.Position.Index, func(bool) {}) // It archives the entry at once.
	}
	l.stopExecutor()
	l.executor = l.config.NewExecutor(l.loop, l)
}
