package matching

// A listed payment is nearly always that of an unfinished intent, or of one that has finished since the listing begins. Only
// a key that is neither makes the partitions read their rows: it is lost, unless a clock was wrong or an operator has
// resolved it earlier. Taking it for lost without those rows would book a payment twice.

import (
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/probe"
)

var (
	stepFindFinishedKey = probe.NewStep("matching.find_finished_key")
	stepScanAllKeys     = probe.NewStep("matching.scan_all_keys")
)

// isUnknown reports whether no scan has found the key.
func (c *candidate) isUnknown() bool { return !c.isEmitted && !c.hasSameBody && !c.hasOtherBody }

func (r *listingReader) hasUnknownKey() bool {
	for _, payment := range r.batch {
		if payment.isUnknown() {
			return true
		}
	}
	return false
}

// findEmittedKeys reads keys before intents. So if an emitted key has no
// intent, that intent had finished, under its own body or after a look-up of it.
func (r *listingReader) findEmittedKeys(done func(error)) {
	scanIntents := func(done func(error)) { r.scanIntents(r.batch, done) }
	runSteps(done, r.scanFinishedKeys, scanIntents, func(done func(error)) {
		if !r.hasUnknownKey() {
			done(nil)
			return
		}
		stepScanAllKeys.Record()
		runSteps(done, r.scanAllKeys, scanIntents)
	})
}

func (r *listingReader) scanFinishedKeys(done func(error)) {
	payments := make(map[wire.FinishedKey]*candidate, len(r.batch))
	for key, payment := range r.batch {
		if hash, isValid := audit.DecodeEffectKey(key); isValid {
			payments[wire.FinishedKey(hash[:])] = payment
		}
	}
	scan := &wire.MatchingScan{Kind: wire.MatchingScanKind_MATCHING_SCAN_KIND_FINISHED_KEYS, SinceUnixNanos: r.sinceUnixNanos - int64(ClockMargin)}
	r.scanAllPartitions(scan, func(page *wire.MatchingPage) {
		for keys := page.FinishedKeys; len(keys) >= len(wire.FinishedKey{}); keys = keys[len(wire.FinishedKey{}):] {
			if payment := payments[wire.FinishedKey(keys)]; payment != nil {
				stepFindFinishedKey.Record()
				payment.isEmitted = true
			}
		}
	}, done)
}

func (r *listingReader) scanAllKeys(done func(error)) {
	r.scanKeys(wire.MatchingScanKind_MATCHING_SCAN_KIND_KEYS, func(payment *candidate) { payment.isEmitted = true }, done)
}

func (r *listingReader) scanDeclinedKeys(done func(error)) {
	r.scanKeys(wire.MatchingScanKind_MATCHING_SCAN_KIND_DECLINED_KEYS, func(payment *candidate) { payment.isDeclined = true }, done)
}

// scanKeys visits each payment of the batch whose key any partition's scan of kind has.
func (r *listingReader) scanKeys(kind wire.MatchingScanKind, visit func(*candidate), done func(error)) {
	r.scanAllPartitions(&wire.MatchingScan{Kind: kind}, func(page *wire.MatchingPage) {
		r.expiredKeyUnixNanos = max(r.expiredKeyUnixNanos, page.ExpiredKeyUnixNanos)
		for _, key := range page.Keys {
			if payment := r.batch[key]; payment != nil {
				visit(payment)
			}
		}
	}, done)
}

func (r *listingReader) scanAllPartitions(scan *wire.MatchingScan, visit func(*wire.MatchingPage), done func(error)) {
	r.runForEach(len(r.holds), func(partition int, done func(error)) { r.scanOutbox(r.gateway.Name, partition, scan, visit, done) }, done)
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
	if start := r.getUnexpiredStart(); start == 0 || r.sinceUnixNanos >= start || !r.hasUnknownKey() {
		done(nil)
		return
	}
	if err := r.checkListingStart(r.sinceUnixNanos, r.comparison.period); err != nil {
		done(err)
		return
	}
	for _, payment := range r.batch {
		payment.mayHaveExpired = payment.isUnknown()
	}
	done(nil)
}
