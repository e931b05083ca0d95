package matching

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/probe"
)

var stepRecordLostPayment = probe.NewStep("matching.record_lost_payment")

func (p *pass) readRecords(done func(error)) {
	p.records = map[string]*wire.LostPayment{}
	p.scanRecords(p.gateway.Name, p.records, done)
}

func (p *pass) scanRecords(gateway string, records map[string]*wire.LostPayment, done func(error)) {
	p.scanOutbox(gateway, RecordPartition, wire.MatchingScanKind_MATCHING_SCAN_KIND_LOST_PAYMENTS, func(page *wire.MatchingPage) {
		for _, record := range page.LostPayments {
			records[record.Key] = record
		}
	}, done)
}

func isOpen(record *wire.LostPayment) bool {
	return record.State == wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN
}

// listRecords returns the records that isSelected accepts, in order of key.
func (p *pass) listRecords(isSelected func(*wire.LostPayment) bool) (selected []*wire.LostPayment) {
	for _, key := range slices.Sorted(maps.Keys(p.records)) {
		if isSelected(p.records[key]) {
			selected = append(selected, p.records[key])
		}
	}
	return selected
}

func (p *pass) listOpenRecords() []*wire.LostPayment { return p.listRecords(isOpen) }

// listPaymentsOfHold omits the decisions, and the payments that were closed before the loss.
func (p *pass) listPaymentsOfHold() []*wire.LostPayment {
	sinceUnixNanos := p.getLossStart() - int64(clockSkewMargin)
	return p.listRecords(func(record *wire.LostPayment) bool {
		return !isDecision(record) && (isOpen(record) || record.ClosedUnixNanos >= sinceUnixNanos)
	})
}

// reopenRecords covers a loss that has kept a closed record, and lost the commit on another partition that had booked
// its payment. The period of a listing exceeds that of the lost history by more than clockSkewMargin at each end.
func (p *pass) reopenRecords(done func(error)) {
	sinceUnixNanos, untilUnixNanos := p.getLossStart()+int64(clockSkewMargin), getRequiredPeriod(p.holds).untilUnixNanos-int64(clockSkewMargin)
	var reopened []*wire.LostPayment
	for _, record := range p.listPaymentsOfHold() {
		if sinceUnixNanos < record.ClosedUnixNanos && record.ClosedUnixNanos < untilUnixNanos && p.comparison.candidates[record.Key] != nil {
			reopened = append(reopened, &wire.LostPayment{Key: record.Key, ClosedUnixNanos: record.ClosedUnixNanos})
		}
	}
	runSteps(done, func(done func(error)) {
		p.commitRecordBatches(reopened, func(list *wire.LostPaymentList) *wire.MatchingStep {
			return &wire.MatchingStep{Step: &wire.MatchingStep_Reopen{Reopen: list}}
		}, done)
	}, p.readRecords)
}

func (p *pass) recordPayments(done func(error)) {
	var added []*wire.LostPayment
	for _, key := range slices.Sorted(maps.Keys(p.comparison.candidates)) {
		payment, record := p.comparison.candidates[key], p.records[key]
		// The greater kind stays, since another node's listing may lack a repeat.
		if record == nil && payment.isLost() || record != nil && isOpen(record) && record.Kind < payment.getKind() {
			stepRecordLostPayment.Record()
			p.records[key] = &wire.LostPayment{Key: key, Body: payment.body, HasOtherBody: payment.hasOtherBody, Kind: payment.getKind()}
			added = append(added, p.records[key].CloneVT())
		}
	}
	if len(added) == 0 {
		done(nil)
		return
	}
	runSteps(done, func(done func(error)) { p.spreadManualHold(true, done) }, func(done func(error)) { p.writeRecords(added, done) })
}

func (p *pass) writeRecords(records []*wire.LostPayment, done func(error)) {
	p.commitRecordBatches(records, func(list *wire.LostPaymentList) *wire.MatchingStep {
		return &wire.MatchingStep{Step: &wire.MatchingStep_Record{Record: list}}
	}, done)
}

func (p *pass) commitRecordBatches(records []*wire.LostPayment, createStep func(*wire.LostPaymentList) *wire.MatchingStep, done func(error)) {
	batches := splitBatches(records)
	p.runForEach(len(batches), func(index int, done func(error)) {
		p.commitStep(RecordPartition, createStep(&wire.LostPaymentList{Payments: batches[index]}), done, func(*wire.Response) { done(nil) })
	}, done)
}

func (p *pass) requireAllClosed(done func(error)) {
	if openCount := len(p.listOpenRecords()); openCount > 0 {
		done(fmt.Errorf("%d lost payments are open; see 'quorate effects lost'", openCount))
		return
	}
	done(nil)
}
