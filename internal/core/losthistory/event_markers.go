package losthistory

// Events come twice and out of order. Where an operator books a payment's statuses, because its module gets no further one,
// permanent markers therefore decide which event needs review.

import (
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/outbox"
	"github.com/nivara-health/quorate/internal/core/state"
)

const obsoleteSuffix = "\x00obsolete"

// EventMarkers accesses the markers of one key at one gateway. Check Err after its use.
type EventMarkers struct {
	table        *Table
	gateway, key string
}

// GetEventMarkers reads nothing yet.
func (t *Table) GetEventMarkers(gateway, key string) EventMarkers {
	return EventMarkers{t, gateway, key}
}

func (m EventMarkers) makeStoreKey(status wire.EffectOutcome, suffix string) []byte {
	return MakePaymentKey(state.UnmatchedPrefix, m.gateway, m.key+"\x00"+status.FormatName()+suffix)
}

// IsReviewed reports whether an operator has been asked to book status.
func (m EventMarkers) IsReviewed(status wire.EffectOutcome) bool {
	return m.table.store.Get(m.makeStoreKey(status, "")) != nil
}

func (m EventMarkers) needsReview(status wire.EffectOutcome) bool {
	return !m.IsReviewed(status) && m.table.store.Get(m.makeStoreKey(status, obsoleteSuffix)) == nil
}

// MarkReviewed reports whether an event with status needs review. A second one could have the operator book it twice.
func (m EventMarkers) MarkReviewed(status wire.EffectOutcome) bool {
	if !m.needsReview(status) {
		return false
	}
	m.table.store.Set(m.makeStoreKey(status, ""), []byte{state.RowFormat})
	if status == wire.EffectOutcome_EFFECT_OUTCOME_APPLIED {
		m.markObsolete(wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED)
	}
	return true
}

// RecordAppliedResolution follows a "resolve applied" of an event's review. After an acceptance, the operator has then booked the settlement.
func (m EventMarkers) RecordAppliedResolution() {
	if m.IsReviewed(wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED) {
		m.MarkReviewed(wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	}
}

func (m EventMarkers) markObsolete(status wire.EffectOutcome) {
	m.table.store.Set(m.makeStoreKey(status, obsoleteSuffix), []byte{state.RowFormat})
}

// RecordStatedOutcome takes a status that the gateway has stated for intent, which an operator has declined, or 0. The events
// that precede it then need no review, unless the key can have had another execution.
func (m EventMarkers) RecordStatedOutcome(intent *wire.Intent, stated wire.EffectOutcome) {
	if stated == wire.EffectOutcome_EFFECT_OUTCOME_UNSPECIFIED || intent.ResendLeafIndex != 0 || intent.IsLost {
		return
	}
	m.markObsolete(wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED)
	if stated == wire.EffectOutcome_EFFECT_OUTCOME_RETURNED {
		m.markObsolete(wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	}
}

// IsRepeated reports whether the escalation of an event with status would tell an operator nothing new.
func (m EventMarkers) IsRepeated(status wire.EffectOutcome) bool {
	payments := outbox.NewPayments(m.table.outboxes, m.table.lineage)
	if payment := payments.FindPayment(m.gateway, m.key); payment.GetOutcome().IsPaid() { // Its open review keeps the status.
		return !status.IsAfter(payment.AnnouncedOutcome)
	}
	return !m.needsReview(status)
}
