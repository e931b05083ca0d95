package matching

// A record is closed on RecordPartition, after a commit on another partition: the lost-payment handler's, a
// resubmission, or an operator's own booking. A later loss can keep the record and lose that commit. The record is
// then opened again, so that it is closed anew, with a later cutoff for the intents that are declined.

import (
	"maps"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func (p *pass) reopenRecords(done func(error)) {
	var reopened []*wire.LostPayment
	for _, key := range slices.Sorted(maps.Keys(p.comparison.candidates)) {
		if record := p.records[key]; p.wasClosedInLostHistory(record) {
			reopened = append(reopened, &wire.LostPayment{Key: key, ClosedUnixNanos: record.ClosedUnixNanos})
		}
	}
	if len(reopened) == 0 {
		done(nil)
		return
	}
	batches := splitBatches(reopened)
	reopenAll := func(done func(error)) {
		p.runForEach(len(batches), func(index int, done func(error)) {
			step := &wire.MatchingStep{Step: &wire.MatchingStep_Reopen{Reopen: &wire.LostPaymentList{Payments: batches[index]}}}
			p.commitStep(RecordPartition, step, done, func(*wire.Response) { done(nil) })
		}, done)
	}
	runSteps(done, reopenAll, p.readRecords)
}

// wasClosedInLostHistory reports whether record was closed after the kept history of a partition
// ended, and before its cold start. A listing follows both of those times by more than clockSkewMargin.
func (p *pass) wasClosedInLostHistory(record *wire.LostPayment) bool {
	return record.GetState() != wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN &&
		slices.ContainsFunc(p.holds, func(hold *wire.PaymentHold) bool {
			return hold != nil && hold.SinceUnixNanos+int64(clockSkewMargin) < record.ClosedUnixNanos &&
				record.ClosedUnixNanos < hold.StatementUntilUnixNanos-int64(clockSkewMargin)
		})
}
