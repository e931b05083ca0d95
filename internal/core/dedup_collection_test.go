package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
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

func TestCollectionReadsNoRecordAndItsCountIsAnUpperBound(t *testing.T) {
	const stepCount, recordsPerStep = 40, 20
	c := newTestClusterAtVersion(t, version.Third, 0)
	partition := c.partitions[0]
	submitCommands := func() {
		for index := range recordsPerStep {
			command := c.newCommand("add:a/1:a", "a/1")
			if index == 0 {
				command.Id = coretest.MakeID(c.unixNanos-int64(retention/2), 0)
			}
			c.submit(command)
		}
	}
	submitCommands()
	c.protocolVersion = version.Fourth
	for step := range 2 * stepCount {
		c.advanceTime(retention / (stepCount / 2))
		c.reopen(0)
		counter := &scanCounter{Store: partition.store}
		if partition.Machine.store.Checksums.Store = counter; step < stepCount {
			submitCommands()
		} else {
			c.applyItems(0)
		}
		require.LessOrEqual(t, counter.keyCount, 2, "only the counts of periods are read")
		storedCount := len(readPairs(partition.store, state.DedupPrefix, state.DedupPrefix+1))
		reportedCount := int(partition.GetStatus().DedupRecordCount)
		require.GreaterOrEqual(t, reportedCount, storedCount)
		require.LessOrEqual(t, reportedCount, storedCount+3*recordsPerStep)
	}
	require.False(t, partition.dedup.HasDedupRecords())
	require.Empty(t, readPairs(partition.store, state.DedupPrefix, state.DedupPrefix+1))
	require.Empty(t, readPairs(partition.store, state.DedupPeriodPrefix, state.DedupPeriodPrefix+1))
}

func TestLongRetentionIsCollectedInSmallStepsWithFewPeriods(t *testing.T) {
	const longRetention, stepDuration, stepCount = 1024 * time.Minute, 5 * time.Second, 60
	for protocolVersion, expectedMaxCount := range map[uint32]int{version.Fourth: 12, version.Fifth: 1} {
		c := newTestClusterAtVersion(t, protocolVersion, 0)
		c.dedupRetention = longRetention
		partition := c.partitions[0]
		countKeys := func(prefix byte) int { return len(readPairs(partition.store, prefix, prefix+1)) }
		for range stepCount {
			c.advanceTime(stepDuration)
			c.submit(c.newCommand("add:a/1:a", "a/1"))
		}
		require.LessOrEqual(t, countKeys(state.DedupPeriodPrefix), 6)
		c.advanceTime(longRetention - 2*stepCount*stepDuration)
		maxDeletedCount := 0
		for range 3 * stepCount {
			previousCount := countKeys(state.DedupPrefix)
			c.advanceTime(stepDuration)
			c.applyItems(0)
			maxDeletedCount = max(maxDeletedCount, previousCount-countKeys(state.DedupPrefix))
			require.GreaterOrEqual(t, int(partition.GetStatus().DedupRecordCount), countKeys(state.DedupPrefix))
		}
		require.Equal(t, expectedMaxCount, maxDeletedCount)
		require.False(t, partition.dedup.HasDedupRecords())
		require.Zero(t, countKeys(state.DedupPrefix)+countKeys(state.DedupPeriodPrefix))
	}
}
