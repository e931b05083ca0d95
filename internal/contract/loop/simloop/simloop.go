// Package simloop runs the loops of many processes on one goroutine and a
// simulated clock. Equal seeds give equal executions.
package simloop

import (
	"container/heap"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
)

// startUnixNanos is the true wall time at which every simulation begins: 2027-01-01 UTC.
const startUnixNanos = 1_798_761_600 * int64(time.Second)

// Scheduler is the event queue of one simulation. It is not safe for concurrent use.
type Scheduler struct {
	// GetTaskDelay, if set, returns how long the named loop waits before its next task.
	GetTaskDelay func(process *Process, loopName string) time.Duration

	random       *rand.Rand
	elapsed      time.Duration
	events       eventHeap
	nextSequence uint64
}

// NewScheduler returns a Scheduler whose randomness derives from seed.
func NewScheduler(seed uint64) *Scheduler {
	return &Scheduler{random: rand.New(rand.NewPCG(seed, 0))}
}

// GetRandom returns the simulation's generator.
func (s *Scheduler) GetRandom() *rand.Rand { return s.random }

// GetElapsed returns the simulated time since the start.
func (s *Scheduler) GetElapsed() time.Duration { return s.elapsed }

// GetUnixNanos returns the true wall time.
func (s *Scheduler) GetUnixNanos() int64 { return startUnixNanos + int64(s.elapsed) }

// Schedule runs action after delay, outside any process.
func (s *Scheduler) Schedule(delay time.Duration, action func()) {
	s.nextSequence++
	heap.Push(&s.events, event{due: s.elapsed + max(delay, 0), sequence: s.nextSequence, action: action})
}

// RunUntil runs events until condition holds or timeout elapses, and reports whether it holds.
func (s *Scheduler) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := s.elapsed + timeout
	for !condition() {
		if len(s.events) == 0 || s.events[0].due > deadline {
			s.elapsed = deadline
			return false
		}
		next, _ := heap.Pop(&s.events).(event)
		s.elapsed = next.due
		next.action()
	}
	return true
}

// RunFor runs the events of the next duration.
func (s *Scheduler) RunFor(duration time.Duration) {
	s.RunUntil(duration, func() bool { return false })
}

// Process implements loop.Runtime for one simulated process.
type Process struct {
	// WallOffset is the error of this process's wall clock.
	WallOffset time.Duration

	scheduler *Scheduler
	start     time.Duration
	loops     []*simulatedLoop
	paused    bool
	killed    bool
}

// NewProcess starts a process.
func (s *Scheduler) NewProcess() *Process { return &Process{scheduler: s, start: s.elapsed} }

// GetUnixNanos implements loop.Clock.
func (p *Process) GetUnixNanos() int64 { return p.scheduler.GetUnixNanos() + int64(p.WallOffset) }

// GetElapsed implements loop.Clock.
func (p *Process) GetElapsed() time.Duration { return p.scheduler.elapsed - p.start }

// NewLoop implements loop.Runtime.
func (p *Process) NewLoop(name string) loop.Loop {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], p.scheduler.random.Uint64())
	l := &simulatedLoop{Process: p, name: name, random: rand.New(rand.NewChaCha8(seed))}
	p.loops = append(p.loops, l)
	return l
}

// NewSharedLoop implements loop.Runtime.
func (p *Process) NewSharedLoop(name string) loop.Loop { return p.NewLoop(name) }

// NewPooledLoop implements loop.Runtime.
func (p *Process) NewPooledLoop(name string) loop.Loop { return p.NewLoop(name) }

// NewFlushLoop implements loop.Runtime.
func (p *Process) NewFlushLoop(name string) loop.Loop { return p.NewLoop(name) }

// RunInline implements loop.Runtime. The posted tasks run later, in the scheduler's order.
func (p *Process) RunInline(post func()) { post() }

// Kill discards the process's queued and future tasks.
func (p *Process) Kill() { p.killed = true }

// Pause holds the process's tasks until Resume.
func (p *Process) Pause() { p.paused = true }

// Resume ends a pause.
func (p *Process) Resume() {
	p.paused = false
	for _, l := range p.loops {
		l.scheduleNextTask()
	}
}

type simulatedLoop struct {
	*Process
	name      string
	random    *rand.Rand
	queue     []func()
	scheduled bool
	stopped   bool
}

func (l *simulatedLoop) Post(task func()) {
	if l.stopped || l.killed {
		return
	}
	l.queue = append(l.queue, task)
	l.scheduleNextTask()
}

func (l *simulatedLoop) PostBackground(task func()) { l.Post(task) }

func (l *simulatedLoop) PostAfter(delay time.Duration, task func()) {
	l.scheduler.Schedule(delay, func() { l.Post(task) })
}

func (l *simulatedLoop) GetQueueLength() int { return len(l.queue) }

func (l *simulatedLoop) GetRandom() *rand.Rand { return l.random }

func (l *simulatedLoop) Stop() { l.stopped, l.queue = true, nil }

func (l *simulatedLoop) scheduleNextTask() {
	if l.scheduled || len(l.queue) == 0 {
		return
	}
	l.scheduled = true
	var delay time.Duration
	if l.scheduler.GetTaskDelay != nil {
		delay = l.scheduler.GetTaskDelay(l.Process, l.name)
	}
	l.scheduler.Schedule(delay, l.runNextTask)
}

func (l *simulatedLoop) runNextTask() {
	l.scheduled = false
	if l.stopped || l.killed || l.paused {
		return
	}
	task := l.queue[0]
	l.queue[0] = nil
	l.queue = l.queue[1:]
	task()
	l.scheduleNextTask()
}

type event struct {
	due      time.Duration
	sequence uint64
	action   func()
}

type eventHeap []event

func (h eventHeap) Len() int { return len(h) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].due < h[j].due || h[i].due == h[j].due && h[i].sequence < h[j].sequence
}

func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }

func (h *eventHeap) Push(value any) {
	pushed, _ := value.(event)
	*h = append(*h, pushed)
}

func (h *eventHeap) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex] = event{}
	*h = (*h)[:lastIndex]
	return last
}
