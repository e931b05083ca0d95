package runner

// A run blocks its partition's apply loop, and its cost is known only afterwards. The fuel of a client's
// command or query beyond ShortRunFuel is therefore a debt of its module version, which time repays.
// A version in debt is throttled: its runs get only ShortRunFuel, so that its ordinary requests continue.
// A run that needs more is aborted and refused. Aborted runs are a debt of their caller, which then gets no run of that handler.
// If many callers have one, the fault is the handler's, and the debt is that of all.

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/library/audit"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// ShortRunFuel is about 3 ms, and four times the fuel of a claim with 999 lines.
	ShortRunFuel = 8_000_000
	// toleratedDebtNanos of debt restrict nothing, so that a burst of long runs passes.
	toleratedDebtNanos = int64(1000 * state.NanosPerMillisecond)
	// MaxDebtNanos bounds a debt. Each exhausted fuel limit doubles the price
	// of the next, until the version has had no debt for this long.
	MaxDebtNanos = int64(64_000 * state.NanosPerMillisecond)
	// maxDoublingCount makes the default fuel limit cost MaxDebtNanos.
	maxDoublingCount = 4
	// maxDebtorCount bounds the callers with a debt of their own for one handler. The aborted runs of each take a twentieth of the partition's time.
	maxDebtorCount = 4
	// versionDebtIndex is the HandlerIndex of a whole version's debt.
	versionDebtIndex = -1
)

// These are the prices of fuel. A run that exhausts the default fuel limit throttles its module for 4 s, or its module's retries for 16 s.
const (
	ThrottleNanosPerFuel      = 2
	RetryThrottleNanosPerFuel = 8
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
	// hasDebtors is true if a handler's debt can be that of one caller.
	hasDebtors bool
}

// unknownPriority stands for that of a first run on the home, whose attempt has yet to begin.
var unknownPriority = []byte{0}

// getEntryThrottle returns the replicated throttle. Its debts are nil under
// protocol 1, and for a send, which has a sendBudget.
func (r *Runner) getEntryThrottle(c *Call) runThrottle {
	if !version.FuelThrottle.AppliesAt(r.metadata.Version) || c.Send != nil {
		return runThrottle{}
	}
	return runThrottle{
		&r.metadata.RunDebts, r.metadata.LogUnixNanos, r.modules.CountActiveModules() > 1,
		version.ThrottlePriorities.AppliesAt(r.metadata.Version), version.CallerRunDebts.AppliesAt(r.metadata.Version),
	}
}

// getQueryThrottle returns this replica's own throttle, for the queries that take no entry.
func (r *Runner) getQueryThrottle(unixNanos int64) runThrottle {
	return runThrottle{&r.queryDebts, unixNanos, r.modules.CountActiveModules() > 1, false, true}
}

func isDebtOf(debt *corepb.RunDebt, c *Call, handlerIndex int) bool {
	return int(debt.HandlerIndex) == handlerIndex && bytes.Equal(debt.CodeHash, c.Version.CodeHash[:])
}

// findDebt takes an empty debtor for the debt of all callers.
func (t runThrottle) findDebt(c *Call, handlerIndex int, debtor []byte) *corepb.RunDebt {
	for _, debt := range *t.debts {
		if isDebtOf(debt, c, handlerIndex) && bytes.Equal(debt.Debtor, debtor) {
			return debt
		}
	}
	return nil
}

func (t runThrottle) getDebtNanos(debt *corepb.RunDebt) int64 {
	return max(debt.GetEndUnixNanos()-t.unixNanos, 0)
}

func getDebtor(caller wire.Caller) []byte {
	if caller.HasTenant() {
		return caller.GetTenant()
	}
	return caller.GetSubject()
}

// selectDebtor returns who owes an aborted run of c, or nil for all callers.
func (t runThrottle) selectDebtor(c *Call) []byte {
	debtor, otherCount := getDebtor(c.Caller), 0
	for _, debt := range *t.debts {
		if isDebtOf(debt, c, c.Handler.Index) && len(debt.Debtor) > 0 && !bytes.Equal(debt.Debtor, debtor) {
			otherCount++
		}
	}
	if !t.hasDebtors || otherCount >= maxDebtorCount {
		return nil
	}
	return debtor
}

// limitFuel sets c.fuelLimit, and reports whether c may run. isRestart exempts an attempt whose first
// run has been admitted, which would otherwise be aborted by its own debt, until that reaches its bound.
// The one request that takes it there continues, or its runs could never be more than the bound together.
func (t runThrottle) limitFuel(c *Call, isRestart bool) (mayRun bool) {
	if c.fuelLimit = 0; t.debts == nil || isRestart && t.isLastCharged(c) {
		return true
	}
	freeDebtNanos := toleratedDebtNanos
	if isRestart {
		freeDebtNanos = MaxDebtNanos / 2
	}
	if t.getDebtNanos(t.findDebt(c, versionDebtIndex, nil)) > freeDebtNanos {
		c.fuelLimit = ShortRunFuel
	}
	return max(t.getDebtNanos(t.findDebt(c, c.Handler.Index, nil)), t.getDebtNanos(t.findDebt(c, c.Handler.Index, getDebtor(c.Caller)))) <= freeDebtNanos
}

// isLastCharged reports whether the last unthrottled run that was charged to the version of c may be of its request.
func (t runThrottle) isLastCharged(c *Call) bool {
	debt := t.findDebt(c, versionDebtIndex, nil)
	return debt != nil && len(c.priority) > 0 && (bytes.Equal(debt.Priority, unknownPriority) || bytes.Equal(debt.Priority, c.priority))
}

// isCharged reports whether a run with outcome adds to a debt.
func (t runThrottle) isCharged(outcome *corepb.Outcome, consumedFuel uint64) bool {
	return t.debts != nil && consumedFuel >= ShortRunFuel &&
		(t.hasOtherModules || IsAborted(outcome) || isExhausted(outcome))
}

// IsAborted reports whether a throttle or an overload has prevented or ended the run.
func IsAborted(outcome *corepb.Outcome) bool {
	return outcome.Status == corepb.OutcomeStatus_OUTCOME_STATUS_THROTTLED
}

func isExhausted(outcome *corepb.Outcome) bool {
	return outcome.Rejection.GetCode() == execution.RejectionFuelExhausted
}

func (t runThrottle) chargeRun(c *Call, outcome *corepb.Outcome, consumedFuel uint64) {
	if !t.isCharged(outcome, consumedFuel) {
		return
	}
	handlerIndex, nanos := versionDebtIndex, int64(consumedFuel-ShortRunFuel)*ThrottleNanosPerFuel
	var debtor []byte
	if IsAborted(outcome) {
		handlerIndex, nanos, debtor = c.Handler.Index, int64(consumedFuel)*RetryThrottleNanosPerFuel, t.selectDebtor(c)
	}
	debt := t.findDebt(c, handlerIndex, debtor)
	if debt == nil {
		debt = &corepb.RunDebt{CodeHash: bytes.Clone(c.Version.CodeHash[:]), HandlerIndex: int32(handlerIndex), Debtor: bytes.Clone(debtor)}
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
	debt.EndUnixNanos = t.unixNanos + min(t.getDebtNanos(debt)+nanos, MaxDebtNanos)
}

// expireDebts also shortens the debts that were stamped before the clock stepped back.
func (t runThrottle) expireDebts() {
	*t.debts = slices.DeleteFunc(*t.debts, func(debt *corepb.RunDebt) bool {
		debt.EndUnixNanos = min(debt.EndUnixNanos, t.unixNanos+MaxDebtNanos)
		return debt.EndUnixNanos+MaxDebtNanos < t.unixNanos || len(debt.Debtor) > 0 && debt.EndUnixNanos <= t.unixNanos
	})
}

// admitRun reports whether c may run, and sets its fuel limit. It costs nothing while there is no debt.
func (t runThrottle) admitRun(c *Call, isRestart bool) bool {
	if t.debts == nil || len(*t.debts) == 0 {
		c.fuelLimit = 0
		return true
	}
	t.expireDebts()
	return t.limitFuel(c, isRestart)
}

func newThrottledOutcome() *corepb.Outcome {
	return &corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_THROTTLED}
}

// RunQuery runs a query outside an entry, under this replica's own throttle.
func (r *Runner) RunQuery(c *Call, unixNanos int64, seed audit.Hash) *corepb.Outcome {
	throttle := r.getQueryThrottle(unixNanos)
	// A run at a cut repeats the work of the query's earlier ones. The first long one is admitted as a new request.
	if !throttle.admitRun(c, c.Cut.GetRun().GetFollowsLongRun()) {
		return newThrottledOutcome()
	}
	outcome := r.RunHandler(c, c.CutReads, unixNanos, seed)
	throttle.chargeRun(c, outcome, r.workspace.consumedFuel)
	return outcome
}

// RunLocally runs a request on its home, under the replicated throttle, and charges it to the entry's budget.
func (r *Runner) RunLocally(c *Call, seed audit.Hash) *corepb.Outcome {
	throttle := r.getEntryThrottle(c)
	if !throttle.admitRun(c, false) {
		return newThrottledOutcome()
	}
	var outcome *corepb.Outcome
	if c.speculation != nil {
		outcome = r.takeSpeculation(c, seed)
	}
	if outcome == nil {
		outcome = r.RunHandler(c, nil, state.GetRunTime(r.metadata), seed)
	}
	r.chargeEntryRun(throttle, c, outcome)
	return outcome
}

// RunOnDecider is RunLocally for an attempt. It replaces seed if the run used another, and may replace attempt.FirstRun.
func (r *Runner) RunOnDecider(attempt *corepb.Attempt, c *Call, seed *audit.Hash) *corepb.Outcome {
	throttle := r.getEntryThrottle(c)
	if !throttle.admitRun(c, len(attempt.Discovered) > 0) {
		return newThrottledOutcome()
	}
	outcome := r.runOnSchedule(attempt, c, seed)
	r.chargeEntryRun(throttle, c, outcome)
	return outcome
}

func (r *Runner) chargeEntryRun(throttle runThrottle, c *Call, outcome *corepb.Outcome) {
	consumedFuel := r.workspace.consumedFuel
	r.entry.Budget.ChargeRun(r.entry.Budget.Class, outcome, consumedFuel)
	if consumedFuel >= ShortRunFuel {
		throttle.chargeRun(c, outcome, consumedFuel)
	}
}

// ExcessLoadCode is the code of an overload that fewer requests would have avoided.
const ExcessLoadCode = "excess_load"

// RefuseThrottled returns the refusal for overload or, if that is nil, for the throttle of c.
func RefuseThrottled(c *Call, overload *wire.Rejection) state.Result {
	if overload != nil {
		refusal := state.NewRefusal(wire.Code_CODE_OVERLOADED, "%s", overload.Message)
		refusal.IsPeerAtCapacity = overload.Code == ExcessLoadCode
		return refusal
	}
	stepThrottleRun.Record()
	return state.NewRefusal(wire.Code_CODE_OVERLOADED,
		"module %s is throttled after runs that used too much fuel, and runs of %s have needed more than %d fuel",
		c.Version.Manifest.Module, c.Handler.Name, ShortRunFuel)
}
