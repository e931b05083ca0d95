package client

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
)

// Code classifies an Error. The values are those of the HTTP API, and CodeInvalidConfig.
type Code string

// With every code except the last three, the command was not executed by the call that returned it.
const (
	CodeInvalidRequest  Code = "invalid_request"
	CodeNotFound        Code = "not_found"
	CodeTooLarge        Code = "too_large"
	CodeUnauthenticated Code = "unauthenticated"
	CodeForbidden       Code = "forbidden"
	// CodeSessionLost means that the session names history that a restore discarded.
	CodeSessionLost Code = "session_lost"
	// CodeCursorLost means that the change feed or an export cannot continue from a cursor.
	CodeCursorLost  Code = "cursor_lost"
	CodeClockSkew   Code = "clock_skew"
	CodeOverloaded  Code = "overloaded"
	CodeUnavailable Code = "unavailable"
	// CodeInvalidConfig comes from the client itself: every node has an untrusted certificate, or another scheme than its URL.
	CodeInvalidConfig Code = "invalid_config"
	// CodeTooOld means that the command will never run now, and may have run before.
	CodeTooOld Code = "too_old"
	// CodeIDConflict means that the ID was used with a different request.
	CodeIDConflict Code = "id_conflict"
	// CodeOutcomeUnknown means that the command may commit. Retry it with the same ID.
	CodeOutcomeUnknown Code = "outcome_unknown"
)

// IsRetryable reports whether the same request, with the same ID, may succeed later.
func (c Code) IsRetryable() bool {
	return c == CodeClockSkew || c == CodeOverloaded || c == CodeUnavailable || c == CodeOutcomeUnknown
}

func (c Code) isKnown() bool {
	code := wire.Code(wire.Code_value["CODE_"+strings.ToUpper(string(c))])
	return code != wire.Code_CODE_OK && protocol.FormatCode(code) == string(c)
}

// Error is the failure of a request.
type Error struct {
	Code    Code
	Message string
	// CommandID is the ID to retry with; zero for a read, or if none was stamped.
	CommandID CommandID

	cause error
	// isAtCapacity is wire.Response.AtCapacity.
	isAtCapacity bool
	// retryDelay is wire.Response.RetryDelayMillis.
	retryDelay time.Duration
	// isEncodingLost ends a call whose request was encoded with a version that the cluster has lost.
	isEncodingLost bool
	// isAbandoned is true if the attempt's node may still answer it. See abandonedAttempt.
	isAbandoned bool
	// isFinal ends a call although Code is retryable, because its token has been refused.
	isFinal bool
	// isMisconfiguration marks a failure to reach one node that Config may have caused. See escalateFailure.
	isMisconfiguration bool
	// onlyNode is set if no other node may answer the call.
	onlyNode *node
}

// Error implements error.
func (e *Error) Error() string {
	if e.cause != nil && GetCode(e.cause) == "" {
		return fmt.Sprintf("%s: %s (%v)", e.Code, e.Message, e.cause)
	}
	return fmt.Sprintf("%s: %s", e.Code, e.Message)
}

// Unwrap returns the context's error, or ErrClosed, if one ended the request. If a lost module
// version may have run the command, it returns the *Error with which the current versions refuse it.
func (e *Error) Unwrap() error { return e.cause }

// ErrClosed is the cause of an Error that Close produced.
var ErrClosed = errors.New("client is closed")

// GetCode returns the code of err, or "" if it is not an *Error.
func GetCode(err error) Code {
	if failure, ok := errors.AsType[*Error](err); ok {
		return failure.Code
	}
	return ""
}

func newError(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// attemptHistory is what the attempts of one request have established.
type attemptHistory struct {
	// id is zero for a read.
	id           CommandID
	attemptCount int
	// hasUnknownOutcome is set once an attempt has ended for good without a definite refusal.
	hasUnknownOutcome bool
	// abandonedCount counts the abandoned attempts that have not ended. The end may be recorded first.
	abandonedCount int
	lastFailure    *Error
	// hasOtherFailure is set by any failure but excess load.
	hasOtherFailure bool
}

func (h *attemptHistory) mayHaveExecuted() bool { return h.hasUnknownOutcome || h.abandonedCount != 0 }

func (h *attemptHistory) recordFailure(failure *Error) {
	h.lastFailure, h.hasOtherFailure = failure, h.hasOtherFailure || !failure.isExcessLoad()
	if failure.isAbandoned {
		h.abandonedCount++
	} else if failure.Code == CodeOutcomeUnknown {
		h.hasUnknownOutcome = true
	}
}

// getFinalError never reports a write as not executed if any attempt may have been.
func (h *attemptHistory) getFinalError(cause error) *Error {
	final := Error{Code: CodeUnavailable, Message: "no response"}
	if h.lastFailure != nil {
		final = *h.lastFailure
	}
	final.CommandID, final.cause = h.id, cause
	switch {
	case final.Code == CodeTooOld || final.Code == CodeIDConflict:
	case h.id.IsZero() && final.Code == CodeOutcomeUnknown:
		final.Code = CodeUnavailable
	case !h.id.IsZero() && h.mayHaveExecuted() && final.Code != CodeOutcomeUnknown:
		final.Message = fmt.Sprintf("an attempt may have been executed; last failure: %s: %s", final.Code, final.Message)
		final.Code = CodeOutcomeUnknown
	}
	return &final
}
