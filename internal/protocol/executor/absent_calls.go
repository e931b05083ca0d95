package executor

// A node that stops reporting may fill all its slots until its lease ends, and those calls may last for the request timeout. The
// slots stay taken until then. Only if its process is known to have ended do no more than its reported calls count.
//
// Every node learns the counts from its grants, because the silent node may be the coordinator. That one may since have given away
// whatever it had not granted, and whatever a node has returned. Its successor counts both among its slots.
//
// A node's new process frees none of its predecessor's calls. If it is the coordinator, it learns the counts from the others' reports.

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
	incarnation              uint64
	// formerCoordinator has given these counts, or is 0 if the node itself has.
	formerCoordinator group.NodeID
	// isSaved is true if the counts are from the restart marker, which lacks slotCount. Those of a peer replace them.
	isSaved bool
}

func (p *pool) getCallExpiry(now time.Duration) time.Duration {
	return now + leaseDuration + p.requestTimeout
}

func (p *pool) decodeCalls(encoded *budgetpb.NodeCalls, now time.Duration) reportedCalls {
	calls := reportedCalls{inFlightCount: encoded.InFlightCount, slotCount: encoded.SlotCount, expiry: p.getCallExpiry(now), incarnation: encoded.Incarnation}
	if encoded.RemainingNanos > 0 {
		calls.expiry = min(calls.expiry, now+time.Duration(encoded.RemainingNanos))
	}
	return calls
}

// encodeCalls returns the counts of all processes that may have calls.
func (c *coordinator) encodeCalls(p *pool, now time.Duration) (encoded []*budgetpb.NodeCalls) {
	appendCalls := func(node group.NodeID, calls reportedCalls) {
		isReporting := c.hasMajority && c.membersByID[node] != nil
		if isReporting && node == c.nodeID {
			calls.slotCount += uint32(max(p.getCapacity().concurrency-p.held.concurrency, 0))
		} else if calls.inFlightCount+calls.slotCount == 0 || now >= calls.expiry {
			return
		}
		entry := &budgetpb.NodeCalls{Node: uint32(node), InFlightCount: calls.inFlightCount, SlotCount: calls.slotCount, Incarnation: calls.incarnation}
		if !isReporting {
			entry.RemainingNanos = uint64(calls.expiry - now)
		}
		encoded = append(encoded, entry)
	}
	for _, node := range slices.Sorted(maps.Keys(p.callsByNode)) {
		appendCalls(node, p.callsByNode[node])
	}
	for _, incarnation := range slices.Sorted(maps.Keys(p.endedCalls)) {
		appendCalls(0, p.endedCalls[incarnation])
	}
	return encoded
}

// keepEndedCalls takes the calls of a process that has ended, and reports whether they exceed the known ones.
func (p *pool) keepEndedCalls(calls reportedCalls) bool {
	if calls.incarnation == 0 || calls.inFlightCount <= p.endedCalls[calls.incarnation].inFlightCount {
		return false
	}
	p.endedCalls[calls.incarnation] = reportedCalls{inFlightCount: calls.inFlightCount, expiry: calls.expiry, incarnation: calls.incarnation}
	return true
}

// learnEarlierCalls precedes the grant for usage. It adds the calls of the sender's previous process, and those from before this process.
func (c *coordinator) learnEarlierCalls(p *pool, sender *member, usage *budgetpb.Usage) {
	now, previous := sender.reportTime, p.callsByNode[sender.id]
	isChanged := previous.incarnation != sender.incarnation && p.keepEndedCalls(previous)
	delete(p.endedCalls, sender.incarnation)
	for _, encoded := range usage.KnownCalls {
		node, calls := group.NodeID(encoded.Node), p.decodeCalls(encoded, now)
		// Without this bound, counts that pass back and forth would gain each message's delay and never expire.
		calls.expiry = min(calls.expiry, p.getCallExpiry(c.startTime))
		switch own, isKnown := p.callsByNode[node]; {
		case now >= calls.expiry || calls.incarnation == sender.incarnation || calls.incarnation == own.incarnation && !own.isSaved:
		case node != 0 && (!isKnown || calls.incarnation == own.incarnation):
			p.callsByNode[node], isChanged = calls, true
		default:
			isChanged = p.keepEndedCalls(calls) || isChanged
		}
	}
	if isChanged {
		c.summarizeCalls(p, now)
	}
}

// recordCalls follows the grant, if there is one, for usage.
func (p *pool) recordCalls(sender *member, usage *budgetpb.Usage, held share) {
	previous := p.callsByNode[sender.id]
	if former, isKnown := p.callsByNode[previous.formerCoordinator]; isKnown {
		keptCount := float64(max(usage.LastLeasedConcurrency, usage.Held.GetConcurrency())) - p.fallback.concurrency
		former.slotCount += previous.slotCount - min(previous.slotCount, uint32(max(keptCount, 0)))
		p.callsByNode[previous.formerCoordinator] = former
	}
	p.callsByNode[sender.id] = reportedCalls{
		inFlightCount: usage.InFlightCount, slotCount: uint32(held.concurrency), expiry: p.getCallExpiry(sender.reportTime), incarnation: sender.incarnation,
	}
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
		clear(p.endedCalls)
		for _, encoded := range grant.Calls {
			if calls := p.decodeCalls(encoded, c.loop.GetElapsed()); encoded.Node == 0 {
				p.keepEndedCalls(calls)
			} else {
				calls.formerCoordinator = group.NodeID(grant.Coordinator)
				p.callsByNode[group.NodeID(encoded.Node)] = calls
			}
		}
	}
}

// summarizeCalls sets the absentCallCount and the announcedCalls of p.
func (c *coordinator) summarizeCalls(p *pool, now time.Duration) {
	maps.DeleteFunc(p.callsByNode, func(_ group.NodeID, calls reportedCalls) bool { return now >= calls.expiry })
	maps.DeleteFunc(p.endedCalls, func(_ uint64, calls reportedCalls) bool { return now >= calls.expiry })
	p.announcedCalls, p.absentCallCount = nil, 0
	for _, calls := range p.endedCalls {
		p.absentCallCount += calls.inFlightCount
	}
	for node, calls := range p.callsByNode {
		if c.membersByID[node] == nil {
			p.absentCallCount += max(calls.inFlightCount, calls.slotCount)
		}
	}
	if c.hasMajority {
		p.announcedCalls = c.encodeCalls(p, now)
	}
}

// getCapacity returns the part of p that its members may hold.
func (p *pool) getCapacity() share {
	return share{p.size.rate, max(p.size.concurrency-float64(p.absentCallCount), 0)}
}
