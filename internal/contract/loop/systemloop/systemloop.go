// Package systemloop runs loops as goroutines on the system clock.
package systemloop

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
)

// Runtime implements loop.Runtime.
type Runtime struct {
	start time.Time
	// wallOffsetNanos is added to the wall clock; fault tests set it.
	wallOffsetNanos atomic.Int64

	shared *pool
	timers timerQueue

	ctx    context.Context
	cancel context.CancelFunc
	// stopMutex orders additions to running before Stop waits for it.
	stopMutex sync.Mutex
	running   sync.WaitGroup
}

// New returns a Runtime without loops.
func New() *Runtime {
	ctx, cancel := context.WithCancel(context.Background())
	r := &Runtime{start: time.Now(), ctx: ctx, cancel: cancel}
	r.shared = &pool{runtime: r, name: "shared"}
	r.timers.clock, r.timers.afterExpiry = r, r.shared.checkDelay
	r.timers.setAlarm = newTimerAlarm(r.timers.postDueTasks)
	return r
}

// NewAligned is New for a node. GetElapsed counts from the wall clock's last multiple of period, and timers are precise. The
// nodes of a cluster then run their periodic tasks together, and each wakes once for the messages of all. Only speed depends on that.
func NewAligned(period time.Duration) *Runtime {
	r := New()
	r.start = r.start.Add(-time.Duration(r.start.UnixNano()) % period)
	r.usePreciseAlarm()
	return r
}

// GetUnixNanos implements loop.Clock.
func (r *Runtime) GetUnixNanos() int64 { return time.Now().UnixNano() + r.wallOffsetNanos.Load() }

// GetElapsed implements loop.Clock.
func (r *Runtime) GetElapsed() time.Duration { return time.Since(r.start) }

// SetWallOffset steps this runtime's wall clock to offset from the system's.
func (r *Runtime) SetWallOffset(offset time.Duration) { r.wallOffsetNanos.Store(int64(offset)) }

// Stop stops every loop and waits for their running tasks. Do not call it from a task.
func (r *Runtime) Stop() {
	r.stopMutex.Lock()
	r.cancel()
	r.stopMutex.Unlock()
	r.running.Wait()
	r.shared.waitForCallers()
}

// startGoroutine does nothing after Stop.
func (r *Runtime) startGoroutine(run func()) {
	r.stopMutex.Lock()
	defer r.stopMutex.Unlock()
	if r.ctx.Err() == nil {
		r.running.Go(run)
	}
}

// NewLoop implements loop.Runtime.
func (r *Runtime) NewLoop(name string) loop.Loop {
	p := &pool{runtime: r, name: name}
	return p.newLoop(&p.longLoops, false)
}

// NewPooledLoop implements loop.Runtime.
func (r *Runtime) NewPooledLoop(string) loop.Loop {
	return r.shared.newLoop(&r.shared.longLoops, false)
}

// NewSharedLoop implements loop.Runtime.
func (r *Runtime) NewSharedLoop(string) loop.Loop {
	return r.shared.newLoop(&r.shared.shortLoops, true)
}

// NewFlushLoop implements loop.Runtime.
func (r *Runtime) NewFlushLoop(string) loop.Loop { return r.shared.newLoop(&r.shared.longLoops, true) }

// RunInline implements loop.Runtime.
func (r *Runtime) RunInline(post func()) { r.shared.runInline(post) }
