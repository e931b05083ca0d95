package httpgateway

import (
	"context"
	"errors"
	"slices"
	"time"
)

// idleTimeout closes an unused connection. It is below the keep-alive timeout of
// common servers, because a call on a closed connection has an unknown outcome.
const idleTimeout = 4 * time.Second

// maxDialCount bounds an endpoint's concurrent dials. A burst of calls thus reuses connections
// as they become free. With one dial for each call, bursts of look-ups exhausted a node's ports
// (journal/large-state.md).
const maxDialCount = 32

// dispatchJobs gives the waiting jobs of target to idle or new workers. The caller holds c.mutex.
func (c *Client) dispatchJobs(target *endpoint) {
	for {
		canDial := target.dialCount < maxDialCount && (target.workerCount < target.maxWorkerCount || len(target.idle) > 0)
		switch {
		case canDial && len(target.waitingForDial) > 0:
			c.startDial(target, removeOldestJob(&target.waitingForDial))
		case len(target.waiting) > 0 && (canDial || len(target.idle) > 0):
			next := removeOldestJob(&target.waiting)
			if w := target.takeIdleWorker(&next); w != nil {
				w.jobs <- next
			} else {
				target.waitingForDial = append(target.waitingForDial, next)
			}
		default:
			return
		}
	}
}

func removeOldestJob(queue *[]job) job {
	oldest := (*queue)[0]
	(*queue)[0], *queue = job{}, (*queue)[1:]
	return oldest
}

// takeIdleWorker returns the most recently used worker on whose connection a response can be attributed to next, or nil.
func (e *endpoint) takeIdleWorker(next *job) *worker {
	if e.needsNewConnection(&next.call) {
		return nil
	}
	for index, w := range slices.Backward(e.idle) {
		if w.canCarryJob(next) {
			e.idle = slices.Delete(e.idle, index, index+1)
			return w
		}
	}
	return nil
}

// startDial gives next a new connection. In a full pool, it replaces the one that has been idle the longest.
func (c *Client) startDial(target *endpoint, next job) {
	var w *worker
	if target.workerCount < target.maxWorkerCount {
		target.workerCount++
		w = &worker{client: c, endpoint: target, jobs: make(chan job, 1)}
		c.running.Go(w.runJobs)
	} else {
		w = target.idle[0]
		target.idle = slices.Delete(target.idle, 0, 1)
	}
	target.dialCount++
	next.mustDial = true
	w.jobs <- next
}

// finishDial lets another worker start.
func (w *worker) finishDial() {
	w.client.mutex.Lock()
	defer w.client.mutex.Unlock()
	w.endpoint.dialCount--
	w.client.dispatchJobs(w.endpoint)
}

// runJobs serves calls until the worker has no connection, has been idle for idleTimeout, or the client closes.
func (w *worker) runJobs() {
	defer w.exitPool()
	// A select on a timer and on the context would cost each call as much as parsing its response.
	defer context.AfterFunc(w.client.ctx, w.leavePoolIfExpired)()
	var next job
	for next = range w.jobs {
		reply := w.makeCall(w.client.ctx, &next)
		if errors.Is(reply.Err, errConnectionNotIdle) {
			w.returnJob(next)
			return
		}
		isIdle := w.connection != nil && w.enterPool()
		if next.done(reply); !isIdle {
			return
		}
		next = job{}
	}
}

// enterPool makes w idle, unless the client has closed.
func (w *worker) enterPool() bool {
	w.client.mutex.Lock()
	defer w.client.mutex.Unlock()
	if w.client.ctx.Err() != nil {
		return false
	}
	if w.idleTime = time.Now(); w.idleTimer == nil {
		w.idleTimer = time.AfterFunc(idleTimeout, w.leavePoolIfExpired)
	}
	w.endpoint.idle = append(w.endpoint.idle, w)
	w.client.dispatchJobs(w.endpoint)
	return true
}

// returnJob makes next, of which nothing was sent, the oldest waiting job. exitPool must follow.
func (w *worker) returnJob(next job) {
	w.client.mutex.Lock()
	defer w.client.mutex.Unlock()
	w.endpoint.waiting = slices.Insert(w.endpoint.waiting, 0, next)
}

// exitPool closes the connection of w, which is not idle, and lets another worker start.
func (w *worker) exitPool() {
	w.closeConnection()
	w.client.mutex.Lock()
	defer w.client.mutex.Unlock()
	w.stopIdleTimer()
	w.endpoint.workerCount--
	w.client.dispatchJobs(w.endpoint)
}

// leavePoolIfExpired ends w if it is idle, and has been for idleTimeout or its client has closed. Otherwise it checks again later.
func (w *worker) leavePoolIfExpired() {
	w.client.mutex.Lock()
	defer w.client.mutex.Unlock()
	index, remaining := slices.Index(w.endpoint.idle, w), idleTimeout-time.Since(w.idleTime)
	switch {
	case index < 0:
		w.stopIdleTimer() // The next enterPool starts another.
	case remaining > 0 && w.client.ctx.Err() == nil:
		w.idleTimer.Reset(remaining)
	default:
		w.endpoint.idle = slices.Delete(w.endpoint.idle, index, index+1)
		close(w.jobs)
	}
}

// stopIdleTimer requires Client.mutex.
func (w *worker) stopIdleTimer() {
	if w.idleTimer != nil {
		w.idleTimer.Stop()
		w.idleTimer = nil
	}
}
