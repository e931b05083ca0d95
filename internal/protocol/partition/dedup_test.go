package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/core/dedup"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
)

func TestIdlePartitionFinishesACollectionOfSeveralEntries(t *testing.T) {
	const retention = 3 * time.Hour
	c := newTestClusterAtVersion(t, 1, 1, 1, version.Third)
	c.config.DedupRetention = config.Duration(retention)
	for range 3000 {
		c.call(c.newCommand("add:a/1:a", "a/1"))
	}
	machine := c.groups[0].getLeader().machine
	require.True(t, c.RunUntil(2*retention, machine.GetDedup().IsCollectingDedupRecords))
	c.RunFor(time.Duration(dedup.GetCollectionIntervalNanos(int64(retention))) / 4)
	require.False(t, machine.GetDedup().IsCollectingDedupRecords())
}
