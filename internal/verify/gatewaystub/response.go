package gatewaystub

import (
	"cmp"
	"encoding/json"
	"net/http"
)

// Outcome says what a call did.
type Outcome string

const (
	// OutcomeApplied is logged exactly when money moved, even if the answer was 500 or dropped.
	OutcomeApplied Outcome = "applied"
	// OutcomeDeclined is a stored 402, or the end of an accepted payout.
	OutcomeDeclined Outcome = "declined"
	// OutcomeAccepted is a stored 202. A line with MethodEvent later applies, declines or returns the payout.
	OutcomeAccepted Outcome = "accepted"
	// OutcomeReturned means that the money of a payout has come back, or will not move.
	OutcomeReturned Outcome = "returned"
	// OutcomeFailed is a stored 500 that moved no money.
	OutcomeFailed Outcome = "failed"
	// OutcomeReplayed repeated a stored answer.
	OutcomeReplayed Outcome = "replayed"
	// OutcomeInFlight met another call with the same key.
	OutcomeInFlight Outcome = "in_flight"
	// OutcomeMismatch had another body than the stored call.
	OutcomeMismatch Outcome = "mismatch"
	// OutcomeExpired was past its Not-After.
	OutcomeExpired Outcome = "expired"
	// OutcomeRateLimited exceeded Settings.RequestsPerSecond.
	OutcomeRateLimited Outcome = "rate_limited"
	// OutcomeDown arrived while Settings.Down was set.
	OutcomeDown Outcome = "down"
	// OutcomeInvalid had a malformed key, header or body.
	OutcomeInvalid Outcome = "invalid"
	// OutcomeFound is a look-up of a payout that the bank has executed.
	OutcomeFound Outcome = "found"
	// OutcomeNotFound is a look-up of any other key.
	OutcomeNotFound Outcome = "not_found"
)

// isStored reports whether the bank remembers the key of a call with this outcome.
func (o Outcome) isStored() bool {
	return o == OutcomeApplied || o == OutcomeDeclined || o == OutcomeFailed
}

var statusByOutcome = map[Outcome]int{
	OutcomeInFlight:    http.StatusConflict,
	OutcomeMismatch:    http.StatusUnprocessableEntity,
	OutcomeExpired:     http.StatusRequestTimeout,
	OutcomeRateLimited: http.StatusTooManyRequests,
	OutcomeDown:        http.StatusServiceUnavailable,
	OutcomeInvalid:     http.StatusBadRequest,
	OutcomeFound:       http.StatusOK,
	OutcomeNotFound:    http.StatusNotFound,
}

// bodyStatusByStoredStatus gives a replay the body of the original answer.
var bodyStatusByStoredStatus = map[int]Outcome{
	http.StatusOK:                  OutcomeApplied,
	http.StatusAccepted:            OutcomeAccepted,
	http.StatusPaymentRequired:     OutcomeDeclined,
	http.StatusInternalServerError: "error",
}

type decision struct {
	outcome Outcome
	// status is set for an answer that is stored or replayed.
	status int
	// payoutStatus and payoutBody are set for OutcomeFound.
	payoutStatus Outcome
	payoutBody   []byte
}

func (d *decision) buildResponse(request *Request) Response {
	body := append(make([]byte, 0, 128+len(d.payoutBody)), `{"idempotency_key":`...)
	body = append(appendJSONString(body, request.Key), `,"status":`...)
	body = appendJSONString(body, string(cmp.Or(bodyStatusByStoredStatus[d.status], d.payoutStatus, d.outcome)))
	if d.outcome == OutcomeFound {
		body = append(append(body, `,"body":`...), d.payoutBody...)
	}
	if d.outcome == OutcomeInvalid {
		body = appendJSONString(append(body, `,"detail":`...), request.Fault)
	}
	return Response{
		Status: cmp.Or(d.status, statusByOutcome[d.outcome]), Body: append(body, "}\n"...), Replayed: d.outcome == OutcomeReplayed,
	}
}

func appendJSONString(buffer []byte, text string) []byte {
	encoded, _ := json.Marshal(text) // A string always encodes.
	return append(buffer, encoded...)
}
