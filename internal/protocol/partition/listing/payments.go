package listing

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/outbox"
)

// listPayments returns up to limit tracked payments of one gateway, in order of key and without payloads.
func listPayments(machine *core.Machine, selection *wire.ListEffectsRequest, limit int) (payments []*wire.TrackedPayment) {
	byteCount := 0
	machine.GetPayments().ScanPayments(selection.Gateway, selection.GetFirstPaymentKey(), func(payment *wire.TrackedPayment) bool {
		byteCount += payment.SizeVT()
		payment.Intent, payments = outbox.CopyIdentity(payment.Intent), append(payments, payment)
		return len(payments) < limit && byteCount < maxListedEffectBytes
	})
	return payments
}
