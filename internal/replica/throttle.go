package replica

// Snapshots take only the CPU time that a loaded node has spare, but never less than a
// floor at which they finish. A group that commits nothing may be waiting for them, and is not throttled.
// To Raft, all of this is only a slow network. See journal/catch-up-throttle.md.

import (
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/replica/snapshot"
)

const (
	// The speed halves while less than minIdleShare of the CPU time is idle, and otherwise rises by 1.
	minIdleShare     = 0.35
	speedInterval    = 200 * time.Millisecond
	maxSpeed         = 32
	speedResetPeriod = 5 * time.Second
	// These are a node's bytes a second at speed 1. A node hashes for the uploads of several others.
	uploadBytesPerSecond = 16 << 20
	hashBytesPerSecond   = 48 << 20
	// maxThrottledEntries after a snapshot's position end its throttling,
	// well before the log that it needs is released.
	maxThrottledEntries = snapshot.MaxRetainedEntries / 4
)

// Throttle is shared by the replicas of a node, and is safe for concurrent use.
type Throttle struct {
	// IsLoaded reports whether the node serves enough commands to protect them.
	IsLoaded func() bool
	// ReadIdleShare returns the idle share of the node's CPU time since its last call. Calls do not overlap.
	ReadIdleShare func() float64

	uploads, hashes chunkSchedule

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

// getGroupSpeed is getSpeed for the group of m, which may be nil.
func (t *Throttle) getGroupSpeed(m *member, now time.Duration) int {
	if m == nil || m.commitIndex == m.commitIndexBeforeLastTick {
		return 0
	}
	return t.getSpeed(now)
}

// chunkSchedule spaces the chunks of the states that a node reads for one purpose.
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

// ScheduleChunk calls start when the next chunk of the state at logIndex is due. Both run on the raft loop.
func (h snapshotHost) ScheduleChunk(logIndex uint64, isUpload bool, start func()) {
	r := h.replica
	speed := r.config.Throttle.getGroupSpeed(r.member, r.config.RaftLoop.GetElapsed())
	if speed == 0 || r.applied.Index > logIndex+maxThrottledEntries {
		start()
		return
	}
	schedule, rate := &r.config.Throttle.hashes, hashBytesPerSecond
	if isUpload {
		schedule, rate = &r.config.Throttle.uploads, uploadBytesPerSecond
	}
	spacing := time.Second * time.Duration(r.snapshotConfig.ChunkBytes) / time.Duration(rate*speed)
	r.config.RaftLoop.PostAfter(schedule.reserveDelay(r.config.RaftLoop.GetElapsed(), spacing), start)
}
