package request

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
)

// Table holds each request from its admission to its one answer. It belongs to the apply loop, except where a part says otherwise.
type Table struct {
	partition group.ID
	clock     loop.Clock
	Flow      flow.Controller[*Request]
	// Outputs is the node's, and may be nil.
	Outputs          *flow.OutputWindow
	counters         commandCounters
	readTrustedClock func() (unixNanos int64, isTrusted bool)
	// Unanswered holds every dispatched request in order of arrival, and some answered ones.
	Unanswered []*Request
	// sessionToken caches the token of the entry at tokenPosition, for a run at tokenUnixNanos.
	sessionToken   []byte
	tokenPosition  session.Position
	tokenUnixNanos int64
	startTimes     startTimeTable
}

// Init precedes every other call.
func (t *Table) Init(partition group.ID, clock loop.Clock, readTrustedClock func() (unixNanos int64, isTrusted bool)) {
	t.partition, t.clock, t.readTrustedClock = partition, clock, readTrustedClock
}

// ResetSessionToken must follow a change of the state that leaves Summary.Position the same.
func (t *Table) ResetSessionToken() { t.sessionToken = nil }

// GetCommandCounts returns a copy of the latency histogram of the answered commands, and the count of the refused ones.
func (t *Table) GetCommandCounts() (latencyCounts []uint64, errorCount uint64) {
	return slices.Clone(t.counters.latencyCounts[:]), t.counters.errorCount.Load()
}

// commandCounters counts the commands that this replica has answered.
type commandCounters struct {
	// latencyCounts belongs to the apply loop.
	latencyCounts [wire.LatencyBucketCount]uint64
	errorCount    atomic.Uint64
}

// Answer responds to r, unless it has been answered.
func (t *Table) Answer(r *Request, response *wire.Response) {
	respond := r.Respond
	if respond == nil {
		return
	}
	r.Respond = nil
	t.countAnswer(r, response.Code)
	t.recordStartTime(r, response.Code)
	t.Flow.RecordAnswer(r, r.ByteCount)
	t.ReleaseOutput(r, response)
	respond(response)
}

// Refuse tells the client that r did not execute. An answered request is never proposed.
func (t *Table) Refuse(r *Request, code wire.Code, format string, arguments ...any) {
	if !r.IsAnswered() {
		t.Answer(r, wire.NewErrorResponse(code, format, arguments...))
	}
}

// Redirect tells the router to send r to the leader.
func (t *Table) Redirect(r *Request) {
	t.Refuse(r, wire.Code_CODE_NOT_LEADER, "this replica of partition %d cannot serve the request", t.partition)
}

// Abandon stops waiting for r. It refuses r with code only if r can never execute.
func (t *Table) Abandon(r *Request, code wire.Code, reason string) {
	if r.InLog && r.GetQuery() == nil && !r.IsAnswered() {
		stepOutcomeUnknown.Record()
		code = wire.Code_CODE_OUTCOME_UNKNOWN
	}
	t.Refuse(r, code, "partition %d: %s", t.partition, reason)
}

// ExpireRequests answers the requests that have reached Timeout.
func (t *Table) ExpireRequests() {
	now := t.clock.GetElapsed()
	for len(t.Unanswered) > 0 {
		oldest := t.Unanswered[0]
		if !oldest.IsAnswered() && now-oldest.Arrival < Timeout {
			return
		}
		if oldest.ConflictCount > 0 {
			t.Abandon(oldest, wire.Code_CODE_OVERLOADED, "an entity of the request stayed locked until the timeout")
		} else {
			t.Abandon(oldest, wire.Code_CODE_UNAVAILABLE, "no result before the timeout")
		}
		t.Unanswered[0] = nil
		t.Unanswered = t.Unanswered[1:]
	}
}

// MakeResponse returns a response without a receipt.
func (t *Table) MakeResponse(r *Request, result state.Result, summary *core.Summary) *wire.Response {
	if result.Code != wire.Code_CODE_OK {
		refusal := wire.NewErrorResponse(result.Code, "%s", result.Message)
		if result.IsAtCapacity || result.IsPeerAtCapacity {
			refusal.AtCapacity, refusal.RetryDelayMillis = result.IsAtCapacity, uint32(overBudgetRetryDelay.Milliseconds())
		}
		return refusal
	}
	response := &wire.Response{
		Replayed: result.Replayed, SessionToken: t.makeSessionToken(r, summary), MissingIndexScan: result.MissingIndexScan, HasReadTime: result.HasReadTime,
		OtherEntities: result.OtherEntities,
	}
	if record := result.Record; record != nil {
		response.Result, response.Rejection, response.CodeHash = record.Result, record.Rejection, record.Receipt.CodeHash
	}
	return response
}

// makeSessionToken covers r's session and the entry that summary describes, never a later one, which may not commit.
func (t *Table) makeSessionToken(r *Request, summary *core.Summary) []byte {
	if t.sessionToken == nil || t.tokenPosition != summary.Position || t.tokenUnixNanos != summary.RunUnixNanos {
		unixNanos := summary.RunUnixNanos
		if clockUnixNanos, isTrusted := t.readTrustedClock(); isTrusted && unixNanos > clockUnixNanos+int64(MaxSessionLead) {
			// An operator has confirmed clocks that are behind the log time, with which no other partition would serve the session.
			unixNanos = clockUnixNanos
		}
		t.sessionToken, t.tokenPosition, t.tokenUnixNanos = summary.EncodeSessionToken(unixNanos), summary.Position, summary.RunUnixNanos
	}
	if len(r.Session) == 0 {
		return t.sessionToken
	}
	positions, _ := session.Decode(t.sessionToken) // Encode has written the token.
	return r.Session.Merge(positions).Encode()
}

// countAnswer runs on the apply loop.
func (t *Table) countAnswer(r *Request, code wire.Code) {
	if code == wire.Code_CODE_OK && r.GetCommand() != nil {
		t.counters.latencyCounts[wire.GetLatencyBucket(t.clock.GetElapsed()-r.Arrival)]++
	} else if code != wire.Code_CODE_OK && code != wire.Code_CODE_NOT_LEADER {
		t.CountError(r.Request)
	}
}

// CountError is safe for concurrent use.
func (t *Table) CountError(message *wire.Request) {
	if message.GetCommand() != nil {
		t.counters.errorCount.Add(1)
	}
}

// RedirectReads redirects the request of each read.
func (t *Table) RedirectReads(reads []HeldAnswer) {
	for _, read := range reads {
		t.Redirect(read.Request)
	}
}

// overBudgetRetryDelay is about the duration of an entry that spends its budget.
const overBudgetRetryDelay = 100 * time.Millisecond
