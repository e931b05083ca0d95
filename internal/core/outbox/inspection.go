package outbox

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
)

// ListLeafIntents returns, without payloads, the intents in the outboxes that the leaf at leafIndex committed.
// Check Err afterwards.
func (o *Table) ListLeafIntents(leafIndex uint64) (intents []*wire.Intent) {
	for _, outbox := range o.States {
		for _, pending := range []bool{true, false} {
			firstSequence := o.findFirstSequence(outbox, pending, leafIndex)
			o.ScanIntents(outbox.Gateway, pending, firstSequence, func(intent *wire.Intent) bool {
				if intent.Payload = nil; intent.LeafIndex == leafIndex && intent.ResendLeafIndex == 0 && !intent.IsUnmatchedEvent() {
					intents = append(intents, intent)
				}
				return getQueuingLeafIndex(intent) <= leafIndex
			})
		}
	}
	prefix := makeResentPrefix(leafIndex)
	var intentKeys [][]byte
	o.Store.Scan(prefix, kv.GetPrefixEnd(prefix), func(_, intentKey []byte) bool {
		intentKeys = append(intentKeys, slices.Clone(intentKey))
		return true
	})
	for _, intentKey := range intentKeys {
		if intent := (&wire.Intent{}); o.Store.ReadRecord(intentKey, intent) {
			intent.Payload, intents = nil, append(intents, intent)
		}
	}
	return intents
}

func makeResentPrefix(leafIndex uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{state.ResentPrefix}, leafIndex)
}

// getQueuingLeafIndex returns the leaf that gave intent its sequence.
func getQueuingLeafIndex(intent *wire.Intent) uint64 {
	return max(intent.LeafIndex, intent.ResendLeafIndex)
}

// findFirstSequence returns a sequence from which the pending, or else the other, intents of outbox
// were queued at leafIndex or later. It bisects, since that leaf never falls as Sequence rises.
func (o *Table) findFirstSequence(outbox *wire.OutboxState, pending bool, leafIndex uint64) uint64 {
	readNextIntent := func(firstSequence uint64) (next *wire.Intent) {
		o.ScanIntents(outbox.Gateway, pending, firstSequence, func(intent *wire.Intent) bool {
			next = intent
			return false
		})
		return next
	}
	// Starting from the oldest intent skips the tombstones of completed ones only once.
	oldest := readNextIntent(0)
	if oldest == nil {
		return outbox.LastSequence + 1
	}
	return oldest.Sequence + uint64(sort.Search(int(outbox.LastSequence-oldest.Sequence), func(offset int) bool {
		next := readNextIntent(oldest.Sequence + uint64(offset))
		return next == nil || getQueuingLeafIndex(next) >= leafIndex
	}))
}
