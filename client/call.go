package client

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
)

const (
	initialBackoff = 10 * time.Millisecond
	// maxBackoff is short because it adds to the gap after a failover.
	maxBackoff = 160 * time.Millisecond
	// maxOverloadBackoff lets retries shed load from a locked entity or a stalled route.
	maxOverloadBackoff = time.Second
)

// call is one command or query with its retries. It has at most one attempt
// at a time, and no goroutine: responses and timers advance it.
type call struct {
	client    *Client
	handler   string
	partition int
	isBatch   bool
	session   *Session
	done      func(*Result, error)
	// request is copied for each attempt, since a stream may still be encoding an earlier one.
	request *wire.Request
	// commandRequest and commandOperation are the memory of a command's request.
	commandRequest   wire.Request
	commandOperation wire.Request_Command
	startTime        time.Time
	// slotPool has the call's slot.
	slotPool slotPool

	// These five belong to the owner of the current attempt.
	target         *node
	isFollowerRead bool
	// avoided is the node that the next attempt should not go to, or nil.
	avoided      *node
	attemptStart time.Time
	// deliveryTime is when the attempt is assumed to have reached its node. attemptTimeout counts from it.
	deliveryTime time.Time

	mutex      sync.Mutex
	history    attemptHistory
	renewal    renewal
	isSent     bool
	isFinished bool
	timeout    *time.Timer
	// stopCancellation is nil if the context cannot be cancelled.
	stopCancellation func() bool
	// overloadStart is zero, and overloadTimer nil, until the call first waits for capacity.
	overloadStart time.Time
	overloadTimer *time.Timer
	// isWaitingForCapacity is true between two attempts of a call that has met only excess load.
	isWaitingForCapacity bool
}

// start requires a slot, which the call releases.
func (c *call) start(ctx context.Context, timeout time.Duration) {
	if deadline, found := ctx.Deadline(); found {
		timeout = min(timeout, time.Until(deadline))
	}
	c.mutex.Lock()
	margin := min(timeout/4, maxAnswerMargin)
	c.timeout = time.AfterFunc(timeout-margin, func() { c.enterAnswerMargin(margin) })
	if ctx.Done() != nil {
		c.stopCancellation = context.AfterFunc(ctx, func() { c.cancel(ctx.Err()) })
	}
	c.mutex.Unlock()
	c.startTime = time.Now()
	if !c.getBacklog().holdNewCall(c) {
		c.startAttempt()
	}
}

func (c *call) startAttempt() {
	if c.renewStaleID() {
		c.routeAttempt()
	}
}

func (c *call) routeAttempt() {
	c.attemptStart = time.Now()
	c.target = c.selectFollower()
	if c.isFollowerRead = c.target != nil; !c.isFollowerRead {
		c.target = c.client.router.selectPartitionNode(c.partition, c.history.attemptCount, c.avoided)
	}
	if c.target != nil {
		c.target.enqueue(c)
		return
	}
	failure := newError(CodeUnavailable, "no node is reachable")
	if nodeFailure := c.client.router.seeds[0].failure.Load(); nodeFailure != nil {
		failure = newError(nodeFailure.Code, "no node is reachable: %s", nodeFailure.Message)
		failure.isMisconfiguration = nodeFailure.isMisconfiguration
	}
	c.failAttempt(failure)
}

// markSent returns the message of the current attempt, or nil if the call has finished or is about to.
func (c *call) markSent() *wire.Request {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isFinished || c.mustEndEarly() {
		return nil
	}
	c.isSent = true
	request := c.request
	if c.history.attemptCount > 0 {
		request = &wire.Request{
			SessionToken: request.SessionToken, BatchPriority: request.BatchPriority,
			EncodingCodeHash: request.EncodingCodeHash, Operation: request.Operation, Trace: request.Trace,
		}
	}
	// An abandoned attempt does not clear this: its late refusal would still permit a new ID.
	request.HasRenewableId = c.renewal.isAllowed && !c.history.hasUnknownOutcome
	return request
}

func (c *call) handleResponse(response *wire.Response) {
	// A follower's answer may name a former leader.
	if !c.isFollowerRead {
		c.client.router.topology.Load().learnLeader(c.partition, c.target, response)
	}
	if !response.AtCapacity {
		c.getBacklog().recordAnswer()
	}
	if response.IsEncodingUnknown {
		c.reloadCatalog(newError(CodeUnavailable, "%s", response.Message))
		return
	}
	if response.Code != wire.Code_CODE_OK {
		c.failAttempt(&Error{
			Code: Code(protocol.FormatCode(response.Code)), Message: response.Message,
			isAtCapacity: response.AtCapacity, retryDelay: time.Duration(response.RetryDelayMillis) * time.Millisecond,
		})
		return
	}
	if err := c.mergeSession(response); err != nil {
		c.failAttempt(newError(CodeOutcomeUnknown, "node %s returned a malformed session token: %v", c.target.url, err))
		return
	}
	c.mutex.Lock()
	c.history.attemptCount++
	attemptCount, isLast := c.history.attemptCount, c.markFinished()
	c.mutex.Unlock()
	c.getPacer().recordSuccess(attemptCount)
	if !c.request.GetQuery().GetSessionConsistency() { // A session read needs no leader.
		c.getPacer().outages.recordSuccess()
	}
	c.observeAttempt(attemptCount, "")
	if isLast {
		c.done(newResult(c.client, c.handler, response), nil)
	}
}

// reloadCatalog ends the attempt with failure. If the reloaded catalog lacks the version that encoded the
// request, no retry can succeed, so the call ends too. Its caller's retry is encoded again.
func (c *call) reloadCatalog(failure *Error) {
	finishAttempt := func() {
		_ = c.client.refreshTopology(c.client.lifetime) // The next attempt repeats a failed reload.
		if c.client.router.topology.Load().catalog.GetVersion(c.request.EncodingCodeHash) == nil {
			failure.isEncodingLost = true
		}
		c.failAttempt(failure)
	}
	c.mutex.Lock()
	c.isSent = false
	c.mutex.Unlock()
	if !c.client.startGoroutine(finishAttempt) {
		c.failAttempt(failure)
	}
}

func (c *call) mergeSession(response *wire.Response) error {
	if c.session == nil {
		return nil
	}
	return c.session.merge(response.SessionToken, c.request.GetQuery().GetSessionConsistency())
}

func (c *call) failAttempt(failure *Error) {
	cause := c.client.getClosedError()
	if failure.Code.IsRetryable() && !failure.isExcessLoad() {
		c.getPacer().outages.recordFailure(c.startTime)
	}
	c.mutex.Lock()
	c.isSent = false
	c.history.attemptCount++
	failure = c.client.escalateFailure(failure, &c.history, c.startTime)
	c.history.recordFailure(failure)
	history := c.history
	if cause == nil && failure.Code.IsRetryable() && c.mustEndEarly() {
		cause = context.DeadlineExceeded
	}
	isLast := (c.client.config.DisableRetries || !failure.Code.IsRetryable() || failure.isEncodingLost || cause != nil || !c.beginWait()) && c.markFinished()
	shouldRetry := !c.isFinished
	c.mutex.Unlock()
	c.observeAttempt(history.attemptCount, failure.Code)
	c.avoided = nil
	if failure.Code == CodeUnavailable || failure.Code == CodeOutcomeUnknown {
		c.avoided = c.target
	}
	switch {
	case isLast:
		c.done(nil, history.getFinalError(cause))
	case shouldRetry && failure.isAtCapacity:
		c.getBacklog().holdRefusedCall(c, failure.retryDelay)
	case shouldRetry:
		budget := c.getPacer().getBudget(failure.Code)
		time.AfterFunc(getBackoff(history.attemptCount, failure.Code), func() { budget.startRetry(c) })
	}
}

func (c *call) getPacer() *partitionPacer {
	return &c.client.router.topology.Load().pacers[c.partition]
}

func (c *call) getBacklog() *backlog {
	pacer := c.getPacer()
	if c.isBatch {
		return &pacer.batchBacklog
	}
	return &pacer.backlog
}

func (c *call) cancel(cause error) {
	c.mutex.Lock()
	if c.renewal.isStoring {
		c.renewal.deferredCause = cause
		c.mutex.Unlock()
		return
	}
	history := c.history
	history.hasUnknownOutcome = history.hasUnknownOutcome || c.isSent
	isLast := c.markFinished()
	c.mutex.Unlock()
	if isLast {
		c.done(nil, history.getFinalError(cause))
	}
}

// markFinished requires the mutex. It returns true once; that caller must call done.
func (c *call) markFinished() bool {
	if c.isFinished {
		return false
	}
	c.isFinished = true
	c.timeout.Stop()
	if c.stopCancellation != nil {
		c.stopCancellation()
	}
	if c.overloadTimer != nil {
		c.overloadTimer.Stop()
	}
	<-c.slotPool
	return true
}

func (c *call) observeAttempt(number int, code Code) {
	if c.client.config.ObserveAttempt == nil {
		return
	}
	attempt := Attempt{
		CommandID: c.history.id, IsQuery: c.history.id.IsZero(), Number: number,
		Partition: c.partition, Code: code, Latency: time.Since(c.attemptStart),
	}
	if c.target != nil {
		attempt.Node = c.target.url
	}
	c.client.config.ObserveAttempt(attempt)
}

func (c *Client) getClosedError() error {
	if c.lifetime.Err() != nil {
		return ErrClosed
	}
	return nil
}

// getBackoff doubles with each failed attempt, and is random in its upper half.
func getBackoff(attemptCount int, code Code) time.Duration {
	limit := maxBackoff
	if code == CodeOverloaded {
		limit = maxOverloadBackoff
	}
	backoff := min(initialBackoff<<min(attemptCount-1, 10), limit)
	return backoff/2 + rand.N(backoff/2)
}
