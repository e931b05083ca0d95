package executor

// A bulk call carries the first sends of all of a node's partitions. Each keeps its own permit, key and
// Not-After, and its line of the answer is classified like the reply to a single call. Look-ups and retries are
// always single calls, so an intent that makes a gateway refuse a whole call shares at most one with others.

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/nivara-health/quorate/internal/library/policy"
)

const (
	// bulkInterval is the shortest time between two bulk calls of a node, unless the first is full.
	bulkInterval = 25 * time.Millisecond
	// A bulk call is full at maxBulkCount intents or maxBulkBytes. A body above maxBulkBodyBytes is sent alone.
	maxBulkCount     = 512
	maxBulkBytes     = 1 << 20
	maxBulkBodyBytes = 64 << 10
	// minBulkCallCount full calls fit into a node's share of the concurrency, so that gathering leaves little unused.
	minBulkCallCount = 4
	// bulkSuspension is how long a node makes only single calls after a bulk call has failed as a whole.
	bulkSuspension = time.Second
)

var errMissingLine = errors.New("the bulk answer has no valid line for the key")

// bulkSender gathers a node's sends to one gateway. It is safe for concurrent use.
type bulkSender struct {
	config  *DispatcherConfig
	limiter *limiter

	mutex sync.Mutex
	// open is the call that takes further sends, or nil. Its timer is running.
	open *bulkCall
	// These are elapsed times.
	nextCallTime, resumeTime time.Duration
	// lastBodyBytes sizes the next call's buffer.
	lastBodyBytes int
}

// bulkCall belongs to bulkSender.mutex while it is open, and then to the client's callbacks.
type bulkCall struct {
	sender *bulkSender
	scope  uint64
	// openTime precedes the start of every send, and deadline is that of the earliest.
	openTime, deadline instant
	// sendByUnixNanos is the earliest Call.SendByUnixNanos of the sends.
	sendByUnixNanos int64
	maxCount        int
	body            []byte
	sends           []attempt
	// mayRepeatKey is true if an earlier bulk call may have had one of the keys, so that a line could answer either.
	mayRepeatKey bool
	// unansweredIndexes maps a key to its index in sends, until its line arrives.
	unansweredIndexes map[string]int
}

// addSend reports whether it has taken send, which has a permit and was prepared as call at now.
func (s *bulkSender) addSend(send *attempt, call *Call, now instant) bool {
	if call.IsLookup || send.report.isRetry || call.Timeout < 4*bulkInterval ||
		len(call.Body) > maxBulkBodyBytes || bytes.IndexByte(call.Body, '\n') >= 0 {
		return false
	}
	s.mutex.Lock()
	if now.elapsed >= s.resumeTime && s.open == nil {
		s.openCall(call, now)
	}
	target := s.open
	isTaken := target != nil && target.scope == call.Scope && target.appendSend(send, call, now)
	isFull := isTaken && (len(target.sends) >= target.maxCount || len(target.body) >= maxBulkBytes)
	s.mutex.Unlock()
	if isFull {
		s.flushCall(target)
	}
	return isTaken
}

// openCall opens none while the breaker is open, because its trial calls must not depend on the bulk URL.
func (s *bulkSender) openCall(first *Call, now instant) {
	if s.limiter.isBreakerOpen() {
		return
	}
	opened := &bulkCall{
		sender: s, scope: first.Scope, openTime: now, deadline: now.addDuration(first.Timeout),
		sendByUnixNanos: first.SendByUnixNanos,
		maxCount:        min(s.limiter.getConcurrency()/minBulkCallCount, maxBulkCount),
		body:            make([]byte, 0, s.lastBodyBytes*5/4), unansweredIndexes: map[string]int{},
	}
	s.open = opened
	s.config.Loop.PostAfter(max(s.nextCallTime-now.elapsed, 0), func() { s.flushCall(opened) })
}

// appendSend refuses a key that c has already, since one line could not answer both.
func (c *bulkCall) appendSend(send *attempt, call *Call, now instant) bool {
	if _, isRepeated := c.unansweredIndexes[call.Key]; isRepeated {
		return false
	}
	line, err := jsontext.AppendQuote(append(c.body, `{"idempotency_key":`...), call.Key)
	if err != nil {
		return false
	}
	if call.Traceparent != "" && call.Gateway.IsBulkTraced {
		line = append(append(append(line, `,"traceparent":"`...), call.Traceparent...), '"')
	}
	line = time.Unix(0, call.NotAfterUnixNanos).UTC().AppendFormat(append(line, `,"not_after":"`...), time.RFC3339Nano)
	c.body = append(append(append(line, `","body":`...), call.Body...), "}\n"...)
	c.unansweredIndexes[call.Key], c.sends = len(c.sends), append(c.sends, *send)
	c.mayRepeatKey = c.mayRepeatKey || send.delivery.earlierSend != policy.SendNone || send.delivery.resendUnixNanos != 0
	deadline := now.addDuration(call.Timeout)
	c.deadline = instant{min(c.deadline.unixNanos, deadline.unixNanos), min(c.deadline.elapsed, deadline.elapsed)}
	c.sendByUnixNanos = min(c.sendByUnixNanos, call.SendByUnixNanos)
	return true
}

// flushCall starts call, unless it is no longer open.
func (s *bulkSender) flushCall(call *bulkCall) {
	now := instant{s.config.Loop.GetUnixNanos(), s.config.Loop.GetElapsed()}
	s.mutex.Lock()
	isOpen := s.open == call
	if isOpen {
		s.open, s.nextCallTime, s.lastBodyBytes = nil, now.elapsed+bulkInterval, len(call.body)
	}
	s.mutex.Unlock()
	if !isOpen || len(call.sends) == 0 {
		return
	}
	timeout := now.getTimeUntil(call.deadline)
	if timeout <= 0 || now.getGapSince(call.openTime) > stallThreshold || !s.config.IsClockTrusted() {
		// What permitted the sends may no longer hold, so their executors decide again.
		for index := range call.sends {
			call.sends[index].finishCall(&verdict{isCancelled: true})
		}
		return
	}
	stepBulkSent.Record()
	s.config.Client.StartCall(Call{
		Gateway: s.limiter.gateway, Scope: call.scope, Body: call.body, ReceiveLines: call.receiveLines,
		NotAfterUnixNanos: call.deadline.unixNanos, SendByUnixNanos: call.sendByUnixNanos, Timeout: timeout,
		NeedsNewConnection: call.mayRepeatKey,
	}, call.finishCall)
}

// receiveLines classifies all lines before it finishes any send, so that it wakes each executor once.
func (c *bulkCall) receiveLines(lines []byte) {
	type answeredSend struct {
		send    *attempt
		verdict verdict
	}
	answered := make([]answeredSend, 0, min(bytes.Count(lines, []byte("\n"))+1, len(c.unansweredIndexes)))
	for line := range bytes.Lines(bytes.Clone(lines)) {
		key, reply := parseBulkLine(line)
		if index, isUnanswered := c.unansweredIndexes[string(key)]; isUnanswered && reply.Status != 0 {
			send := &c.sends[index]
			delete(c.unansweredIndexes, send.delivery.key)
			answered = append(answered, answeredSend{send, send.classifyReply(&reply)})
		}
	}
	for index := range answered {
		answered[index].send.finishCall(&answered[index].verdict)
	}
}

// parseBulkLine returns Status 0 for a malformed line. The results alias line.
func parseBulkLine(line []byte) (key []byte, reply Reply) {
	var members [5][]byte
	findMembers(trimByteOrderMark(line), members[:], "idempotency_key", "http_status", "body", "replayed", "retry_after")
	status, err := strconv.Atoi(string(members[1]))
	if err != nil || status < 200 || status > 599 {
		return nil, Reply{}
	}
	reply = Reply{Status: status, Body: members[2], Replayed: string(members[3]) == "true"}
	if members[4] != nil {
		seconds, _ := strconv.ParseUint(string(members[4]), 10, 32) // Like a malformed header, an error gives 0.
		reply.RetryAfter = time.Duration(seconds) * time.Second
	}
	return decodeScalar(members[0]), reply
}

// finishCall gives each send without a line an unknown outcome: the status of the whole call says nothing about it.
func (c *bulkCall) finishCall(whole Reply) {
	missing := Reply{NotSent: whole.NotSent, RetryAfter: whole.RetryAfter, Err: errMissingLine}
	if whole.Status == 0 {
		missing.Err = fmt.Errorf("bulk call: %w", whole.Err)
	} else if whole.Status != http.StatusOK {
		missing.Err = fmt.Errorf("the bulk call has status %d, expected 200", whole.Status)
	}
	if s := c.sender; len(c.unansweredIndexes) == len(c.sends) {
		s.mutex.Lock()
		s.resumeTime = s.config.Loop.GetElapsed() + bulkSuspension
		s.mutex.Unlock()
	}
	for index := range c.sends {
		send := &c.sends[index]
		if _, isUnanswered := c.unansweredIndexes[send.delivery.key]; !isUnanswered {
			continue
		}
		result := send.classifyReply(&missing)
		// One intent may have failed the call, so only the single calls that follow count for the node's breaker.
		result.signal, send.report.isRetry = signalFailure, true
		if whole.Status == http.StatusTooManyRequests {
			result.signal = signalThrottled
		}
		send.finishCall(&result)
	}
}
