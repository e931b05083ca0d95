package sandbox

import (
	"cmp"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

// spareInstances beyond GOMAXPROCS let commands run while others wait in a
// Host call or have been preempted.
const spareInstances = 4

var errClosed = errors.New("sandbox loader is closed")

// program implements execution.Program. Its pool is released once the program
// is unreachable, so a caller may keep a program that the Loader has evicted.
type program struct {
	pool *instancePool
}

// slot holds at most one instance, which is in the state of the image while the slot is unlocked.
type slot struct {
	mutex    sync.Mutex
	instance *instance
	isClosed bool
	// Padding keeps the mutexes of two slots off one cache line.
	_ [104]byte
}

type instancePool struct {
	module *compiledModule
	slots  []slot
	// hints holds the slot that each processor used last, whose memory is likely to be in its cache.
	hints       sync.Pool
	waiterCount atomic.Uint32
	closeOnce   sync.Once
	// temporaryMutex is read-locked while a temporary slot exists. close locks it for good.
	temporaryMutex sync.RWMutex
}

func newProgram(module *compiledModule) *program {
	p := &program{&instancePool{module: module, slots: make([]slot, runtime.GOMAXPROCS(0)+spareInstances)}}
	// The first command then does not wait for an instance. Invoke repeats a failed attempt.
	p.pool.slots[0].instance, _ = module.instantiate()
	runtime.AddCleanup(p, (*instancePool).close, p.pool)
	return p
}

// Invoke implements execution.Program.
func (p *program) Invoke(invocation *execution.Invocation, host execution.Host) (execution.Outcome, error) {
	defer runtime.KeepAlive(p)
	s := p.pool.tryAcquireSlot()
	if s == nil && invocation.IsCall {
		return p.pool.invokeInTemporarySlot(invocation, host)
	}
	if s == nil {
		s = p.pool.waitForSlot()
	}
	defer p.pool.releaseSlot(s)
	return p.pool.invokeInSlot(s, invocation, host)
}

// invokeInTemporarySlot does not wait for a slot, since the caller holds one of its own pool. The versions
// of different transactions can call each other in opposite directions, so waiting could deadlock.
func (p *instancePool) invokeInTemporarySlot(
	invocation *execution.Invocation, host execution.Host,
) (execution.Outcome, error) {
	if !p.temporaryMutex.TryRLock() {
		return execution.Outcome{}, errClosed
	}
	defer p.temporaryMutex.RUnlock()
	s := &slot{}
	defer s.closeInstance()
	return p.invokeInSlot(s, invocation, host)
}

func (p *instancePool) invokeInSlot(
	s *slot, invocation *execution.Invocation, host execution.Host,
) (execution.Outcome, error) {
	if s.isClosed {
		return execution.Outcome{}, errClosed
	}
	if s.instance == nil {
		var err error
		if s.instance, err = p.module.instantiate(); err != nil {
			return execution.Outcome{}, err
		}
	}
	in := s.instance
	fuelLimit := min(in.module.fuelLimit, cmp.Or(invocation.FuelLimit, MaxFuelLimit))
	outcome, err := in.call(in.invokeExport, invocation, host, fuelLimit)
	outcome.ConsumedFuel = fuelLimit - uint64(max(in.fuelReserve+int64(in.fuel.Get()), 0))
	outcome.ConsumedFuel += uint64(len(in.memory.guest)-len(in.module.image.memory)) * grownByteFuel
	outcome.ExcessInstructionCount, outcome.CacheMissCount = in.countExcessInstructions(), in.cacheMissCount
	if err == nil && outcome.Rejection == nil && !in.isFinished {
		outcome.Rejection = &wire.Rejection{Code: execution.RejectionHandlerError, Message: "module returned without calling finish"}
	}
	in.memory.collectWritten()
	if invocation.ChecksPackageState && err == nil && in.isFinished && outcome.Rejection.GetCode() != execution.RejectionPanic {
		if rejection := in.module.state.findChange(in.memory, in.module.image.memory); rejection != nil {
			outcome.Result, outcome.Rejection = nil, rejection
		}
	}
	if outcome.Rejection != nil && in.module.options.WriteHandlerLog != nil {
		in.logRuntimeRejection(outcome.Rejection)
	}
	if !in.reset() {
		s.closeInstance()
	}
	return outcome, err
}

// tryAcquireSlot returns nil if every slot is in use.
func (p *instancePool) tryAcquireSlot() *slot {
	if hint, ok := p.hints.Get().(*slot); ok && hint.mutex.TryLock() {
		return hint
	}
	for index := range p.slots {
		if s := &p.slots[index]; s.mutex.TryLock() {
			return s
		}
	}
	return nil
}

func (p *instancePool) waitForSlot() *slot {
	s := &p.slots[p.waiterCount.Add(1)%uint32(len(p.slots))]
	s.mutex.Lock()
	return s
}

func (p *instancePool) releaseSlot(s *slot) {
	s.mutex.Unlock()
	p.hints.Put(s)
}

// close waits for the invocations in progress.
func (p *instancePool) close() {
	p.closeOnce.Do(func() {
		for index := range p.slots {
			s := &p.slots[index]
			s.mutex.Lock()
			s.closeInstance()
			s.isClosed = true
			s.mutex.Unlock()
		}
		p.temporaryMutex.Lock()
		p.module.close()
	})
}

func (s *slot) closeInstance() {
	if s.instance != nil {
		s.instance.close()
		s.instance = nil
	}
}
