package runner

// Parallel execution. Before a run of consecutive commands is applied, workers
// execute their handlers speculatively: commands that share a declared entity in
// order on one worker, the others in parallel. The commands are then applied in
// log order as usual. Each takes its speculated outcome only if every input of
// the handler is unchanged, and otherwise executes again. Results therefore
// never depend on the workers, and replicas may use different numbers of them.

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/probe"
)

var (
	stepUseSpeculation     = probe.NewStep("core.use_speculation")
	stepDiscardSpeculation = probe.NewStep("core.discard_speculation")
)

// Workers run handlers in parallel.
type Workers interface {
	// GetWorkerCount returns how many workers to use for commandCount commands. Below 2, none is used.
	GetWorkerCount(commandCount int) int
	// RunWorkers calls run with each index below workerCount, in any order, and waits for all.
	RunWorkers(workerCount int, run func(workerIndex int))
}

// orderedWorkers lets the first worker take every chain, so that no timing affects which commands are speculated.
type orderedWorkers struct{}

func (orderedWorkers) GetWorkerCount(int) int { return 2 }

func (orderedWorkers) RunWorkers(_ int, run func(workerIndex int)) { run(0) }

// speculation is one early run of a handler.
type speculation struct {
	call *Call
	seed audit.Hash
	// outcome is nil unless the run ended with a result.
	outcome      *corepb.Outcome
	consumedFuel uint64
	// reads and entities are what the handler accessed.
	reads    []observedRow
	entities []string
	// next is the following command of the same chain.
	next *speculation
}

type observedRow struct {
	key, value []byte
}

// shadowRunner is one worker's Runner. It has its own buffers, fault and cache of module versions.
type shadowRunner struct {
	runner  Runner
	overlay overlayStore
	store   state.Store
	buffers state.BufferSlot
	modules modules.Table
}

// speculator is the state of a runner that uses workers.
type speculator struct {
	// shadows has an element for each worker.
	shadows    []*shadowRunner
	storeMutex sync.Mutex
}

// SpeculateCommands executes commands, the first of which has firstIndex in the entry. It skips those that are not all local.
func (r *Runner) SpeculateCommands(commands []Call, firstIndex int) {
	workers := r.Workers
	if r.UsesOldSpeculation {
		workers = orderedWorkers{}
	}
	if budget := &r.entry.Budget; workers == nil || budget.IsSpent(state.WorkRequests) || budget.IsSpent(state.WorkSpeculation) {
		return
	}
	workerCount := workers.GetWorkerCount(len(commands))
	if workerCount < 2 {
		return
	}
	chains := r.planChains(commands, firstIndex)
	if workerCount = min(workerCount, len(chains)); workerCount < 2 {
		return
	}
	r.prepareShadows(workerCount)
	if r.OldRunCount > 0 {
		r.repeatStoppedWorkers(chains)
		return
	}
	var takenCount atomic.Int64
	var isStopped atomic.Bool
	workers.RunWorkers(workerCount, func(workerIndex int) {
		defer r.speculator.shadows[workerIndex].releaseMemory()
		for index := takenCount.Add(1) - 1; index < int64(len(chains)); index = takenCount.Add(1) - 1 {
			r.speculator.shadows[workerIndex].runner.runChain(chains[index], state.GetRunTime(r.metadata), isStopped.Load, func() { isStopped.Store(true) })
		}
	})
}

// maxOldWorkerCount is that of the releases up to the fourth.
const maxOldWorkerCount = 4

// repeatStoppedWorkers runs the first OldRunCount commands, in the order of chains. A long run stopped the other
// workers only at its end, so it stops none here. Each worker could finish one run after the budget was spent.
func (r *Runner) repeatStoppedWorkers(chains []*speculation) {
	shadow, runCount, overrunCount := r.speculator.shadows[0], 0, 0
	defer shadow.releaseMemory()
	for _, first := range chains {
		shadow.runner.runChain(first, state.GetRunTime(r.metadata), func() bool {
			if runCount++; r.entry.Budget.IsSpent(state.WorkSpeculation) {
				overrunCount++
			}
			return runCount > r.OldRunCount || overrunCount >= maxOldWorkerCount
		}, func() {})
	}
}

// planChains returns the first command of each chain. A command joins the chain of the last declared
// entity that has one; if it also shares an entity with another chain, validation may discard it.
func (r *Runner) planChains(commands []Call, firstIndex int) (chains []*speculation) {
	speculations, tailsByEntity := make([]speculation, len(commands)), make(map[string]**speculation, 2*len(commands))
	for index := range commands {
		resolved, planned := &commands[index], &speculations[index]
		// A writer runs here even if it declares a remote entity. A refused call may have no handler.
		if resolved.Handler != nil && resolved.IsReferenceWriter(r.metadata) && (resolved.IsAllLocal || !r.UsesOldSpeculation) {
			break // It can change the state of the reference tables, which validation does not cover.
		}
		if !resolved.IsAllLocal {
			continue
		}
		resolved.speculation, planned.call = planned, resolved
		planned.seed = r.ComputeRunSeed(resolved, state.GetFirstSeedNumber(firstIndex+index))
		var tail **speculation
		for _, access := range resolved.Declared {
			if found := tailsByEntity[access.Entity]; found != nil {
				tail = found
			}
		}
		if tail == nil {
			tail, chains = new(*speculation), append(chains, planned)
		} else {
			(*tail).next = planned
		}
		*tail = planned
		for _, access := range resolved.Declared {
			tailsByEntity[access.Entity] = tail
		}
	}
	return chains
}

// newShadow returns a shadowRunner without modules. It only reads the dependencies that it shares with r.
func (r *Runner) newShadow() *shadowRunner {
	shadow := &shadowRunner{buffers: state.BufferSlot{Buffers: &state.Buffers{}}}
	shadow.overlay = overlayStore{Store: r.store.Store, mutex: &r.speculator.storeMutex, written: map[string][]byte{}}
	shadow.store = state.NewWorkerStore(&shadow.overlay, &shadow.buffers)
	shadow.runner = Runner{
		Loader: r.Loader, metadata: r.metadata, locator: r.locator, entry: r.entry, holds: r.holds,
		buffers: &shadow.buffers, workspace: &Workspace{}, store: &shadow.store, modules: &shadow.modules,
		referenceIndexes: r.referenceIndexes, entryMemory: r.Memory,
	}
	return shadow
}

// releaseMemory drops the rows of the last chain, which an idle partition would otherwise keep.
func (s *shadowRunner) releaseMemory() {
	clear(s.overlay.written)
	s.overlay.reads = nil
	s.runner.workspace.resetOutcome()
}

func (r *Runner) prepareShadows(workerCount int) {
	for len(r.speculator.shadows) < workerCount {
		r.speculator.shadows = append(r.speculator.shadows, r.newShadow())
	}
	for _, shadow := range r.speculator.shadows[:workerCount] {
		shadow.modules = r.modules.CopyForWorker(&shadow.store)
	}
}

// runChain runs on a shadowRunner. A fault or a panic leaves no outcome, so the Machine itself meets it again.
// A run that may throttle its module or spend the entry's budget stops every worker: either would prevent their runs.
func (r *Runner) runChain(first *speculation, unixNanos int64, isStopped func() bool, stopWorkers func()) {
	defer func() {
		if recover() != nil {
			stopWorkers()
		}
	}()
	overlay := r.store.Store.(*overlayStore)
	clear(overlay.written)
	for current := first; current != nil && !isStopped(); current = current.next {
		throttle := r.getEntryThrottle(current.call)
		if !throttle.limitFuel(current.call, false) {
			continue
		}
		overlay.reads, overlay.hasScanned, r.store.Fault = make([]observedRow, 0, 4), false, nil
		outcome := r.RunHandler(current.call, nil, unixNanos, current.seed)
		current.consumedFuel = r.workspace.consumedFuel
		if r.chargeSpeculation(outcome, overlay.mutex) || throttle.isCharged(outcome, current.consumedFuel) {
			stopWorkers()
		}
		if outcome.Status != corepb.OutcomeStatus_OUTCOME_STATUS_COMMITTED || overlay.hasScanned ||
			r.store.Fault != nil {
			continue
		}
		current.outcome, current.reads = cloneOutcome(outcome), overlay.reads
		current.entities = make([]string, len(r.workspace.entities))
		for index, entity := range r.workspace.entities {
			current.entities[index] = entity.name
		}
		if current.next != nil {
			for _, write := range current.outcome.Writes {
				overlay.written[string(write.Key)] = write.Value
			}
		}
	}
}

// chargeSpeculation reports whether the workers have spent their budget. A speculation also keeps the rows that it has read.
func (r *Runner) chargeSpeculation(outcome *corepb.Outcome, mutex *sync.Mutex) bool {
	mutex.Lock()
	defer mutex.Unlock()
	r.entry.Budget.ChargeRun(state.WorkSpeculation, outcome, r.workspace.consumedFuel)
	r.entry.Budget.ChargeBytes(state.WorkSpeculation, r.workspace.readBytes)
	// Without a permit, these outcomes would stay in memory while the entry waits for one.
	return r.entry.Budget.IsSpent(state.WorkSpeculation) ||
		r.entry.Budget.CountBytes(state.WorkSpeculation) > largeRunBytes && r.entryMemory != nil && !r.entryMemory.TryAcquirePermit()
}

// takeSpeculation returns what executing c with seed would return now, or nil if that is not known. It requires c.speculation.
func (r *Runner) takeSpeculation(c *Call, seed audit.Hash) *corepb.Outcome {
	speculated := c.speculation
	if speculated.outcome == nil {
		return nil
	}
	isValid := speculated.seed == seed && !c.reachesFuelLimit(speculated.consumedFuel)
	for _, entity := range speculated.entities {
		isValid = isValid && !r.holds.IsLocked(entity)
	}
	for _, read := range speculated.reads {
		isValid = isValid && bytes.Equal(r.store.Get(read.key), read.value)
	}
	if !isValid {
		stepDiscardSpeculation.Record()
		return nil
	}
	stepUseSpeculation.Record()
	r.workspace.consumedFuel = speculated.consumedFuel
	return speculated.outcome
}

// overlayStore shows a worker the store with its chain's earlier writes, and records its reads.
// Executing a handler only reads, so the write methods of Store are never called.
type overlayStore struct {
	kv.Store
	// mutex serializes the workers' reads of Store.
	mutex   *sync.Mutex
	written map[string][]byte
	reads   []observedRow
	// hasScanned discards the run: validating a range would cost as much as reading it.
	hasScanned bool
}

func (o *overlayStore) Get(key []byte) []byte {
	value, isWritten := o.written[string(key)]
	if !isWritten {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		value = o.Store.Get(key)
	}
	o.reads = append(o.reads, observedRow{bytes.Clone(key), value})
	return value
}

func (o *overlayStore) Scan(_, _ []byte, _ func(key, value []byte) bool) { o.hasScanned = true }
