package matching

// A reading that has fewer payments than its first page counted proves nothing: each missing one was returned before its page,
// or is omitted while a payment that was read has been returned. Payments only leave a period, though. So a listing of any part of it
// that has a constant payment_count, and that many distinct keys, is complete from then on. The period is therefore listed again in
// consecutive slices, whose duration adapts until no return falls into their reading. They add no payment, and only confirm the others.
// A key that two slices have is one payment only if their overlap has it too. Otherwise the first reading may have omitted its repeat.

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// Each slice begins sliceOverlap early, since a gateway may exclude the ends of a period.
	sliceOverlap, minSliceDuration = time.Millisecond, time.Millisecond
	// The listing is discarded after this many consecutive incomplete slices of minSliceDuration.
	maxShortestSliceCount = 8
)

// listingSlice is the reading of one slice. Only the reader's position outlasts a leader.
type listingSlice struct {
	period period
	// cursor is empty until the first page, which sets paymentCount and statedUntilUnixNanos.
	cursor               string
	paymentCount         int
	statedUntilUnixNanos int64
	keys                 map[wire.FinishedKey]struct{}
	// sharedKeys is nil until the slice is complete. period is then its overlap with the earlier ones, whose listing has yet to show these keys.
	sharedKeys map[wire.FinishedKey]struct{}
	// shortestCount counts the incomplete slices of minSliceDuration that directly precede this one.
	shortestCount int
}

// requireCompleteListing precedes the end of a comparison, and follows the recording of the lost payments that have been found.
func (p *pass) requireCompleteListing(done func(error)) {
	c, r := p.comparison, p.comparison.reader
	if r == nil {
		done(nil)
		return
	}
	p.runReader(r.readSlices, func(err error) {
		if err == nil {
			c.reader = nil
		} else if !r.hasLastPage() || r.storage.needsLoad {
			c.candidates = nil
		}
		done(err)
	})
}

// readSlices calls done with nil once complete slices cover the period.
func (r *listingReader) readSlices(done func(error)) {
	resume := func(err error) {
		if err != nil {
			done(err)
		} else {
			r.readSlices(done)
		}
	}
	switch {
	case r.storage.needsLoad || r.checkContinuation() != nil:
		done(errNothingToDo)
	case r.position.ConfirmedUntilUnixNanos >= r.comparison.period.untilUnixNanos:
		done(nil)
	case r.slice == nil:
		// Each leader halves the duration, so that a slice ends even if leaders change often.
		whole := r.comparison.period
		r.beginSlice(cmp.Or(r.position.SliceNanos, whole.untilUnixNanos-whole.sinceUnixNanos)/2, 0)
		resume(nil)
	case r.storage.next != nil && r.canStoreListing() &&
		(r.Loop.GetElapsed() >= r.storage.saveTime+savePeriod || len(r.storage.next.ConfirmedKeys) >= segmentBytes):
		r.saveSegment(resume)
	default:
		r.fetchPage(resume)
	}
}

func (r *listingReader) beginSlice(durationNanos int64, shortestCount int) {
	whole := r.comparison.period
	start := max(r.position.ConfirmedUntilUnixNanos, whole.sinceUnixNanos)
	r.position.SliceNanos = max(min(durationNanos, whole.untilUnixNanos-start), int64(minSliceDuration))
	r.calls, r.slice = pageCalls{}, &listingSlice{
		period: period{max(start-int64(sliceOverlap)-r.marginNanos, whole.sinceUnixNanos), min(start+r.position.SliceNanos, whole.untilUnixNanos)},
		keys:   map[wire.FinishedKey]struct{}{}, shortestCount: shortestCount,
	}
}

// addSlicePage discards the listing if page has a payment that the listing lacks, or if no slice is short enough.
func (r *listingReader) addSlicePage(page *Statement) error {
	s := r.slice
	if s.sharedKeys != nil {
		return r.addOverlapPage(page)
	}
	if s.cursor == "" {
		s.paymentCount, s.statedUntilUnixNanos = *page.PaymentCount, r.comparison.period.untilUnixNanos
		if page.Until.Before(time.Unix(0, s.statedUntilUnixNanos)) {
			s.statedUntilUnixNanos = page.Until.UnixNano()
		}
	}
	expectedKeyCount := len(s.keys) + len(page.Payments)
	for _, payment := range page.Payments {
		key := makeShortKey(payment.Key)
		if s.keys[key] = struct{}{}; r.keys.flagsByKey[key]&keyListed == 0 {
			return r.discardListing(fmt.Errorf("the listing of %s has the key %q, which that of the whole period lacks", s.period, payment.Key))
		}
	}
	if *page.PaymentCount != s.paymentCount || len(s.keys) != expectedKeyCount || page.checkCount(len(s.keys)) != nil {
		return r.shortenSlice()
	}
	if s.cursor = page.NextCursor; s.cursor != "" {
		return nil
	}
	s.sharedKeys = map[wire.FinishedKey]struct{}{}
	for key := range s.keys {
		if r.keys.flagsByKey[key]&(keyConfirmed|keyRepeated) == keyConfirmed {
			s.sharedKeys[key] = struct{}{}
		}
	}
	if len(s.sharedKeys) == 0 {
		r.confirmSlice()
	} else {
		r.calls, s.period.untilUnixNanos = pageCalls{}, r.position.ConfirmedUntilUnixNanos-r.marginNanos
	}
	return nil
}

func (r *listingReader) addOverlapPage(page *Statement) error {
	s := r.slice
	// A page beyond the overlap could have a second payment. An earlier end removes a small margin, or the next of whole units.
	end := r.position.ConfirmedUntilUnixNanos
	if excess := page.Until.Sub(time.Unix(0, end)); excess > 0 {
		if s.period.untilUnixNanos < end {
			if margin := int64(page.Until.Sub(time.Unix(0, s.period.untilUnixNanos))); margin < end-r.comparison.period.sinceUnixNanos {
				r.marginNanos = margin
			}
			return r.shortenSlice()
		}
		if excess > sliceOverlap {
			excess = sliceOverlap / 2
		}
		r.calls, s.cursor, s.period.untilUnixNanos = pageCalls{}, "", end-int64(excess)
		return nil
	}
	for _, payment := range page.Payments {
		delete(s.sharedKeys, makeShortKey(payment.Key))
	}
	if s.cursor = page.NextCursor; len(s.sharedKeys) == 0 {
		r.confirmSlice()
	} else if s.cursor == "" || len(page.Payments) == 0 {
		r.marginNanos = 0 // It may have been too large.
		return r.shortenSlice()
	}
	return nil
}

func (r *listingReader) confirmSlice() {
	for _, key := range slices.SortedFunc(maps.Keys(r.slice.keys), func(a, b wire.FinishedKey) int { return bytes.Compare(a[:], b[:]) }) {
		if flags, next := r.keys.addFlags(key, keyConfirmed), r.storage.next; flags&keyConfirmed == 0 && next != nil {
			next.ConfirmedKeys = append(next.ConfirmedKeys, key[:]...)
		}
	}
	r.position.ConfirmedUntilUnixNanos = r.slice.statedUntilUnixNanos
	r.beginSlice(2*r.position.SliceNanos, 0)
}

// shortenSlice replaces an incomplete slice, or discards the listing if none is short enough.
func (r *listingReader) shortenSlice() error {
	switch s := r.slice; {
	case r.position.SliceNanos > int64(minSliceDuration):
		r.beginSlice(r.position.SliceNanos/2, 0)
	case s.shortestCount+1 < maxShortestSliceCount:
		r.beginSlice(r.position.SliceNanos, s.shortestCount+1)
	default:
		return r.discardListing(fmt.Errorf("no listing of %s has had all the payments that it counted, so the whole period is read again; "+
			"if that continues, supply a statement with 'quorate effects match'", s.period))
	}
	return nil
}
