package matching

// A listed payment is nearly always that of an unfinished intent, or of one that has finished since the listing begins. Only
// a key that is neither makes the partitions read their rows: it is lost, unless a clock was wrong or an operator has
// resolved it earlier. Taking it for lost without those rows would book a payment twice.

import (
	"crypto/sha256"
	"fmt"
	"iter"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/probe"
)

var (
	stepFindFinishedKey = probe.NewStep("matching.find_finished_key")
	stepScanAllKeys     = probe.NewStep("matching.scan_all_keys")
)

// maxIndexedKeyCount bounds a keyIndex to about 200 MB. The payments of further keys join the batches.
const maxIndexedKeyCount = 8_000_000

type keyFlags uint8

const (
	keyFinished keyFlags = 1 << iota
	// keyInDoubt is set if an operator has declined the key, or if it has an intent that is not pending.
	keyInDoubt
	keyListed
	// keyInEarlierPart is set if a part of the comparison has had the key. Unlike keyListed, it outlasts a discarded listing.
	keyInEarlierPart
	// keyRepeated is set if the listing has had the key twice, and keyConfirmed if a complete slice has had it.
	keyRepeated
	keyConfirmed
)

// keyIndex has the keys that were finished in a listing's period, and those that it has listed. A nil one stays empty.
type keyIndex struct {
	flagsByKey map[wire.FinishedKey]keyFlags
	// isRead is true once all partitions have been scanned.
	isRead bool
}

// addFlags returns the earlier flags of key.
func (x *keyIndex) addFlags(key wire.FinishedKey, added keyFlags) keyFlags {
	if x == nil {
		return 0
	}
	flags := x.flagsByKey[key]
	if flags != 0 || len(x.flagsByKey) < maxIndexedKeyCount {
		x.flagsByKey[key] = flags | added
	}
	return flags
}

func (x *keyIndex) clearListedKeys() {
	if x == nil {
		return
	}
	for key, flags := range x.flagsByKey {
		x.flagsByKey[key] = flags &^ (keyListed | keyRepeated | keyConfirmed)
	}
}

// makeShortKey also takes a key that no partition can have emitted.
func makeShortKey(key string) wire.FinishedKey {
	if hash, isValid := audit.DecodeEffectKey(key); isValid {
		return wire.FinishedKey(hash[:])
	}
	hash := sha256.Sum256([]byte(key))
	return wire.FinishedKey(hash[:])
}

func splitKeys(concatenated []byte) iter.Seq[wire.FinishedKey] {
	return func(yield func(wire.FinishedKey) bool) {
		for keys := concatenated; len(keys) >= len(wire.FinishedKey{}) && yield(wire.FinishedKey(keys)); {
			keys = keys[len(wire.FinishedKey{}):]
		}
	}
}

// isUnknown reports whether no scan has found the key.
func (c *candidate) isUnknown() bool { return !c.isEmitted && !c.hasIntent() }

func (r *listingReader) hasUnknownKey() bool {
	for _, payment := range r.batch {
		if payment.isUnknown() {
			return true
		}
	}
	return false
}

// createScanStep returns a step that calls createScan at its first run, and continues that scan at each later one.
func (r *listingReader) createScanStep(createScan func() *clusterScan) step {
	var scan *clusterScan
	return func(done func(error)) {
		if scan == nil {
			scan = createScan()
		}
		r.runScan(scan, done)
	}
}

// listIndexSteps returns the steps that fill r.keys. The keys in doubt are first, so that the bound omits none.
func (r *listingReader) listIndexSteps() []step {
	addKeyInDoubt := func(key string) { r.keys.addFlags(makeShortKey(key), keyInDoubt) }
	return []step{
		r.createScanStep(func() *clusterScan {
			return r.createIntentScan(true, func(_ outboxCursor, intent *wire.ScannedIntent) { addKeyInDoubt(intent.Key) })
		}),
		r.createScanStep(func() *clusterScan {
			return r.createKeyScan(wire.MatchingScanKind_MATCHING_SCAN_KIND_DECLINED_KEYS, addKeyInDoubt)
		}),
		r.createScanStep(func() *clusterScan {
			return r.createFinishedKeyScan(func(key wire.FinishedKey) { r.keys.addFlags(key, keyFinished) })
		}),
		func(done func(error)) {
			r.keys.isRead = true
			done(nil)
		},
	}
}

// listBatchSteps returns the steps that describe each payment of the batch. They read keys before intents.
// So if an emitted key has no intent, that intent had finished, under its own body or after a look-up of it.
func (r *listingReader) listBatchSteps() []step {
	isStatement, hasScannedRows := r.comparison.supplied != nil, false
	scanIf := func(isNeeded func() bool, createScan func() *clusterScan) step {
		return r.createScanStep(func() *clusterScan {
			if !isNeeded() {
				return &clusterScan{}
			}
			return createScan()
		})
	}
	scanIntents := func(omitsPending bool, isExpected func(*candidate) bool) step {
		return r.createScanStep(func() *clusterScan { return r.createBodyScan(r.batch, omitsPending, isExpected) })
	}
	return []step{
		scanIf(func() bool { return isStatement }, r.createBatchFinishedKeyScan),
		scanIntents(true, func(payment *candidate) bool { return !isStatement && payment.isEmitted }),
		scanIntents(false, func(payment *candidate) bool { return isStatement || payment.isUnknown() }),
		// The index lacks a key that has finished since, or before a page's earlier start.
		scanIf(func() bool { return !isStatement && r.hasUnknownKey() }, r.createBatchFinishedKeyScan),
		scanIf(r.hasUnknownKey, func() *clusterScan {
			stepScanAllKeys.Record()
			hasScannedRows = true
			return r.createStoredRowScan()
		}),
		scanIntents(false, func(payment *candidate) bool { return hasScannedRows && !payment.hasIntent() }),
		r.classifyUnknownKeys,
		r.createScanStep(func() *clusterScan {
			return r.createKeyScan(wire.MatchingScanKind_MATCHING_SCAN_KIND_DECLINED_KEYS, func(key string) {
				if payment := r.batch[key]; payment != nil {
					payment.isDeclined = true
				}
			})
		}),
	}
}

func (r *listingReader) createFinishedKeyScan(visit func(wire.FinishedKey)) *clusterScan {
	scan := &wire.MatchingScan{Kind: wire.MatchingScanKind_MATCHING_SCAN_KIND_FINISHED_KEYS, SinceUnixNanos: r.position.SinceUnixNanos - int64(ClockMargin)}
	return r.createPartitionScan(scan, func(page *wire.MatchingPage) {
		for key := range splitKeys(page.FinishedKeys) {
			visit(key)
		}
	})
}

func (r *listingReader) createBatchFinishedKeyScan() *clusterScan {
	payments := make(map[wire.FinishedKey]*candidate, len(r.batch))
	for key, payment := range r.batch {
		payments[makeShortKey(key)] = payment
	}
	return r.createFinishedKeyScan(func(key wire.FinishedKey) {
		if payment := payments[key]; payment != nil {
			stepFindFinishedKey.Record()
			payment.isEmitted = true
		}
	})
}

// createRowScan returns a scan of every row for the keys of the batch.
func (r *listingReader) createRowScan() *clusterScan {
	return r.createKeyScan(wire.MatchingScanKind_MATCHING_SCAN_KIND_KEYS, func(key string) {
		if payment := r.batch[key]; payment != nil {
			if payment.isEmitted = true; r.storage.rowScan != nil {
				r.storage.emittedKeys = append(r.storage.emittedKeys, key)
			}
		}
	})
}

func (r *listingReader) createKeyScan(kind wire.MatchingScanKind, visit func(key string)) *clusterScan {
	return r.createPartitionScan(&wire.MatchingScan{Kind: kind}, func(page *wire.MatchingPage) {
		r.expiredKeyUnixNanos = max(r.expiredKeyUnixNanos, page.ExpiredKeyUnixNanos)
		for _, key := range page.Keys {
			visit(key)
		}
	})
}

// getUnexpiredStart returns the time, by the gateway's clock, from which no payment has an expired key. It is 0 if none has one.
func (p *pass) getUnexpiredStart() int64 {
	if p.expiredKeyUnixNanos == 0 {
		return 0
	}
	return p.expiredKeyUnixNanos + int64(ClockMargin)
}

// checkListingStart refuses a listing that could have begun after every expired key, and does not.
func (p *pass) checkListingStart(sinceUnixNanos int64, required period) error {
	if start := p.getUnexpiredStart(); start != 0 && sinceUnixNanos < start && start <= required.sinceUnixNanos {
		return fmt.Errorf("the listing begins at %s and may have payments whose keys have expired, expected one that begins between %s and %s",
			formatTime(sinceUnixNanos), formatTime(start), formatTime(required.sinceUnixNanos))
	}
	return nil
}

// classifyUnknownKeys keeps a payment whose key may have expired from being booked as lost.
func (r *listingReader) classifyUnknownKeys(done func(error)) {
	if start := r.getUnexpiredStart(); start == 0 || r.position.SinceUnixNanos >= start || !r.hasUnknownKey() {
		done(nil)
		return
	}
	if err := r.checkListingStart(r.position.SinceUnixNanos, r.comparison.period); err != nil {
		done(r.discardListing(err))
		return
	}
	for _, payment := range r.batch {
		payment.mayHaveExpired = payment.isUnknown()
	}
	done(nil)
}
