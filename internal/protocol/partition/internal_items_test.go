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
		l.takeInternalItems(entry)
		require.True(t, slices.Equal(slices.Concat(results[start:start+limit], batches[start:start+limit]), entry.Items))
	}
	require.Empty(t, l.internalItems)
}
