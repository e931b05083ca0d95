package executor

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"time"

	"github.com/nivara-health/quorate/internal/wire"
)

// verdict is the meaning of a Reply.
type verdict struct {
	// outcome is set if the reply resolves the intent. detail never quotes the
	// gateway, whose response may contain patient data.
	outcome wire.EffectOutcome
	detail  string
	// isAbsent is true if a look-up found nothing under the key.
	isAbsent bool
	// mayBeApplied is true if a send may have had an effect.
	mayBeApplied bool
	// errorStatus is the status of an error that may be specific to this intent, or 0.
	errorStatus int
	isReplayed  bool
	retryAfter  time.Duration
	signal      healthSignal
	// failure is the Text of a CallError, or empty if the reply was definite.
	failure string
}

var (
	verdictApplied  = verdict{outcome: wire.EffectOutcome_EFFECT_OUTCOME_APPLIED, signal: signalSuccess}
	verdictDeclined = verdict{outcome: wire.EffectOutcome_EFFECT_OUTCOME_DECLINED, detail: "declined by the gateway", signal: signalSuccess}
)

func classifySendReply(reply *Reply) verdict {
	result := verdict{retryAfter: reply.RetryAfter, signal: signalFailure}
	switch status := reply.Status; status {
	case http.StatusOK, http.StatusCreated, http.StatusNoContent:
		return verdictApplied
	case http.StatusPaymentRequired:
		return verdictDeclined
	case http.StatusTooManyRequests:
		result.signal = signalThrottled
	case http.StatusConflict, http.StatusAccepted:
		result.mayBeApplied, result.signal = true, signalNeutral
	case 0, http.StatusRequestTimeout, http.StatusTooEarly:
		result.mayBeApplied = !reply.NotSent
	case http.StatusUnauthorized, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed,
		http.StatusProxyAuthRequired, http.StatusGone, http.StatusMisdirectedRequest:
		// Usually a wrong URL or credential, which says nothing about the intent.
		result.errorStatus = status
	default:
		if status/100 == 4 {
			// signalFailure lets the breaker protect the backlog from a gateway that refuses every body.
			result.outcome = wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW
			result.detail = fmt.Sprintf("the gateway refused the request with status %d", status)
			break
		}
		result.mayBeApplied, result.errorStatus, result.isReplayed = true, status, reply.Replayed
		if reply.Replayed {
			result.signal = signalNeutral
		}
	}
	return result
}

// lookupResponse is the body of a gateway's answer to a look-up.
type lookupResponse struct {
	Key    string          `json:"idempotency_key"`
	Status string          `json:"status"`
	Body   json.RawMessage `json:"body"`
}

// classifyLookupReply accepts only an answer that repeats key. A bare 404, as a
// wrong lookup_url produces, must never authorize a send.
func classifyLookupReply(reply *Reply, key string, body []byte) verdict {
	result := verdict{retryAfter: reply.RetryAfter, signal: signalFailure}
	var response lookupResponse
	isValid := json.Unmarshal(reply.Body, &response) == nil && response.Key == key
	isFound := isValid && reply.Status == http.StatusOK && (response.Status == "applied" || response.Status == "declined")
	switch {
	case reply.Status == http.StatusTooManyRequests:
		result.signal = signalThrottled
	case reply.Status == http.StatusConflict:
		result.signal = signalNeutral
	case isValid && reply.Status == http.StatusNotFound && response.Status == "not_found":
		stepLookupNotFound.Record()
		result.isAbsent, result.signal = true, signalNeutral
	case isFound && !IsEqualJSON(response.Body, body):
		result.outcome, result.signal = wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW, signalNeutral
		result.detail = "the gateway has another body under this key"
	case isFound:
		stepLookupFound.Record()
		if response.Status == "applied" {
			return verdictApplied
		}
		return verdictDeclined
	}
	return result
}

// IsEqualJSON ignores key order and white space, and compares numbers as text.
func IsEqualJSON(a, b []byte) bool {
	if bytes.Equal(a, b) {
		return true
	}
	var values [2]any
	for index, encoded := range [][]byte{a, b} {
		decoder := json.NewDecoder(bytes.NewReader(encoded))
		decoder.UseNumber()
		if decoder.Decode(&values[index]) != nil {
			return false
		}
	}
	return reflect.DeepEqual(values[0], values[1])
}
