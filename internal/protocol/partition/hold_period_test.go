package partition

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
	"github.com/nivara-health/quorate/internal/protocol/matching"
)

func TestListingWaitsForTheLongerRequestTimeoutOfLostHistory(t *testing.T) {
	const lostTimeout = 50 * time.Second
	c := newMatchedCluster(t)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	gateway := c.config.Gateways[0]
	gateway.RequestTimeout = config.Duration(lostTimeout)
	entryCount := len(c.group.log)
	c.logSettings(&wire.ScopeChange{Gateway: gateway.Name, KeyScope: simgateway.DefaultScope, RequestTimeoutNanos: int64(lostTimeout)})
	c.gateway.GetTransitDelay = func(executor.Call) time.Duration { return lostTimeout - time.Second }
	c.gateway.StartCall(executor.Call{
		Gateway: &gateway, Scope: simgateway.DefaultScope, Key: "slow", Body: []byte("{}"),
		Timeout: lostTimeout, NotAfterUnixNanos: c.GetUnixNanos() + int64(lostTimeout),
	}, func(executor.Reply) {})
	c.gateway.GetTransitDelay = func(executor.Call) time.Duration { return 0 }
	c.RunFor(time.Second)
	c.loseHistory(entryCount)
	c.RunFor(10 * time.Second)
	require.Equal(t, 1, c.countPayments())
	require.True(t, c.group.getLeader().paymentHolds.IsHeld(coretest.Gateway))
	require.Equal(t, "slow", c.listLostPayments(coretest.Gateway)[1].Key)
}

func TestMatchedPeriodOfARestoreOutlastsTheArchiveLeaseOfTheOriginal(t *testing.T) {
	cluster := newTestCluster(t, 1, 1, 1)
	cluster.config.ID, cluster.config.IsRestored = "restored", true
	c := attachArchive(t, cluster)
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	c.RunFor(10 * time.Second)
	// The original renewed its lease just before the restored node began to wait, and its last call takes the whole timeout.
	lastPaymentUnixNanos := c.GetUnixNanos() + int64(config.ArchiveLeaseDuration-config.PredecessorStopTime+matching.GetSettlingTime(&c.config.Gateways[0]))
	c.loseUnarchivedEntries()
	require.GreaterOrEqual(t, c.group.getLeader().paymentHolds.ListPaymentHolds()[0].StatementUntilUnixNanos, lastPaymentUnixNanos)
}

func TestHoldCoversTheLostTimeAsSoonAsTheArchiveReturns(t *testing.T) {
	c := newArchivedCluster(t)
	c.loseCommandsWithSlowClocks(30 * time.Second)
	lossUnixNanos := c.GetUnixNanos()
	c.archiveErr = errors.New("outage")
	c.RunFor(35 * time.Second)
	c.archiveErr = nil
	var hold *wire.PaymentHold
	for deadline := c.GetElapsed() + 10*time.Second; hold == nil || hold.IsArchiveUnchecked; c.RunFor(100 * time.Millisecond) {
		require.Less(t, c.GetElapsed(), deadline)
		request := &wire.Request{Operation: &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{}}}
		hold = c.call(request).GetPartitionStatus().Outboxes[0].Hold
	}
	require.Greater(t, hold.StatementUntilUnixNanos, lossUnixNanos)
}

func TestConfigWithLostScopesGetsAManualHold(t *testing.T) {
	for cutOffset, expectedHold := range map[time.Duration]bool{0: true, -24 * time.Hour: false} {
		c := newMatchedCluster(t)
		c.call(c.newCommand("add:a/1:a", "a/1"))
		c.config.Gateways[0].LostScopes = &config.LostScopes{Uses: []config.LostScope{{
			Scope: simgateway.DefaultScope, CutUnixNanos: c.GetUnixNanos() + int64(cutOffset),
		}}}
		c.loseHistory(len(c.group.log))
		require.Equal(t, expectedHold, c.group.getLeader().IsHoldingPayments(), "cut offset %s", cutOffset)
	}
}

func (c matchedCluster) logSettings(change *wire.ScopeChange) {
	c.group.getLeader().leader.effects.ProposeScopeChange(change)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.waitUntilStable()
}

func TestLostKeyScopeRequiresAStatement(t *testing.T) {
	c := newMatchedCluster(t)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	entryCount := len(c.group.log)
	c.logSettings(&wire.ScopeChange{Gateway: coretest.Gateway, KeyScope: simgateway.DefaultScope + 1})
	c.logSettings(&wire.ScopeChange{Gateway: "second", KeyScope: simgateway.DefaultScope})
	c.loseHistory(entryCount)
	require.Contains(t, c.listLostPayments(coretest.Gateway)[1].Key, "change_settings:second@")
	require.ErrorContains(t, c.callMatcher(coretest.Gateway, (*matching.Matcher).ReleaseManualHold), "has not been compared")
	c.supplyStatement(c.startMatcher(), coretest.Gateway)
	c.releaseManualHold()
}
