package outbox

// A tracked payment has one row under its idempotency key and, unless the executor or an operator has its intent, one in
// an index by due time. The leader reads only the head of that index, so a waiting payment costs no memory and no work. Keeping it in the
// outbox instead would make it backlog, and keep the segment files of all later intents (journal/later-payments.md).
//
// The index begins with the count of epochs. So a restore or a cold start, which may have lost an event, makes every
// payment due without a write.

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// duePositionBytes is the size of the epoch count and the due time in a key of the index.
const duePositionBytes = 4 + 8

// Payments stores the tracked payments. Its counts are in the outboxes.
type Payments struct {
	outboxes *Table
	lineage  *lineage.Lineage
}

// NewPayments returns the Payments of the store of outboxes.
func NewPayments(outboxes *Table, epochs *lineage.Lineage) Payments {
	return Payments{outboxes, epochs}
}

func makePaymentKey(prefix byte, gateway, suffix string) []byte {
	return slices.Concat([]byte{prefix}, []byte(gateway), []byte{0}, []byte(suffix))
}

func makeDueBound(gateway string, epochCount uint32, dueUnixNanos int64) []byte {
	key := binary.BigEndian.AppendUint32(makePaymentKey(state.DuePaymentPrefix, gateway, ""), epochCount)
	return binary.BigEndian.AppendUint64(key, uint64(dueUnixNanos))
}

// MakeDueKey returns the key in the index of a payment that has a due time.
func MakeDueKey(payment *wire.TrackedPayment) []byte {
	return append(makeDueBound(payment.Intent.Gateway, payment.EpochCount, payment.DueUnixNanos), payment.Intent.Key...)
}

func (p *Payments) getEpochCount() uint32 { return uint32(len(p.lineage.ListEpochs())) }

// FindPayment returns nil unless gateway has a tracked payment with key. Check Err afterwards.
func (p *Payments) FindPayment(gateway, key string) *wire.TrackedPayment {
	payment := &wire.TrackedPayment{}
	if p.outboxes.FindOutbox(gateway).GetPayments().GetTrackedCount() == 0 ||
		!p.outboxes.Store.ReadRecord(makePaymentKey(state.PaymentPrefix, gateway, key), payment) || payment.Intent == nil {
		return nil
	}
	return payment
}

// IsKeyTracked reports whether any gateway has a tracked payment whose idempotency key encodes keyHash.
func (p *Payments) IsKeyTracked(keyHash []byte) bool {
	return slices.ContainsFunc(p.outboxes.States, func(outbox *wire.OutboxState) bool {
		return outbox.Payments != nil && p.FindPayment(outbox.Gateway, audit.EffectKeyEncoding.EncodeToString(keyHash)) != nil
	})
}

// AddPayment takes a tracked intent that has just been emitted, so that an event can precede the gateway's answer.
// A lost payment with the same key keeps its row.
func (p *Payments) AddPayment(intent *wire.Intent) {
	if p.outboxes.FindOutbox(intent.Gateway).GetMatching() != nil && p.FindPayment(intent.Gateway, intent.Key) != nil {
		return
	}
	p.InsertPayment(&wire.TrackedPayment{Intent: CopyIdentity(intent), ChangedUnixNanos: intent.CreatedUnixNanos})
}

// CopyIdentity returns the fields of intent that a payment has before its first outcome, and in a listing. They alias intent.
func CopyIdentity(intent *wire.Intent) *wire.Intent {
	return &wire.Intent{
		Gateway: intent.Gateway, Key: intent.Key, Effect: intent.Effect, Entity: intent.Entity,
		CreatedUnixNanos: intent.CreatedUnixNanos, LeafIndex: intent.LeafIndex, AwaitedUnixSeconds: intent.AwaitedUnixSeconds,
		AwaitedRowKeys: intent.AwaitedRowKeys,
	}
}

// InsertPayment stores and counts payment. Its due time, if it has one, then belongs to the present epoch.
func (p *Payments) InsertPayment(payment *wire.TrackedPayment) {
	store := p.outboxes.Store
	if payment.EpochCount = p.getEpochCount(); payment.DueUnixNanos != 0 {
		store.Set(MakeDueKey(payment), []byte{state.RowFormat})
	}
	key := makePaymentKey(state.PaymentPrefix, payment.Intent.Gateway, payment.Intent.Key)
	store.WriteRecord(key, payment)
	p.outboxes.countAwaitedRows(key, payment.Intent, addAwaitedTime)
	for _, count := range p.listCounts(payment) {
		*count++
	}
}

// RemovePayment reverses InsertPayment. It precedes any change of payment.
func (p *Payments) RemovePayment(payment *wire.TrackedPayment) {
	store := p.outboxes.Store
	if payment.DueUnixNanos != 0 {
		store.Delete(MakeDueKey(payment))
	}
	key := makePaymentKey(state.PaymentPrefix, payment.Intent.Gateway, payment.Intent.Key)
	store.Delete(key)
	p.outboxes.countAwaitedRows(key, payment.Intent, removeAwaitedTime)
	for _, count := range p.listCounts(payment) {
		*count--
	}
}

// listCounts returns the counters that include payment.
func (p *Payments) listCounts(payment *wire.TrackedPayment) []*uint64 {
	outbox := p.outboxes.ChangeOutbox(payment.Intent.Gateway)
	if outbox.Payments == nil {
		outbox.Payments = &wire.PaymentCounts{}
	}
	return SelectCounts(outbox.Payments, payment)
}

// SelectCounts returns the counters in counts that include payment.
func SelectCounts(counts *wire.PaymentCounts, payment *wire.TrackedPayment) []*uint64 {
	selected := []*uint64{&counts.TrackedCount}
	switch payment.Outcome {
	case wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED:
		selected = append(selected, &counts.AcceptedCount)
	case wire.EffectOutcome_EFFECT_OUTCOME_APPLIED:
		selected = append(selected, &counts.ReturnableCount)
	}
	if payment.UnconfirmedUnixNanos != 0 {
		selected = append(selected, &counts.UnconfirmedCount)
	}
	return selected
}

// ScanPayments visits the payments of gateway from firstKey on, until visit returns false. Check Err afterwards.
func (p *Payments) ScanPayments(gateway, firstKey string, visit func(*wire.TrackedPayment) bool) {
	store, end := p.outboxes.Store, kv.GetPrefixEnd(makePaymentKey(state.PaymentPrefix, gateway, ""))
	store.Scan(makePaymentKey(state.PaymentPrefix, gateway, firstKey), end, func(key, value []byte) bool {
		payment := &wire.TrackedPayment{}
		store.DecodeRecord(key, value, payment)
		return store.Err() == nil && visit(payment)
	})
}

// ListDueKeys returns up to maxCount keys of the index, from cursor on, that are due at unixNanos. Those of earlier epochs get half
// of that, so that an event does not wait for the look-up of every payment. The next cursor, which is
// nil at first, precedes every key that the index has or will get. It spares a scan the keys that were deleted.
func (p *Payments) ListDueKeys(gateway string, cursor []byte, unixNanos int64, maxCount int) (dueKeys []string, nextCursor []byte) {
	epochStart := makeDueBound(gateway, p.getEpochCount(), 0)
	if cursor == nil {
		cursor = slices.Concat(makeDueBound(gateway, 0, 0), epochStart)
	}
	// scanDueKeys extends dueKeys to at most keyCount. It lowers nextStart, a result of makeDueBound, to its first key.
	scanDueKeys := func(start, end, nextStart []byte, keyCount int) []byte {
		p.outboxes.Store.Scan(start, end, func(key, _ []byte) bool {
			if bytes.Compare(key, nextStart) < 0 {
				nextStart = bytes.Clone(key[:len(epochStart)])
			}
			dueKeys = append(dueKeys, string(key))
			return len(dueKeys) < keyCount
		})
		return nextStart
	}
	earlierStart, currentStart := cursor[:len(epochStart)], cursor[len(epochStart):]
	if bytes.Compare(earlierStart, epochStart) < 0 {
		earlierStart = scanDueKeys(earlierStart, epochStart, epochStart, maxCount/2)
	}
	// An event is due at its log time, which may be ahead of the leader's clock.
	if logUnixNanos := p.outboxes.metadata.LogUnixNanos; len(dueKeys) < maxCount {
		end := makeDueBound(gateway, p.getEpochCount(), max(unixNanos, logUnixNanos)+1)
		currentStart = scanDueKeys(currentStart, end, makeDueBound(gateway, p.getEpochCount(), logUnixNanos), maxCount)
	}
	return dueKeys, slices.Concat(earlierStart, currentStart)
}

// SweepDueKeys returns up to maxCount keys of the present epoch that are due at the log time, as that of an event is. It
// begins at cursor, which is nil or the last nextCursor, unless headCursor, a result of ListDueKeys, is later.
func (p *Payments) SweepDueKeys(gateway string, headCursor, cursor []byte, maxCount int) (dueKeys []string, nextCursor []byte) {
	start, logUnixNanos := headCursor[len(headCursor)/2:], p.outboxes.metadata.LogUnixNanos
	if bytes.Compare(cursor, start) > 0 {
		start = cursor
	}
	nextCursor = makeDueBound(gateway, p.getEpochCount(), logUnixNanos)
	p.outboxes.Store.Scan(start, makeDueBound(gateway, p.getEpochCount(), logUnixNanos+1), func(key, _ []byte) bool {
		if len(dueKeys) == maxCount {
			nextCursor = bytes.Clone(key)
			return false
		}
		dueKeys = append(dueKeys, string(key))
		return true
	})
	return dueKeys, nextCursor
}

// FindDuePayment takes a result of ListDueKeys. It returns nil only after a fault of the host.
func (p *Payments) FindDuePayment(gateway, dueKey string) *wire.TrackedPayment {
	return p.FindPayment(gateway, dueKey[1+len(gateway)+1+duePositionBytes:])
}
