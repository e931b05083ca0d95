package partition

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
)

func TestChannelBatchesDoNotWaitBehindEffectResults(t *testing.T) {
	const limit = flow.MaxEntryItems
	var results, batches []*corepb.Item
	for index := range uint32(2 * limit) {
		results = append(results, &corepb.Item{Operation: &corepb.Item_EffectResult{EffectResult: &wire.EffectResult{Sequence: uint64(index)}}})
		batches = append(batches, &corepb.Item{Operation: &corepb.Item_ChannelBatch{ChannelBatch: &corepb.ChannelBatch{Sender: index}}})
	}
	l := &leader{internalItems: slices.Concat(results, batches)}
	for _, start := range []int{0, limit} {
		entry := &corepb.Entry{Version: version.Fourth}
		l.takeInternalItems(entry, 0)
		require.True(t, slices.Equal(slices.Concat(results[start:start+limit], batches[start:start+limit]), entry.Items))
	}
	require.Empty(t, l.internalItems)
}

func TestEachRequestAndMessageOfAnEntryAddsRoomForAResult(t *testing.T) {
	const limit = flow.MaxEntryItems
	for name, test := range map[string]struct{ queuedRequestCount, batchCount, expectedResultCount int }{
		"no other work":            {0, 0, limit},
		"requests":                 {5, 0, limit + 5},
		"messages":                 {0, 2, limit + 2*3},
		"more than an entry takes": {2 * limit, 2 * limit, limit + limit + limit*3},
	} {
		result := &corepb.Item{Operation: &corepb.Item_EffectResult{EffectResult: &wire.EffectResult{}}}
		batch := &corepb.Item{Operation: &corepb.Item_ChannelBatch{ChannelBatch: &corepb.ChannelBatch{Messages: make([][]byte, 3)}}}
		l := &leader{internalItems: slices.Concat(slices.Repeat([]*corepb.Item{result}, 10*limit), slices.Repeat([]*corepb.Item{batch}, test.batchCount))}
		entry := &corepb.Entry{Version: version.Sixth}
		l.takeInternalItems(entry, test.queuedRequestCount)
		require.Len(t, slices.DeleteFunc(entry.Items, func(item *corepb.Item) bool { return item == batch }), test.expectedResultCount, name)
	}
}
