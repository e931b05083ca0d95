package partition

import (
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
)

// requestTable holds each request from its admission to its one answer. It belongs to the apply loop, except where a part says otherwise.
type requestTable struct {
	partition group.ID
	clock     loop.Clock
	flow      flow.Controller[*request]
	counters  commandCounters
	// readTrustedClock is Config.ReadTrustedClock.
	readTrustedClock func() (unixNanos int64, isTrusted bool)
	// unanswered holds every dispatched request in order of arrival, and some answered ones.
	unanswered []*request
	// sessionToken caches the token of the entry at tokenPosition, for a run at tokenUnixNanos.
	sessionToken   []byte
	tokenPosition  session.Position
	tokenUnixNanos int64
}

// commandCounters counts the commands that this replica has answered.
type commandCounters struct {
	// latencyCounts belongs to the apply loop.
	latencyCounts [wire.LatencyBucketCount]uint64
	errorCount    atomic.Uint64
}

// answer responds to r, unless it has been answered.
func (t *requestTable) answer(r *request, response *wire.Response) {
	respond := r.respond
	if respond == nil {
		return
	}
	r.respond = nil
	t.countAnswer(r, response.Code)
	t.flow.RecordAnswer(r.byteCount)
	respond(response)
}

// refuse tells the client that r did not execute. An answered request is never proposed.
func (t *requestTable) refuse(r *request, code wire.Code, format string, arguments ...any) {
	if !r.IsAnswered() {
		t.answer(r, wire.NewErrorResponse(code, format, arguments...))
	}
}

func (t *requestTable) redirect(r *request) {
	t.refuse(r, wire.Code_CODE_NOT_LEADER, "this replica of partition %d cannot serve the request", t.partition)
}

// abandon stops waiting for r. It refuses r with code only if r can never execute.
func (t *requestTable) abandon(r *request, code wire.Code, reason string) {
	if r.inLog && r.GetQuery() == nil && !r.IsAnswered() {
		stepOutcomeUnknown.Record()
		code = wire.Code_CODE_OUTCOME_UNKNOWN
	}
	t.refuse(r, code, "partition %d: %s", t.partition, reason)
}

func (t *requestTable) expireRequests() {
	now := t.clock.GetElapsed()
	for len(t.unanswered) > 0 {
		oldest := t.unanswered[0]
		if !oldest.IsAnswered() && now-oldest.arrival < requestTimeout {
			return
		}
		if oldest.conflictCount > 0 {
			t.abandon(oldest, wire.Code_CODE_OVERLOADED, "an entity of the request stayed locked until the timeout")
		} else {
			t.abandon(oldest, wire.Code_CODE_UNAVAILABLE, "no result before the timeout")
		}
		t.unanswered[0] = nil
		t.unanswered = t.unanswered[1:]
	}
}

// makeResponse returns a response without a receipt.
func (t *requestTable) makeResponse(r *request, result state.Result, summary *core.Summary) *wire.Response {
	if result.Code != wire.Code_CODE_OK {
		refusal := wire.NewErrorResponse(result.Code, "%s", result.Message)
		if result.IsAtCapacity {
			refusal.AtCapacity, refusal.RetryDelayMillis = true, uint32(overBudgetRetryDelay.Milliseconds())
		}
		return refusal
	}
	response := &wire.Response{Replayed: result.Replayed, SessionToken: t.makeSessionToken(r, summary)}
	if record := result.Record; record != nil {
		response.Result, response.Rejection, response.CodeHash = record.Result, record.Rejection, record.Receipt.CodeHash
	}
	return response
}

// makeSessionToken covers r's session and the entry that summary describes, never a later one, which may not commit.
func (t *requestTable) makeSessionToken(r *request, summary *core.Summary) []byte {
	if t.sessionToken == nil || t.tokenPosition != summary.Position || t.tokenUnixNanos != summary.RunUnixNanos {
		unixNanos := summary.RunUnixNanos
		if clockUnixNanos, isTrusted := t.readTrustedClock(); isTrusted && unixNanos > clockUnixNanos+int64(maxSessionLead) {
			// An operator has confirmed clocks that are behind the log time, with which no other partition would serve the session.
			unixNanos = clockUnixNanos
		}
		t.sessionToken, t.tokenPosition, t.tokenUnixNanos = summary.EncodeSessionToken(unixNanos), summary.Position, summary.RunUnixNanos
	}
	if len(r.session) == 0 {
		return t.sessionToken
	}
	positions, _ := session.Decode(t.sessionToken) // Encode has written the token.
	return r.session.Merge(positions).Encode()
}

// countAnswer runs on the apply loop.
func (t *requestTable) countAnswer(r *request, code wire.Code) {
	if code == wire.Code_CODE_OK && r.GetCommand() != nil {
		t.counters.latencyCounts[wire.GetLatencyBucket(t.clock.GetElapsed()-r.arrival)]++
	} else if code != wire.Code_CODE_OK && code != wire.Code_CODE_NOT_LEADER {
		t.countError(r.Request)
	}
}

// countError is safe for concurrent use.
func (t *requestTable) countError(message *wire.Request) {
	if message.GetCommand() != nil {
		t.counters.errorCount.Add(1)
	}
}

func (t *requestTable) redirectReads(reads []heldAnswer) {
	for _, read := range reads {
		t.redirect(read.request)
	}
}
