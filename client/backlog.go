package client

import (
	"context"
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

var errBacklogged = &Error{Code: CodeOverloaded, Message: "the partition is at capacity, and earlier requests wait for it", isAtCapacity: true}

// backlog orders the calls of one partition and priority while the partition is at capacity.
// Its answers release them, so a call waits about as long as the calls before it take. With a
// backoff, new calls would overtake refused ones, and those would wait for seconds (journal/client-retries.md).
type backlog struct {
	// isActive is true while a call waits, or a new one would have to. It is written under mutex.
	isActive atomic.Bool

	mutex sync.Mutex
	// probeCount counts the probes that have been scheduled since the last answer.
	probeCount int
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
	pending.beginWait()
	pending.mutex.Unlock()
	b.unsent = appendCall(b.unsent, pending, 1)
	b.scheduleProbe()
	return true
}

func (b *backlog) holdRefusedCall(pending *call, retryDelay time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.refused, b.retryDelay = appendCall(b.refused, pending, 1), min(retryDelay, maxOverloadBackoff)
	b.isActive.Store(true)
	b.scheduleProbe()
}

// recordAnswer follows any response but a refusal for capacity.
func (b *backlog) recordAnswer() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.probeCount, b.retryDelay = 0, 0; !b.isActive.Load() {
		return
	}
	if first := b.findFirstCall(); first != nil {
		age := time.Since(first.startTime)
		b.credit += minReleasesPerAnswer + (maxReleasesPerAnswer-minReleasesPerAnswer)*age.Seconds()/(age+midpointAge).Seconds()
	}
	b.releaseCalls()
}

// scheduleProbe releases one call after the partition's delay or a backoff, since none may be in flight.
// It requires the mutex.
func (b *backlog) scheduleProbe() {
	if b.isProbeScheduled {
		return
	}
	b.isProbeScheduled = true
	jitteredDelay := b.retryDelay + rand.N(b.retryDelay/4+1)
	b.probeCount++
	time.AfterFunc(max(jitteredDelay, getBackoff(b.probeCount, CodeUnavailable)), b.runProbe)
}

func (b *backlog) runProbe() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isProbeScheduled = false
	b.credit++
	b.releaseCalls()
}

// releaseCalls requires the mutex, and may unlock it meanwhile.
func (b *backlog) releaseCalls() {
	first := b.findFirstCall()
	for ; first != nil; first = b.findFirstCall() {
		if b.credit >= 1 && !first.isInAnswerMargin() {
			b.credit--
		} else if !first.isInAnswerMargin() && first.client.getClosedError() == nil { // After Close, an attempt fails at once and ends its call.
			break
		}
		b.released = append(b.released, first)
		b.removeFirstCall()
	}
	if first == nil {
		b.credit = 0
	}
	if b.isStarting {
		return
	}
	b.startReleasedCalls()
	first = b.findFirstCall()
	if b.isActive.Store(first != nil); first != nil {
		b.scheduleProbe()
	}
}

// startReleasedCalls requires the mutex. It unlocks it for each attempt, which may call done.
func (b *backlog) startReleasedCalls() {
	b.isStarting = true
	for len(b.released) > 0 {
		released := b.released
		b.released = nil
		b.mutex.Unlock()
		for _, next := range released {
			// In a lasting overload, every call would otherwise be sent just before its timeout, and end with an unknown outcome.
			if next.isInAnswerMargin() {
				next.cancel(context.DeadlineExceeded)
			} else {
				next.resume()
			}
		}
		b.mutex.Lock()
	}
	b.isStarting = false
}

// findFirstCall removes the finished calls before the first unfinished one, and returns that, or nil. It requires the mutex.
func (b *backlog) findFirstCall() *call {
	for {
		queue := b.getFirstQueue()
		if len(*queue) == 0 {
			return nil
		}
		if !(*queue)[0].hasFinished() {
			return (*queue)[0]
		}
		b.removeFirstCall()
	}
}

func (b *backlog) removeFirstCall() {
	queue := b.getFirstQueue()
	(*queue)[0], *queue = nil, (*queue)[1:]
}

func (b *backlog) getFirstQueue() *[]*call {
	if len(b.refused) > 0 {
		return &b.refused
	}
	return &b.unsent
}
