// Package flow is a partition's admission and batching: which requests may wait for
// the log, and when those that wait become an entry.
//
// The window of entries in flight turns every bottleneck (CPU, disk or network) into a
// wait before the proposal. Admission bounds that wait and nothing else, because it is
// the only part of the latency that fewer requests reduce. See journal/admission.md.
//
// Distance is no bottleneck, so the window leaves out the entries that are only on their way to a distant quorum and back.
// It counts the others by their items: a slow link or follower delays small entries too, but fewer of them would be no faster.
package flow

import (
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/library/probe"
)

const (
	// MaxEntryItems is the number of requests in a full entry.
	MaxEntryItems = 128
	// MaxPartialEntries may be in flight whatever their size.
	MaxPartialEntries = 2
	// maxEntries may be in flight if the later ones are full.
	maxEntries = 4
	// MaxDistantEntries bounds the entries in flight to a distant quorum.
	MaxDistantEntries = 32
	// distantSlack is the part of such an entry's latency, beyond its round trip, that shows no bottleneck.
	distantSlack = 10 * time.Millisecond
	// MaxUnansweredCount and maxUnansweredBytes bound the requests that have been admitted and not answered.
	MaxUnansweredCount = 16_384
	maxUnansweredBytes = 64 << 20

	// waitBudget and batchWaitBudget are the waits before a proposal above which a request is refused.
	waitBudget      = 100 * time.Millisecond
	batchWaitBudget = 10 * time.Millisecond
	// smoothingDivisor is the inverse weight of a sample in the moving average of an entry's latency.
	smoothingDivisor = 4
)

var stepRefuseRequest = probe.NewStep("flow.refuse_request")

// Priority orders requests. Batch requests are proposed only when no other waits.
type Priority int

// The priorities. The last two have PriorityNormal's queue. An operator's request is refused only by the memory bounds.
// A later round of a query that scans an index needs no entry, so only a wait for the apply loop refuses it too.
const (
	PriorityNormal Priority = iota
	PriorityBatch
	PriorityOperator
	PriorityLaterRound
)

// Request is what a Controller queues.
type Request interface {
	// IsAnswered reports whether the request no longer needs an entry.
	IsAnswered() bool
	// GetCallerHash identifies the holder of the request's share.
	GetCallerHash() uint64
}

// Controller holds the requests of one partition from their arrival to their proposal.
// Admit is safe for concurrent use; the other methods belong to the apply loop. Times are monotonic.
type Controller[R Request] struct {
	mutex sync.Mutex
	// arrived have been admitted since arrivalTime, and wait for the apply loop.
	arrived     []R
	arrivalTime time.Duration
	// arrivalRound counts the calls of TakeArrived, and arrivedCallerCount the callers of arrived.
	arrivalRound                     uint64
	arrivedCallerCount               int
	callers                          callerQueues[R]
	unansweredCount, unansweredBytes int
	// entryLatency is the moving average of the time from a proposal to its release.
	entryLatency time.Duration
	// roundTrip is the last argument of CountQueuedEntries.
	roundTrip time.Duration
	// proposedItemCounts has the sizes of the last entries, the newest last.
	proposedItemCounts [MaxDistantEntries]int
}

// Verdict is the result of Admit.
type Verdict struct {
	IsAdmitted bool
	// ArrivedCount counts the requests that wait for TakeArrived, with an admitted one.
	ArrivedCount int
	// RetryDelay estimates, for a refusal, how long the waiting requests need to leave the queue.
	RetryDelay time.Duration
}

// Admit accepts or refuses request at once, so that a refusal never waits for the apply loop.
func (c *Controller[R]) Admit(request R, priority Priority, byteCount int, now time.Duration) Verdict {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	budget := waitBudget
	if priority == PriorityBatch {
		budget = batchWaitBudget
	}
	account := c.callers.openAccount(request.GetCallerHash())
	if account.arrivalRound != c.arrivalRound {
		account.arrivalRound, account.arrivedCount = c.arrivalRound, 0
	}
	wait, waitingCount := c.estimateWait(priority, now)
	wait, waitingCount = max(wait, account.getOldestAge(priority, now)), min(waitingCount, c.countPrecedingTurns(account, priority))
	isExempt := priority == PriorityOperator || priority == PriorityLaterRound && (len(c.arrived) == 0 || now-c.arrivalTime <= budget)
	isLate := wait > budget && waitingCount >= c.getReservedCount(budget) && !isExempt
	if isLate || IsBeyondBound(c.unansweredCount+1, account.unansweredCount+1, MaxUnansweredCount) ||
		IsBeyondBound(c.unansweredBytes+byteCount, account.unansweredBytes+byteCount, maxUnansweredBytes) {
		stepRefuseRequest.Record()
		return Verdict{RetryDelay: max(wait, budget)}
	}
	if len(c.arrived) == 0 {
		c.arrivalTime = now
	}
	c.arrived, c.unansweredCount, c.unansweredBytes = append(c.arrived, request), c.unansweredCount+1, c.unansweredBytes+byteCount
	account.unansweredCount, account.unansweredBytes = account.unansweredCount+1, account.unansweredBytes+byteCount
	if account.arrivedCount++; account.arrivedCount == 1 {
		c.arrivedCallerCount++
	}
	return Verdict{IsAdmitted: true, ArrivedCount: len(c.arrived)}
}

// IsBeyondBound lets a caller that holds at most a sixteenth of bound exceed it by a quarter, so that no flood excludes it.
func IsBeyondBound(totalCount, ownCount, bound int) bool {
	return totalCount > bound && (ownCount > bound/16 || totalCount > bound+bound/4)
}

// countPrecedingTurns bounds the waiting requests that would precede one of account and priority.
func (c *Controller[R]) countPrecedingTurns(account *callerAccount[R], priority Priority) int {
	index := getQueueIndex(priority)
	turnCount := (account.arrivedCount + len(account.queues[index]) + 1) * (c.arrivedCallerCount + len(c.callers.turns[index]))
	if index == batchQueue {
		return turnCount + c.callers.queuedCounts[normalQueue] + len(c.arrived)
	}
	return turnCount
}

// estimateWait returns the greater of the next request's age and the time that the
// window needs to carry all of them. It counts the requests that would precede one of priority.
func (c *Controller[R]) estimateWait(priority Priority, now time.Duration) (wait time.Duration, waitingCount int) {
	if waitingCount = len(c.arrived); waitingCount > 0 {
		wait = now - c.arrivalTime
	}
	for index := range getQueueIndex(priority) + 1 {
		if queuedCount := c.callers.queuedCounts[index]; queuedCount > 0 {
			wait, waitingCount = max(wait, now-c.callers.getNext(index).since), waitingCount+queuedCount
		}
	}
	return max(wait, c.getWindowLatency()*time.Duration(waitingCount)/(maxEntries*MaxEntryItems)), waitingCount
}

// getReservedCount returns how many requests may wait however long: a full entry, so that a stall refuses
// nobody. It shrinks while entries take longer than budget, since one from each of many partitions can exceed any timeout.
func (c *Controller[R]) getReservedCount(budget time.Duration) int {
	return int(MaxEntryItems * budget / max(c.getWindowLatency(), budget))
}

// TakeArrived returns the requests that have been admitted since the last call.
func (c *Controller[R]) TakeArrived() []R {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	arrived := c.arrived
	c.arrived, c.arrivedCallerCount, c.arrivalRound = nil, 0, c.arrivalRound+1
	return arrived
}

// RecordAnswer must follow the answer to each admitted request.
func (c *Controller[R]) RecordAnswer(request R, byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unansweredCount, c.unansweredBytes = c.unansweredCount-1, c.unansweredBytes-byteCount
	account := c.callers.openAccount(request.GetCallerHash())
	account.unansweredCount, account.unansweredBytes = account.unansweredCount-1, account.unansweredBytes-byteCount
}

// GetUnansweredBytes sums the sizes of the admitted requests without a RecordAnswer.
func (c *Controller[R]) GetUnansweredBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.unansweredBytes
}

// GetUnansweredCount counts the admitted requests without a RecordAnswer.
func (c *Controller[R]) GetUnansweredCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.unansweredCount
}

// Enqueue makes an admitted request wait for an entry.
func (c *Controller[R]) Enqueue(request R, priority Priority, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.callers.addRequest(getQueueIndex(priority), request, now)
}

// Dequeue returns the next request to propose, and whether there is one.
func (c *Controller[R]) Dequeue() (request R, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range queueCount {
		if c.callers.dropAnswered(index) > 0 {
			return c.callers.removeNext(index), true
		}
	}
	return request, false
}

// CountQueued counts the requests that wait for an entry: those of normal priority, and all.
func (c *Controller[R]) CountQueued() (normalCount, totalCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	normalCount = c.callers.dropAnswered(normalQueue)
	return normalCount, normalCount + c.callers.dropAnswered(batchQueue)
}

// RecordRelease takes the time from an entry's proposal to its release.
func (c *Controller[R]) RecordRelease(latency time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entryLatency += (latency - c.entryLatency) / smoothingDivisor
}

// getWindowLatency returns the time in which the window carries maxEntries entries. It requires mutex.
func (c *Controller[R]) getWindowLatency() time.Duration {
	if c.roundTrip == 0 {
		return c.entryLatency
	}
	return max(c.entryLatency-c.roundTrip-distantSlack, c.entryLatency*maxEntries/MaxDistantEntries)
}

// RecordProposal takes the number of commands, messages and results in each new entry.
func (c *Controller[R]) RecordProposal(itemCount int) {
	copy(c.proposedItemCounts[:], c.proposedItemCounts[1:])
	c.proposedItemCounts[MaxDistantEntries-1] = itemCount
}

// CountQueuedEntries returns how many of the last inFlightCount entries wait at a bottleneck: by Little's law, the share
// of their latency that roundTrip, the quorum's, does not explain. If that is not 0, partial entries count as parts of one.
func (c *Controller[R]) CountQueuedEntries(inFlightCount int, roundTrip time.Duration) int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.roundTrip = roundTrip; roundTrip == 0 || inFlightCount >= MaxDistantEntries {
		return inFlightCount
	}
	fullItemCount, itemCount := max(c.getReservedCount(waitBudget), 1), 0
	for _, count := range c.proposedItemCounts[MaxDistantEntries-inFlightCount:] {
		itemCount += min(max(count, 1), fullItemCount)
	}
	queuedTime := max(c.entryLatency-roundTrip-distantSlack, 0)
	return int(time.Duration(itemCount) * queuedTime / (time.Duration(fullItemCount) * max(c.entryLatency, 1)))
}

// HasWindow reports whether an entry of itemCount items may join inFlightCount others, a result of CountQueuedEntries.
func HasWindow(inFlightCount, itemCount int) bool {
	return inFlightCount < MaxPartialEntries || inFlightCount < maxEntries && itemCount >= MaxEntryItems
}
