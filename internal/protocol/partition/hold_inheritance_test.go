package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
)

func TestSendFromBeforeAHoldIsNotRepeatedAfterItsKeyHasExpired(t *testing.T) {
	const keyRetention = 30 * time.Second
	c := matchedCluster{newGatedCluster(t, version.Supported.Newest).archivedCluster}
	c.config.Gateways[0].KeyRetention, c.config.Gateways[0].ListURL = config.Duration(keyRetention), "simulated"
	settings := &c.gateway.Bank.Settings
	settings.KeyRetentionMilliseconds, settings.DropResponsePercent = float64(keyRetention.Milliseconds()), 100
	require.NotNil(t, c.call(c.newCommand("emit:a/1:claim", "a/1")).Receipt)
	require.True(t, c.RunUntil(10*time.Second, func() bool { return c.countPayments() == 1 }))

	// The intent's own partition loses no history, so no reconciliation covers it.
	c.groups[1].beginEpoch(2)
	c.RunFor(2 * keyRetention)
	require.True(t, c.group.getLeader().IsHoldingPayments())
	settings.DropResponsePercent = 0
	c.startMatcher()
	c.RunFor(time.Minute)
	require.False(t, c.group.getLeader().IsHoldingPayments())
	require.Equal(t, 1, c.countPayments())
	require.EqualValues(t, 1, c.getOutbox().NeedsReviewCount)
}
