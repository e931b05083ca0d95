package executor

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
)

const (
	// In a cluster of more than maxEagerNodeCount nodes, one without intents
	// reports only every idleReportInterval, which still counts it toward the majority.
	maxEagerNodeCount  = 32
	idleReportInterval = leaseDuration / 2
)

// SetNodes sets the nodes that may coordinate, in order of preference, and the replica count of every node.
func (d *Dispatcher) SetNodes(coordinators []group.NodeID, replicaCounts map[group.NodeID]int) {
	d.config.Loop.Post(func() {
		if !slices.Equal(coordinators, d.coordinators) {
			d.coordinators, d.coordinatorIndex, d.awaitingGrant = coordinators, 0, false
		}
		d.coordinator.setNodes(d.config.Cluster.Gateways, replicaCounts)
		for _, target := range d.limiters {
			target.mutex.Lock()
			target.nodeCount, target.fallback = len(replicaCounts), getFallbackShare(target.gateway, len(replicaCounts))
			target.mutex.Unlock()
		}
	})
}

func (d *Dispatcher) isReportDue() bool {
	return len(d.coordinator.replicaCounts) <= maxEagerNodeCount || d.config.Loop.GetElapsed()-d.reportTime >= idleReportInterval-reportPeriod/2 ||
		d.hasWork()
}

func (d *Dispatcher) hasWork() bool { return slices.ContainsFunc(d.limiters, (*limiter).hasWork) }

func (l *limiter) hasWork() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.backlog > 0 || l.inFlightCount > 0 || l.demand.rate > 0
}
