package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/version"
)

func TestLossBeforeAnUpgradeIsMatchedUntilTheUpgrade(t *testing.T) {
	for _, protocolVersion := range []uint32{version.First, version.Second} {
		c := newTestClusterAtVersion(t, protocolVersion, 0)
		c.coldStartWithoutLoss(false)
		c.advanceTime(time.Hour)
		c.protocolVersion = version.Third
		c.run("put:a/1:upgraded:1", "a/1")
		upgradeUnixNanos := c.partitions[0].GetStatus().LogUnixNanos
		c.advanceTime(time.Hour)
		c.run("put:a/1:later:2", "a/1")
		c.reopen(0)
		loss, found := c.partitions[0].losses.FindPossibleLoss(coretest.Gateway)
		require.True(t, found)
		require.Equal(t, upgradeUnixNanos, loss.UntilUnixNanos)
	}
}
