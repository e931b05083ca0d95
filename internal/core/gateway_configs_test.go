package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/version"
)

func (c *testCluster) logRequestTimeouts(timeouts ...time.Duration) *wire.OutboxState {
	for _, timeout := range timeouts {
		change := &wire.ScopeChange{Gateway: coretest.Gateway, KeyScope: 7, KeyRetentionNanos: 1, RequestTimeoutNanos: int64(timeout)}
		c.applyItems(0, &corepb.Item{Operation: &corepb.Item_ScopeChange{ScopeChange: change}})
	}
	c.reopen(0)
	return c.partitions[0].outboxes.ListOutboxes()[0]
}

func TestLoweredRequestTimeoutCountsUntilItsLastCallHasEnded(t *testing.T) {
	outbox := newTestCluster(t, 0).logRequestTimeouts(time.Hour, time.Minute, time.Second)
	for elapsed, expected := range map[time.Duration]time.Duration{
		-time.Minute: time.Hour, 20 * time.Minute: 40 * time.Minute, 2 * time.Hour: time.Second,
	} {
		require.InEpsilon(t, expected, outbox.GetLongestRequestTimeout(outbox.SettingsChangedUnixNanos+int64(elapsed)), 0.001)
	}
}

func TestProtocol3StoresNoGatewaySettings(t *testing.T) {
	outbox := newTestClusterAtVersion(t, version.Third, 0).logRequestTimeouts(time.Hour, time.Second)
	require.Equal(t, wire.Marshal(&wire.OutboxState{Gateway: coretest.Gateway, KeyScope: 7}), wire.Marshal(outbox))
}
