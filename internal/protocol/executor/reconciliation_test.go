package executor_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

func TestBacklogOfAnEndedReconciliationIsLookedUp(t *testing.T) {
	c, lost := newLedPartition(t, nil)
	c.settings.KeyRetentionMilliseconds = 1
	backupUnixNanos := c.GetUnixNanos()
	lost.addIntents(1000)
	c.drainAndVerify(time.Minute)
	lost.deposeLeader().stopExecutor()

	c.partitions = nil
	restored := c.addPartition(1500)
	restored.state.EndedReconciliations = []*wire.EndedReconciliation{{SinceUnixNanos: backupUnixNanos, LastSequence: 1000}}
	restored.electLeader(c.nodes[1])
	c.drainAndVerify(time.Minute)
	require.Equal(t, 1000, c.countCalls(gatewaystub.OutcomeFound))
	require.Zero(t, c.countCalls(gatewaystub.OutcomeNotFound))
}

func TestIntentThatALostPaymentMayHaveReplacedIsNotSent(t *testing.T) {
	for _, configure := range []func(*config.Gateway){nil, removeLookup} {
		c, p := newLedPartition(t, configure)
		p.replacedSequence = 1
		p.addIntents(2)
		c.drainAndVerify(time.Minute)
		require.Equal(t, []wire.EffectOutcome{needsReview, applied}, p.outcomes)
		require.Equal(t, 1, c.countCalls(gatewaystub.OutcomeApplied))
	}
}
