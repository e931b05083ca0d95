package router

import (
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/node/directory"
)

// call is one request from its arrival until its answer. It has any number of
// attempts, each of which hands the request to one replica.
//
// The goroutine that creates a call owns it until it is in the router's inbox.
// From then on only finish and the fields that it reads are safe off the router's loop.
type call struct {
	request    *wire.Request
	respond    func(*wire.Response)
	group      *directory.Entry
	isFinished atomic.Bool
	// isClaimed is set by the router when it tracks the call, or by an immediate refusal, whichever is first.
	isClaimed atomic.Bool
	next      *call

	// deadline ends the call. holdDeadline ends it if no attempt is outstanding.
	deadline, holdDeadline time.Duration
	nextAttemptTime        time.Duration
	resendTime             time.Duration
	// leaderAtAttempt was the group's leader when the last attempt began.
	leaderAtAttempt group.NodeID
	// attemptCount is the number of the last attempt. outstandingCount counts those without a result.
	attemptCount, outstandingCount int
	isLastAttemptOutstanding       bool
	// mayHaveExecuted is set once an attempt has ended without a definite refusal.
	mayHaveExecuted bool
	isLocalOnly     bool
	// isHeld is set once the call has waited for a leader.
	isHeld bool

	// encoded is the request as it is forwarded; nil before the first forward.
	encoded []byte
	// heldBytes counts against maxHeldBytes; 0 until the call is first held or forwarded.
	heldBytes int
	// callerShare also counts them.
	callerShare *heldShare
	tags        []uint64
}

// recordAttempt returns the number of the attempt that begins.
func (c *call) recordAttempt() int {
	c.attemptCount++
	c.outstandingCount++
	c.isLastAttemptOutstanding = true
	return c.attemptCount
}

// finish answers the call unless it has been answered. It is safe for concurrent use.
func (c *call) finish(response *wire.Response) {
	if c.isFinished.Swap(true) {
		return
	}
	response.Tag = c.request.Tag
	if response.LeaderNode == 0 {
		response.LeaderNode = uint32(c.group.GetLeader())
	}
	c.respond(response)
}

// refuse finishes the call with refusal, which says "not executed", only if that is true of every attempt.
func (c *call) refuse(refusal *wire.Response) {
	if c.request.IsWrite() && (c.mayHaveExecuted || c.outstandingCount > 0) {
		outcomeUnknownStep.Record()
		refusal = wire.NewErrorResponse(wire.Code_CODE_OUTCOME_UNKNOWN, "the request may have reached a leader; retry with the same ID (%s)", refusal.Message)
	}
	c.finish(refusal)
}

// isFinal reports whether code is true of a call whatever became of its other attempts.
func isFinal(code wire.Code) bool {
	return code == wire.Code_CODE_OK || code == wire.Code_CODE_TOO_OLD || code == wire.Code_CODE_ID_CONFLICT
}
