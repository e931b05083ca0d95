package client

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// An answer releases more than one call, so the attempts in flight grow until the partition refuses some.
// The number rises with the age of the first call, so the client that has waited longest gains the larger share.
const (
	minReleasesPerAnswer = 1.25
	maxReleasesPerAnswer = 2.25
	// midpointAge is the age at which the number is halfway between the two.
	midpointAge = time.Second
)

var errBacklogged = newError(CodeOverloaded, "the partition is at capacity, and earlier requests wait for it")

// backlog orders the calls of one partition and priority while the partition is at capacity.
// Its answers release them, so a call waits about as long as the calls before it take. With a
// backoff, new calls would overtake refused ones, and those would wait for seconds (journal/client-retries.md).
type backlog struct {
	// isActive is true while a call waits. It is written under mutex.
	isActive atomic.Bool
	// probeCount counts the probes that have been scheduled since the last answer.
	probeCount atomic.Int32

	mutex sync.Mutex
	// refused precedes unsent. Each is in order of arrival.
	refused, unsent []*call
	// released precedes both. Only the goroutine that set isStarting starts their attempts, which keeps the order.
	released   []*call
	isStarting bool
	// credit is the number of calls that may be released.
	credit           float64
	isProbeScheduled bool
	// retryDelay is that of the last refusal; 0 once an answer has followed it.
	retryDelay time.Duration
}

// holdNewCall reports whether pending must wait for its first attempt.
func (b *backlog) holdNewCall(pending *call) bool {
	if !b.isActive.Load() {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isActive.Load() {
		return false
	}
	pending.mutex.Lock()
	pending.history.recordFailure(errBacklogged)
	pending.mutex.Unlock()
	b.unsent = appendCall(b.unsent, pending)
	return true
}

func (b *backlog) holdRefusedCall(pending *call, retryDelay time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refused, b.retryDelay = append(b.refused, pending), min(retryDelay, maxOverloadBackoff)
	b.isActive.Store(true)
	b.scheduleProbe()
}

// recordAnswer takes any response but a refusal for capacity.
func (b *backlog) recordAnswer() {
	if b.probeCount.Load() > 0 {
		b.probeCount.Store(0)
	}
	if b.isActive.Load() {
		b.releaseCalls(true)
	}
}

// scheduleProbe releases one call after the partition's delay or a backoff, since none may be in flight.
// It requires the mutex.
func (b *backlog) scheduleProbe() {
	if b.isProbeScheduled {
		return
	}
	b.isProbeScheduled = true
	jitteredDelay := b.retryDelay + rand.N(b.retryDelay/4+1)
	time.AfterFunc(max(jitteredDelay, getBackoff(int(b.probeCount.Add(1)), CodeUnavailable)), func() {
		b.mutex.Lock()
		b.isProbeScheduled = false
		b.mutex.Unlock()
		b.releaseCalls(false)
	})
}

func (b *backlog) releaseCalls(isAnswer bool) {
	b.mutex.Lock()
	queue := b.findFirstQueue()
	if isAnswer && queue != nil {
		b.retryDelay = 0
		age := time.Since((*queue)[0].startTime)
		b.credit += minReleasesPerAnswer + (maxReleasesPerAnswer-minReleasesPerAnswer)*age.Seconds()/(age+midpointAge).Seconds()
	} else {
		b.credit++
	}
	// After Close, an attempt fails at once and ends its call.
	for ; queue != nil && (b.credit >= 1 || (*queue)[0].client.getClosedError() != nil); queue = b.findFirstQueue() {
		b.credit--
		b.released = append(b.released, b.takeCall(queue))
	}
	if queue == nil {
		b.credit = 0
	}
	if b.isStarting {
		b.mutex.Unlock()
		return
	}
	b.startReleasedCalls()
	if b.findFirstQueue() == nil {
		b.credit = 0
		b.isActive.Store(false)
	} else {
		b.scheduleProbe()
	}
	b.mutex.Unlock()
}

// startReleasedCalls requires the mutex. It unlocks it for each attempt, which may call done.
func (b *backlog) startReleasedCalls() {
	b.isStarting = true
	for len(b.released) > 0 {
		released := b.released
		b.released = nil
		b.mutex.Unlock()
		for _, next := range released {
			next.startAttempt()
		}
		b.mutex.Lock()
	}
	b.isStarting = false
}

// findFirstQueue returns the queue that begins with the first unfinished call, or nil.
func (b *backlog) findFirstQueue() *[]*call {
	for _, queue := range []*[]*call{&b.refused, &b.unsent} {
		for len(*queue) > 0 {
			if !(*queue)[0].hasFinished() {
				return queue
			}
			(*queue)[0], *queue = nil, (*queue)[1:]
		}
	}
	return nil
}

// takeCall removes the first call of queue or, once that has used half of its time, the newest call.
// In order of arrival, a lasting overload would send every call just before its timeout.
func (b *backlog) takeCall(queue *[]*call) (next *call) {
	// A finished call is not sent, so no answer to it would release the next.
	for last := len(b.unsent) - 1; last >= 0 && b.unsent[last] != (*queue)[0] && b.unsent[last].hasFinished(); last-- {
		b.unsent[last], b.unsent = nil, b.unsent[:last]
	}
	if last := len(b.unsent) - 1; last >= 0 && time.Since((*queue)[0].startTime) > (*queue)[0].timeLimit/2 {
		next, b.unsent[last], b.unsent = b.unsent[last], nil, b.unsent[:last]
	} else {
		next, (*queue)[0], *queue = (*queue)[0], nil, (*queue)[1:]
	}
	return next
}
