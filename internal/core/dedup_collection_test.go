package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// scanCounter counts the keys that scans visit.
type scanCounter struct {
	kv.Store
	keyCount int
}

func (s *scanCounter) Scan(start, end []byte, visit func(key, value []byte) bool) {
	s.Store.Scan(start, end, func(key, value []byte) bool {
		s.keyCount++
		return visit(key, value)
	})
}

func TestEntryReadsABoundedPartOfTheExpiredRecords(t *testing.T) {
	const recordCount = 3000
	keyCountsByVersion := map[uint32][]int{version.First: {3000}, version.Second: {1025, 1025, 952}}
	for protocolVersion, expectedKeyCounts := range keyCountsByVersion {
		c := newTestClusterAtVersion(t, protocolVersion, 0)
		partition := c.partitions[0]
		var items []*corepb.Item
		for range recordCount {
			items = append(items, makeCommandItem(c.newCommand("add:a/1:a", "a/1")))
		}
		c.applyItems(0, items...)
		c.advanceTime(retention + time.Minute)
		var keyCounts []int
		for isCollecting := true; isCollecting; isCollecting = partition.dedup.IsCollectingDedupRecords() {
			c.reopen(0)
			counter := &scanCounter{Store: partition.store}
			partition.Machine.store.Checksums.Store = counter
			require.Equal(t, wire.Code_CODE_TOO_OLD, c.applyItems(0, items[recordCount-1])[0].Code)
			keyCounts = append(keyCounts, counter.keyCount)
		}
		require.Equal(t, expectedKeyCounts, keyCounts)
		require.False(t, partition.dedup.HasDedupRecords())
		require.Empty(t, readPairs(partition.store, state.DedupPrefix, state.DedupPrefix+1))
	}
}
