package matching

// A comparison does each part of its work once, in this order, and a later pass continues where an earlier one has stopped:
//
//  1. Fix the period, or adopt the one that an earlier leader has stored with its pages (stored_listing.go).
//  2. Read the keys that the partitions have finished in it (emitted_keys.go), while the last calls expire.
//  3. Read the listing (listing_pages.go). A payment with a finished key needs no more work.
//  4. Find the intents of the other payments. They are the oldest of their outboxes, so that scan ends early.
//  5. Only if a key is still unknown, read every row (stored_row_scan.go).
//  6. Only if returns have left the count inexact, confirm the listing in slices (listing_slices.go).
//
// journal/resumable-matching.md has the alternatives.

import (
	"maps"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// Payments without a finished key are compared in batches of comparisonBatchCount, and only those that
	// may be lost stay in memory. They are a part of the comparison, and are recorded and marked before the next page.
	comparisonBatchCount = 500_000
	// After maxReadingDuration a pass ends, so that the next one notices a cold start, a statement or another node's release.
	maxReadingDuration = 10 * time.Second
)

// listingReader compares one listing or statement. It outlives its pass, which each later one replaces.
type listingReader struct {
	*pass
	// batch has the payments that have not been compared, and kept the candidates among the others.
	batch, kept map[string]*candidate
	batchCount  int
	// hasEarlierPart is true once a key has keyInEarlierPart.
	hasEarlierPart bool
	// keys is nil for a statement, whose payments are all in memory and form one batch.
	keys *keyIndex
	// position has no pages until the first one has been accepted.
	position *wire.ListingPosition
	// slice is nil until the last page has been compared.
	slice *listingSlice
	// marginNanos is what the gateway has added to the end of an overlap, or 0. A slice begins, and its overlap ends, that much earlier.
	marginNanos int64
	// steps precede the next page. The first one is repeated after an error.
	steps   []step
	pager   pager
	calls   pageCalls
	storage listingStorage
}

func (p *pass) createListingReader() *listingReader {
	r := &listingReader{pass: p}
	if r.clearListing(); p.comparison.supplied == nil {
		r.keys, r.storage.needsLoad = &keyIndex{flagsByKey: map[wire.FinishedKey]keyFlags{}}, true
	}
	return r
}

// clearListing forgets every page, and keeps the finished keys.
func (r *listingReader) clearListing() {
	r.batch, r.kept, r.steps, r.storage = map[string]*candidate{}, map[string]*candidate{}, nil, listingStorage{}
	r.position, r.pager.repeatedPageTotal = &wire.ListingPosition{SinceUnixNanos: r.comparison.period.sinceUnixNanos}, nil
	r.batchCount, r.calls, r.slice, r.marginNanos = 0, pageCalls{}, nil, 0
	r.keys.clearListedKeys()
}

// discardListing makes a later pass begin at the first page. It returns cause.
func (r *listingReader) discardListing(cause error) error {
	r.clearListing()
	r.pager.delayRestart(r.Loop.GetElapsed())
	return cause
}

func (r *listingReader) hasLastPage() bool {
	return r.position.PageCount > 0 && r.position.NextCursor == ""
}

// advance calls done with nil once kept has the candidates of the whole listing, or of a part.
func (r *listingReader) advance(done func(error)) {
	resume := func(err error) {
		if err != nil {
			done(err)
		} else {
			r.advance(done)
		}
	}
	switch statement := r.comparison.supplied; {
	case r.storage.needsLoad:
		r.loadListing(resume)
	case r.isRowScanSaveDue():
		r.saveRowScan(resume)
	case len(r.steps) > 0:
		r.steps[0](func(err error) {
			if err == nil {
				r.steps = r.steps[1:]
			}
			resume(err)
		})
	case r.checkContinuation() != nil:
		done(errNothingToDo)
	case r.isSaveDue():
		r.saveSegment(resume)
	case r.hasLastPage() && len(r.batch) == 0, !r.hasLastPage() && len(r.kept) > 0:
		done(nil)
	case statement == nil && !r.keys.isRead:
		r.steps = r.listIndexSteps()
		resume(nil)
	case r.hasLastPage() || len(r.batch) >= comparisonBatchCount:
		r.steps, r.batchCount = append(r.listBatchSteps(), r.keepCandidates), r.batchCount+1
		resume(nil)
	case statement != nil && r.Loop.GetElapsed() < r.pager.nextCallTime:
		done(errNothingToDo)
	case statement != nil:
		resume(r.addPage("", statement))
	case r.Loop.GetUnixNanos() < r.comparison.period.untilUnixNanos:
		done(errNothingToDo)
	default:
		r.fetchPage(resume)
	}
}

// addPayment reports whether a finished key accounts for the payment, which then does not join the batch.
func (r *listingReader) addPayment(key string, body []byte) (isFinished bool) {
	flags := r.keys.addFlags(makeShortKey(key), keyListed)
	if flags == keyFinished {
		stepFindFinishedKey.Record()
		return true
	}
	if flags&keyListed != 0 {
		r.keys.addFlags(makeShortKey(key), keyRepeated)
	}
	// A cursor can expire while a part is compared or recorded. The next reading then needs no work for that part, and gets further.
	if flags&(keyInEarlierPart|keyListed) == keyInEarlierPart {
		return false
	}
	if earlier := r.batch[key]; earlier != nil {
		earlier.isRepeated = true
	} else if earlier := r.kept[key]; earlier != nil {
		earlier.isRepeated = true
	} else {
		r.batch[key] = &candidate{body: body, isEmitted: flags&keyFinished != 0, isRepeated: flags&keyListed != 0}
	}
	return false
}

func (r *listingReader) keepCandidates(done func(error)) {
	maps.DeleteFunc(r.batch, func(key string, payment *candidate) bool {
		hasFinished := payment.isEmitted && !payment.hasIntent() && !payment.isRepeated && !payment.isDeclined
		if hasFinished && !r.hasLastPage() {
			r.keys.addFlags(makeShortKey(key), keyInEarlierPart)
			r.hasEarlierPart = true
		}
		return hasFinished
	})
	maps.Copy(r.kept, r.batch)
	clear(r.batch)
	done(nil)
}

// takeCandidates keeps only their keys, even beyond maxIndexedKeyCount, so that a later page's repeat of one is noticed.
// The reader advances again only once they are recorded and marked.
func (r *listingReader) takeCandidates() map[string]*candidate {
	taken := r.kept
	if r.kept = map[string]*candidate{}; !r.hasLastPage() {
		for key := range taken {
			r.keys.flagsByKey[makeShortKey(key)] |= keyListed | keyInEarlierPart
		}
		r.hasEarlierPart = true
	}
	return taken
}
