package gossip

// A process that gets only a fraction of the wall time, under a CPU quota or on an
// overcommitted host, still sends heartbeats often enough to remain leader. It detects
// that by its own late timers, and hands over to peers that report none. See journal/stranded.md.

import (
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/protocol/node/directory"
	"github.com/nivara-health/quorate/internal/protocol/replica/health"
)

// startStallProbes calls OnStalling each time that the process begins to count as stalling.
func (g *Gossiper) startStallProbes() {
	g.stalls = health.NewProcessDetector(g.Loop.GetElapsed())
	loop.PostEvery(g.Loop, health.ProcessProbePeriod, func() {
		now := g.Loop.GetElapsed()
		wasStalling := g.stalls.IsStalling(now)
		if g.stalls.ObserveEvent(now); !wasStalling && g.stalls.IsStalling(now) {
			g.OnStalling()
		}
	})
}

// ObserveLoad takes the shares of each result of node.Config.ReadCPUUsage.
func (g *Gossiper) ObserveLoad(busyShare, processShare float64) {
	g.stalls.ObserveLoad(g.Loop.GetElapsed(), busyShare, processShare)
}

// IsStallingAlone reports whether this process stalls, and a majority of the group's replicas neither stalls nor is saturated.
func (g *Gossiper) IsStallingAlone(entry *directory.Entry) bool {
	if !g.stalls.IsStalling(g.Loop.GetElapsed()) {
		return false
	}
	replicas, stallFreeCount := entry.GetReplicas(), 0
	for _, id := range replicas {
		if g.GetHeartbeat(id).GetStallFree() {
			stallFreeCount++
		}
	}
	return 2*stallFreeCount > len(replicas)
}
