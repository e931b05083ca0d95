package client

import (
	"maps"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// abandonedAttemptLifetime is how long the answer to an abandoned attempt is awaited.
const abandonedAttemptLifetime = 2 * attemptTimeout

// abandonedAttempt was sent, and its call has gone on to another attempt with the same ID.
// If the node then refuses it, the command still provably never ran, and its ID may be renewed.
type abandonedAttempt struct {
	call        *call
	abandonTime time.Time
}

func (n *node) expireAttempts() {
	n.mutex.Lock()
	maps.DeleteFunc(n.abandoned, func(_ uint64, attempt abandonedAttempt) bool {
		isExpired := time.Since(attempt.abandonTime) > abandonedAttemptLifetime
		if isExpired {
			attempt.call.endAbandonedAttempt(false)
		}
		return isExpired
	})
	// While the node answers only earlier attempts, an attempt may still be on its way over a slow link.
	for tag, pending := range n.sent {
		if tag > n.maxAnsweredTagAtExpiry && n.maxAnsweredTag > n.maxAnsweredTagAtExpiry {
			pending.deliveryTime = time.Now()
		}
	}
	n.maxAnsweredTagAtExpiry = n.maxAnsweredTag
	n.mutex.Unlock()
	cutoff := time.Now().Add(-attemptTimeout)
	n.abandonAttempts("did not answer within "+attemptTimeout.String(), func(pending *call) bool { return pending.deliveryTime.Before(cutoff) })
}

// abandonAttempts fails the sent attempts that shouldAbandon selects, with an unknown outcome.
func (n *node) abandonAttempts(reason string, shouldAbandon func(*call) bool) {
	var selected []*call
	now := time.Now()
	n.mutex.Lock()
	for tag, pending := range n.sent {
		if shouldAbandon(pending) {
			delete(n.sent, tag)
			selected, n.abandoned[tag] = append(selected, pending), abandonedAttempt{pending, now}
		}
	}
	n.mutex.Unlock()
	for _, pending := range selected {
		failure := newError(CodeOutcomeUnknown, "node %s %s", n.url, reason)
		failure.isAbandoned = true
		pending.failAttempt(failure)
	}
}

func (n *node) handleLateResponse(response *wire.Response) {
	n.mutex.Lock()
	attempt, found := n.abandoned[response.Tag]
	delete(n.abandoned, response.Tag)
	n.mutex.Unlock()
	if found && response.Code == wire.Code_CODE_OK {
		attempt.call.finishWithLateResult(response)
	}
	if found {
		attempt.call.endAbandonedAttempt(response.Code == wire.Code_CODE_UNAVAILABLE || response.Code == wire.Code_CODE_OVERLOADED)
	}
}

// finishWithLateResult spares the call its current attempt, which may wait behind the same backlog.
func (c *call) finishWithLateResult(response *wire.Response) {
	if c.mergeSession(response) != nil {
		return
	}
	c.mutex.Lock()
	isLast := c.markFinished()
	c.mutex.Unlock()
	if isLast {
		c.done(newResult(c.client, c.handler, response), nil)
	}
}

func (c *call) endAbandonedAttempt(isRefused bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.history.abandonedCount--
	c.history.hasUnknownOutcome = c.history.hasUnknownOutcome || !isRefused
}
