package matching

// Only a page names the next one, so the calls of a listing are sequential. Decoding, comparing and storing a page take longer than
// a near gateway needs for it, though. So the next call begins first, with the cursor that a search of the page's bytes finds, and
// the goroutine of each call decodes its own page. A page counts only if its cursor is that of the last accepted one.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/nivara-health/quorate/internal/protocol/executor"
)

const (
	// A page below minPrefetchPageBytes is decoded within a millisecond, which is not worth a call that may be discarded.
	minPrefetchPageBytes = 64 << 10
	// No call is made ahead once the pages that wait have maxPrefetchedBytes.
	maxPrefetchedBytes = 8 << 20
)

// pageCall is one call of list_url. Its fields belong to the loop.
type pageCall struct {
	cursor string
	// guessedCursor is empty unless the reply has arrived, and is worth a call ahead. byteCount is the size of that reply.
	guessedCursor string
	byteCount     int
	// One of page and err is set once the reply has been decoded. reply then has no body.
	reply executor.Reply
	page  *Statement
	err   error
	// receive is nil until the reader needs the page.
	receive func()
}

// pageCalls has those that the reader has not taken, oldest first, and the last one that has begun.
type pageCalls struct {
	queue []*pageCall
	last  *pageCall
}

// guessNextCursor returns "" if page seems to be the last.
func guessNextCursor(page []byte) (cursor string) {
	_, value, _ := bytes.Cut(page, []byte(`"next_cursor"`))
	if json.NewDecoder(bytes.NewReader(bytes.TrimLeft(value, ": \t\r\n"))).Decode(&cursor) != nil {
		return ""
	}
	return cursor
}

func (r *listingReader) startPageCall(cursor string) {
	r.pager.nextCallTime = r.Loop.GetElapsed() + max(rateDivisor*time.Second/time.Duration(max(r.gateway.RequestsPerSecond, 1)), r.pager.throttledInterval)
	requested, _ := r.selectNextPage()
	timeout := time.Duration(r.gateway.RequestTimeout)
	query := url.Values{"since": {formatTime(requested.sinceUnixNanos)}, "until": {formatTime(requested.untilUnixNanos)}}
	if cursor != "" {
		query.Set("cursor", cursor)
	}
	call, ownLoop := &pageCall{cursor: cursor}, r.Loop
	r.calls = pageCalls{append(r.calls.queue, call), call}
	r.Client.StartCall(executor.Call{
		Gateway: r.gateway, Scope: r.scope, IsLookup: true, ListQuery: query.Encode(),
		Timeout: timeout, NotAfterUnixNanos: r.Loop.GetUnixNanos() + int64(timeout),
	}, func(reply executor.Reply) {
		var page *Statement
		err := cmp.Or(reply.Err, fmt.Errorf("list_url answered status %d, expected 200", reply.Status))
		if byteCount := len(reply.Body); reply.Status == http.StatusOK {
			if byteCount >= minPrefetchPageBytes {
				guessedCursor := guessNextCursor(reply.Body)
				ownLoop.Post(func() {
					call.guessedCursor, call.byteCount = guessedCursor, byteCount
					r.prefetchPage()
				})
			}
			page, err = parsePage(reply.Body)
		}
		reply.Body = nil
		ownLoop.Post(func() {
			if call.reply, call.page, call.err = reply, page, err; call.receive != nil {
				call.receive()
			}
		})
	})
}

// prefetchPage makes no call that the pager would delay, and none unless the reader runs: a later pass may have ended its comparison.
func (r *listingReader) prefetchPage() {
	if r.readingDeadline == 0 {
		return
	}
	byteCount := 0
	for _, call := range r.calls.queue {
		byteCount += call.byteCount
	}
	if last := r.calls.last; last != nil && last.guessedCursor != "" && byteCount < maxPrefetchedBytes &&
		r.Loop.GetElapsed() >= r.pager.nextCallTime && r.isResponsible() {
		r.startPageCall(last.guessedCursor)
	}
}

// takePage passes the oldest call to receivePage once it has ended.
func (r *listingReader) takePage(done func(error)) {
	call := r.calls.queue[0]
	r.calls.queue[0], r.calls.queue = nil, r.calls.queue[1:]
	if call.receive = func() { done(r.receivePage(call)) }; call.page != nil || call.err != nil {
		r.Loop.Post(call.receive)
	}
	r.prefetchPage()
}
