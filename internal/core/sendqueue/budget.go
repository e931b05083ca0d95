package sendqueue

// No client waits for a send, a timer or a callback, so admission control cannot limit them. Each
// module instead has a fuel allowance for them in every entry. A run that has begun always ends; fuel
// beyond the allowance is then repaid in log time, during which the module's further runs wait.

import (
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/runner"
)

const (
	// EntryFuelAllowance covers an entry's 128 ordinary runs, so that they are never throttled.
	EntryFuelAllowance = 32_000_000
)

// BudgetKey separates retries from first runs, so that sends which keep failing do not delay their module's others.
type BudgetKey struct {
	Module  string
	IsRetry bool
}

// GetBudgetKey returns the budget to which a run of send by module is charged.
func GetBudgetKey(module string, send *corepb.Send) BudgetKey {
	return BudgetKey{Module: module, IsRetry: send.GetFailure() != nil}
}

// FindThrottle returns nil if key has none.
func FindThrottle(queue *wire.SendQueueState, key BudgetKey) *wire.ModuleThrottle {
	for _, throttle := range queue.GetThrottles() {
		if throttle.Module == key.Module && throttle.IsRetry == key.IsRetry {
			return throttle
		}
	}
	return nil
}

// SetThrottleEnd adds, extends or shortens the throttle of key.
func SetThrottleEnd(queue *wire.SendQueueState, key BudgetKey, endUnixNanos int64) {
	throttle := FindThrottle(queue, key)
	if throttle == nil {
		throttle = &wire.ModuleThrottle{Module: strings.Clone(key.Module), IsRetry: key.IsRetry}
		queue.Throttles = append(queue.Throttles, throttle)
	}
	throttle.EndUnixNanos = endUnixNanos
}

// adoptThrottle throttles key on a home for as long as its decider does, so that its retries take no locks in vain.
// First runs are left out: they end, and one decider would delay them on all of its homes.
func adoptThrottle(metadata *corepb.Metadata, key BudgetKey, throttleNanos int64) {
	endUnixNanos := metadata.LogUnixNanos + throttleNanos
	if throttleNanos > 0 && endUnixNanos > FindThrottle(metadata.Sends, key).GetEndUnixNanos() {
		SetThrottleEnd(ChangeSendQueue(metadata), key, endUnixNanos)
	}
}

// sendBudget holds the fuel that sends, timers and callbacks have consumed in the current entry.
type sendBudget struct {
	consumedFuel map[BudgetKey]uint64
}

// IsThrottled reports whether the runs of key must wait at the current log time.
func IsThrottled(metadata *corepb.Metadata, key BudgetKey) bool {
	return FindThrottle(metadata.Sends, key).GetEndUnixNanos() > metadata.LogUnixNanos
}

// ChargeFuel throttles key once it has exceeded the entry's allowance.
func (b *sendBudget) ChargeFuel(metadata *corepb.Metadata, key BudgetKey, fuel uint64) {
	if b.consumedFuel == nil {
		b.consumedFuel = map[BudgetKey]uint64{}
	}
	b.consumedFuel[key] += fuel
	excessFuel, nanosPerFuel := int64(b.consumedFuel[key])-EntryFuelAllowance, int64(runner.ThrottleNanosPerFuel)
	if key.IsRetry {
		nanosPerFuel = runner.RetryThrottleNanosPerFuel
	}
	if excessFuel > 0 {
		SetThrottleEnd(ChangeSendQueue(metadata), key, metadata.LogUnixNanos+excessFuel*nanosPerFuel)
	}
}

// IsHalfSpent reports whether key has used half of the entry's allowance. A job stops there, so that it seldom throttles its module.
func (b *sendBudget) IsHalfSpent(key BudgetKey) bool {
	return b.consumedFuel[key] >= EntryFuelAllowance/2
}

// FinishEntry renews the allowances, and removes the throttles that have ended.
func (b *sendBudget) FinishEntry(metadata *corepb.Metadata) {
	clear(b.consumedFuel)
	if queue := metadata.Sends; queue != nil {
		queue.Throttles = slices.DeleteFunc(queue.Throttles, func(throttle *wire.ModuleThrottle) bool {
			return throttle.EndUnixNanos <= metadata.LogUnixNanos
		})
	}
}
