// Package routequeue holds, on a leader, the requests that wait for a full route. None of them is in the log or has a lock.
//
// A route admits a bounded number of undecided attempts. Each outcome is followed at once by the attempt of a waiting
// request. Refusing them all would leave the route idle during the clients' backoff, and so lower the decider's
// goodput under overload. See journal/hot-provider.md.
package routequeue

import (
	"fmt"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

// MaxDelay bounds the time from a request's arrival to the end of its wait.
const MaxDelay = 250 * time.Millisecond

// Queues has a queue for each route for which requests wait. The zero value is empty.
type Queues struct {
	byRoute map[string]*queue
	// routes lists the keys of byRoute in a deterministic order.
	routes []string
}

type queue struct {
	// waiting has at most holds.MaxAttemptsPerRoute requests, in the order of request.FindQueueIndex.
	waiting []*request.Request
	// resumed have left waiting, and are about to take the route's free attempts.
	resumed []*request.Request
	// resumeTime is when a request last left waiting, or 0.
	resumeTime time.Duration
}

// refuseRequest adds a retry delay while the route makes progress. That tells the client that no failover will end the refusals.
func (route *queue) refuseRequest(requests *request.Table, r *request.Request, message string, now time.Duration) {
	refusal := wire.NewErrorResponse(wire.Code_CODE_OVERLOADED, "%s", message)
	if route.resumeTime != 0 && now-route.resumeTime < MaxDelay {
		refusal.RetryDelayMillis = uint32(MaxDelay.Milliseconds())
	}
	requests.Answer(r, refusal)
}

// ListRoutes returns the Result.FullRoute of each queue. A new request for one must not overtake those that wait.
func (q *Queues) ListRoutes() []string { return q.routes }

// HandleRefusal takes a refusal of r with a FullRoute, and passes it on, to the last request, only if that route's queue is full too.
func (q *Queues) HandleRefusal(requests *request.Table, r *request.Request, refusal *state.Result, now time.Duration) {
	route := q.byRoute[refusal.FullRoute]
	if route == nil {
		if q.byRoute == nil {
			q.byRoute = map[string]*queue{}
		}
		route, q.routes = &queue{}, append(q.routes, refusal.FullRoute)
		q.byRoute[refusal.FullRoute] = route
	}
	r.ConflictCount++
	route.waiting = slices.Insert(route.waiting, request.FindQueueIndex(route.waiting, r), r)
	if len(route.waiting) > holds.MaxAttemptsPerRoute {
		route.refuseRequest(requests, route.waiting[holds.MaxAttemptsPerRoute], refusal.Message, now)
		route.waiting = route.waiting[:holds.MaxAttemptsPerRoute]
	}
}

// TakeAdmitted removes and returns as many requests as each route of table admits, or all if table is nil.
// It refuses those that have waited for MaxDelay.
func (q *Queues) TakeAdmitted(requests *request.Table, table *holds.Table, now time.Duration) (admitted []*request.Request) {
	q.routes = slices.DeleteFunc(q.routes, func(key string) bool {
		route := q.byRoute[key]
		route.resumed = slices.DeleteFunc(route.resumed, func(r *request.Request) bool { return r.InLog || r.IsAnswered() })
		route.waiting = slices.DeleteFunc(route.waiting, func(r *request.Request) bool {
			switch {
			case r.IsAnswered():
			case table != nil && now-r.Arrival > MaxDelay:
				route.refuseRequest(requests, r, fmt.Sprintf("%d transactions over the partitions of the request are undecided", holds.MaxAttemptsPerRoute), now)
			case table == nil || len(route.resumed) < table.CountFreeAttempts(key):
				route.resumed, route.resumeTime, admitted = append(route.resumed, r), now, append(admitted, r)
			default:
				return false
			}
			return true
		})
		if len(route.waiting) > 0 {
			return false
		}
		delete(q.byRoute, key)
		return true
	})
	return admitted
}
