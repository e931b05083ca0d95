// Package executor delivers committed intents to gateways: at least once, and
// applied at most once.
//
// An Executor serves one partition while this node leads it. A Dispatcher holds
// what the executors of a node share: the client, each gateway's circuit breaker,
// and the node's lease on each gateway's cluster-wide limits.
//
// Safety never depends on there being one executor. A gateway deduplicates a key
// for its retention, so a send is safe if it takes effect less than one retention
// after a time at which the key was certainly unused: the intent's creation, or
// the start of a look-up that found nothing. Every send carries a Not-After
// within that period.
//
// Both hold only within one key scope: a URL and credential. scope.go keeps an
// intent from being sent in two. Neither covers an operator's decision, which
// the gateway does not know. send_lease.go bounds how long a leader can miss one.
package executor

import (
	"errors"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
)

// Outbox is a partition's applied state. Its methods run on the apply loop.
type Outbox interface {
	// ListOutboxes returns one summary per gateway, in a deterministic order. It omits none, not even
	// during a hold: a new Executor learns from it which intents an earlier one may have sent.
	ListOutboxes() []*wire.OutboxState
	// GetTakeoverTime returns the elapsed time since which no earlier Executor, on any node, can have renewed its send lease.
	GetTakeoverTime() time.Duration
	// IsHeld reports whether no intent may be loaded and no call may start.
	IsHeld() bool
	// ScanPendingIntents visits pending intents in ascending order from
	// firstSequence until visit returns false. visit retains no reference to the
	// intent, and may call EncodePayload.
	ScanPendingIntents(gateway string, firstSequence uint64, visit func(*wire.Intent) bool)
	// GetConfirmedTreeSize returns the greatest tree size at which a majority of
	// replicas has computed this replica's root.
	GetConfirmedTreeSize() uint64
	// GetStableOutbox returns the summary of gateway after an entry that no restore can lose, or nil if none is known yet.
	GetStableOutbox(gateway string) *wire.OutboxState
	// EncodePayload returns the JSON body of intent, which the caller then owns.
	EncodePayload(intent *wire.Intent) ([]byte, error)
	// ProposeResults takes ownership of results and commits them, unless leadership ends.
	ProposeResults(results []*wire.EffectResult)
	// GetReservedSequence returns the greatest committed reservation, or 0.
	GetReservedSequence(gateway string) uint64
	// ProposeReservation commits, unless leadership ends, that intents up to
	// sequence may be sent. It tells later leaders which intents to look up.
	ProposeReservation(gateway string, sequence uint64)
	// ProposeScopeChange commits change, unless leadership ends.
	ProposeScopeChange(change *wire.ScopeChange)
	// ListDuePayments returns the first maxCount tracked payments that are due at unixNanos. A due key changes
	// with the due time. cursor is nil or the last nextCursor.
	ListDuePayments(gateway string, cursor []byte, unixNanos int64, maxCount int) (dueKeys []string, nextCursor []byte)
	// SweepDuePayments is ListDuePayments, with headCursor as its cursor, but each call continues after the keys of the last one.
	SweepDuePayments(gateway string, headCursor, cursor []byte, maxCount int) (dueKeys []string, nextCursor []byte)
	// FindDuePayment returns a payment that the caller then owns, or nil after a fault of the host.
	FindDuePayment(gateway, dueKey string) *wire.TrackedPayment
	// ScanPayments visits the tracked payments from firstKey on, in the order of their keys, until visit returns false.
	ScanPayments(gateway, firstKey string, visit func(*wire.TrackedPayment) bool)
	// HasPaymentEvent reports whether an event has named the tracked payment of a pending intent, or the host has a fault.
	HasPaymentEvent(gateway, key string) bool
	// ProposePaymentReport commits report, unless leadership ends.
	ProposePaymentReport(report *wire.PaymentReport)
	// IsCongested reports whether more results would delay commands, now or after the loss of the leader's zone.
	IsCongested() bool
	// ConfirmLeadership calls done(true) once a majority has confirmed this leader after the call, and
	// ListOutboxes reflects every entry that was committed before it. Unless leadership ends, it calls done once.
	ConfirmLeadership(done func(isConfirmed bool))
}

// Call is one request to a gateway.
type Call struct {
	Gateway *config.Gateway
	// Scope, unless it is 0, is a result of Client.GetScope. The call is made in that scope or not at all.
	Scope uint64
	// IsLookup selects a GET of Gateway.LookupURL instead of a POST of Body to Gateway.URL.
	IsLookup bool
	// NeedsNewConnection forbids a connection that has carried another call.
	NeedsNewConnection bool
	// ListQuery, if set with IsLookup, selects a GET of Gateway.ListURL with this encoded query instead.
	ListQuery string
	Key       string
	Body      []byte
	// ExpectedBodyBytes is the size of the body that the answer to a look-up must repeat.
	ExpectedBodyBytes int
	// ReceiveLines, if set, selects a POST of Body to Gateway.BulkURL. If the status is 200, it receives the answer
	// as it arrives, in whole lines except at the end, before done and never concurrently. It retains no argument.
	ReceiveLines func(lines []byte)
	// Traceparent is the W3C header of a traced intent, or empty.
	Traceparent string
	// NotAfterUnixNanos is the wall time after which the call must have no effect.
	NotAfterUnixNanos int64
	// SendByUnixNanos, unless it is 0, is the wall time after which no transmission of the call may begin.
	SendByUnixNanos int64
	// Timeout bounds the whole call.
	Timeout time.Duration
}

// ErrSendLeaseExpired is the Reply.Err of a call that was not sent because its SendByUnixNanos had passed.
var ErrSendLeaseExpired = errors.New("the leader's send lease expired before the call was transmitted")

// IsSendLeaseExpired reports whether nowUnixNanos is too late to transmit c.
func (c *Call) IsSendLeaseExpired(nowUnixNanos int64) bool {
	return c.SendByUnixNanos != 0 && nowUnixNanos >= c.SendByUnixNanos
}

// Reply is the result of a Call.
type Reply struct {
	// Status is the HTTP status, or 0 if no complete response arrived.
	Status int
	// NotSent is true if no byte of the request left this process.
	NotSent bool
	// IsUnattributed is true if the response may belong to another call. Only Status and RetryAfter are then
	// set, which describe the gateway and say nothing about this call.
	IsUnattributed bool
	// Replayed is true if the gateway marked the response as a stored one.
	Replayed bool
	// RetryAfter is the gateway's Retry-After, or 0.
	RetryAfter time.Duration
	// Body is the response body.
	Body []byte
	// Err is the cause of Status 0.
	Err error
}

// Client makes calls to gateways.
type Client interface {
	// GetScope returns the fingerprint of the URLs and credentials of a call to gateway, which is
	// above wire.ScopeUnused. It never blocks and is safe for concurrent use.
	GetScope(gateway *config.Gateway) uint64
	// StartCall never blocks and is safe for concurrent use. It transmits call at
	// most once, and calls done exactly once within call.Timeout, from any
	// goroutine. done must not block.
	StartCall(call Call, done func(Reply))
}

// CredentialReloader is implemented by a Client whose credentials are in files.
type CredentialReloader interface {
	// ReloadCredentials never blocks. It calls done, from any goroutine, once GetScope
	// reflects a reading of the files of gateway that began after the call.
	ReloadCredentials(gateway *config.Gateway, done func())
}
