package outcome

import (
	"cmp"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/core/holds"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/query"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

// needsLock is false for a command that dedup will answer, and after a fault.
func (t *Table) needsLock(command *wire.Command) bool {
	hasEarlierResult := t.GetMachine().HasEarlierResult(command)
	return t.CheckMachine() && !hasEarlierResult
}

// joinLockQueue refuses r at once if it would probably wait until its timeout.
func (t *Table) joinLockQueue(entity string, r *request.Request) {
	if waiters := t.lockWaiters.byEntity[entity]; r.Arrival-waiters[0].Arrival > MaxLockQueueDelay+t.GetAttemptDelay() {
		t.Requests.Refuse(r, wire.Code_CODE_OVERLOADED, "the home entity is locked, and %d requests wait for it", len(waiters))
		return
	}
	r.ConflictCount++
	t.lockWaiters.add(entity, r)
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
	backoff := min(baseConflictBackoff<<min(r.ConflictCount, 16), maxConflictBackoff)
	t.Loop.PostAfter(time.Duration(t.Loop.GetRandom().Int64N(int64(backoff))), func() { t.Enqueue(r) })
}

// requestUnlockingEntry keeps a follower's session read, whose token may cover only a prepare, from waiting for a delayed outcome.
func (t *Table) requestUnlockingEntry() {
	if !t.IsLeading() && len(t.lockWaiters.entities) > 0 {
		t.RequestCommit(t.GetExecutedIndex() + 1)
	}
}

// lockWaiters holds, for each locked entity, its requests in order of arrival.
type lockWaiters struct {
	byEntity map[string][]*request.Request
	// entities lists the keys of byEntity in a deterministic order.
	entities []string
}

func (w *lockWaiters) add(entity string, r *request.Request) {
	if w.byEntity == nil {
		w.byEntity = map[string][]*request.Request{}
	}
	waiters, found := w.byEntity[entity]
	if !found {
		w.entities = append(w.entities, entity)
	}
	waiters = slices.DeleteFunc(waiters, (*request.Request).IsAnswered)
	index, _ := slices.BinarySearchFunc(waiters, r.Arrival+1, func(waiter *request.Request, arrival time.Duration) int {
		return cmp.Compare(waiter.Arrival, arrival)
	})
	w.byEntity[entity] = slices.Insert(waiters, index, r)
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

// WakeLockWaiters resumes the queries, and the oldest commands, of each entity that is no longer locked,
// and the commands that their route admits again.
func (t *Table) WakeLockWaiters() {
	var woken []*request.Request
	if len(t.ListFullRoutes()) > 0 {
		var admitting *holds.Table
		if t.IsLeading() { // Otherwise Enqueue redirects them all.
			admitting = t.GetMachine().GetHolds()
		}
		woken = t.routeQueues.TakeAdmitted(t.Requests, admitting, t.Loop.GetElapsed())
	}
	waiting := &t.lockWaiters
	waiting.entities = slices.DeleteFunc(waiting.entities, func(entity string) bool {
		locked, commandCount := t.GetMachine().GetHolds().IsLocked(entity), 0
		remaining := slices.DeleteFunc(waiting.byEntity[entity], func(r *request.Request) bool {
			if locked && !t.IsLeading() && t.Loop.GetElapsed()-r.Arrival > query.SessionWaitTimeout+t.GetFarthestRoundTrip() {
				t.Requests.Redirect(r) // The leader may have the outcome.
			}
			if r.IsAnswered() {
				return true
			}
			if r.GetQuery() == nil {
				commandCount++
			}
			if locked || r.GetQuery() == nil && commandCount > maxWokenCommandCount {
				return false
			}
			woken = append(woken, r)
			return true
		})
		if waiting.byEntity[entity] = remaining; len(remaining) == 0 {
			delete(waiting.byEntity, entity)
		}
		return len(remaining) == 0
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
