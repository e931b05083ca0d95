package systemloop

// The loops of a pool take turns on one goroutine, because waking a thread on a cold core
// costs more than a short task. Turns are in order of arrival, so the partitions of a node
// take each step together: all propose, then all append, then one write carries their messages.
//
// Another worker joins for each maxQueueDelay that a loop waits. If no turn ends in that time, the
// workers are blocked, and others join at once until one does. So a slow task delays only its own loop.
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
	// maxQueueDelay is the wait after which a loop gets another worker. It is checked whenever a loop becomes
	// ready or begins a turn, after each timer, and while a loop is ready at the multiples of delayCheckInterval, when a node is awake anyway.
	maxQueueDelay      = 500 * time.Microsecond
	delayCheckInterval = 25 * time.Millisecond
	// maxBackgroundDelay is how long a loop with only background tasks yields to the others.
	maxBackgroundDelay = 5 * time.Millisecond
)

type pool struct {
	runtime *Runtime
	name    string

	// mutex also guards the queues of the pool's loops.
	mutex sync.Mutex
	// These lists hold the ready loops, which have tasks and no worker. longLoops includes the flush loops.
	shortLoops, longLoops, backgroundLoops readyList
	// idleWorkers holds the channel that wakes each one, most recently active last.
	idleWorkers []chan struct{}
	// activeWorkerCount includes the callers of runInline, which are also in callers.
	// It is positive while a loop is ready. backgroundWorkerCount of them are in a background turn.
	activeWorkerCount, backgroundWorkerCount int
	callers                                  sync.WaitGroup
	// shortWorkerCount counts those callers, and the turns of short loops that are in progress.
	shortWorkerCount int
	// isWaking is true from the wake-up of a worker, at wakeTime, until it looks for its first turn.
	isWaking bool
	wakeTime time.Duration
	// progressTime is when a worker last ended a turn and began the next, or when the first one was woken.
	progressTime time.Duration
	// checkTime is that of the last timer that was set for checkDelay.
	checkTime time.Duration
}

// readyList is a queue of loops, oldest first.
type readyList struct{ first, last *pooledLoop }

func (r *readyList) pushLoop(l *pooledLoop) {
	if r.first == nil {
		r.first = l
	} else {
		r.last.next = l
	}
	l.list, l.previous, r.last = r, r.last, l
}

func (r *readyList) removeLoop(l *pooledLoop) {
	if l.previous == nil {
		r.first = l.next
	} else {
		l.previous.next = l.next
	}
	if l.next == nil {
		r.last = l.previous
	} else {
		l.next.previous = l.previous
	}
	l.list, l.previous, l.next = nil, nil, nil
}

func (p *pool) newLoop(foregroundList *readyList, isShort bool) loop.Loop {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // Never fails.
	return &pooledLoop{Clock: p.runtime, pool: p, foregroundList: foregroundList, isShort: isShort, random: rand.New(rand.NewChaCha8(seed))}
}

// The methods of pool require mutex, unless they take it.

// selectLoop returns the loop that has the next turn, or nil. A short loop
// that is overdue precedes the others, so that no number of those delays a heartbeat.
func (p *pool) selectLoop(now time.Duration) *pooledLoop {
	short, long, background := p.shortLoops.first, p.longLoops.first, p.backgroundLoops.first
	if background != nil && (long == nil || background.dueTime < long.dueTime) {
		long = background
	}
	if short != nil && (long == nil || short.dueTime < max(long.dueTime, now-maxQueueDelay)) {
		return short
	}
	return long
}

// wakeWorkerIfDue wakes one worker at a time. That one checks again as it begins its turn.
// It returns the delay of a timer that the caller must set for checkDelay, or 0.
func (p *pool) wakeWorkerIfDue(now time.Duration) (checkDelay time.Duration) {
	switch next := p.selectLoop(now); {
	case next == nil || p.isWaking:
	case p.activeWorkerCount == 0 || p.activeWorkerCount == p.backgroundWorkerCount && next.list != &p.backgroundLoops:
		p.progressTime = now
		p.wakeWorker(now)
	case now >= next.dueTime && now-min(p.progressTime, max(next.dueTime, p.wakeTime)) >= maxQueueDelay:
		p.wakeWorker(now)
	case p.checkTime <= now:
		checkDelay = delayCheckInterval - now%delayCheckInterval
		p.checkTime = now + checkDelay
	}
	return checkDelay
}

// unlockAfterCheck calls wakeWorkerIfDue and releases mutex.
func (p *pool) unlockAfterCheck(now time.Duration) {
	checkDelay := p.wakeWorkerIfDue(now)
	if p.mutex.Unlock(); checkDelay > 0 {
		p.runtime.timers.addTask(checkDelay, nil, nil)
	}
}

func (p *pool) checkDelay() {
	if p.runtime.ctx.Err() == nil {
		p.mutex.Lock()
		p.unlockAfterCheck(p.runtime.GetElapsed())
	}
}

func (p *pool) wakeWorker(now time.Duration) {
	p.activeWorkerCount, p.isWaking, p.wakeTime = p.activeWorkerCount+1, true, now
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
		now := p.runtime.GetElapsed()
		for next := p.selectLoop(now); next != nil; {
			now = p.runTurn(next, now)
			if next = p.selectLoop(now); next != nil {
				p.progressTime = now
			}
		}
		// The progress of this worker must not hide another that is blocked.
		p.activeWorkerCount, p.progressTime = p.activeWorkerCount-1, 0
		p.idleWorkers = append(p.idleWorkers, wake)
		p.mutex.Unlock()
	}
}

// runTurn runs the queued tasks of l, and releases mutex meanwhile.
func (p *pool) runTurn(l *pooledLoop, startTime time.Duration) (endTime time.Duration) {
	var shortCount, backgroundCount int
	if l.list == &p.backgroundLoops {
		backgroundCount = 1
	} else if l.isShort {
		shortCount = 1
	}
	l.list.removeLoop(l)
	l.queue, l.running, l.hasForegroundTask = l.running[:0], l.queue, false
	p.shortWorkerCount, p.backgroundWorkerCount = p.shortWorkerCount+shortCount, p.backgroundWorkerCount+backgroundCount
	p.unlockAfterCheck(startTime)
	l.runTasks(l.running)
	endTime = p.runtime.GetElapsed()
	p.mutex.Lock()
	p.shortWorkerCount, p.backgroundWorkerCount = p.shortWorkerCount-shortCount, p.backgroundWorkerCount-backgroundCount
	if l.isScheduled = len(l.queue) > 0; l.isScheduled {
		l.joinList(endTime)
	}
	return endTime
}

// runInline leaves to a worker whatever is still ready after maxQueueDelay, since its caller has other work.
func (p *pool) runInline(post func()) {
	startTime := p.runtime.GetElapsed()
	p.mutex.Lock()
	if p.shortWorkerCount > 0 || p.runtime.ctx.Err() != nil {
		p.mutex.Unlock()
		post()
		return
	}
	if p.activeWorkerCount == p.backgroundWorkerCount {
		p.progressTime = startTime
	}
	p.activeWorkerCount, p.shortWorkerCount = p.activeWorkerCount+1, 1
	p.callers.Add(1)
	defer p.callers.Done()
	p.mutex.Unlock()
	post()
	now := p.runtime.GetElapsed()
	p.mutex.Lock()
	for now-startTime < maxQueueDelay {
		next := p.shortLoops.first
		if next == nil {
			next = p.longLoops.first
		}
		if next == nil || !next.isShort {
			break
		}
		now = p.runTurn(next, now)
	}
	p.activeWorkerCount, p.shortWorkerCount = p.activeWorkerCount-1, p.shortWorkerCount-1
	p.unlockAfterCheck(now)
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
	pool *pool
	// foregroundList is the list of its pool that the loop joins when it is ready with a foreground task.
	foregroundList *readyList
	// isShort is true if a caller of runInline may run the loop.
	isShort     bool
	random      *rand.Rand
	queueLength atomic.Int64
	stopped     atomic.Bool

	// running is the batch of the current or last turn. Its memory becomes the next queue.
	queue, running    []func()
	hasForegroundTask bool
	// isScheduled is true while the loop is in a list or has a worker.
	isScheduled bool
	// list is nil unless the loop is ready. Its wait counts from dueTime.
	list           *readyList
	previous, next *pooledLoop
	dueTime        time.Duration
}

func (l *pooledLoop) isStopped() bool { return l.stopped.Load() || l.pool.runtime.ctx.Err() != nil }

func (l *pooledLoop) joinList(now time.Duration) {
	if l.hasForegroundTask {
		l.dueTime = now
		l.foregroundList.pushLoop(l)
	} else {
		l.dueTime = now + maxBackgroundDelay
		l.pool.backgroundLoops.pushLoop(l)
	}
}

func (l *pooledLoop) Post(task func()) { l.addTask(task, true) }

func (l *pooledLoop) PostBackground(task func()) { l.addTask(task, l.pool != l.pool.runtime.shared) }

func (l *pooledLoop) addTask(task func(), isForeground bool) {
	if l.isStopped() {
		return
	}
	l.queueLength.Add(1)
	p := l.pool
	p.mutex.Lock()
	l.queue, l.hasForegroundTask = append(l.queue, task), l.hasForegroundTask || isForeground
	switch {
	case isForeground && l.list == &p.backgroundLoops:
		l.list.removeLoop(l)
	case l.isScheduled:
		p.mutex.Unlock()
		return
	}
	now := l.GetElapsed()
	l.isScheduled = true
	l.joinList(now)
	p.unlockAfterCheck(now)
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
