package executor

import (
	"math"
	"time"
)

const (
	// breakerThreshold is the count of consecutive failed calls that opens the breaker.
	breakerThreshold = 16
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
	signalFailure
	signalThrottled
)

// breaker is a circuit breaker. While open, it admits one trial call per interval.
type breaker struct {
	failureCount  int
	trialInterval time.Duration
	nextTrialTime time.Duration
}

func (b *breaker) isOpen() bool { return b.failureCount >= breakerThreshold }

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

func (b *breaker) recordSignal(signal healthSignal, now time.Duration) {
	switch {
	case signal == signalSuccess:
		b.failureCount = 0
	case signal == signalNeutral:
		// The trial proved nothing, and the send that a look-up authorized cannot wait an interval.
		b.nextTrialTime = now
	case signal == signalFailure && !b.isOpen():
		b.failureCount++
		b.trialInterval, b.nextTrialTime = minTrialInterval, now+minTrialInterval
	}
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
