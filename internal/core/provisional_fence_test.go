package core

import (
	"testing"
	"time"

	"github.com/nivara-health/quorate/internal/core/state"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/version"
)

// coldStartWithSlowClock returns the kept log time. The cluster's clock is a minute later afterwards.
func (c *testCluster) coldStartWithSlowClock() int64 {
	logUnixNanos := c.partitions[0].GetLogUnixNanos()
	c.unixNanos = logUnixNanos - int64(time.Hour)
	c.applyEntry(0, group.Entry{Epoch: &group.Epoch{ID: 2, UnixNanos: c.unixNanos}})
	c.applyItems(0)
	c.advanceTime(time.Hour + time.Minute)
	c.reopen(0)
	return logUnixNanos
}

func TestFirstEntryPastTheLogTimeFinalizesTheFenceAndThePossibleLoss(t *testing.T) {
	c := newTestCluster(t, 0)
	c.coldStartWithSlowClock()
	require.True(t, c.partitions[0].HasProvisionalFence())
	c.applyItems(0)
	require.False(t, c.partitions[0].HasProvisionalFence())
	expectedUnixNanos := c.unixNanos - 1

	c.advanceTime(time.Minute)
	c.applyItems(0)
	require.Equal(t, expectedUnixNanos+state.FenceMarginNanos, c.partitions[0].GetStatus().FenceUnixNanos)
	loss, _ := c.partitions[0].losses.FindPossibleLoss(coretest.Gateway)
	require.Equal(t, expectedUnixNanos, loss.UntilUnixNanos)
}

func TestSecondProtocolKeepsTheFenceOfTheEpochEntry(t *testing.T) {
	c := newTestClusterAtVersion(t, version.Second, 0)
	logUnixNanos := c.coldStartWithSlowClock()
	for _, c.protocolVersion = range []uint32{version.Second, version.Third} {
		c.applyItems(0)
		require.Equal(t, logUnixNanos+state.FenceMarginNanos, c.partitions[0].GetStatus().FenceUnixNanos)
	}
}
