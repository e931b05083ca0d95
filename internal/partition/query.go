package partition

// A strong read waits for a ReadIndex round that begins after its arrival, and then runs as a session read does: on the
// committed state, if it can. Joining an entry's round instead would save messages, but wait for a slot, a sync and
// the followers' execution. See journal/strong-reads.md.

import (
	"time"

	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/wire"
)

// sessionWaitTimeout is how long a replica that is behind a session waits before the leader is asked.
const sessionWaitTimeout = 100 * time.Millisecond

var (
	stepStrongRead     = probe.NewStep("partition.strong_read")
	stepSessionRead    = probe.NewStep("partition.session_read")
	stepProposeQuery   = probe.NewStep("partition.propose_query")
	stepQueryCommitted = probe.NewStep("partition.query_below_overlay")
)

// queryRunner runs the queries that take no entry.
type queryRunner struct {
	partition *Partition
	// sessionWaiters wait for this replica to reach their session's position.
	sessionWaiters []*request
}

func (q *queryRunner) beginQuery(r *request) {
	p := q.partition
	isReached := p.machine.GetLineage().CheckSession(r.session) == core.SessionReached
	switch isSessionRead, current := r.GetQuery().SessionConsistency, p.leader; {
	case isSessionRead && isReached:
		stepSessionRead.Record()
		q.runQuery(r)
	case isSessionRead && current == nil:
		p.requestCommit(p.outputs.getExecutedIndex() + 1)
		q.sessionWaiters = append(q.sessionWaiters, r)
	case current == nil:
		p.requests.redirect(r)
	case r.confirmedLeader == current && isReached:
		stepStrongRead.Record()
		q.runQuery(r)
	case r.confirmedLeader == current:
		p.requests.answer(r, newLostSessionResponse(p.config.ID))
	case isReached && p.machine.GetModules().DeclaresRemoteEntity(r.GetQuery()):
		q.proposeQuery(r)
	default: // Also for a session whose entry a follower may have applied before this leader.
		p.runWhenCurrent(r, func() {
			r.confirmedLeader = current
			q.beginQuery(r)
		})
	}
}

func (q *queryRunner) wakeSessionWaiters() {
	p, waiters := q.partition, q.sessionWaiters
	q.sessionWaiters = nil
	for _, r := range waiters {
		switch {
		case r.IsAnswered():
		case p.loop.GetElapsed()-r.arrival > sessionWaitTimeout:
			p.requests.redirect(r)
		default:
			p.dispatchRequest(r)
		}
	}
}

// runQuery requires that the machine has reached the session of r.
func (q *queryRunner) runQuery(r *request) {
	p := q.partition
	if reason := p.getUnreadableReason(); reason != "" {
		p.requests.refuse(r, wire.Code_CODE_UNAVAILABLE, "%s", reason)
		return
	}
	committed := core.EarlierState{
		Machine: p.machine, Summary: &p.outputs.committed, Store: p.config.CommittedStore,
		IsUnlockedSince: p.outputs.hasUncommittedUnlock,
	}
	if p.outputs.hasOverlay() && committed.CanServe(r.session) {
		stepQueryCommitted.Record()
		// After a conflict, an uncommitted entry may already have released the lock.
		if result, isLocal := q.runHandler(r, committed.RunQuery); !result.Conflict {
			q.handleResult(r, result, isLocal, committed.Summary)
			return
		}
	}
	result, isLocal := q.runHandler(r, p.machine.RunQuery)
	q.handleResult(r, result, isLocal, new(p.machine.Summarize()))
}

func (q *queryRunner) runHandler(
	r *request, run func(*wire.Query, int64, audit.Hash) (core.Result, bool),
) (result core.Result, isLocal bool) {
	p := q.partition
	unixNanos, isTrusted := p.config.ReadTrustedClock()
	if !isTrusted {
		unixNanos = 0 // The machine then uses log time.
	}
	startTime := p.loop.GetElapsed()
	result, isLocal = run(r.GetQuery(), unixNanos, generateSeed(p.loop.GetRandom()))
	p.workers.work.addItems(1, p.loop.GetElapsed()-startTime)
	return result, isLocal
}

// handleResult takes the result of a run on the state that summary describes.
func (q *queryRunner) handleResult(r *request, result core.Result, isLocal bool, summary *core.Summary) {
	switch p := q.partition; {
	case !p.checkMachine():
	case !isLocal:
		q.proposeQuery(r)
	case result.Conflict:
		p.lockWaiters.retryAfterConflict(r, result.LockedEntity)
	default:
		p.holdAnswerAt(r, p.requests.makeResponse(r, result, summary), summary.Position.Index)
	}
}

func (q *queryRunner) proposeQuery(r *request) {
	stepProposeQuery.Record()
	q.partition.enqueueRequest(r)
}
