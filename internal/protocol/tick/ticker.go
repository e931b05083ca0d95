// Package tick lets the groups of a node replicate together. At a tick all its leaders propose, so
// one frame for each peer and one sync serve them all. Ticks fall on multiples of the interval, which the
// nodes of a cluster share as far as their clocks agree, so a follower syncs once for all its leaders too.
//
// Only speed depends on this package: to Raft, all of it is a slow network or a slow disk. See journal/node-tick.md.
package tick

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/network"
	"github.com/nivara-health/quorate/internal/library/probe"
)

const (
	// MaxInterval is that of a node without spare processors. The others are its halves down to
	// minInterval, so the ticks of a busier node are also ticks of its peers, and so are the heartbeats.
	MaxInterval = 10 * time.Millisecond
	minInterval = MaxInterval / 8
	// tickCost is the CPU time of a tick's frames, sync and wake-ups, and entryCost what each entry that the node applies adds.
	tickCost  = 350 * time.Microsecond
	entryCost = 20 * time.Microsecond
	// saturatedCoreShare is the share of one core that those fixed costs may take if no processor is idle.
	saturatedCoreShare = 1.0 / 16
	// A sync waits for the appends of other nodes during the first 1/gatherDivisor of an interval.
	gatherDivisor = 4
	// A leader whose quorum is distant has from ticksPerRoundTrip to twice as many ticks in a round trip, or
	// fewer if it is busy. More would save little of a command's time, and each is an entry in flight.
	ticksPerRoundTrip = 8
	// Such leaders are gathered in one region, whose nodes alone tick. Each may spend distantBusyDivisor times as much on that.
	distantBusyDivisor = 2
	// minLoadedItemRate is the number of items a second from which a node counts as loaded.
	minLoadedItemRate = 2000
)

var stepWaitForTick = probe.NewStep("tick.wait_for_tick")

type waiter struct {
	loop loop.Loop
	task func()
}

// Ticker is shared by the groups of a node, and is safe for concurrent use. Its interval is 0 until SetLoad.
type Ticker struct {
	loop    loop.Loop
	network network.Network
	// runTickTask is bound once.
	runTickTask func()

	// The interval is the greater of the two that the load and the round trip require.
	intervalNanos, distantIntervalNanos atomic.Int64
	// itemCount counts since the start, and entryCount since the last SetLoad.
	itemCount, entryCount atomic.Uint64
	isLoaded              atomic.Bool

	mutex   sync.Mutex
	waiters []waiter
	// slotEndTime is the end of the interval in which the last waiters ran.
	slotEndTime  time.Duration
	isTimerArmed bool
	tickCount    uint64
	outboxes     []outbox
	// sampledItemCount is itemCount at the last SetLoad.
	sampledItemCount uint64
}

// New returns a Ticker whose timer runs on tickLoop, and which sends through peers. Their Send must not call the Ticker.
func New(tickLoop loop.Loop, peers network.Network) *Ticker {
	t := &Ticker{loop: tickLoop, network: peers}
	t.runTickTask = t.runTick
	return t
}

// Load describes a node during Period.
type Load struct {
	Period time.Duration
	// BusyShare is the share of the node's processors that any process has used, and ProcessCores the cores that this one has.
	BusyShare, ProcessCores float64
}

// computeInterval is the one rule that trades latency for CPU time. Fixed costs are worth saving as far as processors are
// scarce, so their share of a core is bounded by saturatedCoreShare over the busy share. Time that is freed
// therefore goes only partly into more ticks. A process can save no more than it uses, which bounds the busy share.
func computeInterval(load Load, entriesPerTick float64) time.Duration {
	fixedNanos := float64(tickCost) + entriesPerTick*float64(entryCost)
	exact := time.Duration(fixedNanos * min(load.BusyShare, load.ProcessCores) / saturatedCoreShare)
	// Such a node has less than one entry for each tick, whose timers would only add wake-ups.
	if exact <= minInterval {
		return 0
	}
	interval := minInterval
	for interval < min(exact, MaxInterval) {
		interval *= 2
	}
	return interval
}

// SetLoad takes the load since its last call.
func (t *Ticker) SetLoad(load Load) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entriesPerTick := float64(t.entryCount.Swap(0)) * float64(t.GetInterval()) / float64(max(load.Period, 1))
	if t.distantIntervalNanos.Load() > 0 {
		load.BusyShare /= distantBusyDivisor
	}
	t.intervalNanos.Store(int64(computeInterval(load, entriesPerTick)))
	itemCount := t.itemCount.Load()
	t.isLoaded.Store(float64(itemCount-t.sampledItemCount) >= minLoadedItemRate*load.Period.Seconds())
	t.sampledItemCount = itemCount
}

// GetInterval returns the time between two ticks; 0 if nothing waits for one.
func (t *Ticker) GetInterval() time.Duration {
	return time.Duration(max(t.intervalNanos.Load(), t.distantIntervalNanos.Load()))
}

// SetRoundTrip takes the longest time in which a leader of the node reaches its quorum.
func (t *Ticker) SetRoundTrip(roundTrip time.Duration) {
	interval := MaxInterval
	for interval > roundTrip/ticksPerRoundTrip {
		if interval /= 2; interval < minInterval {
			interval = 0
		}
	}
	t.distantIntervalNanos.Store(int64(interval))
}

// RecordEntry counts an entry that any replica has applied, and returns the count of all their items.
func (t *Ticker) RecordEntry(itemCount int) uint64 {
	t.entryCount.Add(1)
	return t.itemCount.Add(uint64(itemCount))
}

// IsLoaded reports whether the node applies so many items that it is awake at every tick.
func (t *Ticker) IsLoaded() bool { return t.isLoaded.Load() }

// GetNextTickTime returns the first tick after instant, or instant if the interval is 0.
func (t *Ticker) GetNextTickTime(instant time.Duration) time.Duration {
	interval := t.GetInterval()
	if interval == 0 {
		return instant
	}
	return instant - instant%interval + interval
}

// PostAtTick posts task to taskLoop at the next tick. The first task of an interval without a tick waits for none.
func (t *Ticker) PostAtTick(taskLoop loop.Loop, task func()) {
	now := t.loop.GetElapsed()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.waiters) == 0 && now >= t.slotEndTime {
		t.slotEndTime = t.GetNextTickTime(now)
		taskLoop.Post(task)
		return
	}
	stepWaitForTick.Record()
	t.waiters = append(t.waiters, waiter{taskLoop, task})
	t.armTimer(now)
}

// armTimer requires mutex.
func (t *Ticker) armTimer(now time.Duration) {
	if !t.isTimerArmed {
		t.isTimerArmed = true
		t.loop.PostAfter(t.GetNextTickTime(now)-now, t.runTickTask)
	}
}

func (t *Ticker) runTick() {
	now := t.loop.GetElapsed()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isTimerArmed, t.tickCount = false, t.tickCount+1
	if len(t.waiters) > 0 {
		t.slotEndTime = t.GetNextTickTime(now)
	}
	for _, waiting := range t.waiters {
		waiting.loop.Post(waiting.task)
	}
	clear(t.waiters)
	t.waiters = t.waiters[:0]
	if t.flushOverdueOutboxes() {
		t.armTimer(now)
	}
}

// GetSyncDelay returns how long a log write at now may wait for others. One that is not awaited joins the next tick's sync.
func (t *Ticker) GetSyncDelay(now time.Duration, isAwaited bool) time.Duration {
	interval := t.GetInterval()
	if interval == 0 {
		return 0
	}
	delay := interval/gatherDivisor - now%interval
	if delay < 0 && !isAwaited {
		delay += interval
	}
	return max(delay, 0)
}
