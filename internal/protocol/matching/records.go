package matching

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/probe"
)

var stepRecordLostPayment = probe.NewStep("matching.record_lost_payment")

// A chunk of records ends at either bound, so that no number of lost payments exhausts the node's memory.
const maxChunkRecordCount, maxChunkBytes = 1 << 16, 64 << 20

// readRecords replaces p.records with those that isSelected accepts, and counts all open ones.
func (p *pass) readRecords(isSelected func(*wire.LostPayment) bool, done func(error)) {
	p.records, p.openRecordCount = map[string]*wire.LostPayment{}, 0
	p.scanRecords(p.gateway.Name, p.records, func(record *wire.LostPayment) bool {
		if isOpen(record) {
			p.openRecordCount++
		}
		return isSelected(record)
	}, done)
}

func (p *pass) readCandidateRecords(done func(error)) {
	p.readRecords(func(record *wire.LostPayment) bool { return p.comparison.candidates[record.Key] != nil }, done)
}

func (p *pass) scanRecords(gateway string, records map[string]*wire.LostPayment, isSelected func(*wire.LostPayment) bool, done func(error)) {
	p.scanOutbox(gateway, RecordPartition, wire.MatchingScanKind_MATCHING_SCAN_KIND_LOST_PAYMENTS, func(page *wire.MatchingPage) {
		for _, record := range page.LostPayments {
			if isSelected(record) {
				records[record.Key] = record
			}
		}
	}, done)
}

// runForRecordChunks runs action with p.records set to each chunk of the records that isSelected accepts, from *cursor on.
// It advances *cursor after each chunk but the last.
func (p *pass) runForRecordChunks(cursor *[]byte, isSelected func(*wire.LostPayment) bool, action step, done func(error)) {
	p.records = map[string]*wire.LostPayment{}
	var nextCursor []byte
	byteCount := 0
	scan := &clusterScan{
		queue: []outboxCursor{{p.gateway.Name, RecordPartition, &wire.MatchingScan{Kind: wire.MatchingScanKind_MATCHING_SCAN_KIND_LOST_PAYMENTS, Cursor: *cursor}}},
		visit: func(_ outboxCursor, page *wire.MatchingPage) {
			for _, record := range page.LostPayments {
				if isSelected(record) {
					p.records[record.Key], byteCount = record, byteCount+record.SizeVT()
				}
			}
			nextCursor = page.NextCursor
		},
		isSatisfied: func() bool { return len(p.records) >= maxChunkRecordCount || byteCount >= maxChunkBytes },
	}
	runSteps(func(err error) {
		if err != nil || len(nextCursor) == 0 {
			done(err)
			return
		}
		*cursor = nextCursor
		p.runForRecordChunks(cursor, isSelected, action, done)
	}, func(done func(error)) { p.runScan(scan, done) }, action)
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

// isPaymentOfHold is false for a decision, and for a payment that was closed before the loss.
func (p *pass) isPaymentOfHold(record *wire.LostPayment) bool {
	return !isDecision(record) && (isOpen(record) || record.ClosedUnixNanos >= p.getLossStart()-int64(clockSkewMargin))
}

// reopenRecords covers a loss that has kept a closed record, and lost the commit on another partition that had booked
// its payment. The period of a listing exceeds that of the lost history by more than clockSkewMargin at each end.
func (p *pass) reopenRecords(done func(error)) {
	sinceUnixNanos, untilUnixNanos := p.getLossStart()+int64(clockSkewMargin), getRequiredPeriod(p.holds).untilUnixNanos-int64(clockSkewMargin)
	var reopened []*wire.LostPayment
	for _, record := range p.listRecords(p.isPaymentOfHold) {
		if sinceUnixNanos < record.ClosedUnixNanos && record.ClosedUnixNanos < untilUnixNanos && p.comparison.candidates[record.Key] != nil {
			reopened = append(reopened, &wire.LostPayment{Key: record.Key, ClosedUnixNanos: record.ClosedUnixNanos})
		}
	}
	if len(reopened) == 0 {
		done(nil)
		return
	}
	p.comparison.marking = markingProgress{}
	runSteps(done, func(done func(error)) {
		p.commitRecordBatches(reopened, func(list *wire.LostPaymentList) *wire.MatchingStep {
			return &wire.MatchingStep{Step: &wire.MatchingStep_Reopen{Reopen: list}}
		}, done)
	}, p.readCandidateRecords)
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
	p.comparison.marking = markingProgress{}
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
		p.commitBatch(RecordPartition, createStep(&wire.LostPaymentList{Payments: batches[index]}), 0, done)
	}, done)
}

// commitBatch repeats a step that was refused for load, since a large loss has too many for a pass without any refusal.
func (p *pass) commitBatch(partition int, batch *wire.MatchingStep, retryCount int, done func(error)) {
	p.commitStep(partition, batch, func(err error) {
		if errors.Is(err, ErrBusy) && retryCount < maxRequestRetryCount {
			p.Loop.PostAfter(tickPeriod, func() { p.commitBatch(partition, batch, retryCount+1, done) })
		} else {
			done(err)
		}
	}, func(*wire.Response) { done(nil) })
}

func (p *pass) requireAllClosed(done func(error)) {
	p.readRecords(func(*wire.LostPayment) bool { return false }, func(err error) {
		if err == nil && p.openRecordCount > 0 {
			err = fmt.Errorf("%d lost payments are open; see 'quorate effects lost'", p.openRecordCount)
		}
		done(err)
	})
}
