package query

// A scheduled query discovers its reads twice, for a time that no retry can reuse, and may outlast Timeout. Its
// attempts continue, so the leader hands them over to a retry. The retry cannot take the current attempt, whose decider may
// have run already. It takes the next that this leader proposes, which reads every row again after the retry's arrival.

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

// slowQuery follows the attempts of a query that has used half of its timeout.
type slowQuery struct {
	queryHash    [sha256.Size]byte
	sessionToken []byte
	// attempt is the number of the current attempt, which began at restartTime.
	attempt     uint64
	restartTime time.Duration
	// owner gets the result of attempt, unless it has expired. retry waits for the next attempt, or is nil.
	owner, retry *request.Request
}

func (q *slowQuery) hasRetry() bool { return q.retry != nil && !q.retry.IsAnswered() }

// Tracker is what a leader remembers of logged queries across their retries.
type Tracker struct {
	*view.Replica
	// Enqueue queues a request for the log.
	Enqueue func(*request.Request)
	// HandleResult takes a result of the released entry that the summary describes.
	HandleResult func(*request.Request, state.Result, *core.Summary)

	Reads       queryReadCache
	slowQueries []*slowQuery
}

// TrackSlowQuery takes a request that now waits for attempt.
func (t *Tracker) TrackSlowQuery(r *request.Request, attempt uint64) {
	query, now := r.GetQuery(), t.Loop.GetElapsed()
	if query == nil || query.IndexInputs != nil || now-r.Arrival < request.Timeout/2 {
		return
	}
	t.forgetStalledQueries()
	if len(t.slowQueries) < maxCachedQueryCount && !slices.ContainsFunc(t.slowQueries, func(q *slowQuery) bool { return q.attempt == attempt }) {
		t.slowQueries = append(t.slowQueries, &slowQuery{
			queryHash: hashQuery(query.Module, query.Handler, query.Payload), sessionToken: bytes.Clone(r.SessionToken),
			attempt: attempt, restartTime: now, owner: r,
		})
	}
}

// forgetStalledQueries keeps retries from waiting for a dead partition, which they may no longer need.
func (t *Tracker) forgetStalledQueries() {
	t.slowQueries = slices.DeleteFunc(t.slowQueries, func(q *slowQuery) bool {
		return !q.hasRetry() && t.Loop.GetElapsed()-q.restartTime >= request.Timeout
	})
}

// AwaitHandover reports whether the query r waits for the attempts of an equal one, of the same caller, that has expired.
// The pages of an index are not read again by the next attempt, so a query that has any neither gives nor takes one.
func (t *Tracker) AwaitHandover(r *request.Request) bool {
	if t.forgetStalledQueries(); len(t.slowQueries) == 0 || r.GetQuery().IndexInputs != nil {
		return false
	}
	query := r.GetQuery()
	queryHash := hashQuery(query.Module, query.Handler, query.Payload)
	for _, q := range t.slowQueries {
		if q.queryHash == queryHash && bytes.Equal(q.sessionToken, r.SessionToken) && bytes.Equal(q.owner.Caller, r.Caller) &&
			q.owner.IsAnswered() && !q.hasRetry() {
			q.retry = r
			return true
		}
	}
	return false
}

// AdvanceSlowQuery takes a completion in the released entry of summary. proposeTime is 0 unless this replica has proposed that.
func (t *Tracker) AdvanceSlowQuery(completion state.Completion, summary *core.Summary, proposeTime time.Duration) {
	index := slices.IndexFunc(t.slowQueries, func(q *slowQuery) bool { return q.attempt == completion.Attempt })
	if index < 0 {
		return
	}
	q, ended := t.slowQueries[index], completion.QueryAttempt
	q.attempt, q.restartTime = completion.Result.PendingAttempt, t.Loop.GetElapsed()
	retry, hasRetry := q.retry, q.hasRetry()
	if q.attempt == 0 || ended != nil && !t.GetMachine().GetModules().HasActiveVersions(ended) {
		if t.slowQueries = slices.Delete(t.slowQueries, index, index+1); hasRetry {
			t.restartQuery(retry, ended.GetFirstRun().GetLeadNanos() != 0)
		}
	} else if hasRetry && ended != nil && proposeTime > retry.Arrival {
		q.owner, q.retry = retry, nil
		t.HandleResult(retry, completion.Result, summary)
	}
}

// restartQuery takes a retry that no attempt will answer. The last attempt of a scheduled query is long,
// so that one starts at a random time: its requests could otherwise expire during each last attempt.
func (t *Tracker) restartQuery(r *request.Request, isScheduled bool) {
	var delay time.Duration
	if isScheduled {
		delay = time.Duration(t.Loop.GetRandom().Int64N(int64(request.Timeout / 2)))
	}
	t.Loop.PostAfter(delay, func() { t.Enqueue(r) })
}

// RedirectWaitingRetries follows the end of leadership.
func (t *Tracker) RedirectWaitingRetries() {
	for _, q := range t.slowQueries {
		if q.hasRetry() {
			t.Requests.Redirect(q.retry)
		}
	}
}
