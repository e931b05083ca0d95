// Package request holds the requests of one replica from their admission to their one answer.
package request

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/session"
)

// Timeout is the time within which every request is answered.
const Timeout = 1400 * time.Millisecond

var stepOutcomeUnknown = probe.NewStep("partition.outcome_unknown")

// Request is an accepted wire.Request.
type Request struct {
	*wire.Request
	// Respond is nil once the request has been answered.
	Respond func(*wire.Response)
	Arrival time.Duration
	// StartTime is the arrival of the first request whose wait this one continues, or else Arrival.
	// A try that the log refuses, or that meets a stalled remote lock, begins a new wait.
	StartTime time.Duration
	// ProposeTime is that of the request's last entry. TryDuration is the time from there to a conflict.
	ProposeTime, TryDuration time.Duration
	ByteCount                int
	Session                  session.Vector
	callerHash               uint64
	// outputBytes is the request's part of Table.Outputs, and handlerRunCount the CountRuns of that at the reservation.
	outputBytes     int
	handlerRunCount uint64
	// InLog is true from the proposal until the log shows that the request did not execute.
	InLog bool
	// JoinedAttempt is true if the request waits for an attempt that another one began.
	JoinedAttempt bool
	// ReadsCommittedLeaves is true if no uncommitted entry can change the answer that the audit tree gives.
	ReadsCommittedLeaves bool
	// HasMetBarrier is true once a readBarrier has seen the request.
	HasMetBarrier bool
	// For an index scan: the last Raft terms in which it has confirmed its leader, and has looked for undecided attempts, or 0.
	ConfirmedTerm, AwaitedOutcomesTerm uint64
	ConflictCount                      int
	// HasMetBusyLock is the Result.IsLockBusy of the last conflict.
	HasMetBusyLock bool
	// NeedsCheck is true if a held answer may leave only through a read check, whose ID is 0 between runs.
	NeedsCheck bool
	CheckID    uint64
}

// New returns the request for message, which has arrived at a monotonic time.
func New(message *wire.Request, respond func(*wire.Response), arrival time.Duration) *Request {
	return &Request{
		Request: message, Respond: respond, Arrival: arrival, StartTime: arrival, ByteCount: message.SizeVT(), callerHash: xxhash.Sum64(message.Caller),
	}
}

// GetCallerHash implements flow.Request.
func (r *Request) GetCallerHash() uint64 { return r.callerHash }

// IsAnswered implements flow.Request.
func (r *Request) IsAnswered() bool { return r.Respond == nil }

// HeldAnswer was computed from the state after the entry at index.
type HeldAnswer struct {
	Request  *Request
	Response *wire.Response
	Index    uint64
}

// NewCapacityRefusal returns the answer to a request that was not admitted.
func NewCapacityRefusal(retryDelay time.Duration) *wire.Response {
	return &wire.Response{
		Code: wire.Code_CODE_OVERLOADED, AtCapacity: true, RetryDelayMillis: uint32(retryDelay.Milliseconds()),
		Message: "too many requests wait for the partition's log",
	}
}

// NewLostSessionResponse returns the answer to a request whose session partition has lost.
func NewLostSessionResponse(partition group.ID) *wire.Response {
	return wire.NewErrorResponse(wire.Code_CODE_SESSION_LOST, "session token names history that partition %d has discarded", partition)
}

const (
	// MaxClockLead is the difference between two clocks that agree with a third.
	// That long after a trusted reading, every trusted clock has passed it.
	MaxClockLead = time.Duration(2 * core.MaxClockSkewNanos)
	// MaxSessionLead is the lead of a run clock over its leader's clock, and that of this clock over another.
	MaxSessionLead = 2 * MaxClockLead
)
