package executor

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/policy"
)

// maxCallbackBodyBytes bounds the answer that the log holds for a callback. The detail reports a longer one.
const maxCallbackBodyBytes = 64 << 10

// verdict is the meaning of a Reply.
type verdict struct {
	// outcome is set if the reply resolves the intent. detail never quotes the
	// gateway, whose response may contain patient data.
	outcome wire.EffectOutcome
	detail  string
	// reviewReasons is set with wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW.
	reviewReasons policy.ReasonSet
	// body is the answer that stated the outcome.
	body []byte
	// isCancelled is true if the call was not made.
	isCancelled bool
	// isAbsent is true if a look-up found nothing under the key.
	isAbsent bool
	// mayBeApplied is true if a send may have had an effect.
	mayBeApplied bool
	// bindsToScope is true if a send was transmitted and authenticated, so that some copy of it may have had an effect.
	bindsToScope bool
	// needsNewConnection is true if a send's answer might have been definite on a connection of its own.
	needsNewConnection bool
	// isAboutKey is true if the failure concerns this key, whatever happens to others.
	isAboutKey bool
	status     int
	retryAfter time.Duration
	signal     healthSignal
	// failure is the Text of a CallError, or empty if the reply was definite.
	failure string
	// These are the elapsed times of the call.
	startTime, endTime time.Duration
	isLookup           bool
}

// classifyReply resolves d only by an answer that states the outcome and names no other key.
func classifyReply(outcome *config.GatewayOutcome, reply *Reply, d *delivery, isLookup bool) verdict {
	if errors.Is(reply.Err, ErrSendLeaseExpired) {
		return verdict{isCancelled: true}
	}
	result := verdict{status: reply.Status, retryAfter: reply.RetryAfter, signal: signalFailure, isLookup: isLookup}
	stated := parseAnswer(outcome, reply.Body, d.key)
	switch status := reply.Status; {
	case status == http.StatusTooManyRequests:
		result.mayBeApplied, result.signal = reply.IsUnattributed && !isLookup, signalThrottled
	case reply.IsUnattributed && !isLookup && status < http.StatusInternalServerError:
		result.mayBeApplied, result.needsNewConnection, result.signal = true, true, signalNeutral
	case status == http.StatusConflict:
		result.mayBeApplied, result.isAboutKey, result.signal = !isLookup, stated.hasKey, signalNeutral
	case status == http.StatusUnauthorized || reply.NotSent:
		result.signal = signalUnreachable
	case isLookup:
		result.classifyLookup(&stated, d)
	default:
		result.classifySend(&stated, reply.Replayed, d.isTracked)
	}
	result.bindsToScope = !isLookup && result.signal != signalUnreachable
	switch {
	case result.signal == signalSuccess && len(reply.Body) <= maxCallbackBodyBytes:
		result.body = reply.Body
	case result.signal == signalSuccess:
		omission := fmt.Sprintf("body omitted: the answer has %d bytes, limit is %d", len(reply.Body), maxCallbackBodyBytes)
		result.detail = strings.TrimPrefix(result.detail+"; "+omission, "; ")
	case !result.isAbsent:
		result.failure = describeFailure(reply, isLookup)
	}
	return result
}

func (v *verdict) getAnswer() policy.Answer {
	switch {
	case v.outcome == wire.EffectOutcome_EFFECT_OUTCOME_DECLINED:
		return policy.AnswerDeclined
	case v.signal == signalSuccess: // The log takes a returned payment as accepted, and checks its lost history later.
		return policy.AnswerApplied
	case v.isAbsent:
		return policy.AnswerAbsent
	default:
		return policy.AnswerNone
	}
}

func (v *verdict) setOutcome(outcome wire.EffectOutcome) {
	if v.outcome, v.signal = outcome, signalSuccess; outcome.IsFinished() {
		v.detail = outcome.FormatName() + " by the gateway"
	}
}

// The 4xx statuses of a send that are not a refusal of its body.
var (
	timeoutStatuses = []int{http.StatusRequestTimeout, http.StatusTooEarly}
	// These usually mean a wrong URL or credential.
	configurationStatuses = []int{
		http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed,
		http.StatusProxyAuthRequired, http.StatusGone, http.StatusMisdirectedRequest,
	}
)

func (v *verdict) classifySend(stated *answer, isReplayed, isTracked bool) {
	outcome := stated.statement.getOutcome(isTracked)
	isSuccess := v.status/100 == 2
	isRefusal := v.status/100 == 4 && !slices.Contains(timeoutStatuses, v.status)
	switch {
	case slices.Contains(configurationStatuses, v.status):
	case isSuccess && outcome != wire.EffectOutcome_EFFECT_OUTCOME_UNSPECIFIED, isRefusal && outcome.IsFinished():
		v.setOutcome(outcome)
	case isRefusal && v.status != http.StatusPaymentRequired:
		v.outcome = wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW
		v.reviewReasons, v.detail = policy.NewReasonSet(wire.ReviewReason_REVIEW_REASON_REQUEST_REFUSED), fmt.Sprintf("status %d", v.status)
	case v.status == http.StatusAccepted:
		v.mayBeApplied, v.isAboutKey, v.signal = true, true, signalAccepted
	case isReplayed:
		v.mayBeApplied, v.isAboutKey, v.signal = true, true, signalNeutral
	default:
		v.mayBeApplied, v.isAboutKey = true, isSuccess && stated.hasKey && stated.statement != statementNone
	}
}

// classifyLookup accepts only an answer that repeats the key. A bare 404, as a
// wrong lookup_url produces, must never authorize a send.
func (v *verdict) classifyLookup(stated *answer, d *delivery) {
	outcome := stated.statement.getOutcome(d.isTracked)
	switch {
	case !stated.hasKey:
	case v.status == http.StatusNotFound && stated.statement == statementNotFound:
		stepLookupNotFound.Record()
		v.isAbsent, v.signal = true, signalNeutral
	case v.status != http.StatusOK:
	case outcome == wire.EffectOutcome_EFFECT_OUTCOME_UNSPECIFIED:
		v.isAboutKey, v.signal = true, signalNeutral
	case !IsEqualJSON(stated.body, d.body):
		v.outcome, v.signal = wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW, signalNeutral
		v.reviewReasons = policy.NewReasonSet(wire.ReviewReason_REVIEW_REASON_OTHER_BODY_AT_GATEWAY)
	default:
		stepLookupFound.Record()
		v.setOutcome(outcome)
	}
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
