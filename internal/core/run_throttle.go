package core

// A run blocks its partition's apply loop, and its cost is known only afterwards. The fuel of a client's
// command or query beyond shortRunFuel is therefore a debt of its module version, which time repays.
// A version in debt is throttled: its runs get only shortRunFuel, so that its ordinary requests continue.
// A run that needs more is aborted and refused. Aborted runs are a debt of their handler, which then gets no run.

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// shortRunFuel is about 3 ms, and four times the fuel of a claim with 999 lines.
	shortRunFuel = 8_000_000
	// toleratedDebtNanos of debt restrict nothing, so that a burst of long runs passes.
	toleratedDebtNanos = int64(1000 * state.NanosPerMillisecond)
	// maxDebtNanos bounds a debt. Each exhausted fuel limit doubles the price
	// of the next, until the version has had no debt for this long.
	maxDebtNanos = int64(64_000 * state.NanosPerMillisecond)
	// maxDoublingCount makes the default fuel limit cost maxDebtNanos.
	maxDoublingCount = 4
	// versionDebtIndex is the HandlerIndex of a whole version's debt.
	versionDebtIndex = -1
)

var stepThrottleRun = probe.NewStep("core.throttle_run")

// runThrottle is a list of debts at one time.
type runThrottle struct {
	debts     *[]*corepb.RunDebt
	unixNanos int64
	// hasOtherModules is false if a long run that ends can delay only its own module. It is then free.
	hasOtherModules bool
	// hasPriorities is true if a debt names the request that may continue beyond its bound.
	hasPriorities bool
}

// unknownPriority stands for that of a first run on the home, whose attempt has yet to begin.
var unknownPriority = []byte{0}

// getEntryThrottle returns the replicated throttle. Its debts are nil under
// protocol 1, and for a send, which has a sendBudget.
func (r *handlerRunner) getEntryThrottle(c *call) runThrottle {
	if !version.FuelThrottle.AppliesAt(r.metadata.Version) || c.send != nil {
		return runThrottle{}
	}
	return runThrottle{&r.metadata.RunDebts, r.metadata.LogUnixNanos, r.modules.CountActiveModules() > 1, version.ThrottlePriorities.AppliesAt(r.metadata.Version)}
}

// getQueryThrottle returns this replica's own throttle, for the queries that take no entry.
func (r *handlerRunner) getQueryThrottle(unixNanos int64) runThrottle {
	return runThrottle{&r.queryDebts, unixNanos, r.modules.CountActiveModules() > 1, false}
}

func (t runThrottle) findDebt(c *call, handlerIndex int) *corepb.RunDebt {
	for _, debt := range *t.debts {
		if int(debt.HandlerIndex) == handlerIndex && bytes.Equal(debt.CodeHash, c.version.CodeHash[:]) {
			return debt
		}
	}
	return nil
}

func (t runThrottle) getDebtNanos(c *call, handlerIndex int) int64 {
	return max(t.findDebt(c, handlerIndex).GetEndUnixNanos()-t.unixNanos, 0)
}

// limitFuel sets c.fuelLimit, and reports whether c may run. isRestart exempts an attempt whose first
// run has been admitted, which would otherwise be aborted by its own debt, until that reaches its bound.
// The one request that takes it there continues, or its runs could never be more than the bound together.
func (t runThrottle) limitFuel(c *call, isRestart bool) (mayRun bool) {
	if c.fuelLimit = 0; t.debts == nil || isRestart && t.isLastCharged(c) {
		return true
	}
	freeDebtNanos := toleratedDebtNanos
	if isRestart {
		freeDebtNanos = maxDebtNanos / 2
	}
	if t.getDebtNanos(c, versionDebtIndex) > freeDebtNanos {
		c.fuelLimit = shortRunFuel
	}
	return t.getDebtNanos(c, c.handler.Index) <= freeDebtNanos
}

// isLastCharged reports whether the last unthrottled run that was charged to the version of c may be of its request.
func (t runThrottle) isLastCharged(c *call) bool {
	debt := t.findDebt(c, versionDebtIndex)
	return debt != nil && len(c.priority) > 0 && (bytes.Equal(debt.Priority, unknownPriority) || bytes.Equal(debt.Priority, c.priority))
}

// isCharged reports whether a run with outcome adds to a debt.
func (t runThrottle) isCharged(outcome *corepb.Outcome, consumedFuel uint64) bool {
	return t.debts != nil && consumedFuel >= shortRunFuel &&
		(t.hasOtherModules || isAborted(outcome) || isExhausted(outcome))
}

func isAborted(outcome *corepb.Outcome) bool {
	return outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_THROTTLED
}

func isExhausted(outcome *corepb.Outcome) bool {
	return outcome.Rejection.GetCode() == execution.RejectionFuelExhausted
}

func (t runThrottle) chargeRun(c *call, outcome *corepb.Outcome, consumedFuel uint64) {
	if !t.isCharged(outcome, consumedFuel) {
		return
	}
	handlerIndex, nanos := versionDebtIndex, int64(consumedFuel-shortRunFuel)*throttleNanosPerFuel
	if isAborted(outcome) {
		handlerIndex, nanos = c.handler.Index, int64(consumedFuel)*retryThrottleNanosPerFuel
	}
	debt := t.findDebt(c, handlerIndex)
	if debt == nil {
		debt = &corepb.RunDebt{CodeHash: bytes.Clone(c.version.CodeHash[:]), HandlerIndex: int32(handlerIndex)}
		*t.debts = append(*t.debts, debt)
	}
	// A decider's short runs can be charged together. That must not lift their limit.
	if t.hasPriorities && handlerIndex == versionDebtIndex && c.fuelLimit == 0 {
		if debt.Priority = bytes.Clone(c.priority); len(c.priority) == 0 && outcome.MissingRead != nil {
			debt.Priority = bytes.Clone(unknownPriority)
		}
	}
	if isExhausted(outcome) {
		nanos <<= debt.DoublingCount
		debt.DoublingCount = min(debt.DoublingCount+1, maxDoublingCount)
	}
	debt.EndUnixNanos = t.unixNanos + min(t.getDebtNanos(c, handlerIndex)+nanos, maxDebtNanos)
}

// expireDebts also shortens the debts that were stamped before the clock stepped back.
func (t runThrottle) expireDebts() {
	if t.debts == nil || len(*t.debts) == 0 {
		return
	}
	*t.debts = slices.DeleteFunc(*t.debts, func(debt *corepb.RunDebt) bool {
		debt.EndUnixNanos = min(debt.EndUnixNanos, t.unixNanos+maxDebtNanos)
		return debt.EndUnixNanos+maxDebtNanos < t.unixNanos
	})
}

// runThrottled calls run, which runs c on r, unless c's handler has a debt in t.
func (r *handlerRunner) runThrottled(
	t runThrottle, c *call, isRestart bool, run func() *corepb.Outcome,
) *corepb.Outcome {
	if t.expireDebts(); !t.limitFuel(c, isRestart) {
		return &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_THROTTLED}
	}
	outcome := run()
	t.chargeRun(c, outcome, r.scratch.workspace.consumedFuel)
	return outcome
}

// runInEntry is runThrottled with the replicated throttle. It also charges the run to the entry's budget.
func (r *handlerRunner) runInEntry(c *call, isRestart bool, run func() *corepb.Outcome) *corepb.Outcome {
	return r.runThrottled(r.getEntryThrottle(c), c, isRestart, func() *corepb.Outcome {
		outcome := run()
		r.entry.Budget.ChargeRun(r.entry.Budget.Class, outcome, r.scratch.workspace.consumedFuel)
		return outcome
	})
}

func refuseThrottled(c *call, overload *wire.Rejection) state.Result {
	if overload != nil {
		return state.NewRefusal(wire.Code_CODE_OVERLOADED, "%s", overload.Message)
	}
	stepThrottleRun.Record()
	return state.NewRefusal(wire.Code_CODE_OVERLOADED,
		"module %s is throttled after runs that used too much fuel, and runs of %s have needed more than %d fuel",
		c.version.Manifest.Module, c.handler.Name, shortRunFuel)
}
