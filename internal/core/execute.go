package core

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/schema"
)

var (
	stepLockConflict = probe.NewStep("core.lock_conflict")
	stepMissingRead  = probe.NewStep("core.missing_read")
)

// The errors with which a workspace ends a handler.
var (
	errLocked      = errors.New("entity is locked")
	errMissingRead = errors.New("row is on another partition")
)

// ruleError is a handler's violation of a rule or limit. It is a committed result.
type ruleError string

func (e ruleError) Error() string { return string(e) }

func newRuleError(format string, arguments ...any) error {
	return ruleError(fmt.Sprintf(format, arguments...))
}

const recentProgramCount = 4

type loadedProgram struct {
	version *modules.Version
	program execution.Program
}

// handlerRunner runs handlers. It only reads the store.
type handlerRunner struct {
	// recentPrograms has the most recently loaded first.
	recentPrograms [recentProgramCount]loadedProgram
	// candidate is nil except in a replay.
	candidate *candidate
	// queryDebts are not replicated. See getQueryThrottle.
	queryDebts []*corepb.RunDebt
	// referenceIndexes is shared with the workers.
	referenceIndexes *referenceIndexCache
	// lastReferenceReader is the last handler that accessed a reference table. Only its runs pay for a prefetch.
	lastReferenceReader *schema.Handler

	// memory is nil for a worker.
	memory Memory

	loader   execution.Loader
	metadata *corepb.Metadata
	scratch  *scratchSlot
	store    *state.Store
	locator  *state.Locator
	entry    *state.Entry
	modules  *modules.Table
	holds    *HoldTable
}

// invokeHandler runs a handler over the local rows and those in fetched. It changes
// nothing: the outcome holds the writes and intents of every partition.
// Apart from its result and rejection, it is valid only until the next run.
func (r *handlerRunner) invokeHandler(c *call, fetched []*corepb.Read, unixNanos int64, seed audit.Hash) *corepb.Outcome {
	if r.candidate != nil {
		return r.runWithCandidate(*c, fetched, unixNanos, seed)
	}
	if c.handler == r.lastReferenceReader {
		r.referenceIndexes.prefetchRows(c.handler.Request, c.command.Payload)
	}
	space := &r.scratch.workspace
	space.resetForRun(r, c, fetched)
	space.invocation = execution.Invocation{
		HandlerIndex: c.handler.Index, Request: c.command.Payload, UnixNanos: unixNanos,
		Seed: r.getHandlerSeed(c, seed), FuelLimit: c.fuelLimit,
		ChecksPackageState: r.hasSandboxChecks(), LimitsInstructions: r.hasSandboxChecks(),
	}
	copy(space.invocation.CommandID[:], c.command.Id)
	space.prepareReferences()

	var returned execution.Outcome
	program, err := r.loadProgram(c.version)
	if err == nil {
		returned, err = program.Invoke(&space.invocation, space)
	}
	if space.references.version != 0 {
		r.lastReferenceReader = c.handler
	}
	space.consumedFuel = returned.ConsumedFuel
	if err == nil && returned.Rejection == nil {
		err = space.checkRepresentable(returned.Result, space.intents)
	}
	outcome := &space.outcome
	outcome.Status, outcome.UnixNanos = corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED, unixNanos
	outcome.ReferenceVersion, outcome.CalleeCodeHashes = space.references.version, space.calls.calleeCodeHashes
	switch {
	case err != nil:
		r.describeInterruption(outcome, err)
		if outcome.MissingRead != nil {
			outcome.MissingReadRun = &corepb.RunInputs{UnixNanos: unixNanos, Seed: bytes.Clone(seed[:])}
		}
	case returned.Rejection != nil:
		outcome.Rejection = returned.Rejection
	default:
		outcome.Result, outcome.Writes, outcome.Intents = returned.Result, space.writes, space.intents
		outcome.Sends = space.sends
	}
	if c.reachesFuelLimit(space.consumedFuel) {
		*outcome = corepb.Outcome{Status: corepb.OutcomeStatus_OUTCOME_STATUS_THROTTLED}
	}
	return outcome
}

func (c *call) reachesFuelLimit(consumedFuel uint64) bool {
	return c.fuelLimit > 0 && consumedFuel >= c.fuelLimit
}

// loadProgram remembers the last programs, since most runs use the same ones.
func (r *handlerRunner) loadProgram(version *modules.Version) (execution.Program, error) {
	for index := range r.recentPrograms {
		if recent := &r.recentPrograms[index]; recent.version == version {
			return recent.program, nil
		}
	}
	program, err := r.loader.Load(version.CodeHash, func() (*wire.Artifact, error) {
		return r.modules.ReadArtifact(version)
	})
	if err == nil {
		copy(r.recentPrograms[1:], r.recentPrograms[:])
		r.recentPrograms[0] = loadedProgram{version, program}
	}
	return program, err
}

// describeInterruption fills outcome for a handler that err has ended.
func (r *handlerRunner) describeInterruption(outcome *corepb.Outcome, err error) {
	if violation, isViolation := errors.AsType[ruleError](err); isViolation {
		outcome.Rejection = &wire.Rejection{Code: execution.RejectionHandlerError, Message: string(violation)}
		return
	}
	outcome.Status = corepb.OutcomeStatus_OUTCOME_STATUS_CONFLICT
	switch {
	case errors.Is(err, errLocked):
		stepLockConflict.Record()
	case errors.Is(err, errMissingRead):
		stepMissingRead.Record()
		outcome.Status = corepb.OutcomeStatus_OUTCOME_STATUS_MISSING_READ
		outcome.MissingRead = r.scratch.workspace.missingRead
	default:
		r.store.RecordFault(fmt.Errorf("run a handler at log index %d: %w", r.entry.Index, err))
	}
}
