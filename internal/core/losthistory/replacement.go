package losthistory

// Lost history may have declined an intent that is unfinished again, and paid for the same things under another key.
// The gateway's records of the intent's key do not show that, so neither the executor nor an operator may send it.

import (
	"encoding/binary"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// makeReplacedKey takes an empty effect for all effects of entity, or an empty entity for all entities of effect.
func makeReplacedKey(gateway, entity, effect string) []byte {
	return MakePaymentKey(state.ReplacedPrefix, gateway, effect+"\x00"+entity)
}

// RecordReplacement marks the present intents of entity. Under protocol 3, the result of its lost-payment handler can say
// that the payment has replaced none. At other gateways, from which effect may have moved, it marks only those of effect.
func (g Gateway) RecordReplacement(entity, effect string, encodedResult []byte) {
	t, result := g.table, &wire.LostPaymentResult{}
	if !version.IntentMarks.AppliesAt(t.metadata.Version) ||
		!t.HasManualHolds() && result.UnmarshalVT(encodedResult) == nil && result.SendsHeld && !result.ReplacesEarlier {
		return
	}
	for _, outbox := range t.outboxes.ListOutboxes() {
		key := makeReplacedKey(outbox.Gateway, entity, effect)
		if outbox.Gateway == g.Gateway {
			key = makeReplacedKey(outbox.Gateway, entity, "")
		}
		Gateway{t, outbox.Gateway}.changeState().LastReplaceableSequence = outbox.LastSequence
		t.store.Set(key, binary.BigEndian.AppendUint64([]byte{state.RowFormat}, outbox.LastSequence))
	}
}

// recordReplacedEffects marks the present intents of effects that any entity has emitted from sinceUnixNanos on.
func (g Gateway) recordReplacedEffects(effects []string, sinceUnixNanos int64) {
	t := g.table
	for _, effect := range effects {
		for _, outbox := range t.outboxes.ListOutboxes() {
			// An intent of an earlier hold may still await its review.
			_, earlierUnixNanos := t.readReplacedEffect(outbox.Gateway, effect)
			row := binary.BigEndian.AppendUint64([]byte{state.RowFormat}, outbox.LastSequence)
			row = binary.BigEndian.AppendUint64(row, uint64(wire.SelectEarlierStart(earlierUnixNanos, sinceUnixNanos)))
			Gateway{t, outbox.Gateway}.changeState().LastReplaceableSequence = outbox.LastSequence
			t.store.Set(makeReplacedKey(outbox.Gateway, "", effect), row)
		}
	}
}

// readReplacedEffect returns zeros if effect has no mark.
func (t *Table) readReplacedEffect(gateway, effect string) (lastSequence uint64, sinceUnixNanos int64) {
	stored := t.store.Get(makeReplacedKey(gateway, "", effect))
	if stored == nil {
		return 0, 0
	}
	return binary.BigEndian.Uint64(stored[1:]), int64(binary.BigEndian.Uint64(stored[9:]))
}

// MayBeReplaced reports whether a lost payment may have replaced intent. Check Err afterwards.
func (t *Table) MayBeReplaced(intent *wire.Intent) bool {
	state := t.outboxes.FindOutbox(intent.Gateway).GetMatching()
	if untilUnixNanos := state.GetMarks().GetReplaceableUntilUnixNanos(); untilUnixNanos != 0 && intent.CreatedUnixNanos <= untilUnixNanos {
		return true
	}
	if intent.Sequence > state.GetLastReplaceableSequence() {
		return false
	}
	lastSequence, sinceUnixNanos := t.readReplacedEffect(intent.Gateway, intent.Effect)
	if intent.Sequence <= lastSequence && intent.CreatedUnixNanos >= sinceUnixNanos {
		return true
	}
	return slices.ContainsFunc([]string{"", intent.Effect}, func(effect string) bool {
		stored := t.store.Get(makeReplacedKey(intent.Gateway, intent.Entity, effect))
		return t.store.Err() != nil || stored != nil && intent.Sequence <= binary.BigEndian.Uint64(stored[1:])
	})
}
