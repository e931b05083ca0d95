package executor

// If all processes end together, no peer can repeat their counts of calls (absent_calls.go). Each node therefore also
// stores the counts that it knows in its restart marker. Without their markers the nodes have a cold start, whose hold outlasts every call.

import (
	"cmp"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/executor/budgetpb"
	"github.com/nivara-health/quorate/internal/protocol/restartmarker"
)

// maxSavedCountsPerGateway exceeds what the record holds, and bounds the work of shortening it.
const maxSavedCountsPerGateway = 32

// loadCalls precedes the first report and the first call.
func (d *Dispatcher) loadCalls() {
	saved := &budgetpb.SavedCalls{}
	if err := saved.UnmarshalVT(d.config.RestartMarker.LoadCalls()); err != nil {
		d.config.Logger.Warn("discarding the malformed stored counts of gateway calls", "error", err)
		return
	}
	now, age := d.config.Loop.GetElapsed(), uint64(max(d.config.Loop.GetUnixNanos()-saved.UnixNanos, 0))
	for _, usage := range saved.Usages {
		index := d.coordinator.findPool(usage.Gateway)
		for _, encoded := range usage.KnownCalls {
			if index < 0 || encoded.RemainingNanos <= age {
				continue
			}
			encoded.RemainingNanos -= age
			p, target := &d.coordinator.pools[index], d.limiters[index]
			switch node, calls := group.NodeID(encoded.Node), p.decodeCalls(encoded, now); node {
			case d.config.NodeID:
				target.predecessorCalls = calls
				p.keepEndedCalls(calls)
			case 0:
				p.keepEndedCalls(calls)
			default:
				calls.isSaved = true
				p.callsByNode[node] = calls
			}
			d.mayCoordinatorBeNew = true
		}
	}
}

// saveCalls runs at each tick. If the marker's record is too small, it omits the least counts of other processes first.
func (d *Dispatcher) saveCalls() {
	saved := &budgetpb.SavedCalls{UnixNanos: d.config.Loop.GetUnixNanos()}
	for index, target := range d.limiters {
		if calls := d.listCallsToSave(&d.coordinator.pools[index], target.getReportedCallCount()); len(calls) > 0 {
			saved.Usages = append(saved.Usages, &budgetpb.Usage{Gateway: target.gateway.Name, KnownCalls: calls})
		}
	}
	for saved.SizeVT() > restartmarker.MaxRecordBytes {
		longest := slices.MaxFunc(saved.Usages, func(a, b *budgetpb.Usage) int { return len(a.KnownCalls) - len(b.KnownCalls) })
		longest.KnownCalls = longest.KnownCalls[:min(len(longest.KnownCalls)-1, maxSavedCountsPerGateway)]
		saved.Usages = slices.DeleteFunc(saved.Usages, func(usage *budgetpb.Usage) bool { return len(usage.KnownCalls) == 0 })
	}
	d.config.RestartMarker.StoreCalls(wire.Marshal(saved))
}

// listCallsToSave returns this process's count, and then the others in descending order. It omits idle slots, which a running peer reports itself.
func (d *Dispatcher) listCallsToSave(p *pool, ownCount uint32) []*budgetpb.NodeCalls {
	listed := slices.DeleteFunc(d.coordinator.encodeCalls(p, d.config.Loop.GetElapsed()), func(calls *budgetpb.NodeCalls) bool {
		return calls.Incarnation == d.incarnation || calls.InFlightCount == 0
	})
	slices.SortStableFunc(listed, func(a, b *budgetpb.NodeCalls) int { return cmp.Compare(b.InFlightCount, a.InFlightCount) })
	if ownCount > 0 {
		listed = slices.Insert(listed, 0, &budgetpb.NodeCalls{Node: uint32(d.config.NodeID), InFlightCount: ownCount, Incarnation: d.incarnation})
	}
	for _, calls := range listed {
		calls.SlotCount, calls.RemainingNanos = 0, cmp.Or(calls.RemainingNanos, uint64(p.getCallExpiry(0)))
	}
	return listed
}

func (l *limiter) getReportedCallCount() uint32 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return uint32(max(l.inFlightCount, l.lastPeakInFlightCount))
}

// countPredecessorSlots returns the part of the fallback share, which no coordinator can withhold, that the node's last process may still use.
func (l *limiter) countPredecessorSlots(now time.Duration) int {
	if now >= l.predecessorCalls.expiry {
		return 0
	}
	return min(int(l.predecessorCalls.inFlightCount), int(l.fallback.concurrency))
}
