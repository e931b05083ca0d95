// Package query runs the queries of a replica, and helps those that go through the log to finish.
package query

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/partition/readcheck"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/timefloor"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

const (
	// SessionWaitTimeout is how long a replica that is behind a session waits before the leader is asked.
	SessionWaitTimeout = 100 * time.Millisecond
)

var (
	stepStrongRead   = probe.NewStep("partition.strong_read")
	stepSessionRead  = probe.NewStep("partition.session_read")
	stepProposeQuery = probe.NewStep("partition.propose_query")
)

// Config holds the dependencies of a Runner.
type Config struct {
	*view.Replica
	Floor   *timefloor.Floor
	Checker *readcheck.Checker
	// HoldAnswer answers a request once the last executed entry may leave.
	HoldAnswer func(*request.Request, *wire.Response)
	// DispatchRequest serves a request from its beginning.
	DispatchRequest func(*request.Request)
	// Enqueue queues a request for the log.
	Enqueue func(*request.Request)
	// RequestCommit makes the leader send this follower the entry at index and its commit.
	RequestCommit func(index uint64)
	// GetUnreadableReason says why the state may not be read, or is empty.
	GetUnreadableReason func() string
	// RetryAfterConflict resumes a request once lockedEntity, which may be empty, is unlocked.
	RetryAfterConflict func(r *request.Request, lockedEntity string)
	// RecordWork takes the duration of a run.
	RecordWork func(time.Duration)

	// The rest is called on a leader only. HoldAtBarrier and AwaitHandover report whether they have taken the request.
	HoldAtBarrier, AwaitHandover func(*request.Request) bool
	// AddRead answers a strong read once a later round shows that this replica led.
	AddRead func(*request.Request, *wire.Response)
}

// Runner runs the queries that need no entry.
type Runner struct {
	Config
	// sessionWaiters wait for this replica to reach their session's position.
	sessionWaiters []*request.Request
	scanWaits      []scanWait
	cutReads       readCache[*wire.RowRead]
}

// DropSessionWaiters follows the loss of the machine, which has answered them.
func (q *Runner) DropSessionWaiters() { q.sessionWaiters, q.scanWaits = nil, nil }

// BeginQuery answers r, queues it for the log, or lets it wait.
func (q *Runner) BeginQuery(r *request.Request) {
	isReached := q.GetMachine().GetLineage().CheckSession(r.Session) == lineage.SessionReached
	switch isSessionRead := r.GetQuery().SessionConsistency; {
	case isSessionRead && isReached && q.awaitOutcomes(r):
	case isSessionRead && isReached:
		stepSessionRead.Record()
		if response := q.runQuery(r); response != nil {
			q.HoldAnswer(r, response)
		}
	case isSessionRead && !q.IsLeading():
		q.RequestCommit(q.GetExecutedIndex() + 1)
		q.sessionWaiters = append(q.sessionWaiters, r)
	case !q.IsLeading():
		q.Requests.Redirect(r)
	case !isReached:
		// A follower may have applied the session's entry before this leader has.
		q.RunWhenCurrent(r, func() {
			if q.GetMachine().GetLineage().CheckSession(r.Session) == lineage.SessionReached {
				q.BeginQuery(r)
			} else {
				q.Requests.Answer(r, request.NewLostSessionResponse(q.ID))
			}
		})
	case q.Floor.HoldRead(r):
	case r.GetQuery().GetCutRead() != nil:
		q.continueCutRead(r, r.GetQuery().GetCutRead())
	case q.HoldAtBarrier(r):
	case r.GetQuery().IndexScan != nil:
		q.continueStrongScan(r)
	default:
		stepStrongRead.Record()
		if response := q.runQuery(r); response != nil {
			q.AddRead(r, response)
		}
	}
}

// DropExpiredRows follows each idle tick.
func (q *Runner) DropExpiredRows() {
	core.NewCutReader(q.GetMachine()).DropExpiredRows(int64(q.Loop.GetElapsed()))
}

// WakeSessionWaiters follows each executed entry and each tick.
func (q *Runner) WakeSessionWaiters() {
	q.wakeScans()
	waiters := q.sessionWaiters
	q.sessionWaiters = nil
	for _, r := range waiters {
		switch {
		case r.IsAnswered():
		case q.Loop.GetElapsed()-r.Arrival > SessionWaitTimeout+q.GetFarthestRoundTrip():
			q.Requests.Redirect(r)
		default:
			q.DispatchRequest(r)
		}
	}
}

// runQuery returns the answer that the last executed entry gives, or nil if r is answered or waits elsewhere.
func (q *Runner) runQuery(r *request.Request) *wire.Response {
	// No tick expires the requests of a burst while the earlier ones run.
	if q.Loop.GetElapsed()-r.Arrival >= request.Timeout {
		q.Requests.Refuse(r, wire.Code_CODE_OVERLOADED, "the query waited for partition %d until its timeout", q.ID)
		return nil
	}
	if reason := q.GetUnreadableReason(); reason != "" {
		q.Requests.Refuse(r, wire.Code_CODE_UNAVAILABLE, "%s", reason)
		return nil
	}
	startTime := q.Loop.GetElapsed()
	unixNanos, trusted := q.ReadTrustedClock()
	if !trusted {
		// Log time is no substitute: it can precede the time of an earlier query.
		q.Floor.RefuseUntrustedClock(r)
		return nil
	}
	unixNanos = q.Floor.SelectQueryTime(r, unixNanos, startTime)
	var result state.Result
	var isLocal bool
	reads := q.GetMachine().RecordReads(func() {
		result, isLocal = q.GetMachine().RunQuery(r.GetQuery(), r.Caller, unixNanos, GenerateSeed(q.Loop.GetRandom()))
	})
	q.RecordWork(q.Loop.GetElapsed() - startTime)
	switch {
	case !q.CheckMachine():
	case !q.IsLeading() && (result.Code == wire.Code_CODE_INVALID_REQUEST || result.Code == wire.Code_CODE_NOT_FOUND || result.Code == wire.Code_CODE_FORBIDDEN):
		// This replica may not have applied the activation of a version that accepts the query.
		q.Requests.Redirect(r)
	case !isLocal && q.IsLeading() && q.AwaitHandover(r):
	case !isLocal:
		stepProposeQuery.Record()
		q.Enqueue(r)
	case result.Conflict && r.GetQuery().GetCutRead() != nil:
		q.awaitCutOutcomes(r, result.LockedEntity)
	case result.Conflict:
		q.RetryAfterConflict(r, result.LockedEntity)
	case result.MissingIndexScan != nil:
		q.addDiscoveredReads(r.GetQuery().IndexInputs, result.MissingIndexScan, unixNanos)
		q.answerMissingScan(r, result.MissingIndexScan)
	default:
		summary := q.GetMachine().Summarize()
		summary.RunUnixNanos = max(summary.RunUnixNanos, unixNanos)
		response := q.Requests.MakeResponse(r, result, &summary)
		q.Checker.BeginCheck(r, response, reads)
		return response
	}
	return nil
}

// GenerateSeed returns the seed of an entry or of a query.
func GenerateSeed(random *rand.Rand) (seed [32]byte) {
	for offset := 0; offset < len(seed); offset += 8 {
		binary.LittleEndian.PutUint64(seed[offset:], random.Uint64())
	}
	return seed
}
