package matching

// A listing is no snapshot: a payment that is returned leaves it, and if the gateway's cursor is an offset, the next page then
// omits another one. So after a fall of payment_count the last page is read again, and must overlap its earlier reading.

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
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
)

// pager paces the calls of a listing.
type pager struct {
	nextCallTime time.Duration
	// throttledInterval is the least time between calls. It doubles with each status 429, and falls with each page.
	throttledInterval, restartDelay time.Duration
	// The counts and lastErr describe the calls since the last page.
	failureCount, refusalCount int
	lastErr                    error
	// repeatedPageTotal is the lower payment_count for which the last page must be read again, or nil.
	repeatedPageTotal *uint64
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
	now := r.Loop.GetElapsed()
	if delay := r.pager.nextCallTime - now; delay > tickPeriod {
		done(cmp.Or(r.pager.lastErr, errNothingToDo))
		return
	} else if delay > 0 {
		r.Loop.PostAfter(delay, func() { done(nil) })
		return
	}
	r.pager.nextCallTime = now + max(rateDivisor*time.Second/time.Duration(max(r.gateway.RequestsPerSecond, 1)), r.pager.throttledInterval)
	requested, timeout, cursor := r.comparison.period, time.Duration(r.gateway.RequestTimeout), r.position.NextCursor
	if r.pager.repeatedPageTotal != nil {
		cursor = r.position.LastCursor
	}
	query := url.Values{"since": {formatTime(requested.sinceUnixNanos)}, "until": {formatTime(requested.untilUnixNanos)}}
	if cursor != "" {
		query.Set("cursor", cursor)
	}
	call := executor.Call{
		Gateway: r.gateway, Scope: r.scope, IsLookup: true, ListQuery: query.Encode(),
		Timeout: timeout, NotAfterUnixNanos: r.Loop.GetUnixNanos() + int64(timeout),
	}
	r.Client.StartCall(call, func(reply executor.Reply) { r.Loop.Post(func() { done(r.receivePage(cursor, &reply)) }) })
}

func (r *listingReader) receivePage(cursor string, reply *executor.Reply) error {
	var page *Statement
	err := cmp.Or(reply.Err, fmt.Errorf("list_url answered status %d, expected 200", reply.Status))
	if reply.Status == http.StatusOK {
		if page, err = parsePage(reply.Body); err == nil {
			err = page.checkPeriod(r.comparison.period, r.Loop.GetUnixNanos())
		}
	}
	if err == nil {
		r.pager.recordSuccess()
		return r.addPage(cursor, page)
	}
	if !r.pager.recordFailure(reply, err, r.Loop.GetElapsed()) && r.position.PageCount > 0 {
		return r.discardListing(err)
	}
	return nil
}

// addPage discards the listing if page does not fit the earlier ones.
func (r *listingReader) addPage(cursor string, page *Statement) error {
	position, payments, total := r.position, page.Payments, uint64(max(*page.PaymentCount, 0))
	if position.PageCount == 0 {
		position.FirstTotalCount, position.LastTotalCount = total, total
	}
	var err error
	switch previousTotal := *cmp.Or(r.pager.repeatedPageTotal, &position.LastTotalCount); {
	case total > previousTotal:
		err = fmt.Errorf("payment_count has risen from %d to %d between pages", previousTotal, total)
	case r.pager.repeatedPageTotal != nil:
		payments, err = r.omitRepeatedPayments(payments)
	case total < previousTotal:
		r.pager.repeatedPageTotal = &total
		return nil
	}
	position.ReadCount += uint64(len(payments))
	// The count exceeds the last page's by the payments that were returned after their own page.
	returnedCount := min(position.FirstTotalCount-min(total, position.FirstTotalCount), position.ReadCount-min(total, position.ReadCount))
	if err = cmp.Or(err, page.checkCount(int(position.ReadCount-returnedCount))); err != nil {
		return r.discardListing(err)
	}
	for _, payment := range payments {
		r.storage.addPayment(payment, r.addPayment(payment.Key, payment.Body))
	}
	position.PageCount, position.LastTotalCount, position.LastCursor, position.NextCursor = position.PageCount+1, total, cursor, page.NextCursor
	position.SinceUnixNanos, position.LastKeys, r.pager.repeatedPageTotal = min(position.SinceUnixNanos, page.getSinceUnixNanos()), nil, nil
	for index := 0; index < len(page.Payments) && page.NextCursor != ""; index++ {
		key := makeShortKey(page.Payments[index].Key)
		position.LastKeys = append(position.LastKeys, key[:]...)
	}
	return nil
}

// omitRepeatedPayments takes the second reading of the last page, and returns the payments that the first one lacked.
func (r *listingReader) omitRepeatedPayments(payments []Payment) ([]Payment, error) {
	countByKey := map[wire.FinishedKey]int{}
	for key := range splitKeys(r.position.LastKeys) {
		countByKey[key]++
	}
	if r.position.LastCursor != "" && (len(payments) == 0 || countByKey[makeShortKey(payments[0].Key)] == 0) {
		return nil, errors.New("payment_count has fallen, and the pages have shifted by more than their size")
	}
	return slices.DeleteFunc(payments, func(payment Payment) bool {
		key := makeShortKey(payment.Key)
		countByKey[key]--
		return countByKey[key] >= 0
	}), nil
}
