package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
)

func TestPauseOfAllGatewaysCoversALaterOneUntilAResume(t *testing.T) {
	for _, test := range []struct{ pausesAll, isResumed, expectedPause bool }{{true, false, true}, {true, true, false}, {false, false, false}} {
		c := newTestCluster(t, 0)
		operateOther := func(action wire.EffectAction) {
			item := c.newOperation(action, nil)
			item.GetEffectOperation().Gateway, item.GetEffectOperation().PausesLaterGateways = "other", test.pausesAll
			require.Equal(t, wire.Code_CODE_OK, c.applyItems(0, item)[0].Code)
		}
		if operateOther(wire.EffectAction_EFFECT_ACTION_PAUSE); test.isResumed {
			operateOther(wire.EffectAction_EFFECT_ACTION_RESUME)
		}
		c.reopen(0)
		c.run("emit:a/1:claim", "a/1")
		require.Equal(t, test.expectedPause, c.partitions[0].outboxes.FindOutbox(coretest.Gateway).Paused, "%+v", test)
	}
}

func TestResumeOfOneGatewayKeepsAnAddedOnePaused(t *testing.T) {
	verifyAddedGatewayStaysPaused(t, []string{coretest.Gateway, "other"}, nil)
}

func TestResumeKeepsAGatewayPausedThatTheLeadersConfigLacks(t *testing.T) {
	verifyAddedGatewayStaysPaused(t, []string{"other"}, []string{coretest.Gateway, "other"})
}

func verifyAddedGatewayStaysPaused(t *testing.T, leaderGateways, receiverGateways []string) {
	c := newTestCluster(t, 0)
	for _, action := range []wire.EffectAction{wire.EffectAction_EFFECT_ACTION_PAUSE, wire.EffectAction_EFFECT_ACTION_RESUME} {
		item := c.newOperation(action, nil)
		item.GetEffectOperation().Gateway, item.GetEffectOperation().PausesLaterGateways = "other", true
		item.KnownGateways, item.GetEffectOperation().KnownGateways = leaderGateways, receiverGateways
		require.Equal(t, wire.Code_CODE_OK, c.applyItems(0, item)[0].Code)
	}
	c.run("emit:a/1:claim", "a/1")
	require.True(t, c.partitions[0].outboxes.FindOutbox(coretest.Gateway).Paused)
	require.False(t, c.partitions[0].outboxes.FindOutbox("other").Paused)
}
