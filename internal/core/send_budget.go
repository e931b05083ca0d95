package core

// No client waits for a send, a timer or a callback, so admission control cannot limit them. Each
// module instead has a fuel allowance for them in every entry. A run that has begun always ends; fuel
// beyond the allowance is then repaid in log time, during which the module's further runs wait.

import (
	"bytes"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/core/state"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/runner"
)

const (
	// entryFuelAllowance covers an entry's 128 ordinary runs, so that they are never throttled.
	entryFuelAllowance = 32_000_000
)

// budgetKey separates retries from first runs, so that sends which keep failing do not delay their module's others.
type budgetKey struct {
	module  string
	isRetry bool
}

func getBudgetKey(module string, send *corepb.Send) budgetKey {
	return budgetKey{module, send.GetFailure() != nil}
}

func findThrottle(queue *wire.SendQueueState, key budgetKey) *wire.ModuleThrottle {
	for _, throttle := range queue.GetThrottles() {
		if throttle.Module == key.module && throttle.IsRetry == key.isRetry {
			return throttle
		}
	}
	return nil
}

// setThrottleEnd adds, extends or shortens the throttle of key.
func setThrottleEnd(queue *wire.SendQueueState, key budgetKey, endUnixNanos int64) {
	throttle := findThrottle(queue, key)
	if throttle == nil {
		throttle = &wire.ModuleThrottle{Module: strings.Clone(key.module), IsRetry: key.isRetry}
		queue.Throttles = append(queue.Throttles, throttle)
	}
	throttle.EndUnixNanos = endUnixNanos
}

// adoptThrottle throttles key on a home for as long as its decider does, so that its retries take no locks in vain.
// First runs are left out: they end, and one decider would delay them on all of its homes.
func adoptThrottle(metadata *corepb.Metadata, key budgetKey, throttleNanos int64) {
	endUnixNanos := metadata.LogUnixNanos + throttleNanos
	if throttleNanos > 0 && endUnixNanos > findThrottle(metadata.Sends, key).GetEndUnixNanos() {
		setThrottleEnd(changeSendQueue(metadata), key, endUnixNanos)
	}
}

// sendBudget holds the fuel that sends, timers and callbacks have consumed in the current entry.
type sendBudget struct {
	consumedFuel map[budgetKey]uint64
}

func isThrottled(metadata *corepb.Metadata, key budgetKey) bool {
	return findThrottle(metadata.Sends, key).GetEndUnixNanos() > metadata.LogUnixNanos
}

// chargeFuel throttles key once it has exceeded the entry's allowance.
func (b *sendBudget) chargeFuel(metadata *corepb.Metadata, key budgetKey, fuel uint64) {
	if b.consumedFuel == nil {
		b.consumedFuel = map[budgetKey]uint64{}
	}
	b.consumedFuel[key] += fuel
	excessFuel, nanosPerFuel := int64(b.consumedFuel[key])-entryFuelAllowance, int64(runner.ThrottleNanosPerFuel)
	if key.isRetry {
		nanosPerFuel = runner.RetryThrottleNanosPerFuel
	}
	if excessFuel > 0 {
		setThrottleEnd(changeSendQueue(metadata), key, metadata.LogUnixNanos+excessFuel*nanosPerFuel)
	}
}

// finishEntry renews the allowances, and removes the throttles that have ended.
func (b *sendBudget) finishEntry(metadata *corepb.Metadata) {
	clear(b.consumedFuel)
	if queue := metadata.Sends; queue != nil {
		queue.Throttles = slices.DeleteFunc(queue.Throttles, func(throttle *wire.ModuleThrottle) bool {
			return throttle.EndUnixNanos <= metadata.LogUnixNanos
		})
	}
}

// decideWithinBudget is decideAttempt, except that a throttled module's
// sent command returns to its home without a run.
func (co *coordinator) decideWithinBudget(attempt *corepb.Attempt, c *runner.Call, identity state.RequestIdentity) *corepb.Outcome {
	if c.Send = attempt.Send; c.Send == nil {
		return co.decideAttempt(attempt, c, identity)
	}
	key := getBudgetKey(c.Command.Module, c.Send)
	// A starving send would lose its locks, and a scheduled one its time. Neither would ever commit if each of its runs throttles its module.
	if isThrottled(co.metadata, key) && attempt.LockRetention == nil && !co.isScheduledNow(attempt) {
		outcome := &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_THROTTLED}
		if key.isRetry && bytes.Equal(c.Send.ActiveCodeHash, co.modules.JoinActiveCodeHashes(key.module)) {
			outcome.ThrottleNanos = findThrottle(co.metadata.Sends, key).EndUnixNanos - co.metadata.LogUnixNanos
		}
		return outcome
	}
	outcome := co.decideAttempt(attempt, c, identity)
	co.sends.budget.chargeFuel(co.metadata, key, co.runner.GetConsumedFuel())
	return outcome
}
