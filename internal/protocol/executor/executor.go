package executor

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/library/config"
)

const (
	// tickPeriod is the resolution of retry timers and of stall detection.
	tickPeriod = 100 * time.Millisecond
	// stallThreshold is the gap between two runs, on either clock, after which
	// another node may have led the partition in the meantime.
	stallThreshold = time.Second
	// stallRecoveryPeriod is how long after a stall every send needs a look-up. A
	// deposed leader learns of its successor, or loses its quorum, within it.
	stallRecoveryPeriod = 3 * time.Second
	// clockTrustPeriod is how far, on either clock, a reading may lie from one that was found trusted.
	clockTrustPeriod = time.Millisecond
)

// Executor delivers the intents of one partition during one term of leadership.
// Call its methods on the partition's apply loop.
type Executor struct {
	dispatcher  *Dispatcher
	loop        loop.Loop
	outbox      Outbox
	scheduleRun func()
	stopped     bool
	// windows has a nil value for a gateway that is not configured.
	windows map[string]*window
	// orderedWindows holds the non-nil values of windows.
	orderedWindows []*window

	queue resultQueue
	// isFlushScheduled is true while runFlush is due within resultInterval.
	isFlushScheduled atomic.Bool

	// now is read at the start of each run and before each call.
	now instant
	// stallTime is the elapsed time at which the latest stall ended.
	stallTime time.Duration

	lease sendLease

	// trustedTime is the latest reading after which the clock was found trusted.
	trustedTime instant

	completions      completionQueue
	spareCompletions []completion
}

// instant is a reading of both clocks. The wall clock may step, and the
// monotonic clock may stop while the machine is suspended, so deadlines use both.
type instant struct {
	unixNanos int64
	elapsed   time.Duration
}

func (i instant) addDuration(duration time.Duration) instant {
	return instant{i.unixNanos + int64(duration), i.elapsed + duration}
}

// getTimeUntil returns the shorter of the two clocks' distances to deadline.
func (i instant) getTimeUntil(deadline instant) time.Duration {
	return min(time.Duration(deadline.unixNanos-i.unixNanos), deadline.elapsed-i.elapsed)
}

// getGapSince returns the longer of the two clocks' distances from previous.
func (i instant) getGapSince(previous instant) time.Duration {
	return max(i.elapsed-previous.elapsed, time.Duration(i.unixNanos-previous.unixNanos).Abs())
}

// NewExecutor starts delivering the intents of outbox. Call it on applyLoop,
// once this node leads and has applied every entry of earlier terms.
func (d *Dispatcher) NewExecutor(applyLoop loop.Loop, outbox Outbox) *Executor {
	if d.config.WrapOutbox != nil {
		outbox = d.config.WrapOutbox(outbox)
	}
	e := &Executor{
		dispatcher: d, loop: applyLoop, outbox: outbox, windows: map[string]*window{},
		now: instant{applyLoop.GetUnixNanos(), applyLoop.GetElapsed()}, stallTime: -stallRecoveryPeriod,
	}
	e.scheduleRun = loop.NewTrigger(applyLoop, e.runWindows)
	for _, state := range outbox.ListOutboxes() {
		if w := e.getWindow(state.Gateway); w != nil {
			w.scopes.inheritIntents(state, min(state.LastSequence, w.getSendLimit(state)))
			w.initialResolvedCount, w.inheritedDeadline = getResolvedCount(state), w.computeInheritedDeadline(state)
		}
	}
	applyLoop.Post(e.runTick)
	return e
}

// Notify reports that the outbox or the confirmed tree size may have changed.
func (e *Executor) Notify() {
	now := e.loop.GetElapsed()
	isUrgent := func(w *window) bool {
		if w.awaitsPacer {
			return now/pacingStep != e.now.elapsed/pacingStep
		}
		// New intents of a gateway with bulk calls would wait anyway, so they are loaded together, by the flush at the latest.
		return w.limiter.bulkSender == nil || len(w.unsent) > 0 || !e.isFlushScheduled.Load() || now-e.now.elapsed >= bulkInterval
	}
	if len(e.orderedWindows) == 0 || slices.ContainsFunc(e.orderedWindows, isUrgent) {
		e.scheduleRun()
	}
}

// Stop ends delivery. Calls in flight finish, and their replies are discarded.
func (e *Executor) Stop() {
	if e.stopped {
		return
	}
	e.stopped = true
	for _, w := range e.orderedWindows {
		w.releaseMemory()
		w.limiter.acquirePermits(&w.consumer, 0, 0, 0)
		if w.poller != nil {
			w.poller.startLookups(false)
		}
	}
}

func (e *Executor) getWindow(gateway string) *window {
	w, found := e.windows[gateway]
	if found {
		return w
	}
	if target := e.dispatcher.getLimiter(gateway); target != nil {
		w = newWindow(e, target)
		e.orderedWindows = append(e.orderedWindows, w)
	} else if gateway != config.PlaceholderGateway { // That outbox has only a hold.
		e.dispatcher.config.Logger.Error("intents stay pending because their gateway is not configured", "gateway", gateway)
	}
	e.windows[gateway] = w
	return w
}

func (e *Executor) runTick() {
	if e.stopped {
		return
	}
	e.runWindows()
	e.loop.PostAfter(tickPeriod-e.loop.GetElapsed()%tickPeriod, e.runTick)
}

func (e *Executor) runWindows() {
	if e.stopped {
		return
	}
	e.readClocks()
	completions := e.completions.takeCompletions(e.spareCompletions)
	for index := range completions {
		completed := &completions[index]
		completed.window.handleVerdict(completed.delivery, &completed.verdict)
	}
	e.spareCompletions = slices.Delete(completions, 0, len(completions))
	if e.outbox.IsHeld() {
		return
	}
	for _, state := range e.outbox.ListOutboxes() {
		if w := e.getWindow(state.Gateway); w != nil {
			if w.startCalls(state); state.Payments != nil {
				w.pollPayments(state)
			}
		}
	}
}

func (e *Executor) readClocks() {
	previous := e.now
	e.now = instant{e.loop.GetUnixNanos(), e.loop.GetElapsed()}
	if e.now.getGapSince(previous) > stallThreshold {
		stepStallDetected.Record()
		e.stallTime = e.now.elapsed
	}
}

// isClockTrusted reports whether e.now may be used. It asks after the reading, so
// that no step of the clock comes between the two. Asking takes system calls.
func (e *Executor) isClockTrusted() bool {
	if e.now.getGapSince(e.trustedTime) < clockTrustPeriod {
		return true
	}
	isTrusted := e.dispatcher.config.IsClockTrusted()
	if isTrusted {
		e.trustedTime = e.now
	}
	return isTrusted
}
