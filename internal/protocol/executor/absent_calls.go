package executor

// A node that stops reporting loses its lease, but its calls may last for the request timeout. Their slots stay taken
// until then. Every node learns the counts from its grants, because the silent node may be the coordinator.

import (
	"maps"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/executor/budgetpb"
)

// reportedCalls have all ended at expiry, an elapsed time.
type reportedCalls struct {
	inFlightCount uint32
	expiry        time.Duration
}

func (p *pool) recordCalls(node group.NodeID, inFlightCount uint32, now time.Duration) {
	p.callsByNode[node] = reportedCalls{inFlightCount, now + leaseDuration + p.requestTimeout}
}

// adoptCalls takes the counts in the grant of another coordinator.
func (c *coordinator) adoptCalls(grant *budgetpb.Grant) {
	if index := c.findPool(grant.Gateway); index >= 0 {
		clear(c.pools[index].callsByNode)
		for _, calls := range grant.Calls {
			c.pools[index].recordCalls(group.NodeID(calls.Node), calls.InFlightCount, c.loop.GetElapsed())
		}
	}
}

// summarizeCalls sets the memberCalls and the absentCallCount of p.
func (c *coordinator) summarizeCalls(p *pool, now time.Duration) {
	maps.DeleteFunc(p.callsByNode, func(_ group.NodeID, calls reportedCalls) bool { return now >= calls.expiry })
	p.memberCalls, p.absentCallCount = nil, 0
	for node, calls := range p.callsByNode {
		if c.membersByID[node] == nil {
			p.absentCallCount += calls.inFlightCount
		}
	}
	for _, current := range c.members {
		if count := p.callsByNode[current.id].inFlightCount; count > 0 {
			p.memberCalls = append(p.memberCalls, &budgetpb.NodeCalls{Node: uint32(current.id), InFlightCount: count})
		}
	}
}

// getCapacity returns the part of p that its members may hold.
func (p *pool) getCapacity() share {
	return share{p.size.rate, max(p.size.concurrency-float64(p.absentCallCount), 0)}
}
