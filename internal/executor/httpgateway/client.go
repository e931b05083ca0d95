// Package httpgateway implements executor.Client over HTTP/1.1.
//
// It does not use http.Transport, which repeats a request that has an
// Idempotency-Key when a reused connection fails, and passes every call through
// three goroutines. Here one goroutine owns a connection and makes its calls.
package httpgateway

import (
	"context"
	"crypto/tls"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/executor"
)

// idleTimeout closes an unused connection. It is below the keep-alive timeout of
// common servers, because a call on a closed connection has an unknown outcome.
const idleTimeout = 4 * time.Second

// Client is a pool of connections, as large as the count of concurrent calls.
type Client struct {
	// TLSConfig, if set before the first call, replaces the system's defaults for https.
	TLSConfig *tls.Config

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup

	mutex     sync.Mutex
	endpoints map[string]*endpoint
}

// job is a call with its callback.
type job struct {
	call     executor.Call
	deadline time.Time
	done     func(executor.Reply)
}

// New returns a Client without connections.
func New() *Client {
	ctx, cancel := context.WithCancel(context.Background())
	return &Client{ctx: ctx, cancel: cancel, endpoints: map[string]*endpoint{}}
}

// Close aborts the calls in flight and closes every connection.
func (c *Client) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.running.Wait()
}

// StartCall implements executor.Client.
func (c *Client) StartCall(call executor.Call, done func(executor.Reply)) {
	next := job{call: call, deadline: time.Now().Add(call.Timeout), done: done}
	if err := c.assignJob(next); err != nil {
		done(executor.Reply{NotSent: true, Err: err})
	}
}

func (c *Client) assignJob(next job) error {
	address := next.call.Gateway.URL
	if next.call.IsLookup {
		address = next.call.Gateway.LookupURL
	}
	if next.call.ListQuery != "" {
		address = next.call.Gateway.ListURL
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.ctx.Err(); err != nil {
		return err
	}
	target := c.endpoints[address]
	if target == nil {
		var err error
		if target, err = parseEndpoint(address); err != nil {
			return err
		}
		c.endpoints[address] = target
	}
	if lastIndex := len(target.idle) - 1; lastIndex >= 0 {
		target.idle[lastIndex].jobs <- next
		target.idle = target.idle[:lastIndex]
		return nil
	}
	w := &worker{client: c, endpoint: target, jobs: make(chan job, 1)}
	w.jobs <- next
	c.running.Go(w.runJobs)
	return nil
}

// runJobs serves calls until the worker has been idle for idleTimeout or the client closes.
func (w *worker) runJobs() {
	defer w.closeConnection()
	// A context of its own keeps the workers from contending for one channel's lock.
	ctx, cancel := context.WithCancel(w.client.ctx)
	defer cancel()
	timer := time.NewTimer(idleTimeout)
	defer timer.Stop()
	for {
		select {
		case next := <-w.jobs:
			reply := w.makeCall(ctx, &next)
			w.client.mutex.Lock()
			w.endpoint.idle = append(w.endpoint.idle, w)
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
