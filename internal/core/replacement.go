package core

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
	return makePaymentKey(state.ReplacedPrefix, gateway, effect+"\x00"+entity)
}

// recordReplacement marks the present intents of entity. Under protocol 3, the result of its lost-payment handler can say
// that the payment has replaced none. At other gateways, from which effect may have moved, it marks only those of effect.
func (g gatewayMatching) recordReplacement(entity, effect string, encodedResult []byte) {
	o, result := g.operations, &wire.LostPaymentResult{}
	if !version.IntentMarks.AppliesAt(o.metadata.Version) ||
		!o.outboxes.HasManualHolds() && result.UnmarshalVT(encodedResult) == nil && result.SendsHeld && !result.ReplacesEarlier {
		return
	}
	for _, outbox := range o.outboxes.states {
		key := makeReplacedKey(outbox.Gateway, entity, effect)
		if outbox.Gateway == g.gateway {
			key = makeReplacedKey(outbox.Gateway, entity, "")
		}
		gatewayMatching{o, outbox.Gateway}.changeState().LastReplaceableSequence = outbox.LastSequence
		o.store.Set(key, binary.BigEndian.AppendUint64([]byte{state.RowFormat}, outbox.LastSequence))
	}
}

// recordReplacedEffects marks the present intents of effects that any entity has emitted from sinceUnixNanos on.
func (g gatewayMatching) recordReplacedEffects(effects []string, sinceUnixNanos int64) {
	o := g.operations
	for _, effect := range effects {
		for _, outbox := range o.outboxes.states {
			// An intent of an earlier hold may still await its review.
			_, earlierUnixNanos := o.outboxes.readReplacedEffect(outbox.Gateway, effect)
			row := binary.BigEndian.AppendUint64([]byte{state.RowFormat}, outbox.LastSequence)
			row = binary.BigEndian.AppendUint64(row, uint64(wire.SelectEarlierStart(earlierUnixNanos, sinceUnixNanos)))
			gatewayMatching{o, outbox.Gateway}.changeState().LastReplaceableSequence = outbox.LastSequence
			o.store.Set(makeReplacedKey(outbox.Gateway, "", effect), row)
		}
	}
}

// readReplacedEffect returns zeros if effect has no mark.
func (o *OutboxTable) readReplacedEffect(gateway, effect string) (lastSequence uint64, sinceUnixNanos int64) {
	stored := o.store.Get(makeReplacedKey(gateway, "", effect))
	if stored == nil {
		return 0, 0
	}
	return binary.BigEndian.Uint64(stored[1:]), int64(binary.BigEndian.Uint64(stored[9:]))
}

// MayBeReplaced reports whether a lost payment may have replaced intent. Check Err afterwards.
func (o *OutboxTable) MayBeReplaced(intent *wire.Intent) bool {
	state := o.findOutbox(intent.Gateway).GetMatching()
	if untilUnixNanos := state.GetMarks().GetReplaceableUntilUnixNanos(); untilUnixNanos != 0 && intent.CreatedUnixNanos <= untilUnixNanos {
		return true
	}
	if intent.Sequence > state.GetLastReplaceableSequence() {
		return false
	}
	lastSequence, sinceUnixNanos := o.readReplacedEffect(intent.Gateway, intent.Effect)
	if intent.Sequence <= lastSequence && intent.CreatedUnixNanos >= sinceUnixNanos {
		return true
	}
	return slices.ContainsFunc([]string{"", intent.Effect}, func(effect string) bool {
		stored := o.store.Get(makeReplacedKey(intent.Gateway, intent.Entity, effect))
		return o.store.Err() != nil || stored != nil && intent.Sequence <= binary.BigEndian.Uint64(stored[1:])
	})
}
