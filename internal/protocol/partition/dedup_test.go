package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/library/config"
)

func TestIdlePartitionFinishesACollectionOfSeveralEntries(t *testing.T) {
	const retention = 3 * time.Hour
	c := newTestCluster(t, 1, 1, 1)
	c.config.DedupRetention = config.Duration(retention)
	for range 3000 {
		c.call(c.newCommand("add:a/1:a", "a/1"))
	}
	machine := c.groups[0].getLeader().machine
	require.True(t, c.RunUntil(2*retention, machine.GetDedup().IsCollectingDedupRecords))
	c.RunFor(time.Duration(core.GetCollectionIntervalNanos(int64(retention))) / 4)
	require.False(t, machine.GetDedup().IsCollectingDedupRecords())
}
