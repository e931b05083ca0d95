package matching

// A listing is no snapshot: a payment that is returned leaves it, and if the gateway's cursor is an offset, the next page then
// omits another one. That page may still have the earlier payment_count, if the gateway counts before it selects. So after a
// fall of payment_count the last two pages are read again, and the first one must overlap its earlier reading.
// If the gateway selects before it counts, a return between the two on the first page lowers no later count. So the
// first of several pages needs two calls.

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

const (
	// No payment is sent during a hold, so pages can have the gateway's whole rate. A node takes
	// one part in rateDivisor, because it may not know yet that another one has succeeded it.
	rateDivisor = 2
	// The delay after a failed page doubles up to maxPageDelay, and that after a discarded listing up to maxRest.
	minPageDelay, maxPageDelay = 50 * time.Millisecond, 5 * time.Second
	minRestartDelay            = time.Second
	// maxRetryAfter bounds the delay that a gateway can ask for.
	maxRetryAfter = 5 * time.Minute
	// A cursor may have expired, so the listing is discarded after this many refusals, or failures, of one page.
	maxPageRefusalCount, maxPageFailureCount = 3, 20
	// maxRecentPageCount pages are read again after a fall of payment_count.
	maxRecentPageCount = 2
)

// pager paces the calls of a listing.
type pager struct {
	nextCallTime time.Duration
	// throttledInterval is the least time between calls. It doubles with each status 429, and falls with each page.
	throttledInterval, restartDelay time.Duration
	// The counts and lastErr describe the calls since the last page.
	failureCount, refusalCount int
	lastErr                    error
	// repeatedPageTotal is the lower payment_count for which the recent pages must be read again, or nil.
	repeatedPageTotal *uint64
	firstPage         firstPageCall
}

// firstPageCall describes the last call for the first of several pages.
type firstPageCall struct {
	period       period
	paymentCount int
	// unconfirmed is the answer to that call, or nil once a page has been confirmed.
	unconfirmed *Statement
}

// confirmFirstPage returns page or the previous call's, if that one cannot have a payment that its count lacks, and otherwise nil.
// Equal keys suffice, since a gateway that lists a snapshot needs no pause in its returns.
func (g *pager) confirmFirstPage(requested period, page *Statement) *Statement {
	previous := g.firstPage
	g.firstPage = firstPageCall{period: requested, paymentCount: *page.PaymentCount}
	switch {
	case previous.period != requested:
	case *page.PaymentCount >= previous.paymentCount:
		return page
	case previous.unconfirmed != nil && slices.EqualFunc(previous.unconfirmed.Payments, page.Payments, func(a, b Payment) bool { return a.Key == b.Key }):
		return previous.unconfirmed
	}
	g.firstPage.unconfirmed = page
	return nil
}

func (g *pager) delayRestart(now time.Duration) {
	g.restartDelay = min(max(2*g.restartDelay, minRestartDelay), maxRest)
	g.nextCallTime, g.failureCount, g.refusalCount = max(g.nextCallTime, now+g.restartDelay), 0, 0
}

// recordFailure reports whether the page's cursor is still worth another call.
func (g *pager) recordFailure(reply *executor.Reply, err error, now time.Duration) (mayRetry bool) {
	switch status := reply.Status; {
	case status == http.StatusTooManyRequests:
		g.throttledInterval = min(max(2*g.throttledInterval, minPageDelay), maxPageDelay)
	case status == 0 || status == http.StatusRequestTimeout || status >= http.StatusInternalServerError:
		g.failureCount++
	default:
		g.failureCount, g.refusalCount = g.failureCount+1, g.refusalCount+1
	}
	delay := min(minPageDelay<<min(g.failureCount, maxPageFailureCount), maxPageDelay)
	g.nextCallTime, g.lastErr = max(g.nextCallTime, now+max(delay, g.throttledInterval, min(reply.RetryAfter, maxRetryAfter))), err
	return g.failureCount < maxPageFailureCount && g.refusalCount < maxPageRefusalCount
}

func (g *pager) recordSuccess() {
	g.failureCount, g.refusalCount, g.lastErr = 0, 0, nil
	g.throttledInterval -= g.throttledInterval / 16
}

// fetchPage makes one call, or waits for its time. After a failure it ends the pass rather than wait for long, so the reason is logged.
func (r *listingReader) fetchPage(done func(error)) {
	_, cursor := r.selectNextPage()
	if len(r.calls.queue) > 0 && r.pager.repeatedPageTotal == nil && r.calls.queue[0].cursor == cursor {
		r.takePage(done)
		return
	}
	r.calls = pageCalls{}
	if delay := r.pager.nextCallTime - r.Loop.GetElapsed(); delay > tickPeriod {
		done(cmp.Or(r.pager.lastErr, errNothingToDo))
		return
	} else if delay > 0 {
		r.Loop.PostAfter(delay, func() { done(nil) })
		return
	}
	r.startPageCall(cursor)
	r.takePage(done)
}

func (r *listingReader) selectNextPage() (requested period, cursor string) {
	switch {
	case r.slice != nil:
		return r.slice.period, r.slice.cursor
	case r.pager.repeatedPageTotal != nil:
		return r.comparison.period, r.position.RecentPages[0].Cursor
	}
	return r.comparison.period, r.position.NextCursor
}

func (r *listingReader) receivePage(call *pageCall) error {
	err := call.err
	requested, _ := r.selectNextPage()
	if err == nil {
		err = call.page.checkPeriod(requested, r.Loop.GetUnixNanos())
	}
	if err != nil {
		r.calls = pageCalls{}
		switch {
		case r.pager.recordFailure(&call.reply, err, r.Loop.GetElapsed()) || r.position.PageCount == 0:
			return nil
		case r.slice != nil && call.cursor != "":
			r.pager.failureCount, r.pager.refusalCount = 0, 0
			return r.shortenSlice()
		}
		return r.discardListing(err)
	}
	r.pager.recordSuccess()
	page := call.page
	if call.cursor == "" && page.NextCursor != "" && r.pager.repeatedPageTotal == nil {
		page = r.pager.confirmFirstPage(requested, page)
	}
	switch {
	case page == nil:
		r.calls = pageCalls{}
		return nil
	case r.slice != nil:
		return r.addSlicePage(page)
	}
	return r.addPage(call.cursor, page)
}

// addPage discards the listing if page does not fit the earlier ones.
func (r *listingReader) addPage(cursor string, page *Statement) error {
	position, total := r.position, uint64(max(*page.PaymentCount, 0))
	if position.PageCount == 0 {
		position.FirstTotalCount, position.LastTotalCount = total, total
	}
	previousTotal := *cmp.Or(r.pager.repeatedPageTotal, &position.LastTotalCount)
	switch {
	case total > previousTotal:
		return r.discardListing(fmt.Errorf("payment_count has risen from %d to %d between pages", previousTotal, total))
	case r.pager.repeatedPageTotal != nil:
		if err := rewindPosition(position, page.Payments); err != nil {
			return r.discardListing(err)
		}
	case total < previousTotal:
		r.pager.repeatedPageTotal = &total
		return nil
	}
	payments := omitExpectedPayments(position, page.Payments)
	position.ReadCount += uint64(len(payments))
	if err := page.checkCount(countUnreturnedPayments(position, total)); err != nil {
		return r.discardListing(err)
	}
	for _, payment := range payments {
		r.storage.addPayment(payment, r.addPayment(payment.Key, payment.Body))
	}
	// If the count has fallen again with a repeated page, that may have been after its selection, so the next page repeats it once more.
	position.PageCount, position.LastTotalCount, position.NextCursor = position.PageCount+1, previousTotal, page.NextCursor
	position.SinceUnixNanos, r.pager.repeatedPageTotal = min(position.SinceUnixNanos, page.getSinceUnixNanos()), nil
	addRecentPage(position, cursor, page)
	return nil
}

func addRecentPage(position *wire.ListingPosition, cursor string, page *Statement) {
	if page.NextCursor == "" {
		position.RecentPages = nil
		return
	}
	recent := &wire.ListingPage{Cursor: cursor}
	for _, payment := range page.Payments {
		key := makeShortKey(payment.Key)
		recent.Keys = append(recent.Keys, key[:]...)
	}
	position.RecentPages = append(position.RecentPages[max(len(position.RecentPages)+1-maxRecentPageCount, 0):], recent)
}

// rewindPosition takes the payments of the first recent page as it is now, and expects the keys of the recent pages again.
// It omits those that have shifted to an earlier page, since only a second payment can bring such a key back.
func rewindPosition(position *wire.ListingPosition, payments []Payment) error {
	first, shiftCount := position.RecentPages[0], 0
	if first.Cursor != "" {
		if shiftCount = -1; len(payments) > 0 {
			shiftCount = slices.Index(slices.Collect(splitKeys(first.Keys)), makeShortKey(payments[0].Key))
		}
		if shiftCount < 0 {
			return errors.New("payment_count has fallen, and the pages have shifted by more than their size")
		}
	}
	first.Keys = first.Keys[shiftCount*len(wire.FinishedKey{}):]
	for _, recent := range position.RecentPages {
		position.ExpectedKeys = append(position.ExpectedKeys, recent.Keys...)
	}
	position.RecentPages, position.MissingKeyCount = nil, position.MissingKeyCount+uint64(shiftCount)
	return nil
}

// omitExpectedPayments returns the payments that have not been read before, and removes the keys of the others from position.ExpectedKeys.
func omitExpectedPayments(position *wire.ListingPosition, payments []Payment) (unread []Payment) {
	if len(position.ExpectedKeys) == 0 {
		return payments
	}
	countByKey := map[wire.FinishedKey]int{}
	for key := range splitKeys(position.ExpectedKeys) {
		countByKey[key]++
	}
	for _, payment := range payments {
		if key := makeShortKey(payment.Key); countByKey[key] > 0 {
			countByKey[key]--
		} else {
			unread = append(unread, payment)
		}
	}
	var remaining []byte
	for key := range splitKeys(position.ExpectedKeys) {
		if countByKey[key] > 0 {
			countByKey[key]--
			remaining = append(remaining, key[:]...)
		}
	}
	position.ExpectedKeys = remaining
	return unread
}

// countUnreturnedPayments returns the possible number of read payments that are still listed, and of several the nearest to total.
// The returns among them are at most the fall of payment_count, and at least the keys that the repeated pages have lacked.
func countUnreturnedPayments(position *wire.ListingPosition, total uint64) int {
	minReturnCount := int(position.MissingKeyCount) + len(position.ExpectedKeys)/len(wire.FinishedKey{})
	readCount := int(position.ReadCount)
	return readCount - min(max(readCount-int(total), minReturnCount), int(position.FirstTotalCount-total))
}
