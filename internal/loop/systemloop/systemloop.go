// Package systemloop runs loops as goroutines on the system clock.
package systemloop

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/loop"
)

// Runtime implements loop.Runtime.
type Runtime struct {
	start time.Time
	// wallOffsetNanos is added to the wall clock; fault tests set it.
	wallOffsetNanos atomic.Int64

	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// New returns a Runtime without loops.
func New() *Runtime {
	ctx, cancel := context.WithCancel(context.Background())
	return &Runtime{start: time.Now(), ctx: ctx, cancel: cancel}
}

// GetUnixNanos implements loop.Clock.
func (r *Runtime) GetUnixNanos() int64 { return time.Now().UnixNano() + r.wallOffsetNanos.Load() }

// GetElapsed implements loop.Clock.
func (r *Runtime) GetElapsed() time.Duration { return time.Since(r.start) }

// SetWallOffset steps this runtime's wall clock to offset from the system's.
func (r *Runtime) SetWallOffset(offset time.Duration) { r.wallOffsetNanos.Store(int64(offset)) }

// Stop stops every loop and waits for their running tasks. Do not call it from a task.
func (r *Runtime) Stop() {
	r.cancel()
	r.running.Wait()
}

// NewLoop implements loop.Runtime.
func (r *Runtime) NewLoop(name string) loop.Loop {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // Never fails.
	l := &goroutineLoop{Clock: r, random: rand.New(rand.NewChaCha8(seed))}
	l.notEmpty.L = &l.mutex
	unregister := context.AfterFunc(r.ctx, l.Stop)
	r.running.Go(func() {
		defer unregister()
		pprof.Do(context.Background(), pprof.Labels("loop", name), func(context.Context) { l.runTasks() })
	})
	return l
}

type goroutineLoop struct {
	loop.Clock
	random      *rand.Rand
	queueLength atomic.Int64
	stopped     atomic.Bool

	mutex    sync.Mutex
	notEmpty sync.Cond
	queue    []func()
}

func (l *goroutineLoop) Post(task func()) {
	if l.stopped.Load() {
		return
	}
	l.queueLength.Add(1)
	l.mutex.Lock()
	l.queue = append(l.queue, task)
	l.mutex.Unlock()
	l.notEmpty.Signal()
}

func (l *goroutineLoop) PostAfter(delay time.Duration, task func()) {
	time.AfterFunc(delay, func() { l.Post(task) })
}

func (l *goroutineLoop) GetQueueLength() int { return int(l.queueLength.Load()) }

func (l *goroutineLoop) GetRandom() *rand.Rand { return l.random }

func (l *goroutineLoop) Stop() {
	l.mutex.Lock()
	l.stopped.Store(true)
	l.queue = nil
	l.mutex.Unlock()
	l.notEmpty.Signal()
}

func (l *goroutineLoop) runTasks() {
	var batch []func()
	for !l.stopped.Load() {
		l.mutex.Lock()
		for len(l.queue) == 0 && !l.stopped.Load() {
			l.notEmpty.Wait()
		}
		batch, l.queue = l.queue, batch[:0]
		l.mutex.Unlock()
		for index, task := range batch {
			if l.stopped.Load() {
				return
			}
			batch[index] = nil
			l.queueLength.Add(-1)
			task()
		}
	}
}
