package systemloop

// The loops of a pool take turns on one goroutine, because waking a thread on a cold
// core costs more than a short task. For the same reason, a thread that posts to an idle
// pool can run it. Another goroutine joins while a loop waits too long.

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/loop"
)

const (
	// maxQueueDelay is the wait after which a loop gets another worker. It is checked
	// whenever a loop becomes ready, and at least every delayCheckInterval.
	maxQueueDelay      = time.Millisecond
	delayCheckInterval = 20 * time.Millisecond
)

type pool struct {
	runtime *Runtime
	name    string

	// mutex also guards the queues of the pool's loops.
	mutex sync.Mutex
	// ready holds the loops that have tasks and no worker, oldest first.
	ready []*pooledLoop
	// idleWorkers holds the channel that wakes each one, most recently active last.
	idleWorkers []chan struct{}
	// activeWorkerCount includes a caller of runInline, which is also in callers.
	activeWorkerCount int
	callers           sync.WaitGroup
	// progressTime is when a worker last began a turn or was woken. After that worker has gone idle, it is 0.
	progressTime time.Duration
	lastWakeTime time.Duration
	isTimerArmed bool
}

func (p *pool) newLoop() loop.Loop {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // Never fails.
	return &pooledLoop{Clock: p.runtime, pool: p, random: rand.New(rand.NewChaCha8(seed))}
}

// markReady requires mutex.
func (p *pool) markReady(l *pooledLoop) {
	l.isScheduled, l.readyTime = true, p.runtime.GetElapsed()
	p.ready = append(p.ready, l)
	p.wakeWorkerIfDue(l.readyTime)
}

// wakeWorkerIfDue requires mutex and a ready loop.
func (p *pool) wakeWorkerIfDue(now time.Duration) {
	waitingCount := len(p.ready)
	if p.activeWorkerCount == 0 || now-p.progressTime >= maxQueueDelay || now-max(p.ready[0].readyTime, p.lastWakeTime) >= maxQueueDelay {
		p.lastWakeTime, p.progressTime = now, now
		p.wakeWorker()
		waitingCount--
	}
	if waitingCount > 0 && !p.isTimerArmed {
		p.isTimerArmed = true
		time.AfterFunc(delayCheckInterval, p.checkDelay)
	}
}

func (p *pool) checkDelay() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isTimerArmed = false; len(p.ready) > 0 && p.runtime.ctx.Err() == nil {
		p.wakeWorkerIfDue(p.runtime.GetElapsed())
	}
}

func (p *pool) wakeWorker() {
	p.activeWorkerCount++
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
		for len(p.ready) > 0 {
			p.runTurn()
		}
		p.activeWorkerCount, p.progressTime = p.activeWorkerCount-1, 0
		p.idleWorkers = append(p.idleWorkers, wake)
		p.mutex.Unlock()
	}
}

// runTurn runs the queued tasks of the oldest ready loop. It requires mutex, which it releases meanwhile.
func (p *pool) runTurn() {
	l := p.ready[0]
	p.ready, p.progressTime = slices.Delete(p.ready, 0, 1), p.runtime.GetElapsed()
	l.queue, l.running = l.running[:0], l.queue
	p.mutex.Unlock()
	l.runTasks(l.running)
	p.mutex.Lock()
	if l.isScheduled = len(l.queue) > 0; l.isScheduled {
		l.readyTime, p.ready = p.runtime.GetElapsed(), append(p.ready, l)
	}
}

// runInline leaves to a worker whatever is still ready after maxQueueDelay, since its caller has other work.
func (p *pool) runInline(post func()) {
	p.mutex.Lock()
	if p.activeWorkerCount > 0 || p.runtime.ctx.Err() != nil {
		p.mutex.Unlock()
		post()
		return
	}
	startTime := p.runtime.GetElapsed()
	p.activeWorkerCount, p.progressTime = 1, startTime
	p.callers.Add(1)
	defer p.callers.Done()
	p.mutex.Unlock()
	post()
	p.mutex.Lock()
	for len(p.ready) > 0 && p.progressTime-startTime < maxQueueDelay {
		p.runTurn()
	}
	if p.activeWorkerCount, p.progressTime = p.activeWorkerCount-1, 0; len(p.ready) > 0 {
		p.wakeWorkerIfDue(p.runtime.GetElapsed())
	}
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
	// isScheduled is true while the loop is in pool.ready or has a worker.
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
		l.pool.markReady(l)
	}
}

func (l *pooledLoop) PostAfter(delay time.Duration, task func()) {
	time.AfterFunc(delay, func() { l.Post(task) })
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
