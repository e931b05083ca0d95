package storage

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// Five of these rows fill a chunk to less than 7/8. If compaction kept them all, evictExpiredChunks would never end.
func TestCompactionDropsRowsOfALooselyFilledChunk(t *testing.T) {
	const rowCount = 10
	budget := &cacheBudget{limitBytes: 8 * maxCacheChunkBytes}
	budget.garbageBytes.Store(budget.limitBytes) // The garbage of other groups.
	cache := &readCache{budget: budget}
	for index := range rowCount {
		key := fmt.Append(nil, "row", index)
		cache.writeRow(key, hashKey(key), make([]byte, maxCacheChunkBytes/6), true)
	}
	require.Equal(t, rowCount, cache.index.slotCount)
	cache.evictOldestChunk()
	require.Less(t, cache.index.slotCount, rowCount)
}
