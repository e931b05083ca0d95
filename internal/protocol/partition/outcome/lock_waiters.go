package outcome

// A request that meets a lock on its home partition waits on the replica, outside the log, in the order of request.FindQueueIndex.
// One that meets a remote lock backs off. Either way, a command is refused once its next try might outlast its
// timeout: between two tries it certainly has not run, whereas a timeout during one leaves its outcome unknown.

import (
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/protocol/partition/query"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

const lateRefusalMessage = "an entity of the request stayed locked until too little time was left to run it"

// lockQueue has the requests that need one entity.
type lockQueue struct {
	waiting []*request.Request
	// resumed are commands that have left waiting, and that the next entry takes.
	resumed []*request.Request
}

// lockWaiters holds a queue for each entity that requests wait for.
type lockWaiters struct {
	byEntity map[string]*lockQueue
	// entities lists the keys of byEntity in a deterministic order.
	entities []string
}

func (w *lockWaiters) add(entity string, r *request.Request) {
	queue := w.byEntity[entity]
	if queue == nil {
		if w.byEntity == nil {
			w.byEntity = map[string]*lockQueue{}
		}
		queue, w.entities = &lockQueue{}, append(w.entities, entity)
		w.byEntity[entity] = queue
	}
	queue.waiting = slices.Insert(queue.waiting, request.FindQueueIndex(queue.waiting, r), r)
}

// resumeRequests appends to woken the queries and the first commands of q.
func (q *lockQueue) resumeRequests(woken []*request.Request) []*request.Request {
	q.waiting = slices.DeleteFunc(q.waiting, func(r *request.Request) bool {
		switch {
		case r.IsAnswered():
			return true
		case r.GetQuery() != nil:
		case len(q.resumed) < maxWokenCommandCount,
			// Resumed batch commands may be waiting for the log behind the normal requests of other entities.
			!r.BatchPriority && q.resumed[maxWokenCommandCount-1].BatchPriority:
			q.resumed = slices.Insert(q.resumed, request.FindQueueIndex(q.resumed, r), r)
		default:
			return false
		}
		woken = append(woken, r)
		return true
	})
	return woken
}

// mustAwaitHome reports whether command would meet a lock on its home, or overtake the requests that wait for it.
// It is false for a command that dedup will answer, and after a fault.
func (t *Table) mustAwaitHome(command *wire.Command) bool {
	if command == nil || !t.IsLeading() || t.lockWaiters.byEntity[command.Home] == nil && !t.GetMachine().GetHolds().IsLocked(command.Home) {
		return false
	}
	hasEarlierResult := t.GetMachine().HasEarlierResult(command)
	return t.CheckMachine() && !hasEarlierResult
}

// joinLockQueue refuses r at once if it would probably wait until its timeout.
func (t *Table) joinLockQueue(entity string, r *request.Request) {
	r.ConflictCount++
	if queue := t.lockWaiters.byEntity[entity]; queue != nil {
		ahead, maxDelay := queue.waiting[:request.FindQueueIndex(queue.waiting, r)], MaxLockQueueDelay+t.GetAttemptDelay()
		if slices.ContainsFunc(ahead, func(waiter *request.Request) bool { return !waiter.IsAnswered() && r.Arrival-waiter.Arrival > maxDelay }) {
			t.refuseForLock(r, t.isLockBusy(entity), fmt.Sprintf("the home entity is locked, and %d requests wait for it", len(ahead)))
			return
		}
	}
	stepWaitForLock.Record()
	t.lockWaiters.add(entity, r)
}

// isLockBusy reports whether the load of a local entity, and not a stalled lock, delays its requests.
func (t *Table) isLockBusy(entity string) bool {
	unixNanos, _ := t.ReadTrustedClock() // The log time of a partition that only waits does not advance.
	return !t.GetMachine().GetHolds().IsLockStalled(entity, unixNanos)
}

// refuseForLock adds a retry delay if isLockBusy. That tells the client that no failover will end the refusals.
func (t *Table) refuseForLock(r *request.Request, isLockBusy bool, message string) {
	refusal := wire.NewErrorResponse(wire.Code_CODE_OVERLOADED, "%s", message)
	if isLockBusy {
		refusal.RetryDelayMillis = uint32(MaxLockQueueDelay.Milliseconds())
	}
	t.Requests.Answer(r, refusal)
}

// isTooLate reports whether r is a command whose next try might outlast its timeout. That try may wait for one holder of a remote lock.
func (t *Table) isTooLate(r *request.Request, now time.Duration) bool {
	margin := min(MaxLockQueueDelay+2*max(t.GetAttemptDelay(), r.TryDuration), request.Timeout/2)
	return r.GetQuery() == nil && now-r.Arrival > request.Timeout-margin
}

// mustRestartWait reports whether a longer wait would not have helped the try of r that has ended with result.
// Its retries would otherwise outrank every later request for the entities that they lock.
func (t *Table) mustRestartWait(result *state.Result) bool {
	if !result.Conflict {
		return result.Code != wire.Code_CODE_OK && result.FullRoute == ""
	}
	return result.IsLockStalled
}

// RetryAfterConflict resumes r once lockedEntity is unlocked or, if that is empty, after a random delay.
func (t *Table) RetryAfterConflict(r *request.Request, lockedEntity string) {
	r.ConflictCount++
	if lockedEntity != "" {
		stepWaitForLock.Record()
		t.lockWaiters.add(lockedEntity, r)
		t.requestUnlockingEntry()
		return
	}
	backoff := time.Duration(t.Loop.GetRandom().Int64N(int64(min(baseConflictBackoff<<min(r.ConflictCount, 16), maxConflictBackoff))))
	if t.isTooLate(r, t.Loop.GetElapsed()+backoff) {
		t.refuseForLock(r, r.HasMetBusyLock, lateRefusalMessage)
		return
	}
	t.Loop.PostAfter(backoff, func() { t.Enqueue(r) })
}

// wakeIfUnlocked follows a conflict in a released entry. A later entry may have unlocked the entity, and no other may follow.
func (t *Table) wakeIfUnlocked(entity string) {
	if entity == "" || t.isWakeUpPosted || t.GetMachine() == nil || t.GetMachine().GetHolds().IsLocked(entity) {
		return
	}
	t.isWakeUpPosted = true
	t.Loop.Post(func() {
		if t.isWakeUpPosted = false; t.GetMachine() != nil {
			t.WakeLockWaiters()
		}
	})
}

// requestUnlockingEntry keeps a follower's session read, whose token may cover only a prepare, from waiting for a delayed outcome.
func (t *Table) requestUnlockingEntry() {
	if !t.IsLeading() && len(t.lockWaiters.entities) > 0 {
		t.RequestCommit(t.GetExecutedIndex() + 1)
	}
}

// ListAwaitedEntities returns the value of Entry.awaited_entities.
func (t *Table) ListAwaitedEntities() (entities []string) {
	for _, entity := range t.lockWaiters.entities {
		if len(entities) < maxAwaitedEntityCount && t.GetMachine().GetHolds().IsLockedBySend(entity) {
			entities = append(entities, entity)
		}
	}
	return entities
}

// WakeBehindOutcome takes an attempt of this home whose outcome is queued for the log. The first commands that wait for
// its locks join that entry, unless a query or a send waits too: those run only at the end of an entry.
func (t *Table) WakeBehindOutcome(attemptNumber uint64) {
	if len(t.lockWaiters.entities) == 0 || !t.IsLeading() {
		return
	}
	held := t.GetMachine().GetHolds().FindHold(holds.AttemptID{Home: t.ID, Number: attemptNumber})
	if held == nil {
		return
	}
	var woken []*request.Request
	for _, entity := range held.LockedEntities {
		queue := t.lockWaiters.byEntity[entity]
		if queue != nil && !t.GetMachine().GetSends().IsEntityAwaited(entity) &&
			!slices.ContainsFunc(queue.waiting, func(r *request.Request) bool { return r.GetQuery() != nil }) {
			woken = queue.resumeRequests(woken)
		}
	}
	for _, r := range woken {
		t.Enqueue(r)
	}
}

// WakeLockWaiters resumes the queries, and the first commands, of each entity that is no longer locked,
// and the commands that their route admits again.
func (t *Table) WakeLockWaiters() {
	var woken []*request.Request
	now := t.Loop.GetElapsed()
	if len(t.ListFullRoutes()) > 0 {
		var admitting *holds.Table
		if t.IsLeading() { // Otherwise Enqueue redirects them all.
			admitting = t.GetMachine().GetHolds()
		}
		woken = t.routeQueues.TakeAdmitted(t.Requests, admitting, now)
	}
	waiters := &t.lockWaiters
	waiters.entities = slices.DeleteFunc(waiters.entities, func(entity string) bool {
		queue, isLocked := waiters.byEntity[entity], t.GetMachine().GetHolds().IsLocked(entity)
		queue.resumed = slices.DeleteFunc(queue.resumed, func(r *request.Request) bool { return r.InLog || r.IsAnswered() })
		queue.waiting = slices.DeleteFunc(queue.waiting, func(r *request.Request) bool {
			switch {
			case r.IsAnswered():
			case isLocked && !t.IsLeading() && now-r.Arrival > query.SessionWaitTimeout+t.GetFarthestRoundTrip():
				t.Requests.Redirect(r) // The leader may have the outcome.
			case now-r.Arrival > request.Timeout/2 && t.isTooLate(r, now):
				t.refuseForLock(r, t.isLockBusy(entity), lateRefusalMessage)
			}
			return r.IsAnswered()
		})
		if !isLocked {
			woken = queue.resumeRequests(woken)
		}
		isEmpty := len(queue.waiting)+len(queue.resumed) == 0
		if isEmpty {
			delete(waiters.byEntity, entity)
		}
		return isEmpty
	})
	t.requestUnlockingEntry()
	for _, r := range woken {
		if r.GetQuery() != nil {
			t.DispatchRequest(r)
		} else {
			t.Enqueue(r)
		}
	}
}
