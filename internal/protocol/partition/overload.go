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
//
// Each request and message of the entry can emit an intent, so each adds room for one result. With a fixed limit, the
// results of a saturated partition would fall behind: a batch has any number of messages.
func (l *leader) takeInternalItems(entry *corepb.Entry, queuedRequestCount int) (byteCount int) {
	otherLimit := flow.MaxEntryItems + min(queuedRequestCount, flow.MaxEntryItems) + countFirstMessages(l.internalItems)
	var batchWeight, otherWeight int
	l.internalItems = slices.DeleteFunc(l.internalItems, func(item *corepb.Item) bool {
		weight, limit := &otherWeight, otherLimit
		if item.GetChannelBatch() != nil {
			weight, limit = &batchWeight, flow.MaxEntryItems
		}
		if *weight >= limit || byteCount >= maxEntryBytes {
			return false
		}
		entry.Items = append(entry.Items, item)
		byteCount, *weight = byteCount+item.SizeVT(), *weight+max(wire.CountBatchResults(item.GetEffectResults()), 1)
		return true
	})
	return byteCount
}

// countFirstMessages counts the messages of the channel batches that one entry takes from items.
func countFirstMessages(items []*corepb.Item) (messageCount int) {
	batchCount := 0
	for _, item := range items {
		if batch := item.GetChannelBatch(); batch != nil && batchCount < flow.MaxEntryItems {
			batchCount, messageCount = batchCount+1, messageCount+len(batch.Messages)
		}
	}
	return messageCount
}

// countEntryItems counts each message and each result of a batch as an item.
func countEntryItems(entry *corepb.Entry) (itemCount int) {
	for _, item := range entry.Items {
		itemCount += max(len(item.GetChannelBatch().GetMessages()), wire.CountBatchResults(item.GetEffectResults()), 1)
	}
	return itemCount
}
