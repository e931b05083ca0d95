package partition

// Package flow admits requests by their number and their wait. This file limits the work whose cost it cannot see.

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
)

// hasWindow allows one entry in flight while entries spend their budget: a request waits for all those before its own.
// A distant quorum gets two. A single one would take the requests of a whole round trip, and so spend its budget again.
func (l *leader) hasWindow(itemCount int) bool {
	inFlightCount, roundTrip := l.outcomes.CountProposals(), l.view.GetQuorumRoundTrip()
	queuedCount := l.requests.Flow.CountQueuedEntries(inFlightCount, roundTrip)
	return flow.HasWindow(queuedCount, itemCount) && (inFlightCount == 0 || inFlightCount == 1 && roundTrip > 0 || !l.machine.IsEntryBudgetSpent())
}

// weighInternalItems returns the weight of the queued internal items, or at least that of a full entry.
func (l *leader) weighInternalItems() int {
	weight := len(l.internalItems)
	for _, item := range l.internalItems[:min(weight, flow.MaxEntryItems)] {
		weight += max(wire.CountBatchResults(item.GetEffectResults())-1, 0)
	}
	return weight
}

// takeInternalItems moves the oldest internal items to entry, and returns their size. Channel batches have
// a limit of their own, since their attempts hold locks and must not wait behind a backlog of effect results.
func (l *leader) takeInternalItems(entry *corepb.Entry) (byteCount int) {
	var batchWeight, otherWeight int
	l.internalItems = slices.DeleteFunc(l.internalItems, func(item *corepb.Item) bool {
		weight := &otherWeight
		if item.GetChannelBatch() != nil {
			weight = &batchWeight
		}
		if *weight >= flow.MaxEntryItems || byteCount >= maxEntryBytes {
			return false
		}
		entry.Items = append(entry.Items, item)
		byteCount, *weight = byteCount+item.SizeVT(), *weight+max(wire.CountBatchResults(item.GetEffectResults()), 1)
		return true
	})
	return byteCount
}

// countEntryItems counts each message and each result of a batch as an item.
func countEntryItems(entry *corepb.Entry) (itemCount int) {
	for _, item := range entry.Items {
		itemCount += max(len(item.GetChannelBatch().GetMessages()), wire.CountBatchResults(item.GetEffectResults()), 1)
	}
	return itemCount
}
