package clienttest

import (
	"fmt"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/client"
)

const (
	maxRetryBurst = 256
	// minRetryInterval is the clients' 10 ms, less the imprecision of their timers.
	minRetryInterval = 9 * time.Millisecond
	// maxOvertakingRetryCount is half of the background calls that a shared retry budget would serve first.
	maxOvertakingRetryCount = 200
)

// Report is the end of a call.
type Report struct {
	// Code is empty after a response.
	Code      string `json:"code"`
	Message   string `json:"message"`
	CommandID string `json:"command_id"`
}

// arrival is an attempt as a node has received it. id is zero for a query.
type arrival struct {
	nodeIndex                          int
	id                                 client.CommandID
	isRenewable, isBatch, isBackground bool
}

// judge selects the replies of one transcript, and collects the violations of its rules.
type judge struct {
	transcript Transcript
	callerID   client.CommandID
	// backgroundReady is closed once each background call has made a retry.
	backgroundReady chan struct{}

	mutex           sync.Mutex
	violations      []string
	attemptCount    int
	previous        arrival
	previousScript  Attempt
	earliestRetry   time.Time
	mayHaveExecuted bool

	backgroundStart                        time.Time
	backgroundAttemptCounts                map[client.CommandID]int
	retriedCallCount, backgroundRetryCount int
	// retryCountAtReply is backgroundRetryCount at the last reply to the call.
	retryCountAtReply int
}

func (j *judge) check(condition bool, format string, arguments ...any) {
	if !condition {
		j.violations = append(j.violations, fmt.Sprintf("at attempt %d: ", j.attemptCount)+fmt.Sprintf(format, arguments...))
	}
}

// awaitReply returns the script of an attempt after its delay.
func (j *judge) awaitReply(current arrival) Attempt {
	if current.isBackground {
		j.recordBackgroundAttempt(current.id)
		return Attempt{Reply: "unavailable"}
	}
	script := j.recordAttempt(current)
	time.Sleep(time.Duration(script.DelayMillis) * time.Millisecond)
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.earliestRetry, j.retryCountAtReply = time.Now().Add(time.Duration(script.RetryAfterSeconds)*time.Second), j.backgroundRetryCount
	return script
}

func (j *judge) recordBackgroundAttempt(id client.CommandID) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.backgroundStart.IsZero() {
		j.backgroundStart = time.Now()
	}
	if j.backgroundAttemptCounts[id]++; j.backgroundAttemptCounts[id] > 1 {
		j.backgroundRetryCount++
	}
	if j.backgroundAttemptCounts[id] == 2 {
		if j.retriedCallCount++; j.retriedCallCount == j.transcript.BackgroundCallCount {
			close(j.backgroundReady)
		}
	}
}

func (j *judge) recordAttempt(current arrival) Attempt {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	script := j.previousScript
	if j.attemptCount++; j.attemptCount <= len(j.transcript.Attempts) {
		script = j.transcript.Attempts[j.attemptCount-1]
	} else if j.check(script.Repeats, "the call has retried after %q", script.Reply); !script.Repeats {
		return Attempt{Reply: "invalid_request"}
	}
	if j.transcript.HasID {
		j.check(current.id == j.callerID, "the ID is %s, expected the caller's %s", current.id, j.callerID)
	} else if !j.transcript.IsQuery {
		offset := time.Until(current.id.GetTime()) - j.getMedianClockOffset()
		j.check(offset.Abs() < time.Minute, "the ID is %s off the median of the nodes' clocks", offset)
	}
	j.check(current.isBatch == j.transcript.IsBatch, "batch priority is %t", current.isBatch)
	j.check(script.ExpectRenewable == nil || *script.ExpectRenewable == current.isRenewable, "renewable is %t", current.isRenewable)
	if j.attemptCount > 1 {
		isRenewed := current.id != j.previous.id
		j.check(!isRenewed || !j.mayHaveExecuted, "the ID was renewed, although an attempt may have been executed")
		j.check(!isRenewed || j.previousScript.Reply != "clock_skew", "the ID was renewed after clock_skew")
		j.check(isRenewed || !script.ExpectNewID, "the ID was not renewed")
		j.check(current.nodeIndex != j.previous.nodeIndex || !script.ExpectOtherNode, "the retry went to the same node")
		j.check(!time.Now().Before(j.earliestRetry), "the retry is %s early", time.Until(j.earliestRetry))
		overtakingCount := j.backgroundRetryCount - j.retryCountAtReply
		j.check(overtakingCount <= maxOvertakingRetryCount, "the retry has waited for %d of another partition", overtakingCount)
	}
	j.previous, j.previousScript, j.mayHaveExecuted = current, script, j.mayHaveExecuted || !script.isDefiniteRefusal()
	return script
}

func (j *judge) getMedianClockOffset() time.Duration {
	offsets := slices.Sorted(slices.Values(j.transcript.ClockOffsetsHours))
	if len(offsets) == 0 {
		return 0
	}
	return time.Duration(offsets[len(offsets)/2]) * time.Hour
}

// ListViolations returns the rules that the call has violated.
func (j *judge) ListViolations(report Report) []string {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	expected := j.transcript
	j.check(j.attemptCount >= len(expected.Attempts), "the call has ended, expected %d attempts", len(expected.Attempts))
	j.check(report.Code == expected.ExpectedCode, "the code is %q, expected %q: %s", report.Code, expected.ExpectedCode, report.Message)
	j.check(regexp.MustCompile(expected.ExpectedMessage).MatchString(report.Message), "the message is %q, expected %q", report.Message, expected.ExpectedMessage)
	if expected.HasID {
		j.check(report.CommandID == j.callerID.String(), "the reported ID is %q, expected the caller's", report.CommandID)
	} else if j.mayHaveExecuted && !expected.IsQuery {
		j.check(report.CommandID == j.previous.id.String(), "the reported ID is %q, expected %s", report.CommandID, j.previous.id)
	}
	if expected.BackgroundCallCount > 0 {
		maxCount := maxRetryBurst + int(time.Since(j.backgroundStart)/minRetryInterval)
		j.check(j.backgroundRetryCount <= maxCount, "the background calls have made %d retries, expected at most %d", j.backgroundRetryCount, maxCount)
	}
	return j.violations
}
