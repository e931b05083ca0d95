package losthistory

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/nivara-health/quorate/internal/core/inplace"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/outbox"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/core/tablescan"
	"github.com/nivara-health/quorate/internal/library/audit"
)

// A page ends at either bound, so that it delays the apply loop by a few milliseconds at most.
const (
	maxMatchingPageKeyCount = 8192
	maxMatchingPageBytes    = 1 << 20
	// maxMatchingBodyBytes counts JSON, in which zero values take space.
	maxMatchingBodyBytes = 4 << 20
	// maxUnskippedRowCount of an entity's other rows cost about as much as a seek past them.
	maxUnskippedRowCount = 32
)

// ScanForMatching returns one page of scan. Check Err afterwards.
func (t *Table) ScanForMatching(gateway string, scan *wire.MatchingScan) *wire.MatchingPage {
	page, cursor := &wire.MatchingPage{}, scan.Cursor
	var prefix []byte
	switch scan.Kind {
	case wire.MatchingScanKind_MATCHING_SCAN_KIND_LOST_PAYMENTS:
		prefix = MakePaymentKey(state.LostPaymentPrefix, gateway, "")
	case wire.MatchingScanKind_MATCHING_SCAN_KIND_DECLINED_KEYS:
		prefix = []byte{state.DeclinedPrefix}
	case wire.MatchingScanKind_MATCHING_SCAN_KIND_FINISHED_KEYS:
		if prefix = []byte{state.FinishedKeysPrefix}; len(cursor) == 0 {
			cursor = outbox.AppendFinishedKeysBound(nil, scan.SinceUnixNanos)
		}
	case wire.MatchingScanKind_MATCHING_SCAN_KIND_LISTING_SEGMENTS:
		prefix = makeListingPrefix(gateway)
	case wire.MatchingScanKind_MATCHING_SCAN_KIND_INTENTS:
		page.LastSequence = cmp.Or(scan.LastSequence, t.outboxes.FindOutbox(gateway).GetLastSequence())
		// Only an operator moves an intent from ParkedPrefix to PendingPrefix, so this order misses no other.
		if prefix = MakePaymentKey(state.ParkedPrefix, gateway, ""); !scan.OmitsPending && !bytes.HasPrefix(cursor, prefix) {
			page.NextCursor, prefix = prefix, MakePaymentKey(state.PendingPrefix, gateway, "")
		}
	default:
		return t.scanEffectKeys(cursor)
	}
	start, end := prefix, kv.GetPrefixEnd(prefix)
	if bytes.HasPrefix(cursor, prefix) {
		start = cursor
	}
	switch scan.Kind {
	case wire.MatchingScanKind_MATCHING_SCAN_KIND_INTENTS:
		end = state.MakeIntentKey(prefix[0], gateway, page.LastSequence+1)
	case wire.MatchingScanKind_MATCHING_SCAN_KIND_LISTING_SEGMENTS:
		end = makeSegmentKey(gateway, t.countListingSegments(gateway))
	}
	if bytes.Compare(start, end) >= 0 {
		return page
	}
	var intents []*wire.Intent
	scanner := t.newPageScanner()
	scanner.ScanRange(start, end, func(key, value []byte) {
		switch key[0] {
		case state.FinishedKeysPrefix:
			page.FinishedKeys = append(page.FinishedKeys, value[1:]...)
		case state.DeclinedPrefix:
			page.Keys = append(page.Keys, string(key[1:]))
		case state.LostPaymentPrefix:
			t.store.DecodeRecord(key, value, inplace.ExtendList(&page.LostPayments))
		case state.ListingPrefix:
			t.store.DecodeRecord(key, value, inplace.ExtendList(&page.ListingSegments))
		default:
			t.store.DecodeRecord(key, value, inplace.ExtendList(&intents))
		}
	})
	if scanner.NextKey != nil { // Otherwise the pending intents keep the cursor of the parked ones.
		page.NextCursor = scanner.NextKey
	}
	if scan.Kind == wire.MatchingScanKind_MATCHING_SCAN_KIND_DECLINED_KEYS {
		// The operator books a settlement that a review has shown, so the lost-payment handler must not.
		page.Keys = slices.DeleteFunc(page.Keys, func(key string) bool {
			return t.GetEventMarkers(gateway, key).IsReviewed(wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
		})
	}
	t.addScannedIntents(page, intents)
	return page
}

func (t *Table) newPageScanner() tablescan.Scanner {
	return tablescan.Scanner{Scan: t.store.Scan, MaxVisitCount: maxMatchingPageKeyCount, MaxVisitBytes: maxMatchingPageBytes}
}

// scanEffectKeys returns a page of MATCHING_SCAN_KIND_KEYS. The keys are the first rows of their entity, so it skips the others.
func (t *Table) scanEffectKeys(cursor []byte) *wire.MatchingPage {
	page, start := &wire.MatchingPage{}, []byte{state.RowPrefix}
	for _, expiry := range t.metadata.Expiries {
		page.ExpiredKeyUnixNanos = max(page.ExpiredKeyUnixNanos, expiry.Status.ExpiredKeyUnixNanos)
	}
	end := kv.GetPrefixEnd(start)
	if bytes.HasPrefix(cursor, start) {
		start = cursor
	}
	var entityPrefix []byte
	scanner, otherRowCount := t.newPageScanner(), 0
	scanner.ScanWithSeeks(start, end, func(key, _ []byte) (seekKey []byte) {
		prefixLength := bytes.IndexByte(key, 0) + 1
		if !bytes.Equal(key[:prefixLength], entityPrefix) {
			entityPrefix, otherRowCount = append(entityPrefix[:0], key[:prefixLength]...), 0
		}
		// EffectKeyTable is empty, so a second separator follows the entity's.
		switch rest := key[prefixLength:]; {
		case prefixLength == 0 || len(rest) == 0:
		case rest[0] != 0:
			if otherRowCount++; otherRowCount == maxUnskippedRowCount {
				seekKey = kv.GetPrefixEnd(entityPrefix)
			}
		case len(rest) == 1+runner.EffectKeyHashBytes:
			page.Keys = append(page.Keys, audit.EffectKeyEncoding.EncodeToString(rest[1:]))
		}
		return seekKey
	})
	page.NextCursor = scanner.NextKey
	return page
}

// addScannedIntents ends page early if the bodies of intents are large.
func (t *Table) addScannedIntents(page *wire.MatchingPage, intents []*wire.Intent) {
	byteCount := 0
	for _, intent := range slices.DeleteFunc(intents, (*wire.Intent).IsUnmatchedEvent) {
		if byteCount >= maxMatchingBodyBytes {
			page.NextCursor = outbox.GetIntentKey(intent)
			return
		}
		body, _ := t.outboxes.EncodePayload(intent) // An empty body equals no payment's.
		byteCount += len(body)
		page.Intents = append(page.Intents, &wire.ScannedIntent{
			Sequence: intent.Sequence, Key: intent.Key, Effect: intent.Effect, Body: wire.AbridgePaymentBody(body),
			CreatedUnixNanos: intent.CreatedUnixNanos, IsPending: intent.State == wire.IntentState_INTENT_STATE_PENDING,
		})
	}
}
