package partition

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
)

// recordGateways writes the record of a node whose config has gateways.
func (c matchedCluster) recordGateways(gateways ...config.Gateway) {
	cluster, scopes := *c.config, ledger.KeyScopes{}
	cluster.Gateways = gateways
	for _, gateway := range gateways {
		scopes[gateway.Name] = simgateway.DefaultScope
	}
	require.NoError(c.t, c.archive.Client.(*ledger.Archive).RecordKeyScopes(c.t.Context(), &cluster, 1, scopes, c.GetUnixNanos()))
}

// acknowledgeUnlistedSource requires that one open record, with expectedDetail, keeps the hold.
func (c matchedCluster) acknowledgeUnlistedSource(expectedDetail string) {
	require.True(c.t, c.group.getLeader().IsHoldingPayments())
	lost := c.listLostPayments()
	require.Len(c.t, lost, 1)
	require.Contains(c.t, lost[0].Detail, expectedDetail)
	c.overrideLostPayment(lost[0].Key)
	require.False(c.t, c.group.getLeader().IsHoldingPayments())
}

func TestGatewayThatOnlyLostHistoryHadKeepsPaymentsHeld(t *testing.T) {
	c := newMatchedCluster(t)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	entryCount := len(c.group.log)
	c.recordGateways(append(slices.Clone(c.config.Gateways), config.Gateway{Name: "second"})...)
	c.RunFor(time.Second)
	c.recordGateways(c.config.Gateways...)
	c.loseHistory(entryCount)
	c.acknowledgeUnlistedSource(`gateway "second"`)

	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.loseHistory(len(c.group.log))
	require.False(t, c.group.getLeader().IsHoldingPayments(), "a later cold start")
}

func TestLostPeriodWithoutRecordsKeepsPaymentsHeld(t *testing.T) {
	c := newMatchedCluster(t)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	require.NoError(t, c.archive.Client.(*ledger.Archive).RecordUnknownResolutions(t.Context(), 0, c.GetUnixNanos()))
	c.loseHistory(len(c.group.log))
	c.acknowledgeUnlistedSource("no record of the lost period")
}

func TestListingWaitsForTheLongerRequestTimeoutOfLostHistory(t *testing.T) {
	const lostTimeout = 50 * time.Second
	c := newMatchedCluster(t)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	gateway := c.config.Gateways[0]
	gateway.RequestTimeout = config.Duration(lostTimeout)
	c.recordGateways(gateway)
	c.gateway.GetTransitDelay = func(executor.Call) time.Duration { return lostTimeout - time.Second }
	c.gateway.StartCall(executor.Call{
		Gateway: &gateway, Scope: simgateway.DefaultScope, Key: "slow", Body: []byte("{}"),
		Timeout: lostTimeout, NotAfterUnixNanos: c.GetUnixNanos() + int64(lostTimeout),
	}, func(executor.Reply) {})
	c.gateway.GetTransitDelay = func(executor.Call) time.Duration { return 0 }
	c.RunFor(time.Second)
	c.recordGateways(c.config.Gateways...)
	c.loseHistory(len(c.group.log))
	require.Equal(t, 1, c.countPayments())
	require.True(t, c.group.getLeader().paymentHolds.isHeld(coretest.Gateway))
	require.Len(t, c.listLostPayments(), 1)
}

func TestHoldCoversTheLostTimeAsSoonAsTheArchiveReturns(t *testing.T) {
	c := newArchivedCluster(t)
	c.loseCommandsWithSlowClocks(30 * time.Second)
	lossUnixNanos := c.GetUnixNanos()
	c.archiveErr = errors.New("outage")
	c.RunFor(35 * time.Second)
	c.archiveErr = nil
	var hold *wire.PaymentHold
	for deadline := c.GetElapsed() + 10*time.Second; hold == nil || hold.IsScopeUnchecked; c.RunFor(100 * time.Millisecond) {
		require.Less(t, c.GetElapsed(), deadline)
		request := &wire.Request{Operation: &wire.Request_PartitionStatus{PartitionStatus: &wire.PartitionStatusRequest{}}}
		hold = c.call(request).GetPartitionStatus().Outboxes[0].Hold
	}
	require.Greater(t, hold.StatementUntilUnixNanos, lossUnixNanos)
}

func TestHoldOfARestoreOutlastsTheRequestTimeoutOfItsBackup(t *testing.T) {
	for cutOffset, expectedHold := range map[time.Duration]bool{0: true, -24 * time.Hour: false} {
		c := newMatchedCluster(t)
		c.call(c.newCommand("add:a/1:a", "a/1"))
		c.config.Gateways[0].LostScopes = &config.LostScopes{Uses: []config.LostScope{{
			Scope: simgateway.DefaultScope, CutUnixNanos: c.GetUnixNanos() + int64(cutOffset), RequestTimeout: config.Duration(time.Hour),
		}}}
		c.loseHistory(len(c.group.log))
		require.Equal(t, expectedHold, c.group.getLeader().IsHoldingPayments(), "cut offset %s", cutOffset)
	}
}
