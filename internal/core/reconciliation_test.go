package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/outbox"
	"github.com/nivara-health/quorate/internal/library/version"
)

func (c *testCluster) endReconciliation() {
	c.applyItems(0, c.newOperation(wire.EffectAction_EFFECT_ACTION_END_RECONCILIATION, nil))
	c.reopen(0)
}

func (c *testCluster) listReconciliationStarts() (starts []int64) {
	outbox := c.partitions[0].outboxes.ListOutboxes()[0]
	for _, intent := range c.listIntents(0, true) {
		starts = append(starts, outbox.FindReconciliationStart(intent.Sequence, intent.ReconcileSinceUnixNanos))
	}
	return starts
}

func TestEndedReconciliationCoversEarlierIntentsAndOverdueSends(t *testing.T) {
	c := newSendingCluster(t, 0)
	c.run("send:a/2:receiver:emit.a/2.blocked timer:a/3:later:60000:emit.a/3.later", "a/1")
	since := c.unixNanos
	c.backUp(0)(2)
	c.run("emit:a/1:resubmitted", "a/1")
	c.endReconciliation()
	c.run("emit:a/1:new", "a/1")
	c.runSendsFor(time.Minute)
	require.Equal(t, []int64{since, 0, 0}, c.listReconciliationStarts())
	c.deployChanged("v3", 3, func(manifest *wire.Manifest) { manifest.Module = "receiver" })
	c.runSendsFor(time.Minute)
	require.Equal(t, []int64{since, 0, 0, since}, c.listReconciliationStarts())
}

func TestLaterColdStartsKeepTheEarliestReconciliationStart(t *testing.T) {
	c := newTestCluster(t, 0)
	since := c.unixNanos
	for epochID := uint64(2); epochID < 4+outbox.MaxEndedReconciliationCount; epochID++ {
		c.backUp(0)(epochID)
		c.run("emit:a/1:$time", "a/1")
		require.Equal(t, since, c.listReconciliationStarts()[0])
		c.endReconciliation()
		require.Equal(t, since, c.listReconciliationStarts()[0])
	}
	require.Len(t, c.partitions[0].outboxes.ListOutboxes()[0].EndedReconciliations, outbox.MaxEndedReconciliationCount)
}

func TestProtocolTwoStoresNoEndedReconciliation(t *testing.T) {
	c := newTestClusterAtVersion(t, version.Second, 0)
	c.backUp(0)(2)
	c.endReconciliation()
	require.Empty(t, c.partitions[0].outboxes.ListOutboxes()[0].EndedReconciliations)
}
