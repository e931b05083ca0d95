// Package runner resolves requests against their module versions, and runs their handlers over one write buffer.
//
// A run only reads the store. Its outcome lists its changes, for the caller to commit. An ordinary run allocates nothing, and
// the rare rules (calls, sends, reference tables, throttles, candidates) each cost one comparison until they apply.
package runner

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
)

var (
	// StepLockConflict is recorded wherever a request meets a lock.
	StepLockConflict = probe.NewStep("core.lock_conflict")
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

// NewRuleError returns an error that DescribeInterruption turns into a rejection.
func NewRuleError(format string, arguments ...any) error {
	return ruleError(fmt.Sprintf(format, arguments...))
}

const recentProgramCount = 4

type loadedProgram struct {
	version *modules.Version
	program execution.Program
}

// Runner runs handlers. It only reads the store.
type Runner struct {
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

	// entryMemory is set for a worker. It is the Memory of its Machine, which it uses under storeMutex.
	entryMemory Memory

	// UsesOldSpeculation repeats what the workers of the releases up to the fourth did. It is set only for one entry of a replay.
	UsesOldSpeculation bool
	// OldRunCount, unless it is 0, is the number of commands that those workers began before one of them stopped the others.
	OldRunCount int

	speculator speculator
	workspace  *Workspace

	// These are those of the config. A worker has only the loader.
	Memory  Memory
	Workers Workers
	Loader  execution.Loader

	metadata *corepb.Metadata
	buffers  *state.BufferSlot
	store    *state.Store
	locator  *state.Locator
	entry    *state.Entry
	modules  *modules.Table
	holds    *holds.Table
}

// Config has the dependencies of a runner, beside the shared state.
type Config struct {
	Loader  execution.Loader
	Modules *modules.Table
	Holds   *holds.Table
	// Workers and Memory may be nil. They change speed, never results.
	Workers Workers
	Memory  Memory
}

// Init connects r, which must not move afterwards. It needs a workspace before its first run.
func (r *Runner) Init(base state.Base, config Config) {
	*r = Runner{
		Workers: config.Workers, Memory: config.Memory, Loader: config.Loader, modules: config.Modules,
		holds: config.Holds, metadata: base.Metadata, buffers: base.Buffers, store: base.Store, locator: base.Locator, entry: base.Entry,
	}
	r.referenceIndexes = &referenceIndexCache{store: base.Store, storeMutex: &r.speculator.storeMutex}
}

// SetWorkspace gives the following runs their memory.
func (r *Runner) SetWorkspace(space *Workspace) { r.workspace = space }

// DiscardReferenceIndex must accompany each write of key in the copy of a reference table.
func (r *Runner) DiscardReferenceIndex(key []byte) { r.referenceIndexes.discardTable(key) }

// invokeHandler runs a handler over the local rows and those in fetched. It changes
// nothing: the outcome holds the writes and intents of every partition.
// Apart from its rejection, it is valid only until the next run.
func (r *Runner) invokeHandler(c *Call, fetched []*corepb.Read, unixNanos int64, seed audit.Hash) *corepb.Outcome {
	if r.candidate != nil {
		return r.runWithCandidate(*c, fetched, unixNanos, seed)
	}
	if c.Handler == r.lastReferenceReader {
		r.referenceIndexes.prefetchRows(c.Handler.Request, c.Command.Payload)
	}
	space := r.workspace
	space.resetForRun(r, c, fetched)
	invocation, hasSandboxChecks := &space.invocation, r.hasSandboxChecks()
	*invocation = execution.Invocation{}
	invocation.HandlerIndex, invocation.Request, invocation.UnixNanos = c.Handler.Index, c.Command.Payload, unixNanos
	invocation.Seed, invocation.FuelLimit, invocation.ResultBuffer = r.getHandlerSeed(c, seed), c.fuelLimit, space.shortResult[:0]
	invocation.ChecksPackageState, invocation.LimitsInstructions = hasSandboxChecks, hasSandboxChecks
	invocation.Caller, invocation.LimitsCacheMisses = c.Caller, version.CacheMissLimits.AppliesAt(r.metadata.Version)
	if inputs := c.IndexInputs; inputs != nil {
		invocation.UnixNanos = inputs.UnixNanos
		copy(invocation.Seed[:], inputs.Seed)
	}
	copy(space.invocation.CommandID[:], c.Command.Id)
	space.prepareReferences()

	var returned execution.Outcome
	program, err := r.loadProgram(c.Version)
	if err == nil {
		err = space.setExpiryFloor(invocation)
	}
	if err == nil {
		returned, err = program.Invoke(&space.invocation, space)
	}
	if space.references.version != 0 {
		r.lastReferenceReader = c.Handler
	}
	space.consumedFuel = returned.ConsumedFuel
	if err == nil && returned.Rejection == nil {
		err = space.checkRepresentable(returned.Result, space.intents)
	}
	outcome := &space.outcome
	outcome.Status, outcome.UnixNanos = corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED, unixNanos
	outcome.ReferenceVersion, outcome.CalleeCodeHashes = space.references.version, space.calls.calleeCodeHashes
	outcome.HasReadTime = (returned.HasReadTime || space.hasReadTime) && c.IsQuery() && version.TimeConfirmations.AppliesAt(r.metadata.Version)
	switch {
	case err != nil:
		r.DescribeInterruption(outcome, err)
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

func (c *Call) reachesFuelLimit(consumedFuel uint64) bool {
	return c.fuelLimit > 0 && consumedFuel >= c.fuelLimit
}

// loadProgram remembers the last programs, since most runs use the same ones.
func (r *Runner) loadProgram(version *modules.Version) (execution.Program, error) {
	for index := range r.recentPrograms {
		if recent := &r.recentPrograms[index]; recent.version == version {
			return recent.program, nil
		}
	}
	program, err := r.Loader.Load(version.CodeHash, func() (*wire.Artifact, error) {
		return r.modules.ReadArtifact(version)
	})
	if err == nil {
		copy(r.recentPrograms[1:], r.recentPrograms[:])
		r.recentPrograms[0] = loadedProgram{version, program}
	}
	return program, err
}

// cloneOutcome returns a copy that later runs do not change.
func cloneOutcome(outcome *corepb.Outcome) *corepb.Outcome {
	cloned := outcome.CloneVT()
	for _, intent := range cloned.Intents {
		intent.Key = strings.Clone(intent.Key) // CloneVT shares strings, and this one is in the write buffer.
	}
	return cloned
}

// DescribeInterruption fills outcome for a handler that err has ended.
func (r *Runner) DescribeInterruption(outcome *corepb.Outcome, err error) {
	if violation, isViolation := errors.AsType[ruleError](err); isViolation {
		outcome.Rejection = &wire.Rejection{Code: execution.RejectionHandlerError, Message: string(violation)}
		return
	}
	if describeScanInterruption(outcome, err) {
		return
	}
	outcome.Status = corepb.OutcomeStatus_OUTCOME_STATUS_CONFLICT
	switch {
	case errors.Is(err, errLocked):
		StepLockConflict.Record()
	case errors.Is(err, errMissingRead):
		stepMissingRead.Record()
		outcome.Status = corepb.OutcomeStatus_OUTCOME_STATUS_MISSING_READ
		outcome.MissingRead = r.workspace.missingRead
	default:
		r.store.RecordHostFault(fmt.Errorf("run a handler at log index %d: %w", r.entry.Index, err))
	}
}
