package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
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

func TestSendFromBeforeAHoldIsNotRepeatedInAKeyScopeThatChangedDuringIt(t *testing.T) {
	for name, actDuringHold := range map[string]func(matchedCluster){
		"same leader": func(matchedCluster) {},
		"new leader":  func(c matchedCluster) { c.group.elect(2, true) },
		"cold start":  func(c matchedCluster) { c.group.restartInEpoch(2) },
		"pause and resume": func(c matchedCluster) {
			c.pauseEffects()
			c.group.elect(2, true)
			c.RunFor(settleTime)
			c.resumeEffects()
		},
	} {
		for _, lookupURL := range []string{"", "simulated"} {
			t.Run(fmt.Sprintf("%s, lookup_url %q", name, lookupURL), func(t *testing.T) {
				t.Parallel()
				verifyScopeChangeDuringHold(t, lookupURL, actDuringHold)
			})
		}
	}
}

func verifyScopeChangeDuringHold(t *testing.T, lookupURL string, actDuringHold func(matchedCluster)) {
	const intentCount = 40 // It exceeds what a leader may send without a reservation.
	c := matchedCluster{newGatedCluster(t, version.Supported.Newest).archivedCluster}
	c.config.Gateways[0].LookupURL = lookupURL
	c.gateway.Bank.Settings.DropResponsePercent = 100
	c.pauseEffects()
	for index := range intentCount {
		require.NotNil(t, c.call(c.newCommand(fmt.Sprintf("emit:a/%d:claim", index), fmt.Sprint("a/", index))).Receipt)
	}
	c.RunFor(10 * time.Second)
	c.resumeEffects()
	require.True(t, c.RunUntil(time.Minute, func() bool { return c.countPayments() == intentCount }))

	c.groups[1].beginEpoch(2)
	c.RunFor(time.Minute)
	require.True(t, c.group.getLeader().IsHoldingPayments())
	require.EqualValues(t, intentCount, c.getOutbox().PendingCount)
	c.credentialIndex, c.gateway.Bank.Settings.DropResponsePercent = 1, 0
	actDuringHold(c)
	c.RunFor(time.Minute)
	// The statement names none of the keys, so no mark protects them.
	c.supplyStatement(c.startMatcher(), coretest.Gateway)
	c.RunFor(time.Minute)
	require.False(t, c.group.getLeader().IsHoldingPayments())
	require.Equal(t, intentCount, c.countPayments())
	intents := c.listParkedIntents()
	require.Len(t, intents, intentCount)
	for _, intent := range intents {
		require.Equal(t, []wire.ReviewReason{wire.ReviewReason_REVIEW_REASON_OTHER_KEY_SCOPE}, intent.ReviewReasons)
	}
}
