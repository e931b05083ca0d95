package executor

// A node that stops reporting may fill all its slots until its lease ends, and those calls may last for the request timeout. The
// slots stay taken until then. Only if its process is known to have ended do no more than its reported calls count.
//
// Every node learns the counts from its grants, because the silent node may be the coordinator. That one may since have given away
// whatever it had not granted, and whatever a node has returned. Its successor counts both among its slots.

import (
	"maps"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/executor/budgetpb"
)

// reportedCalls have all ended at expiry, an elapsed time. slotCount excludes the fallback share.
type reportedCalls struct {
	inFlightCount, slotCount uint32
	expiry                   time.Duration
	// formerCoordinator has given these counts, or is 0 if the node itself has.
	formerCoordinator group.NodeID
}

func (p *pool) getCallExpiry(now time.Duration) time.Duration {
	return now + leaseDuration + p.requestTimeout
}

// recordCalls follows the grant, if there is one, for usage.
func (p *pool) recordCalls(node group.NodeID, usage *budgetpb.Usage, held share, now time.Duration) {
	previous := p.callsByNode[node]
	if former, isKnown := p.callsByNode[previous.formerCoordinator]; isKnown {
		keptCount := float64(max(usage.LastLeasedConcurrency, usage.Held.GetConcurrency())) - p.fallback.concurrency
		former.slotCount += previous.slotCount - min(previous.slotCount, uint32(max(keptCount, 0)))
		p.callsByNode[previous.formerCoordinator] = former
	}
	p.callsByNode[node] = reportedCalls{inFlightCount: usage.InFlightCount, slotCount: uint32(held.concurrency), expiry: p.getCallExpiry(now)}
}

// releaseIdleSlots follows the end of the process of node.
func (p *pool) releaseIdleSlots(node group.NodeID) {
	for id, calls := range p.callsByNode {
		if id == node {
			calls.slotCount = 0
		}
		if calls.formerCoordinator == node {
			calls.formerCoordinator = 0
		}
		p.callsByNode[id] = calls
	}
}

// adoptCalls takes the counts in the grant of another coordinator.
func (c *coordinator) adoptCalls(grant *budgetpb.Grant) {
	if index := c.findPool(grant.Gateway); index >= 0 {
		p := &c.pools[index]
		clear(p.callsByNode)
		for _, calls := range grant.Calls {
			p.callsByNode[group.NodeID(calls.Node)] = reportedCalls{
				calls.InFlightCount, calls.SlotCount, p.getCallExpiry(c.loop.GetElapsed()), group.NodeID(grant.Coordinator),
			}
		}
	}
}

// summarizeCalls sets the absentCallCount and the announcedCalls of p.
func (c *coordinator) summarizeCalls(p *pool, now time.Duration) {
	maps.DeleteFunc(p.callsByNode, func(_ group.NodeID, calls reportedCalls) bool { return now >= calls.expiry })
	p.announcedCalls, p.absentCallCount = nil, 0
	for node, calls := range p.callsByNode {
		if c.membersByID[node] == nil {
			p.absentCallCount += max(calls.inFlightCount, calls.slotCount)
		}
	}
	if !c.hasMajority {
		return
	}
	for _, node := range slices.Sorted(maps.Keys(p.callsByNode)) {
		calls := p.callsByNode[node]
		if node == c.nodeID {
			calls.slotCount += uint32(max(p.getCapacity().concurrency-p.held.concurrency, 0))
		}
		if node == c.nodeID || calls.inFlightCount+calls.slotCount > 0 {
			p.announcedCalls = append(p.announcedCalls, &budgetpb.NodeCalls{Node: uint32(node), InFlightCount: calls.inFlightCount, SlotCount: calls.slotCount})
		}
	}
}

// getCapacity returns the part of p that its members may hold.
func (p *pool) getCapacity() share {
	return share{p.size.rate, max(p.size.concurrency-float64(p.absentCallCount), 0)}
}
