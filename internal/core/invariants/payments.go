package invariants

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/outbox"
	"github.com/nivara-health/quorate/internal/core/state"
)

// checkPayments requires that the counts and the index by due time equal the tracked payments of stored.
func (c *checker) checkPayments(stored *wire.OutboxState) {
	makePrefix := func(prefix byte) []byte { return append(append([]byte{prefix}, stored.Gateway...), 0) }
	isIndexed := map[string]bool{}
	c.scanPrefix(makePrefix(state.DuePaymentPrefix), func(key, _ []byte) { isIndexed[string(key)] = true })
	counts := &wire.PaymentCounts{}
	c.scanPrefix(makePrefix(state.PaymentPrefix), func(key, value []byte) {
		payment := &wire.TrackedPayment{}
		c.store.DecodeRecord(key, value, payment)
		for _, count := range outbox.SelectCounts(counts, payment) {
			*count++
		}
		if payment.DueUnixNanos != 0 {
			dueKey := string(outbox.MakeDueKey(payment))
			c.require(isIndexed[dueKey], "payment %s is missing from the index by due time", payment.Intent.Key)
			delete(isIndexed, dueKey)
		}
	})
	c.requireEqual("the count of index keys without a payment", uint64(len(isIndexed)), 0)
	c.requireEqual("tracked_count", stored.Payments.GetTrackedCount(), counts.TrackedCount)
	c.requireEqual("accepted_count", stored.Payments.GetAcceptedCount(), counts.AcceptedCount)
	c.requireEqual("returnable_count", stored.Payments.GetReturnableCount(), counts.ReturnableCount)
	c.requireEqual("unconfirmed_count", stored.Payments.GetUnconfirmedCount(), counts.UnconfirmedCount)
}
