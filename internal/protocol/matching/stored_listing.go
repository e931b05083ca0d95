package matching

// From protocol 5 the lowest held partition, which is released last, stores the period and the pages that have been read. Its
// next leader continues with the next page. A payment with a finished key takes 12 bytes there, which still reveal its repeat.

import (
	"errors"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	// A segment is stored after savePeriod, or once it has segmentBytes.
	savePeriod   = time.Second
	segmentBytes = 256 << 10
	// Beyond either bound, further pages are kept only in memory.
	maxSegmentBytes, maxStoredListingBytes = segmentBytes + wire.MaxPaymentBodyBytes, 128 << 20
)

// listingStorage is the relation of a listingReader to the stored listing.
type listingStorage struct {
	// needsLoad is true if another node may have stored a segment.
	needsLoad bool
	// isFull is true if a bound has ended the storing.
	isFull bool
	// next collects the pages that are not stored. It is nil unless all earlier ones, and the header, are.
	next *wire.ListingSegment
	// savedPageCount and byteCount describe the stored segments, and saveTime is that of the last one.
	savedPageCount uint64
	byteCount      int
	saveTime       time.Duration
	// loadedRowScan joins those of the loaded segments, or is nil. rowScan is the reader's own, until its end is stored.
	loadedRowScan *wire.RowScanProgress
	rowScan       *clusterScan
	// emittedKeys are the keys that rowScan has found since the last segment.
	emittedKeys []string
}

func (s *listingStorage) addPayment(payment Payment, isFinished bool) {
	switch key := makeShortKey(payment.Key); {
	case s.next == nil:
	case isFinished:
		s.next.FinishedKeys = append(s.next.FinishedKeys, key[:]...)
	default:
		s.next.Payments = append(s.next.Payments, &wire.LostPayment{Key: payment.Key, Body: payment.Body})
	}
}

func (s *listingStorage) recordSegment(stored *wire.ListingSegment, now time.Duration) {
	s.next = &wire.ListingSegment{ListingId: stored.ListingId, Index: stored.Index + 1}
	s.savedPageCount, s.byteCount, s.saveTime = stored.Position.GetPageCount(), s.byteCount+stored.SizeVT(), now
}

func (r *listingReader) canStoreListing() bool {
	return r.comparison.supplied == nil && !r.storage.isFull && r.holds[r.findLowestHeldPartition()].CanSaveListing
}

// suspend records that this node has ceased to be responsible for the hold.
func (r *listingReader) suspend() {
	r.calls = pageCalls{}
	r.storage.needsLoad = r.storage.needsLoad || r.storage.next != nil && !r.hasLastPage()
}

// readSegments returns none unless the stored listing is one of the present holds.
func (r *listingReader) readSegments(done func([]*wire.ListingSegment, error)) {
	if !r.canStoreListing() {
		done(nil, nil)
		return
	}
	var segments []*wire.ListingSegment
	collectSegments := func(page *wire.MatchingPage) { segments = append(segments, page.ListingSegments...) }
	r.scanOutbox(r.gateway.Name, r.findLowestHeldPartition(), wire.MatchingScanKind_MATCHING_SCAN_KIND_LISTING_SEGMENTS, collectSegments, func(err error) {
		if err != nil || len(segments) == 0 {
			done(nil, err)
			return
		}
		header := segments[0].GetHeader()
		stored := period{header.GetSinceUnixNanos(), header.GetUntilUnixNanos()}
		// Another node can replace the listing between two pages of the scan.
		isOfOtherListing := func(segment *wire.ListingSegment) bool { return segment.ListingId != segments[0].ListingId }
		if !slices.Equal(header.GetEpochs(), r.epochs) || header.GetKeyScope() != r.scope ||
			!stored.covers(getRequiredPeriod(r.holds)) || slices.ContainsFunc(segments, isOfOtherListing) {
			done(nil, nil)
			return
		}
		done(segments, nil)
	})
}

// loadListing replaces the reader's pages with the stored ones.
func (r *listingReader) loadListing(done func(error)) {
	r.readSegments(func(segments []*wire.ListingSegment, err error) {
		if err != nil {
			done(err)
			return
		}
		if len(segments) > 0 {
			r.comparison.period = period{segments[0].Header.SinceUnixNanos, segments[0].Header.UntilUnixNanos}
		}
		r.clearListing()
		for _, segment := range segments {
			for key := range splitKeys(segment.FinishedKeys) {
				r.keys.addFlags(key, keyFinished|keyListed)
			}
			for _, payment := range segment.Payments {
				// It joins the batch even if it has finished since, so that all nodes scan the rows for the same keys.
				r.keys.addFlags(makeShortKey(payment.Key), keyInDoubt)
				r.addPayment(payment.Key, payment.Body)
			}
			for key := range splitKeys(segment.ConfirmedKeys) {
				r.keys.addFlags(key, keyConfirmed)
			}
			r.storage.loadRowScan(segment.RowScan)
			if r.storage.recordSegment(segment, r.Loop.GetElapsed()); segment.Position != nil {
				r.position = segment.Position
			}
		}
		done(nil)
	})
}

func (r *listingReader) isSaveDue() bool {
	s := &r.storage
	switch {
	case !r.canStoreListing():
		return false
	case s.next == nil:
		return r.position.PageCount == 0
	}
	return r.position.PageCount > s.savedPageCount &&
		(r.hasLastPage() || r.Loop.GetElapsed() >= s.saveTime+savePeriod || s.next.SizeVT() >= segmentBytes)
}

// saveSegment stores the header, or else the pages since the last segment.
func (r *listingReader) saveSegment(done func(error)) {
	s, segment := &r.storage, r.storage.next
	if segment == nil {
		fixed := r.comparison.period
		segment = &wire.ListingSegment{ListingId: r.Loop.GetRandom().Uint64(), Header: &wire.ListingHeader{
			Epochs: r.epochs, SinceUnixNanos: fixed.sinceUnixNanos, UntilUnixNanos: fixed.untilUnixNanos, KeyScope: r.scope,
		}}
	} else {
		segment.Position = r.position.CloneVT()
	}
	if size := segment.SizeVT(); size > maxSegmentBytes || s.byteCount+size > maxStoredListingBytes {
		s.next, s.isFull = nil, true
		done(nil)
		return
	}
	step := &wire.MatchingStep{Step: &wire.MatchingStep_SaveListing{SaveListing: segment.CloneVT()}}
	r.commitStep(r.findLowestHeldPartition(), step, func(err error) {
		// A refusal means that another node has stored a segment.
		s.needsLoad = !errors.Is(err, errUnanswered) && !errors.Is(err, ErrBusy)
		done(err)
	}, func(*wire.Response) {
		s.recordSegment(segment, r.Loop.GetElapsed())
		done(nil)
	})
}
