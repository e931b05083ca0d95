package node

// A process that gets only a fraction of the wall time, under a CPU quota or on an
// overcommitted host, still sends heartbeats often enough to remain leader. It detects
// that by its own late timers, and hands over to peers that report none. See journal/stranded.md.

import (
	"time"

	"github.com/nivara-health/quorate/internal/loop"
)

const (
	// stallProbeInterval is the period of the timer. A shorter delay than that is no stall.
	stallProbeInterval = 25 * time.Millisecond
	// One stall counts for at most maxCountedStall, so that only repeated ones reach maxExcessStallTime.
	maxCountedStall    = 100 * time.Millisecond
	maxExcessStallTime = 120 * time.Millisecond
	// Stalls may take 1/stallShareDivisor of the time without adding to excessStallTime.
	stallShareDivisor = 3
	// stallingPeriod is how long a process counts as stalling after its excessStallTime was above maxExcessStallTime.
	stallingPeriod = 5 * time.Second
	// stallFreePeriod is how long a process must have had no stall to take over from a stalling one.
	stallFreePeriod = 500 * time.Millisecond
)

// stallMeter belongs to the gossiper's loop. Its times are monotonic.
type stallMeter struct {
	lastProbeTime   time.Duration
	excessStallTime time.Duration
	stallingUntil   time.Duration
	lastStallTime   time.Duration
}

// startProbes calls onStalling each time that the process begins to count as stalling.
func (m *stallMeter) startProbes(probedLoop loop.Loop, onStalling func()) {
	m.lastProbeTime = probedLoop.GetElapsed()
	loop.PostEvery(probedLoop, stallProbeInterval, func() {
		now := probedLoop.GetElapsed()
		wasStalling := m.isStalling(now)
		if m.recordProbe(now); !wasStalling && m.isStalling(now) {
			onStalling()
		}
	})
}

func (m *stallMeter) recordProbe(now time.Duration) {
	interval := min(now-m.lastProbeTime, stallProbeInterval+maxCountedStall)
	m.lastProbeTime = now
	if stall := interval - stallProbeInterval; stall > stallProbeInterval {
		m.excessStallTime, m.lastStallTime = m.excessStallTime+stall, now
	}
	if m.excessStallTime = max(m.excessStallTime-interval/stallShareDivisor, 0); m.excessStallTime > maxExcessStallTime {
		m.excessStallTime, m.stallingUntil = maxExcessStallTime, now+stallingPeriod
	}
}

func (m *stallMeter) isStalling(now time.Duration) bool { return now < m.stallingUntil }

// isStallFree begins after isStalling has ended, so that stalls which all nodes shared move no leader when they end.
func (m *stallMeter) isStallFree(now time.Duration) bool {
	return now >= max(m.lastStallTime, m.stallingUntil)+stallFreePeriod
}

// isStallingAlone reports whether this process stalls, and a majority of the group's replicas does not.
func (g *gossiper) isStallingAlone(entry *groupEntry) bool {
	if !g.stalls.isStalling(g.loop.GetElapsed()) {
		return false
	}
	replicas, stallFreeCount := entry.getReplicas(), 0
	for _, id := range replicas {
		if g.getHeartbeat(id).GetStallFree() {
			stallFreeCount++
		}
	}
	return 2*stallFreeCount > len(replicas)
}
