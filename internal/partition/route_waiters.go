package partition

// A route admits a bounded number of undecided attempts. Further requests wait here, so that each outcome is followed
// at once by a new attempt. Refusing them all would leave the route idle during the clients' backoff, and
// so lower the decider's goodput under overload. See journal/hot-provider.md.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/wire"
)

// routeWaiters holds the requests that wait for a full route. None of them is in the log.
type routeWaiters struct {
	partition *Partition
	byRoute   map[string]*routeQueue
	// routes lists the keys of byRoute in a deterministic order.
	routes []string
}

type routeQueue struct {
	// waiting has at most core.MaxAttemptsPerRoute requests, in order of arrival.
	waiting []*request
	// resumed have left waiting, and are about to take the route's free attempts.
	resumed []*request
}

// handleRefusal takes a refusal of r with a FullRoute, and passes it on only if that route's queue is full too.
func (w *routeWaiters) handleRefusal(r *request, refusal core.Result) {
	queue := w.byRoute[refusal.FullRoute]
	if queue == nil {
		if w.byRoute == nil {
			w.byRoute = map[string]*routeQueue{}
		}
		queue, w.routes = &routeQueue{}, append(w.routes, refusal.FullRoute)
		w.byRoute[refusal.FullRoute] = queue
	}
	if len(queue.waiting) >= core.MaxAttemptsPerRoute {
		w.partition.requests.refuse(r, refusal.Code, "%s", refusal.Message)
		return
	}
	queue.waiting = insertByArrival(queue.waiting, r)
}

// wakeWaiters resumes as many requests as each route admits, and refuses those that have waited for too long.
func (w *routeWaiters) wakeWaiters() {
	w.routes = slices.DeleteFunc(w.routes, func(route string) bool {
		queue := w.byRoute[route]
		if w.advanceQueue(queue, w.partition.machine.GetHolds().CountFreeAttempts(route)); len(queue.waiting) == 0 {
			delete(w.byRoute, route)
		}
		return len(queue.waiting) == 0
	})
}

func (w *routeWaiters) advanceQueue(queue *routeQueue, freeCount int) {
	p := w.partition
	queue.resumed = slices.DeleteFunc(queue.resumed, func(r *request) bool { return r.inLog || r.IsAnswered() })
	for now := p.loop.GetElapsed(); len(queue.waiting) > 0; queue.waiting = queue.waiting[1:] {
		switch r := queue.waiting[0]; {
		case p.leader == nil:
			p.requests.redirect(r)
		case r.IsAnswered() || now-r.arrival > maxLockQueueDelay:
			p.requests.refuse(r, wire.Code_CODE_OVERLOADED,
				"%d transactions over the partitions of the request are undecided", core.MaxAttemptsPerRoute)
		case len(queue.resumed) < freeCount:
			queue.resumed = append(queue.resumed, r)
			p.enqueueRequest(r)
		default:
			return
		}
	}
}
