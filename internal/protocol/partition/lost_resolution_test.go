package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

func (c matchedCluster) scanForMatching(kind wire.MatchingScanKind) *wire.MatchingPage {
	return c.group.getLeader().machine.GetOutboxes().ScanForMatching(coretest.Gateway, &wire.MatchingScan{Kind: kind})
}

func (c matchedCluster) listLostPayments() []*wire.LostPayment {
	return c.scanForMatching(wire.MatchingScanKind_MATCHING_SCAN_KIND_LOST_PAYMENTS).LostPayments
}

func (c matchedCluster) overrideLostPayment(key string) {
	override := &wire.LostPaymentAcknowledgement{Keys: []string{key}, Overrides: true}
	c.sendMatchingStep(&wire.MatchingStep{Step: &wire.MatchingStep_Acknowledge{Acknowledge: override}})
	c.RunFor(time.Minute)
}

func TestAppliedResolutionOfALostCommandKeepsPaymentsHeld(t *testing.T) {
	c := newMatchedCluster(t)
	initialCount := len(c.group.log)
	c.emitRefusedIntent()
	require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED))
	c.loseHistory(initialCount)
	require.True(t, c.group.getLeader().IsHoldingPayments())
	lost, call := c.listLostPayments(), c.gateway.Log.Calls[0]
	require.Len(t, lost, 1)
	require.Equal(t, call.Key, lost[0].Key)
	require.JSONEq(t, string(call.Body), string(lost[0].Body))
	require.Contains(t, lost[0].Detail, "resolved it as applied")

	c.overrideLostPayment(call.Key)
	require.False(t, c.group.getLeader().IsHoldingPayments())
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	c.RunFor(time.Second)
	require.Zero(t, c.countPayments())
	require.EqualValues(t, 1, c.getOutbox().NeedsReviewCount)
}

func TestResolutionThatHidesNoPaymentIsNotReported(t *testing.T) {
	for _, testCase := range []struct {
		name         string
		action       wire.EffectAction
		losesCommand bool
	}{
		{"applied and kept", wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED, false},
		{"declined and lost", wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED, true},
	} {
		c := newMatchedCluster(t)
		entryCount := len(c.group.log)
		c.emitRefusedIntent()
		require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(testCase.action))
		if !testCase.losesCommand {
			entryCount = len(c.group.log)
		}
		c.loseHistory(entryCount)
		require.False(t, c.group.getLeader().IsHoldingPayments(), testCase.name)
		require.Empty(t, c.listLostPayments(), testCase.name)
	}
}

func TestAppliedResolutionIsRecordedAfterADeclineThatDidNotCommit(t *testing.T) {
	c := newMatchedCluster(t)
	initialCount := len(c.group.log)
	c.emitRefusedIntent()
	c.latency = 2 * requestTimeout
	require.NotEqual(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED))
	c.RunFor(c.latency)
	c.latency = 0
	require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED))
	c.loseHistory(initialCount)
	require.Len(t, c.listLostPayments(), 1)
}

func TestAppliedResolutionRevealsAGatewayThatNoOtherRecordHas(t *testing.T) {
	c := newMatchedCluster(t)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	resolution := ledger.Resolution{Gateway: "second", Key: "K", AppliedBody: "{}"}
	require.NoError(t, c.archive.Client.RecordResolution(t.Context(), c.config, resolution, c.GetUnixNanos(), nil))
	c.loseHistory(len(c.group.log))
	c.acknowledgeUnlistedSource(`gateway "second"`)
}
