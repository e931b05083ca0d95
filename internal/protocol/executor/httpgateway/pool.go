package httpgateway

import (
	"context"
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
	for len(target.waiting) > 0 {
		var w *worker
		switch lastIndex := len(target.idle) - 1; {
		case lastIndex >= 0:
			w, target.idle = target.idle[lastIndex], target.idle[:lastIndex]
		case target.dialCount < maxDialCount && target.workerCount < target.maxWorkerCount:
			target.dialCount++
			target.workerCount++
			w = &worker{client: c, endpoint: target, jobs: make(chan job, 1)}
			c.running.Go(w.runJobs)
		default:
			return
		}
		w.jobs <- target.waiting[0]
		target.waiting[0] = job{}
		target.waiting = target.waiting[1:]
	}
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
	// A context of its own keeps the workers from contending for one channel's lock.
	ctx, cancel := context.WithCancel(w.client.ctx)
	defer cancel()
	timer := time.NewTimer(idleTimeout)
	defer timer.Stop()
	for {
		select {
		case next := <-w.jobs:
			if w.connection != nil && !w.isConnectionIdle() {
				w.returnJob(next)
				return
			}
			reply := w.makeCall(ctx, &next)
			if w.connection == nil {
				next.done(reply)
				return
			}
			w.client.mutex.Lock()
			w.endpoint.idle = append(w.endpoint.idle, w)
			w.client.dispatchJobs(w.endpoint)
			w.client.mutex.Unlock()
			next.done(reply)
			timer.Reset(idleTimeout)
			continue
		case <-timer.C:
		case <-ctx.Done():
		}
		if w.leavePool() {
			return
		}
	}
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
	w.endpoint.workerCount--
	w.client.dispatchJobs(w.endpoint)
}

// leavePool returns false if the worker has already been assigned a job.
func (w *worker) leavePool() bool {
	w.client.mutex.Lock()
	defer w.client.mutex.Unlock()
	index := slices.Index(w.endpoint.idle, w)
	if index >= 0 {
		w.endpoint.idle = slices.Delete(w.endpoint.idle, index, index+1)
	}
	return index >= 0
}
