package executor

import (
	"math"
	"time"
)

const (
	// A breaker opens once the weights of the failures since the last success reach breakerThreshold.
	breakerThreshold = 2048
	// The weights open it after 16 failures, after failures of 128 entities, or of 2,048 intents.
	fullFailureWeight   = breakerThreshold / 16
	entityFailureWeight = breakerThreshold / 128
	intentFailureWeight = 1
	// The interval between trial calls of an open breaker doubles between these bounds.
	minTrialInterval = 100 * time.Millisecond
	maxTrialInterval = 2 * time.Second

	// minThrottledRate is the lowest rate, per second, to which status 429 throttles a node.
	minThrottledRate = 0.5
	// The factors apply once per reportPeriod. Growth is slow for slowGrowthTicks after a 429.
	throttleDecreaseFactor = 0.8
	slowGrowthFactor       = 1.04
	fastGrowthFactor       = 1.5
	slowGrowthTicks        = 15
)

// healthSignal is what one reply says about the gateway as a whole.
type healthSignal uint8

const (
	// signalNeutral is an orderly reply that does not show whether sends work.
	signalNeutral healthSignal = iota
	signalSuccess
	// signalFailure may be caused by the gateway or by the intent.
	signalFailure
	// signalUnreachable is a failure to connect or to authenticate, which no intent causes.
	signalUnreachable
	signalThrottled
	// signalAccepted is a send that the gateway has taken, and will decide later.
	signalAccepted
)

func (s healthSignal) isPositive() bool { return s == signalSuccess || s == signalAccepted }

// breaker is a circuit breaker. While open, it admits one trial call per interval.
type breaker struct {
	failureWeight int
	trialInterval time.Duration
	nextTrialTime time.Duration
}

func (b *breaker) isOpen() bool { return b.failureWeight >= breakerThreshold }

// getAllowance returns how many calls may start at now.
func (b *breaker) getAllowance(now time.Duration) int {
	switch {
	case !b.isOpen():
		return math.MaxInt
	case now >= b.nextTrialTime:
		return 1
	default:
		return 0
	}
}

func (b *breaker) recordStart(now time.Duration) {
	if b.isOpen() {
		b.trialInterval = min(2*b.trialInterval, maxTrialInterval)
		b.nextTrialTime = now + b.trialInterval
	}
}

// recordSignal adds weight if signal is a failure.
func (b *breaker) recordSignal(signal healthSignal, weight int, now time.Duration) {
	switch {
	case signal.isPositive():
		b.failureWeight = 0
	case signal == signalNeutral:
		// The trial proved nothing, and the send that a look-up authorized cannot wait an interval.
		b.nextTrialTime = now
	case signal != signalThrottled && !b.isOpen():
		b.failureWeight += weight
		b.trialInterval, b.nextTrialTime = minTrialInterval, now+minTrialInterval
		if b.isOpen() {
			stepBreakerOpened.Record()
		}
	}
}

// callReport is what a limiter learns from a call. The zero value stands for a call that was not made.
type callReport struct {
	signal  healthSignal
	failure string
	entity  string
	// status is 0 without a response.
	status   int
	isLookup bool
	// isRefusal is true if the gateway has refused the body of a send.
	isRefusal bool
	// wasThrottled is true if the latest failure of the same intent was a 429.
	wasThrottled bool
	// isRetry is true if a call for the same intent has failed before.
	isRetry bool
	// isSuspect is true if the intent has failed by itself, or repeatedly.
	isSuspect bool
	startTime time.Duration
}

// gatewayBreaker stops all of a node's calls to a gateway. It weighs a failure by how
// much it adds to the evidence, so that intents that fail by themselves do not open it.
type gatewayBreaker struct {
	breaker
	// failedEntities have had a failure since the last success. breakerThreshold bounds its size.
	failedEntities map[string]struct{}
	// unreachableWeight is the part of failureWeight that any authenticated answer to a send disproves.
	unreachableWeight int
	// refusalWeight is failureWeight for refusals. They stop no call, since valid intents may follow any number of them.
	refusalWeight int
}

// isOutageLikely reports whether so many calls have failed in a row that a failure says nothing about its intent.
func (b *gatewayBreaker) isOutageLikely() bool {
	return b.failureWeight+b.refusalWeight >= breakerThreshold
}

func (b *gatewayBreaker) recordCall(report *callReport, now time.Duration) {
	if report.signal.isPositive() {
		clear(b.failedEntities)
		b.refusalWeight = 0
	}
	if report.signal.isPositive() || report.signal != signalUnreachable && report.status != 0 && !report.isLookup {
		b.failureWeight, b.unreachableWeight = b.failureWeight-b.unreachableWeight, 0
	} else if report.signal == signalUnreachable && !b.isOpen() {
		b.unreachableWeight += fullFailureWeight
	}
	if report.isRefusal {
		if b.refusalWeight < breakerThreshold {
			b.refusalWeight += b.weighFailure(report)
		}
		b.recordSignal(signalNeutral, 0, now)
		return
	}
	b.recordSignal(report.signal, b.weighFailure(report), now)
}

func (b *gatewayBreaker) weighFailure(report *callReport) int {
	if report.signal == signalUnreachable {
		return fullFailureWeight
	}
	if report.signal != signalFailure || report.isRetry || b.isOpen() {
		return 0
	}
	if _, hasFailed := b.failedEntities[report.entity]; hasFailed && report.entity != "" {
		return intentFailureWeight
	}
	b.failedEntities[report.entity] = struct{}{}
	return entityFailureWeight
}

// throttle follows a gateway whose real rate limit is below the configured one.
type throttle struct {
	// maxRate is per second; +Inf until the first 429.
	maxRate            float64
	wasThrottled       bool
	ticksSinceDecrease int
}

// updateRate runs once per reportPeriod, in which calls started at currentRate.
func (t *throttle) updateRate(currentRate float64) {
	t.ticksSinceDecrease++
	switch {
	case t.wasThrottled:
		if currentRate > 0 {
			t.maxRate = min(t.maxRate, currentRate)
		}
		t.maxRate = max(t.maxRate*throttleDecreaseFactor, minThrottledRate)
		t.wasThrottled, t.ticksSinceDecrease = false, 0
	case t.ticksSinceDecrease <= slowGrowthTicks:
		t.maxRate *= slowGrowthFactor
	default:
		t.maxRate *= fastGrowthFactor
	}
}
