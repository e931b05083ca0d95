package replica

// Snapshots take only the CPU time that a loaded node has spare, but never less than a
// floor at which they finish. A group that commits nothing may be waiting for them, and is not throttled.
// To Raft, all of this is only a slow network. See journal/catch-up-throttle.md.

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
)

const (
	// The speed halves while less than minIdleShare of the CPU time is idle, and otherwise rises by 1.
	minIdleShare     = 0.35
	speedInterval    = 200 * time.Millisecond
	maxSpeed         = 32
	speedResetPeriod = 5 * time.Second
	// floorBytesPerSecond is the rate at speed 1 of all the states that a node reads, to send or to hash them.
	floorBytesPerSecond = 64 << 20
	// A snapshot's least speed rises with the log that it retains, by
	// maxAddedSpeed at the bound, so that it finishes before that log is released.
	maxAddedSpeed = 4
)

// Throttle is shared by the replicas of a node, and is safe for concurrent use.
type Throttle struct {
	// IsLoaded reports whether the node serves enough commands to protect them.
	IsLoaded func() bool
	// ReadIdleShare returns the idle share of the node's CPU time since its last call. Calls do not overlap.
	ReadIdleShare func() float64

	schedule chunkSchedule

	mutex      sync.Mutex
	speed      int
	sampleTime time.Duration
}

func (t *Throttle) isEnabled() bool { return t != nil && t.IsLoaded() }

// getSpeed returns a multiple of the floor, or 0 for no limit. Each period of use begins at the floor.
func (t *Throttle) getSpeed(now time.Duration) int {
	if !t.isEnabled() {
		return 0
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	elapsed := now - t.sampleTime
	if elapsed < speedInterval && t.speed != 0 {
		return t.speed
	}
	t.sampleTime = now
	if isBusy := t.ReadIdleShare() < minIdleShare; elapsed > speedResetPeriod {
		t.speed = 1
	} else if isBusy {
		t.speed = max(t.speed/2, 1)
	} else {
		t.speed = min(t.speed+1, maxSpeed)
	}
	return t.speed
}

// commitMonitor tells other loops whether the group has committed an entry within a lease.
type commitMonitor struct {
	isCommitting atomic.Bool
	// index has been the commit index for idleTicks. Both belong to the raft loop.
	index     uint64
	idleTicks int
}

func (c *commitMonitor) observeTick(commitIndex uint64) {
	if c.idleTicks++; commitIndex != c.index {
		c.index, c.idleTicks = commitIndex, 0
	}
	c.isCommitting.Store(c.idleTicks < health.LeaseTicks)
}

// chunkSchedule spaces the chunks of the states that a node reads.
type chunkSchedule struct {
	mutex    sync.Mutex
	nextTime time.Duration
}

func (s *chunkSchedule) reserveDelay(now, spacing time.Duration) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	startTime := max(s.nextTime, now)
	s.nextTime = startTime + spacing
	return startTime - now
}

// ScheduleChunk does not involve the raft loop, whose queue on a busy node would hold the rate below the floor.
func (h snapshotHost) ScheduleChunk(readLoop loop.Loop, logIndex uint64, read func()) {
	r, now := h.replica, readLoop.GetElapsed()
	speed := r.config.Throttle.getSpeed(now)
	if speed == 0 || !r.commits.isCommitting.Load() {
		readLoop.Post(read)
		return
	}
	speed = max(speed, 1+int(maxAddedSpeed*r.config.Log.GetRetainedBytes(logIndex)/r.snapshotConfig.MaxRetainedBytes))
	spacing := time.Second * time.Duration(r.snapshotConfig.ChunkBytes) / floorBytesPerSecond / time.Duration(speed)
	readLoop.PostAfter(r.config.Throttle.schedule.reserveDelay(now, spacing), read)
}
