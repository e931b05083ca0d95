package effects

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

// ListDuePayments implements executor.Outbox. It may read entries that are not released, since a look-up changes nothing
// at the gateway, and its report follows them in the log.
func (d *Driver) ListDuePayments(gateway string, cursor []byte, unixNanos int64, maxCount int) (dueKeys []string, nextCursor []byte) {
	return d.GetMachine().GetPayments().ListDueKeys(gateway, cursor, unixNanos, maxCount)
}

// SweepDuePayments implements executor.Outbox.
func (d *Driver) SweepDuePayments(gateway string, headCursor, cursor []byte, maxCount int) (dueKeys []string, nextCursor []byte) {
	return d.GetMachine().GetPayments().SweepDueKeys(gateway, headCursor, cursor, maxCount)
}

// FindDuePayment implements executor.Outbox.
func (d *Driver) FindDuePayment(gateway, dueKey string) *wire.TrackedPayment {
	return d.GetMachine().GetPayments().FindDuePayment(gateway, dueKey)
}

// ScanPayments implements executor.Outbox.
func (d *Driver) ScanPayments(gateway, firstKey string, visit func(*wire.TrackedPayment) bool) {
	d.GetMachine().GetPayments().ScanPayments(gateway, firstKey, visit)
}

// HasPaymentEvent implements executor.Outbox. The events of a lost payment with the key say nothing about its resend.
func (d *Driver) HasPaymentEvent(gateway, key string) bool {
	payment := d.GetMachine().GetPayments().FindPayment(gateway, key)
	return d.GetMachine().Err() != nil ||
		payment.GetAnnouncedOutcome() != wire.EffectOutcome_EFFECT_OUTCOME_UNSPECIFIED && !payment.GetIntent().GetIsLost()
}

// ProposePaymentReport implements executor.Outbox.
func (d *Driver) ProposePaymentReport(report *wire.PaymentReport) {
	d.ProposeDeferred(&corepb.Item{Operation: &corepb.Item_PaymentReport{PaymentReport: report}})
}
