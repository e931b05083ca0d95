package executor

import (
	"container/heap"
	"slices"
	"time"
)

// retryQueue holds a window's failed intents until their next call. Its breaker holds back only
// retries that an outage would explain: it never delays a first call, or an intent that fails by itself.
type retryQueue struct {
	// delayed wait for their backoff.
	delayed deliveryHeap
	// suspended wait for breaker, oldest first.
	suspended []*delivery
	breaker   breaker
	// successCount is the successMark.count that breaker has seen.
	successCount uint64
	// triedEntities have had a trial of the open breaker in the current round.
	triedEntities map[string]bool
}

func (q *retryQueue) getLength() int { return len(q.delayed) + len(q.suspended) }

func (q *retryQueue) addDelivery(d *delivery) { heap.Push(&q.delayed, d) }

// recordSignal takes the signal of a call that has left d unresolved.
func (q *retryQueue) recordSignal(d *delivery, signal healthSignal, now time.Duration) {
	if !d.failures.isOwn && signal != signalNeutral {
		q.breaker.recordSignal(signal, fullFailureWeight, now)
	}
}

// appendDue moves the deliveries that may be retried at now to due.
func (q *retryQueue) appendDue(due []*delivery, now time.Duration, lastSuccess successMark) []*delivery {
	if q.successCount != lastSuccess.count {
		q.successCount = lastSuccess.count
		q.breaker.recordSignal(signalSuccess, 0, now)
	}
	for len(q.delayed) > 0 && q.delayed[0].retryTime <= now {
		next, _ := heap.Pop(&q.delayed).(*delivery)
		if next.failures.isOwn || next.failures.isGatewayWorking(lastSuccess) {
			due = append(due, next)
		} else {
			q.suspended = append(q.suspended, next)
		}
	}
	if count := min(len(q.suspended), q.breaker.getAllowance(now)); count > 0 {
		if q.breaker.isOpen() {
			q.moveTrialToFront()
		} else {
			q.triedEntities = nil
		}
		q.breaker.recordStart(now)
		due = append(due, q.suspended[:count]...)
		q.suspended = slices.Delete(q.suspended, 0, count)
	}
	return due
}

// moveTrialToFront lets the entities take turns, so that the failing intents of one do not use up all trials.
func (q *retryQueue) moveTrialToFront() {
	index := slices.IndexFunc(q.suspended, func(d *delivery) bool { return !q.triedEntities[d.entity] })
	if index < 0 || q.triedEntities == nil {
		index, q.triedEntities = 0, map[string]bool{}
	}
	trial := q.suspended[index]
	copy(q.suspended[1:], q.suspended[:index])
	q.suspended[0], q.triedEntities[trial.entity] = trial, true
}

// deliveryHeap orders deliveries by retryTime.
type deliveryHeap []*delivery

func (h deliveryHeap) Len() int           { return len(h) }
func (h deliveryHeap) Less(i, j int) bool { return h[i].retryTime < h[j].retryTime }
func (h deliveryHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }

func (h *deliveryHeap) Push(value any) {
	pushed, _ := value.(*delivery)
	*h = append(*h, pushed)
}

func (h *deliveryHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return last
}
