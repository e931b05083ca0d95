package partition

import (
	"time"

	"github.com/nivara-health/quorate/internal/probe"
	"github.com/nivara-health/quorate/internal/wire"
)

// Admission refuses by queue delay. A queue that drains now and then is
// absorbing a burst. One that has not been empty for overloadInterval is
// overloaded: waiting then adds latency and no throughput, so its requests
// wait only for overloadedQueueTimeout.
const (
	overloadInterval       = 100 * time.Millisecond
	overloadedQueueTimeout = 30 * time.Millisecond
	maxOperationNoteBytes  = 256
)

var stepShedRequest = probe.NewStep("partition.shed_request")

// requestQueue is a FIFO queue that skips answered requests.
type requestQueue struct {
	requests []*request
	// lastEmptyTime is when a request last found the queue empty.
	lastEmptyTime time.Duration
	// shedding is true from a refusal until proposals empty the queue. Emptying it by refusals does not count.
	shedding bool
}

func (q *requestQueue) push(r *request) {
	if q.peek() == nil && !q.shedding {
		q.lastEmptyTime = r.queueTime
	}
	q.requests = append(q.requests, r)
}

func (q *requestQueue) peek() *request {
	for len(q.requests) > 0 && q.requests[0].isAnswered() {
		q.removeFirst()
	}
	if len(q.requests) == 0 {
		return nil
	}
	return q.requests[0]
}

func (q *requestQueue) removeFirst() {
	q.requests[0] = nil
	q.requests = q.requests[1:]
}

// admissionQueue serves batch priority only when no other request waits, so batch requests are refused first.
type admissionQueue struct {
	normal, batch requestQueue
}

func (a *admissionQueue) isEmpty() bool { return a.normal.peek() == nil && a.batch.peek() == nil }

// pop returns the next request to propose, or nil.
func (a *admissionQueue) pop() *request {
	for _, queue := range []*requestQueue{&a.normal, &a.batch} {
		if r := queue.peek(); r != nil {
			queue.removeFirst()
			queue.shedding = queue.shedding && queue.peek() != nil
			return r
		}
	}
	return nil
}

// admit queues r for the next entry, or refuses it.
func (l *leader) admit(r *request) {
	if l.refuseForMatching(r) {
		return
	}
	if operation := r.GetEffectOperation(); operation != nil && operation.Action < wire.EffectAction_EFFECT_ACTION_RECORD && !l.hasGateway(operation.Gateway) {
		l.refuse(r, wire.Code_CODE_NOT_FOUND, "gateway is not configured")
		return
	}
	if noteBytes := len(r.GetEffectOperation().GetNote()); noteBytes > maxOperationNoteBytes {
		l.refuse(r, wire.Code_CODE_INVALID_REQUEST, "note has %d bytes, limit is %d", noteBytes, maxOperationNoteBytes)
		return
	}
	if stage := r.GetStageModule(); stage != nil && len(stage.CompressedArtifact) == 0 {
		l.refuse(r, wire.Code_CODE_NOT_FOUND, "version %x is not staged", stage.CodeHash)
		return
	}
	r.queueTime = l.loop.GetElapsed()
	if r.BatchPriority {
		l.admission.batch.push(r)
	} else {
		l.admission.normal.push(r)
	}
	l.triggerPropose()
}

// shedQueuedRequests refuses the queued requests that may not, or should no longer, be proposed.
func (l *leader) shedQueuedRequests() {
	if l.admission.isEmpty() {
		return
	}
	if reason := l.getUnavailableReason(); reason != "" {
		for r := l.admission.pop(); r != nil; r = l.admission.pop() {
			l.refuse(r, wire.Code_CODE_UNAVAILABLE, "partition %d: %s", l.config.ID, reason)
		}
		return
	}
	now := l.loop.GetElapsed()
	for _, queue := range []*requestQueue{&l.admission.normal, &l.admission.batch} {
		if now-queue.lastEmptyTime < overloadInterval {
			continue
		}
		for r := queue.peek(); r != nil && now-r.queueTime > overloadedQueueTimeout; r = queue.peek() {
			stepShedRequest.Record()
			queue.shedding = true
			l.answer(r, newCapacityRefusal("the admission queue of the partition is overloaded"))
		}
	}
}

// redirectQueued sends every request that has not been proposed to the next leader.
func (l *leader) redirectQueued() {
	for r := l.admission.pop(); r != nil; r = l.admission.pop() {
		l.redirect(r)
	}
}
