package core

// No client waits for a send, a timer or a callback, so admission control cannot limit them. Each
// module instead has a fuel allowance for them in every entry. A run that has begun always ends; fuel
// beyond the allowance is then repaid in log time, during which the module's further runs wait.

import (
	"bytes"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

const (
	// entryFuelAllowance covers an entry's 128 ordinary runs, so that they are never throttled.
	entryFuelAllowance = 32_000_000
	// A run that exhausts the default fuel limit throttles its module for 4 s, or its module's retries for 16 s.
	throttleNanosPerFuel      = 2
	retryThrottleNanosPerFuel = 8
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
	excessFuel, nanosPerFuel := int64(b.consumedFuel[key])-entryFuelAllowance, int64(throttleNanosPerFuel)
	if key.isRetry {
		nanosPerFuel = retryThrottleNanosPerFuel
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

// isSendShareFull reports whether the sent commands of module have half of the undecided attempts that route
// admits. Once the home has half of its own limit, they get one on each route. The rest is left to clients.
func (t *HoldTable) isSendShareFull(module string, route []uint32) bool {
	attemptCount := 0
	for _, held := range t.byRoute[formatRoute(route)] {
		if held.Attempt.Send != nil && held.Attempt.Command.Module == module {
			attemptCount++
		}
	}
	return attemptCount >= maxAttemptsPerRoute/2 || attemptCount > 0 && t.homeCount >= maxAttemptsPerHome/2
}

// decideWithinBudget is decideAttempt, except that a throttled module's
// sent command returns to its home without a run.
func (m *Machine) decideWithinBudget(attempt *corepb.Attempt, c *call, identity requestIdentity) *corepb.Outcome {
	if c.send = attempt.Send; c.send == nil {
		return m.decideAttempt(attempt, c, identity)
	}
	key := getBudgetKey(c.command.Module, c.send)
	// A starving send would lose its locks, and a scheduled one its time. Neither would ever commit if each of its runs throttles its module.
	if isThrottled(m.metadata, key) && attempt.LockRetention == nil && !m.isScheduledNow(attempt) {
		outcome := &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_THROTTLED}
		if key.isRetry && bytes.Equal(c.send.ActiveCodeHash, m.modules.JoinActiveCodeHashes(key.module)) {
			outcome.ThrottleNanos = findThrottle(m.metadata.Sends, key).EndUnixNanos - m.metadata.LogUnixNanos
		}
		return outcome
	}
	outcome := m.decideAttempt(attempt, c, identity)
	m.sends.budget.chargeFuel(m.metadata, key, m.scratch.workspace.consumedFuel)
	return outcome
}
