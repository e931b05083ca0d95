package partition

import (
	"cmp"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/wire"
)

const (
	// A request that met a lock on another partition is retried after a random
	// delay of up to baseConflictBackoff << conflictCount, within maxConflictBackoff.
	baseConflictBackoff = 2 * time.Millisecond
	maxConflictBackoff  = 64 * time.Millisecond
	// maxWokenCommandCount bounds the commands that one unlock returns to the
	// log, since all but the first may meet the next lock.
	maxWokenCommandCount = 4
	// maxLockQueueDelay is the age of an entity's oldest waiting command above which no other joins it.
	maxLockQueueDelay = 250 * time.Millisecond
)

var stepWaitForLock = probe.NewStep("partition.wait_for_lock")

// lockWaiters holds, for each locked entity, its requests in order of arrival.
type lockWaiters struct {
	partition *Partition
	byEntity  map[string][]*request
	// entities lists the keys of byEntity in a deterministic order.
	entities []string
}

func (w *lockWaiters) addWaiter(entity string, r *request) {
	if w.byEntity == nil {
		w.byEntity = map[string][]*request{}
	}
	waiters, found := w.byEntity[entity]
	if !found {
		w.entities = append(w.entities, entity)
	}
	w.byEntity[entity] = insertByArrival(slices.DeleteFunc(waiters, (*request).IsAnswered), r)
}

func insertByArrival(waiters []*request, r *request) []*request {
	index, _ := slices.BinarySearchFunc(waiters, r.arrival+1, func(waiter *request, arrival time.Duration) int {
		return cmp.Compare(waiter.arrival, arrival)
	})
	return slices.Insert(waiters, index, r)
}

// joinQueue refuses r at once if it would probably wait until its timeout.
func (w *lockWaiters) joinQueue(entity string, r *request) {
	p := w.partition
	if waiters := w.byEntity[entity]; r.arrival-waiters[0].arrival > maxLockQueueDelay {
		p.requests.refuse(r, wire.Code_CODE_OVERLOADED,
			"the home entity is locked, and %d requests wait for it", len(waiters))
		return
	}
	r.conflictCount++
	w.addWaiter(entity, r)
}

func (w *lockWaiters) retryAfterConflict(r *request, lockedEntity string) {
	p := w.partition
	r.conflictCount++
	if lockedEntity != "" {
		stepWaitForLock.Record()
		w.addWaiter(lockedEntity, r)
		return
	}
	backoff := min(baseConflictBackoff<<min(r.conflictCount, 16), maxConflictBackoff)
	p.loop.PostAfter(time.Duration(p.loop.GetRandom().Int64N(int64(backoff))), func() { p.enqueueRequest(r) })
}

// wakeUnlocked resumes the queries, and the oldest commands, of each entity that is no longer locked.
func (w *lockWaiters) wakeUnlocked() {
	p := w.partition
	var woken []*request
	w.entities = slices.DeleteFunc(w.entities, func(entity string) bool {
		locked, commandCount := p.machine.GetHolds().IsLocked(entity), 0
		remaining := slices.DeleteFunc(w.byEntity[entity], func(r *request) bool {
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
		if w.byEntity[entity] = remaining; len(remaining) == 0 {
			delete(w.byEntity, entity)
		}
		return len(remaining) == 0
	})
	for _, r := range woken {
		if r.GetQuery() != nil {
			p.dispatchRequest(r)
		} else {
			p.enqueueRequest(r)
		}
	}
}
