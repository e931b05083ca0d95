package core

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/limits"
)

// newTaggedCluster gives a/1 rowCount rows, each with the most entries that an index allows.
func newTaggedCluster(t *testing.T, protocolVersion uint32, rowCount int) indexedCluster {
	c := indexedCluster{expiringCluster{newTestClusterAtVersion(t, protocolVersion, 0, 1)}}
	c.deployIndexes("by_tag=tags")
	tags := make([]string, limits.MaxIndexKeyCount)
	for number := range tags {
		tags[number] = fmt.Sprintf("%03d", number)
	}
	for key := range rowCount {
		c.run(fmt.Sprintf("tag:a/1:%03d:%s", key, strings.Join(tags, ",")), "a/1")
	}
	return c
}

func formatDeletions(firstKey, rowCount int) string {
	var script strings.Builder
	for key := range rowCount {
		fmt.Fprintf(&script, "delete:a/1:%03d ", firstKey+key)
	}
	return script.String()
}

func TestRunCannotRemoveUnboundedIndexEntries(t *testing.T) {
	const rowCount = limits.MaxRemovedIndexEntryCount/limits.MaxIndexKeyCount + 1
	c := newTaggedCluster(t, version.Supported.Newest, rowCount)
	for _, entityIDs := range [][]string{{"a/1"}, {"a/1", "a/2"}, {"a/1", "b/1"}, {"b/1", "a/1"}} {
		require.Equal(t, execution.RejectionHandlerError, c.run(formatDeletions(0, rowCount), entityIDs...), entityIDs)
	}
	require.Equal(t, rowCount*limits.MaxIndexKeyCount, c.countEntries())
	require.Empty(t, c.run(formatDeletions(rowCount, 10*rowCount), "a/1"), "absent rows of the last entity count for nothing")
	require.Empty(t, c.run(formatDeletions(0, rowCount-1), "a/1", "b/1"))
	require.Equal(t, limits.MaxIndexKeyCount, c.countEntries())

	released := newTaggedCluster(t, version.Fourth, rowCount)
	require.Empty(t, released.run(formatDeletions(0, rowCount), "a/1"))
}

func TestRemovedIndexEntriesSpendTheBudgetOfTheLogEntry(t *testing.T) {
	c := newTaggedCluster(t, version.Supported.Newest, 120)
	var items []*corepb.Item
	for index := range 3 {
		items = append(items, makeCommandItem(c.newCommand(formatDeletions(40*index, 40), "a/1")))
	}
	results := c.applyItems(0, items...)
	require.NotNil(t, results[1].Record)
	require.Equal(t, wire.Code_CODE_OVERLOADED, results[2].Code)
}

func TestRetiredIndexIsDroppedRatherThanMaintainedWithoutBound(t *testing.T) {
	const rowCount = 2*limits.MaxRemovedIndexEntryCount/limits.MaxIndexKeyCount + 10
	c := newTaggedCluster(t, version.Supported.Newest, rowCount)
	c.deployIndexes()
	require.Empty(t, c.run(formatDeletions(0, rowCount), "a/1"))
	require.Equal(t, 9*limits.MaxIndexKeyCount, c.countEntries())
	c.deployIndexes("by_tag=tags")
	c.finishIndexSteps()
	require.Zero(t, c.countEntries())
	require.Equal(t, wire.IndexPhase_INDEX_PHASE_READY, c.partitions[0].indexes.ListStatuses()[0].Phase)
}
