// Package gatewaystub is a stand-in bank with injectable faults. It imports
// nothing of Quorate. Bank makes the decisions; Run adds HTTP and a call log on disk.
package gatewaystub

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"time"
	"unicode/utf8"
)

const (
	// MaxBodyBytes bounds the body of a payout.
	MaxBodyBytes = 2 << 20
	maxKeyBytes  = 255
	// burstSeconds of the rate limit may be used at once.
	burstSeconds = 0.2
)

// Request is one call to the bank.
type Request struct {
	IsLookup bool
	Key      string
	Body     []byte
	// KeySpace separates the keys of different credentials in a simulation. The log does not hold it.
	KeySpace string
	// NotAfter is the zero Time if the call has no deadline.
	NotAfter time.Time
	// Fault, if set, says why the transport found the request invalid.
	Fault string
}

// Response is the bank's answer.
type Response struct {
	Status int
	// Body is JSON.
	Body []byte
	// Replayed marks a stored answer.
	Replayed bool
	// Dropped means that the caller must receive no answer.
	Dropped bool
}

// keyHash identifies a key. With storedAnswer it keeps Bank.answers free of pointers.
type keyHash [16]byte

func hashKey(key string) keyHash {
	sum := sha256.Sum256([]byte(key))
	return keyHash(sum[:16])
}

// storedAnswer is what the bank knows of a key. Bodies stay in the Log.
type storedAnswer struct {
	// unixNanos, body and status describe the latest call that was executed.
	unixNanos int64
	body      Location
	// paidBody is the body of the first call that moved money, if isPaid.
	paidBody Location
	status   uint16
	isPaid   bool
	// achIndex is 0 unless the latest call was accepted. It then selects the payout's status in achStatuses.
	achIndex uint8
}

// Bank is the stub's decision logic. It has no clock, I/O or randomness of its
// own, and is not safe for concurrent use.
type Bank struct {
	// Settings may change between calls.
	Settings Settings
	// IsACHPayout, if set, selects further payouts that are handled as with Settings.ACH.
	IsACHPayout func(body []byte) bool

	log        Log
	random     *rand.Rand
	answers    map[keyHash]storedAnswer
	inFlight   map[keyHash]struct{}
	payments   paymentList
	ach        achState
	tokens     float64
	refillTime time.Time
}

// NewBank returns a Bank without keys that appends every call to log.
func NewBank(log Log, random *rand.Rand) *Bank {
	return &Bank{log: log, random: random, answers: map[keyHash]storedAnswer{}, inFlight: map[keyHash]struct{}{}}
}

// PendingCall is a call between its arrival and its answer.
type PendingCall struct {
	// Latency is the time that must pass before FinishCall.
	Latency time.Duration

	request Request
	hash    keyHash
	// refusal is set if the call was refused on arrival.
	refusal Outcome
	// ownsKey is true if this call has put its key in flight.
	ownsKey bool
}

// ParseRequest validates request and compacts its body. It is separate from
// BeginCall so that a server can run it outside its lock.
func ParseRequest(request Request) *PendingCall {
	var compacted bytes.Buffer
	switch {
	case request.Fault != "":
	case request.Key == "" || len(request.Key) > maxKeyBytes || !utf8.ValidString(request.Key):
		request.Fault = "the idempotency key must be 1 to 255 bytes of UTF-8"
	case request.IsLookup:
	case len(request.Body) > MaxBodyBytes || json.Compact(&compacted, request.Body) != nil || compacted.Bytes()[0] != '{':
		request.Fault = "the body must be a JSON object of at most 2 MiB"
	}
	request.Body = compacted.Bytes()
	if request.Fault != "" {
		request.Key, request.Body = request.Key[:min(len(request.Key), maxKeyBytes)], nil
	}
	return &PendingCall{request: request, hash: hashKey(request.KeySpace + request.Key)}
}

// BeginCall admits or refuses call on arrival. FinishCall must follow.
func (b *Bank) BeginCall(call *PendingCall, now time.Time) {
	_, isInFlight := b.inFlight[call.hash]
	switch {
	case b.Settings.Down:
		call.refusal = OutcomeDown
	case !b.takeToken(now):
		call.refusal = OutcomeRateLimited
	case call.request.Fault != "":
		call.refusal = OutcomeInvalid
	case isInFlight && !call.request.IsLookup:
		call.refusal = OutcomeInFlight
	default:
		call.Latency = time.Duration(b.Settings.LatencyMilliseconds * float64(time.Millisecond))
		if call.ownsKey = !call.request.IsLookup; call.ownsKey {
			b.inFlight[call.hash] = struct{}{}
		}
	}
}

// FinishCall executes and logs call. Money moves here, after the latency. An
// error is a failure to read the log; the call then has no effect.
func (b *Bank) FinishCall(call *PendingCall, now time.Time) (Response, error) {
	if call.ownsKey {
		delete(b.inFlight, call.hash)
	}
	request := &call.request
	decide := b.decidePayout
	if request.IsLookup {
		decide = b.decideLookup
	}
	result := decision{outcome: call.refusal}
	if result.outcome == "" && !request.NotAfter.IsZero() && now.After(request.NotAfter) {
		result.outcome = OutcomeExpired
	} else if result.outcome == "" {
		var err error
		if result, err = decide(call, now); err != nil {
			return Response{}, err
		}
	}
	response := result.buildResponse(request)
	response.Dropped = b.drawPercent(b.Settings.DropResponsePercent)
	record := Call{
		Time: now, Key: request.Key, Body: request.Body, Outcome: result.outcome,
		Method: http.MethodPost, Status: response.Status, Dropped: response.Dropped, KeySpace: request.KeySpace,
	}
	if request.IsLookup {
		record.Method = http.MethodGet
	}
	b.storeAnswer(call.hash, &record, b.log.AppendCall(&record))
	if record.Outcome == OutcomeAccepted {
		b.addEvent(Event{request.Key, OutcomeAccepted})
	}
	return response, nil
}

// RestoreCall applies a call of an earlier run, whose body is at location in the log.
func (b *Bank) RestoreCall(call *Call, location Location) {
	b.storeAnswer(hashKey(call.Key), call, location)
}

func (b *Bank) storeAnswer(hash keyHash, call *Call, location Location) {
	if call.Outcome == OutcomeAccepted || call.Method == MethodEvent {
		b.storeStatus(hash, call, location)
		return
	}
	if !call.Outcome.isStored() {
		return
	}
	answer := b.answers[hash]
	answer.unixNanos, answer.body, answer.status, answer.achIndex = call.Time.UnixNano(), location, uint16(call.Status), 0
	if call.Outcome == OutcomeApplied {
		b.payments.addPayment(call, location)
	}
	if call.Outcome == OutcomeApplied && !answer.isPaid {
		answer.paidBody, answer.isPaid = location, true
	}
	b.answers[hash] = answer
}

func (b *Bank) decidePayout(call *PendingCall, now time.Time) (decision, error) {
	answer, found := b.answers[call.hash]
	retention := b.Settings.KeyRetentionMilliseconds * float64(time.Millisecond)
	if found && (retention == 0 || float64(now.UnixNano()-answer.unixNanos) < retention) {
		body, err := b.log.ReadBody(answer.body)
		if err != nil || !isSameBody(body, call.request.Body) {
			return decision{outcome: OutcomeMismatch}, err
		}
		return decision{outcome: OutcomeReplayed, status: int(answer.status)}, nil
	}
	switch {
	case b.drawPercent(b.Settings.DeclinePercent):
		return decision{outcome: OutcomeDeclined, status: http.StatusPaymentRequired}, nil
	case b.Settings.ACH || b.IsACHPayout != nil && b.IsACHPayout(call.request.Body):
		return decision{outcome: OutcomeAccepted, status: http.StatusAccepted}, nil
	case b.drawPercent(b.Settings.CachedErrorPercent):
		return decision{outcome: OutcomeApplied, status: http.StatusInternalServerError}, nil
	case b.drawPercent(b.Settings.UnpaidCachedErrorPercent):
		return decision{outcome: OutcomeFailed, status: http.StatusInternalServerError}, nil
	default:
		return decision{outcome: OutcomeApplied, status: http.StatusOK}, nil
	}
}

func (b *Bank) decideLookup(call *PendingCall, _ time.Time) (decision, error) {
	answer := b.answers[call.hash]
	_, isInFlight := b.inFlight[call.hash]
	switch {
	case answer.isPaid:
		body, err := b.log.ReadBody(answer.paidBody)
		return decision{outcome: OutcomeFound, payoutStatus: OutcomeApplied, payoutBody: body}, err
	case answer.achIndex != 0:
		body, err := b.log.ReadBody(answer.body)
		return decision{outcome: OutcomeFound, payoutStatus: achStatuses[answer.achIndex], payoutBody: body}, err
	case isInFlight:
		return decision{outcome: OutcomeInFlight}, nil
	case answer.status == http.StatusPaymentRequired:
		body, err := b.log.ReadBody(answer.body)
		return decision{outcome: OutcomeFound, payoutStatus: OutcomeDeclined, payoutBody: body}, err
	default:
		return decision{outcome: OutcomeNotFound}, nil
	}
}

func (b *Bank) takeToken(now time.Time) bool {
	rate := b.Settings.RequestsPerSecond
	if rate == 0 {
		return true
	}
	b.tokens = min(b.tokens+rate*max(now.Sub(b.refillTime), 0).Seconds(), 1+rate*burstSeconds)
	b.refillTime = now
	if b.tokens < 1 {
		return false
	}
	b.tokens--
	return true
}

func (b *Bank) drawPercent(percent float64) bool {
	return percent > 0 && b.random.Float64()*100 < percent
}

// isSameBody compares two JSON objects regardless of their key order.
func isSameBody(a, b []byte) bool {
	return bytes.Equal(a, b) || bytes.Equal(sortKeys(a), sortKeys(b))
}

// sortKeys encodes body, which is valid JSON, with its keys in order.
func sortKeys(body []byte) []byte {
	var value any
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.UseNumber()
	_ = decoder.Decode(&value)
	sorted, _ := json.Marshal(value)
	return sorted
}
