package flow

// Callers take turns, so a request waits for at most as many requests of each other caller as its own caller has waiting.
// Admission counts only those. A flood thus lengthens its own queue, and is the first to be refused.

import "time"

// queueIndex selects the queues of PriorityBatch, or those of the other priorities.
type queueIndex int

const (
	normalQueue queueIndex = iota
	batchQueue
	queueCount
)

func getQueueIndex(priority Priority) queueIndex {
	if priority == PriorityBatch {
		return batchQueue
	}
	return normalQueue
}

type waiter[R Request] struct {
	request R
	since   time.Duration
}

// callerAccount exists while its caller has an unanswered or queued request.
type callerAccount[R Request] struct {
	callerHash uint64
	// queues are oldest first.
	queues                           [queueCount][]waiter[R]
	unansweredCount, unansweredBytes int
	// arrivedCount is valid only while arrivalRound equals that of the Controller.
	arrivedCount int
	arrivalRound uint64
}

// getOldestAge returns 0 if no request of priority waits.
func (a *callerAccount[R]) getOldestAge(priority Priority, now time.Duration) time.Duration {
	if queue := a.queues[getQueueIndex(priority)]; len(queue) > 0 {
		return now - queue[0].since
	}
	return 0
}

// callerQueues holds the requests that wait for an entry. Its zero value is empty.
type callerQueues[R Request] struct {
	accounts map[uint64]*callerAccount[R]
	// lastAccount is the last result of openAccount. It stays open, so a single caller causes no allocation.
	lastAccount *callerAccount[R]
	// turns has each account whose queue is not empty, the next first.
	turns        [queueCount][]*callerAccount[R]
	queuedCounts [queueCount]int
}

func (q *callerQueues[R]) openAccount(callerHash uint64) *callerAccount[R] {
	previous := q.lastAccount
	if previous != nil && previous.callerHash == callerHash {
		return previous
	}
	if q.lastAccount = q.accounts[callerHash]; q.lastAccount == nil {
		if q.accounts == nil {
			q.accounts = map[uint64]*callerAccount[R]{}
		}
		q.lastAccount = &callerAccount[R]{callerHash: callerHash}
		q.accounts[callerHash] = q.lastAccount
	}
	if previous != nil {
		q.closeIfUnused(previous)
	}
	return q.lastAccount
}

func (q *callerQueues[R]) closeIfUnused(account *callerAccount[R]) {
	if account != q.lastAccount && account.unansweredCount == 0 && len(account.queues[normalQueue])+len(account.queues[batchQueue]) == 0 {
		delete(q.accounts, account.callerHash)
	}
}

func (q *callerQueues[R]) addRequest(index queueIndex, request R, now time.Duration) {
	account := q.openAccount(request.GetCallerHash())
	if len(account.queues[index]) == 0 {
		q.turns[index] = append(q.turns[index], account)
	}
	account.queues[index] = append(account.queues[index], waiter[R]{request, now})
	q.queuedCounts[index]++
}

// getNext requires a queued request.
func (q *callerQueues[R]) getNext(index queueIndex) waiter[R] {
	return q.turns[index][0].queues[index][0]
}

// removeNext ends the turn of that request's caller.
func (q *callerQueues[R]) removeNext(index queueIndex) R {
	account := q.turns[index][0]
	request := removeFirst(&account.queues[index]).request
	q.queuedCounts[index]--
	switch {
	case len(account.queues[index]) == 0:
		q.closeIfUnused(removeFirst(&q.turns[index]))
	case len(q.turns[index]) > 1:
		removeFirst(&q.turns[index])
		q.turns[index] = append(q.turns[index], account)
	}
	return request
}

// dropAnswered returns the number of queued requests, of which the next is not answered.
func (q *callerQueues[R]) dropAnswered(index queueIndex) (queuedCount int) {
	for q.queuedCounts[index] > 0 && q.getNext(index).request.IsAnswered() {
		q.removeNext(index)
	}
	return q.queuedCounts[index]
}

func removeFirst[T any](queue *[]T) (first T) {
	first, (*queue)[0] = (*queue)[0], first
	*queue = (*queue)[1:]
	return first
}
