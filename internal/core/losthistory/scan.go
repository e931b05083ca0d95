package losthistory

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/core/inplace"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/outbox"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// A page ends at either bound, so that it delays the apply loop by a few milliseconds at most.
const (
	maxMatchingPageKeyCount = 8192
	maxMatchingPageBytes    = 1 << 20
)

// ScanForMatching returns one page of scan. Check Err afterwards.
func (t *Table) ScanForMatching(gateway string, scan *wire.MatchingScan) *wire.MatchingPage {
	page, prefix, cursor := &wire.MatchingPage{}, []byte{state.RowPrefix}, scan.Cursor
	switch scan.Kind {
	case wire.MatchingScanKind_MATCHING_SCAN_KIND_KEYS:
		for _, expiry := range t.metadata.Expiries {
			page.ExpiredKeyUnixNanos = max(page.ExpiredKeyUnixNanos, expiry.Status.ExpiredKeyUnixNanos)
		}
	case wire.MatchingScanKind_MATCHING_SCAN_KIND_LOST_PAYMENTS:
		prefix = MakePaymentKey(state.LostPaymentPrefix, gateway, "")
	case wire.MatchingScanKind_MATCHING_SCAN_KIND_DECLINED_KEYS:
		prefix = []byte{state.DeclinedPrefix}
	case wire.MatchingScanKind_MATCHING_SCAN_KIND_FINISHED_KEYS:
		if prefix = []byte{state.FinishedKeysPrefix}; len(cursor) == 0 {
			cursor = outbox.AppendFinishedKeysBound(nil, scan.SinceUnixNanos)
		}
	case wire.MatchingScanKind_MATCHING_SCAN_KIND_INTENTS:
		// Only an operator moves an intent from ParkedPrefix to PendingPrefix, so this order misses no other.
		if prefix = MakePaymentKey(state.ParkedPrefix, gateway, ""); !bytes.HasPrefix(cursor, prefix) {
			page.NextCursor, prefix = prefix, MakePaymentKey(state.PendingPrefix, gateway, "")
		}
	}
	start := prefix
	if bytes.HasPrefix(cursor, prefix) {
		start = cursor
	}
	var intents []*wire.Intent
	keyCount, byteCount := 0, 0
	t.store.Scan(start, kv.GetPrefixEnd(prefix), func(key, value []byte) bool {
		if keyCount == maxMatchingPageKeyCount || byteCount >= maxMatchingPageBytes {
			page.NextCursor = bytes.Clone(key)
			return false
		}
		keyCount, byteCount = keyCount+1, byteCount+len(value)
		switch key[0] {
		case state.RowPrefix:
			// EffectKeyTable is empty, so a second separator follows the entity's.
			if rest := key[bytes.IndexByte(key, 0)+1:]; len(rest) == 1+runner.EffectKeyHashBytes && rest[0] == 0 {
				page.Keys = append(page.Keys, audit.EffectKeyEncoding.EncodeToString(rest[1:]))
			}
		case state.FinishedKeysPrefix:
			page.FinishedKeys = append(page.FinishedKeys, value[1:]...)
		case state.DeclinedPrefix:
			page.Keys = append(page.Keys, string(key[1:]))
		case state.LostPaymentPrefix:
			t.store.DecodeRecord(key, value, inplace.ExtendList(&page.LostPayments))
		default:
			t.store.DecodeRecord(key, value, inplace.ExtendList(&intents))
		}
		return true
	})
	for _, intent := range slices.DeleteFunc(intents, (*wire.Intent).IsUnmatchedEvent) {
		body, _ := t.outboxes.EncodePayload(intent) // An empty body equals no payment's.
		page.Intents = append(page.Intents, &wire.ScannedIntent{
			Sequence: intent.Sequence, Key: intent.Key, Effect: intent.Effect, Body: body,
			CreatedUnixNanos: intent.CreatedUnixNanos, IsPending: intent.State == wire.IntentState_INTENT_STATE_PENDING,
		})
	}
	return page
}
