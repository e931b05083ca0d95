package node

// A process that gets only a fraction of the wall time, under a CPU quota or on an
// overcommitted host, still sends heartbeats often enough to remain leader. It detects
// that by its own late timers, and hands over to peers that report none. See journal/stranded.md.

import (
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
)

// startStallProbes calls onStalling each time that the process begins to count as stalling.
func (g *gossiper) startStallProbes() {
	g.stalls = health.NewProcessDetector(g.loop.GetElapsed())
	loop.PostEvery(g.loop, health.ProcessProbePeriod, func() {
		now := g.loop.GetElapsed()
		wasStalling := g.stalls.IsStalling(now)
		if g.stalls.ObserveEvent(now); !wasStalling && g.stalls.IsStalling(now) {
			g.onStalling()
		}
	})
}

// isStallingAlone reports whether this process stalls, and a majority of the group's replicas does not.
func (g *gossiper) isStallingAlone(entry *groupEntry) bool {
	if !g.stalls.IsStalling(g.loop.GetElapsed()) {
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
