package effects

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
)

// omitHeld hides every outbox from the executor while one is held, since the lost history may have moved
// an effect between gateways, and until the release is stable. A later term has nothing stable before it.
func (d *Driver) omitHeld(outboxes []*wire.OutboxState) []*wire.OutboxState {
	if d.Holds.IsHoldingPayments() || d.GetStableIndex() < d.holdReleaseIndex {
		return nil
	}
	return outboxes
}

// updatePaymentHolds replaces the executor if the holds change, so that none keeps a held intent in memory.
func (d *Driver) updatePaymentHolds(holds []*wire.PaymentHold) {
	if !d.Holds.Replace(holds) || d.executor == nil {
		return
	}
	if len(holds) == 0 {
		d.holdReleaseIndex = d.Released.Position.Index
		d.WaitUntilStable(d.Released.Position.Index, func(bool) {}) // It archives the entry at once.
	}
	d.StopExecutor()
	d.executor = d.NewExecutor(d.Loop, d)
}

// StopExecutor ends the calls of this term for good.
func (d *Driver) StopExecutor() {
	if d.executor != nil {
		d.executor.Stop()
		d.executor = nil
	}
}
