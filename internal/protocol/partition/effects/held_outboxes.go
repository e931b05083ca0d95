package effects

import (
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// IsHeld implements executor.Outbox. One hold stops every gateway, since the lost history may have moved an
// effect between gateways, and it lasts until its release is stable. A later term has nothing stable before it.
func (d *Driver) IsHeld() bool {
	return d.Holds.IsHoldingPayments() || d.GetStableIndex() < d.holdReleaseIndex
}

// GetTakeoverTime implements executor.Outbox.
func (d *Driver) GetTakeoverTime() time.Duration { return d.takeoverTime }

// updatePaymentHolds replaces the executor if the holds change, so that none keeps a held intent in memory.
func (d *Driver) updatePaymentHolds(holds []*wire.PaymentHold) {
	wasHeld := d.Holds.IsHoldingPayments()
	if !d.Holds.Replace(holds) || d.executor == nil {
		return
	}
	if !wasHeld {
		d.takeoverTime = d.Loop.GetElapsed()
	}
	if len(holds) == 0 {
		d.holdReleaseIndex = d.Released.Position.Index
		d.WaitUntilStable(d.Released.Position.Index, func(bool) {}) // It archives the entry at once.
		d.Frontier.SuspendDeferral()                                // The new executor logs its settings, and sends once those are stable too.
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
