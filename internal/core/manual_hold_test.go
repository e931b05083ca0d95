package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/version"
)

func (c *testCluster) advanceManualHold(gateway string, lastStage wire.ManualHoldStage) {
	for stage := range lastStage + 1 {
		item := c.newOperation(wire.EffectAction_EFFECT_ACTION_MATCH, nil)
		change := &wire.ManualHoldChange{Hold: &wire.ManualHold{Stage: stage, Epoch: c.partitions[0].lineage.GetEpoch()}}
		item.GetEffectOperation().Gateway = gateway
		item.GetEffectOperation().Matching = &wire.MatchingStep{Step: &wire.MatchingStep_ChangeManualHold{ChangeManualHold: change}}
		require.Equal(c.t, wire.Code_CODE_OK, c.applyItems(0, item)[0].Code)
	}
}

func TestHoldOfAnEarlierProtocolEndsOnlyManually(t *testing.T) {
	for _, isReleasedFirst := range []bool{false, true} {
		c := newTestClusterAtVersion(t, version.Third, 0)
		c.run("emit:a/1:held", "a/1")
		if c.coldStartWithoutLoss(false); isReleasedFirst {
			require.Equal(t, wire.Code_CODE_OK, c.releaseHold(2))
		}
		c.protocolVersion = version.Fourth
		c.run("put:a/1:a:1", "a/1")
		c.coldStartWithoutLoss(false)
		c.reopen(0)
		if require.Equal(t, isReleasedFirst, c.releaseHold(3) == wire.Code_CODE_OK); !isReleasedFirst {
			c.advanceManualHold(coretest.Gateway, wire.ManualHoldStage_MANUAL_HOLD_STAGE_RELEASING)
			require.Equal(t, wire.Code_CODE_OK, c.releaseHold(3))
		}
		c.run("emit:a/1:later", "a/1")
		require.Equal(t, []bool{!isReleasedFirst, false}, c.listReviewRequirements())
		require.False(t, c.partitions[0].losses.HasEarlierProtocolLoss())
	}
}

func TestLostPaymentHandlerWaitsForTheRelease(t *testing.T) {
	c := newTestCluster(t, 0)
	c.deployLostPaymentHandler(coretest.Gateway)
	c.advanceManualHold(coretest.Gateway, wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE)
	delivery := &wire.LostPaymentDelivery{Key: "K", Module: "script", Effect: "payout", Request: c.newCommand("put:a/1:a:1", "a/1").Payload}
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.applyMatchingStep(&wire.MatchingStep{Step: &wire.MatchingStep_Deliver{Deliver: delivery}}))
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.releaseHold(1))
	c.deliverLostPayment(coretest.Gateway)
}
