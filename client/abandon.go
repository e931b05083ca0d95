package client

import (
	"maps"
	"time"

	"github.com/nivara-health/quorate/internal/wire"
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
	n.mutex.Unlock()
	cutoff := time.Now().Add(-attemptTimeout)
	n.abandonAttempts("did not answer within "+attemptTimeout.String(), func(pending *call) bool { return pending.attemptStart.Before(cutoff) })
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
	if found {
		attempt.call.endAbandonedAttempt(response.Code == wire.Code_CODE_UNAVAILABLE || response.Code == wire.Code_CODE_OVERLOADED)
	}
}

func (c *call) endAbandonedAttempt(isRefused bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.history.abandonedCount--
	c.history.hasUnknownOutcome = c.history.hasUnknownOutcome || !isRefused
}
