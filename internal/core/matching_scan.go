package core

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// A page ends at either bound, so that it delays the apply loop by a few milliseconds at most.
const (
	maxMatchingPageKeyCount = 8192
	maxMatchingPageBytes    = 1 << 20
)

// ScanForMatching returns one page of scan. Check Err afterwards.
func (o *OutboxTable) ScanForMatching(gateway string, scan *wire.MatchingScan) *wire.MatchingPage {
	page, prefix := &wire.MatchingPage{}, []byte{rowPrefix}
	switch scan.Kind {
	case wire.MatchingScanKind_MATCHING_SCAN_KIND_LOST_PAYMENTS:
		prefix = makePaymentKey(lostPaymentPrefix, gateway, "")
	case wire.MatchingScanKind_MATCHING_SCAN_KIND_DECLINED_KEYS:
		prefix = []byte{declinedPrefix}
	case wire.MatchingScanKind_MATCHING_SCAN_KIND_INTENTS:
		// Only an operator moves an intent from parkedPrefix to pendingPrefix, so this order misses no other.
		if prefix = makePaymentKey(parkedPrefix, gateway, ""); !bytes.HasPrefix(scan.Cursor, prefix) {
			page.NextCursor, prefix = prefix, makePaymentKey(pendingPrefix, gateway, "")
		}
	}
	start := prefix
	if bytes.HasPrefix(scan.Cursor, prefix) {
		start = scan.Cursor
	}
	var intents []*wire.Intent
	keyCount, byteCount := 0, 0
	o.store.Scan(start, kv.GetPrefixEnd(prefix), func(key, value []byte) bool {
		if keyCount == maxMatchingPageKeyCount || byteCount >= maxMatchingPageBytes {
			page.NextCursor = bytes.Clone(key)
			return false
		}
		keyCount, byteCount = keyCount+1, byteCount+len(value)
		switch key[0] {
		case rowPrefix:
			// effectKeyTable is empty, so a second separator follows the entity's.
			if rest := key[bytes.IndexByte(key, 0)+1:]; len(rest) == 1+effectKeyHashBytes && rest[0] == 0 {
				page.Keys = append(page.Keys, audit.EffectKeyEncoding.EncodeToString(rest[1:]))
			}
		case declinedPrefix:
			page.Keys = append(page.Keys, string(key[1:]))
		case lostPaymentPrefix:
			o.store.decodeRecord(key, value, extendList(&page.LostPayments))
		default:
			o.store.decodeRecord(key, value, extendList(&intents))
		}
		return true
	})
	for _, intent := range intents {
		body, _ := o.EncodePayload(intent) // An empty body equals no payment's.
		page.Intents = append(page.Intents, &wire.ScannedIntent{
			Sequence: intent.Sequence, Key: intent.Key, Effect: intent.Effect, Body: body,
			CreatedUnixNanos: intent.CreatedUnixNanos, IsPending: intent.State == wire.IntentState_INTENT_STATE_PENDING,
		})
	}
	return page
}
