package partition

// A scheduled query discovers its reads twice, for a time that no retry can reuse, and may outlast requestTimeout. Its
// attempts continue, so the leader hands them over to a retry. The retry cannot take the current attempt, whose decider may
// have run already. It takes the next that this leader proposes, which reads every row again after the retry's arrival.

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// slowQuery follows the attempts of a query that has used half of its timeout.
type slowQuery struct {
	queryHash    [sha256.Size]byte
	sessionToken []byte
	// attempt is the number of the current attempt, which began at restartTime.
	attempt     uint64
	restartTime time.Duration
	// owner gets the result of attempt, unless it has expired. retry waits for the next attempt, or is nil.
	owner, retry *request
}

func (q *slowQuery) hasRetry() bool { return q.retry != nil && !q.retry.IsAnswered() }

// trackSlowQuery takes a request that now waits for attempt.
func (l *leader) trackSlowQuery(r *request, attempt uint64) {
	query, now := r.GetQuery(), l.loop.GetElapsed()
	if query == nil || now-r.arrival < requestTimeout/2 || !version.LockPriorities.AppliesAt(l.machine.GetProtocolVersion()) {
		return
	}
	l.forgetStalledQueries()
	if len(l.slowQueries) < maxCachedQueryCount && !slices.ContainsFunc(l.slowQueries, func(q *slowQuery) bool { return q.attempt == attempt }) {
		l.slowQueries = append(l.slowQueries, &slowQuery{
			queryHash: hashQuery(query.Module, query.Handler, query.Payload), sessionToken: bytes.Clone(r.SessionToken),
			attempt: attempt, restartTime: now, owner: r,
		})
	}
}

// forgetStalledQueries keeps retries from waiting for a dead partition, which they may no longer need.
func (l *leader) forgetStalledQueries() {
	l.slowQueries = slices.DeleteFunc(l.slowQueries, func(q *slowQuery) bool {
		return !q.hasRetry() && l.loop.GetElapsed()-q.restartTime >= requestTimeout
	})
}

// awaitHandover reports whether the query r waits for the attempts of an equal one that has expired.
func (l *leader) awaitHandover(r *request) bool {
	if l.forgetStalledQueries(); len(l.slowQueries) == 0 {
		return false
	}
	query := r.GetQuery()
	queryHash := hashQuery(query.Module, query.Handler, query.Payload)
	for _, q := range l.slowQueries {
		if q.queryHash == queryHash && bytes.Equal(q.sessionToken, r.SessionToken) && q.owner.IsAnswered() && !q.hasRetry() {
			q.retry = r
			return true
		}
	}
	return false
}

// advanceSlowQuery takes a completion in the released entry. proposeTime is 0 unless this replica has proposed that.
func (l *leader) advanceSlowQuery(completion state.Completion, entry *executedEntry, proposeTime time.Duration) {
	index := slices.IndexFunc(l.slowQueries, func(q *slowQuery) bool { return q.attempt == completion.Attempt })
	if index < 0 {
		return
	}
	q, ended := l.slowQueries[index], completion.QueryAttempt
	q.attempt, q.restartTime = completion.Result.PendingAttempt, l.loop.GetElapsed()
	retry, hasRetry := q.retry, q.hasRetry()
	if q.attempt == 0 || ended != nil && !l.machine.GetModules().HasActiveVersions(ended) {
		if l.slowQueries = slices.Delete(l.slowQueries, index, index+1); hasRetry {
			l.restartQuery(retry, ended.GetFirstRun().GetLeadNanos() != 0)
		}
	} else if hasRetry && ended != nil && proposeTime > retry.arrival {
		q.owner, q.retry = retry, nil
		l.handleResult(retry, completion.Result, &entry.summary)
	}
}

// restartQuery takes a retry that no attempt will answer. The last attempt of a scheduled query is long,
// so that one starts at a random time: its requests could otherwise expire during each last attempt.
func (l *leader) restartQuery(r *request, isScheduled bool) {
	var delay time.Duration
	if isScheduled {
		delay = time.Duration(l.loop.GetRandom().Int64N(int64(requestTimeout / 2)))
	}
	l.loop.PostAfter(delay, func() { l.enqueue(r) })
}

func (l *leader) redirectWaitingRetries() {
	for _, q := range l.slowQueries {
		if q.hasRetry() {
			l.requests.redirect(q.retry)
		}
	}
}
