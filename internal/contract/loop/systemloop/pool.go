package systemloop

// The loops of a pool take turns on one goroutine, because waking a thread on a cold core
// costs more than a short task. Turns are in order of arrival, so the partitions of a node
// take each step together: all propose, then all append, then one write carries their messages.
// Another worker joins while a loop waits too long, up to one for each loop.
//
// A thread that posts can also run the loops with short tasks itself. It never runs the
// others: it has a socket or the log to return to, and a handler may take a second.

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
)

const (
	// maxQueueDelay is the wait after which a loop gets another worker. It is checked
	// whenever a loop becomes ready or begins a turn, and at least every delayCheckInterval.
	maxQueueDelay      = 400 * time.Microsecond
	delayCheckInterval = 10 * time.Millisecond
)

type pool struct {
	runtime *Runtime
	name    string

	// mutex also guards the queues of the pool's loops.
	mutex sync.Mutex
	// shortLoops and longLoops are ready: they have tasks and no worker.
	shortLoops, longLoops readyList
	// idleWorkers holds the channel that wakes each one, most recently active last.
	idleWorkers []chan struct{}
	// activeWorkerCount includes the callers of runInline, which are also in callers.
	// It is positive while a loop is ready.
	activeWorkerCount int
	callers           sync.WaitGroup
	// shortWorkerCount counts those callers, and the turns of short loops that are in progress.
	shortWorkerCount int
	// isWaking is true from the wake-up of a worker until it looks for its first turn.
	isWaking bool
	// progressTime is when a worker last began a turn. After that worker has gone idle, it is 0.
	// workerProgressTime ignores the callers of runInline.
	progressTime, workerProgressTime time.Duration
	isTimerArmed                     bool
}

// readyList is a queue of loops, oldest first.
type readyList struct{ first, last *pooledLoop }

func (r *readyList) pushLoop(l *pooledLoop) {
	if r.first == nil {
		r.first = l
	} else {
		r.last.nextReady = l
	}
	r.last = l
}

func (r *readyList) popLoop() *pooledLoop {
	l := r.first
	r.first, l.nextReady = l.nextReady, nil
	return l
}

func (p *pool) newLoop(list *readyList) loop.Loop {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // Never fails.
	return &pooledLoop{Clock: p.runtime, pool: p, list: list, random: rand.New(rand.NewChaCha8(seed))}
}

// The methods of pool require mutex, unless they take it.

// selectList returns the list whose first loop has the next turn, or nil. A short
// loop that is overdue precedes the long ones, so that no number of those delays a heartbeat.
func (p *pool) selectList(now time.Duration) *readyList {
	switch short, long := p.shortLoops.first, p.longLoops.first; {
	case short != nil && (long == nil || short.readyTime < max(long.readyTime, now-maxQueueDelay)):
		return &p.shortLoops
	case long != nil:
		return &p.longLoops
	}
	return nil
}

// wakeWorkerIfDue wakes one worker at a time. That one checks again as it begins its turn.
func (p *pool) wakeWorkerIfDue(now time.Duration) {
	switch list := p.selectList(now); {
	case list == nil || p.isWaking:
	case p.activeWorkerCount == 0 || now-min(p.progressTime, list.first.readyTime) >= maxQueueDelay:
		p.wakeWorker()
	case !p.isTimerArmed:
		p.isTimerArmed = true
		time.AfterFunc(delayCheckInterval, p.checkDelay)
	}
}

func (p *pool) checkDelay() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isTimerArmed = false; p.runtime.ctx.Err() == nil {
		p.wakeWorkerIfDue(p.runtime.GetElapsed())
	}
}

func (p *pool) wakeWorker() {
	p.activeWorkerCount, p.isWaking = p.activeWorkerCount+1, true
	if lastIndex := len(p.idleWorkers) - 1; lastIndex >= 0 {
		p.idleWorkers[lastIndex] <- struct{}{}
		p.idleWorkers = p.idleWorkers[:lastIndex]
		return
	}
	p.runtime.startGoroutine(func() {
		pprof.Do(context.Background(), pprof.Labels("loop", p.name), func(context.Context) { p.runWorker() })
	})
}

func (p *pool) runWorker() {
	wake := make(chan struct{}, 2)
	context.AfterFunc(p.runtime.ctx, func() { wake <- struct{}{} })
	for ; p.runtime.ctx.Err() == nil; <-wake {
		p.mutex.Lock()
		p.isWaking = false
		for now := p.runtime.GetElapsed(); p.selectList(now) != nil; {
			p.workerProgressTime = now
			now = p.runTurn(p.selectList(now).popLoop(), now)
		}
		p.activeWorkerCount, p.progressTime, p.workerProgressTime = p.activeWorkerCount-1, 0, 0
		p.idleWorkers = append(p.idleWorkers, wake)
		p.mutex.Unlock()
	}
}

// runTurn runs the queued tasks of l, and releases mutex meanwhile.
func (p *pool) runTurn(l *pooledLoop, startTime time.Duration) (endTime time.Duration) {
	p.progressTime = startTime
	p.wakeWorkerIfDue(startTime)
	if l.list == &p.shortLoops {
		p.shortWorkerCount++
		defer func() { p.shortWorkerCount-- }()
	}
	l.queue, l.running = l.running[:0], l.queue
	p.mutex.Unlock()
	l.runTasks(l.running)
	p.mutex.Lock()
	endTime = p.runtime.GetElapsed()
	if l.isScheduled = len(l.queue) > 0; l.isScheduled {
		l.readyTime = endTime
		l.list.pushLoop(l)
	}
	return endTime
}

// runInline leaves to a worker whatever is still ready after maxQueueDelay, since its caller has other work.
func (p *pool) runInline(post func()) {
	p.mutex.Lock()
	if p.shortWorkerCount > 0 || p.runtime.ctx.Err() != nil {
		p.mutex.Unlock()
		post()
		return
	}
	startTime := p.runtime.GetElapsed()
	p.activeWorkerCount, p.shortWorkerCount, p.progressTime = p.activeWorkerCount+1, 1, startTime
	p.callers.Add(1)
	defer p.callers.Done()
	p.mutex.Unlock()
	post()
	p.mutex.Lock()
	now := p.runtime.GetElapsed()
	for p.shortLoops.first != nil && now-startTime < maxQueueDelay {
		now = p.runTurn(p.shortLoops.popLoop(), now)
	}
	p.activeWorkerCount, p.shortWorkerCount = p.activeWorkerCount-1, p.shortWorkerCount-1
	p.progressTime = p.workerProgressTime // This caller's turns must not hide a worker that is blocked.
	p.wakeWorkerIfDue(now)
	p.mutex.Unlock()
}

// waitForCallers requires that the runtime has been cancelled.
func (p *pool) waitForCallers() {
	p.mutex.Lock() // Orders the last addition to callers before the wait.
	callers := &p.callers
	p.mutex.Unlock()
	callers.Wait()
}

type pooledLoop struct {
	loop.Clock
	pool        *pool
	random      *rand.Rand
	queueLength atomic.Int64
	stopped     atomic.Bool

	// running is the batch of the current or last turn. Its memory becomes the next queue.
	queue, running []func()
	// list is the one of its pool that the loop joins when it becomes ready.
	list      *readyList
	nextReady *pooledLoop
	// isScheduled is true while the loop is in list or has a worker.
	isScheduled bool
	readyTime   time.Duration
}

func (l *pooledLoop) isStopped() bool { return l.stopped.Load() || l.pool.runtime.ctx.Err() != nil }

func (l *pooledLoop) Post(task func()) {
	if l.isStopped() {
		return
	}
	l.queueLength.Add(1)
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	if l.queue = append(l.queue, task); !l.isScheduled {
		l.isScheduled, l.readyTime = true, l.GetElapsed()
		l.list.pushLoop(l)
		l.pool.wakeWorkerIfDue(l.readyTime)
	}
}

func (l *pooledLoop) PostAfter(delay time.Duration, task func()) {
	l.pool.runtime.timers.addTask(delay, l, task)
}

func (l *pooledLoop) GetQueueLength() int { return int(l.queueLength.Load()) }

func (l *pooledLoop) GetRandom() *rand.Rand { return l.random }

func (l *pooledLoop) Stop() { l.stopped.Store(true) }

func (l *pooledLoop) runTasks(tasks []func()) {
	for index, task := range tasks {
		tasks[index] = nil
		if l.queueLength.Add(-1); !l.isStopped() {
			task()
		}
	}
}
