package core

// Lost history may have declined an intent that is unfinished again, and paid for the same things under another key.
// The gateway's records of the intent's key do not show that, so neither the executor nor an operator may send it.

import (
	"encoding/binary"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
)

// makeReplacedKey takes an empty effect for all effects of entity.
func makeReplacedKey(gateway, entity, effect string) []byte {
	return makePaymentKey(replacedPrefix, gateway, effect+"\x00"+entity)
}

// recordReplacement marks the present intents of entity. Under protocol 3, the result of its lost-payment handler can say
// that the payment has replaced none. At other gateways, from which effect may have moved, it marks only those of effect.
func (g gatewayMatching) recordReplacement(entity, effect string, encodedResult []byte) {
	o, result := g.operations, &wire.LostPaymentResult{}
	if o.metadata.Version < version.Third ||
		!o.outboxes.HasManualHolds() && result.UnmarshalVT(encodedResult) == nil && result.SendsHeld && !result.ReplacesEarlier {
		return
	}
	for _, outbox := range o.outboxes.states {
		key := makeReplacedKey(outbox.Gateway, entity, effect)
		if outbox.Gateway == g.gateway {
			key = makeReplacedKey(outbox.Gateway, entity, "")
		}
		gatewayMatching{o, outbox.Gateway}.changeState().LastReplaceableSequence = outbox.LastSequence
		o.store.Set(key, binary.BigEndian.AppendUint64([]byte{rowFormat}, outbox.LastSequence))
	}
}

// MayBeReplaced reports whether a lost payment may have replaced intent. Check Err afterwards.
func (o *OutboxTable) MayBeReplaced(intent *wire.Intent) bool {
	state := o.findOutbox(intent.Gateway).GetMatching()
	if untilUnixNanos := state.GetMarks().GetReplaceableUntilUnixNanos(); untilUnixNanos != 0 && intent.CreatedUnixNanos <= untilUnixNanos {
		return true
	}
	return intent.Sequence <= state.GetLastReplaceableSequence() && slices.ContainsFunc([]string{"", intent.Effect}, func(effect string) bool {
		stored := o.store.Get(makeReplacedKey(intent.Gateway, intent.Entity, effect))
		return o.store.Err() != nil || stored != nil && intent.Sequence <= binary.BigEndian.Uint64(stored[1:])
	})
}
