package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/config"
)

func (c matchedCluster) listParkedIntents() []*wire.Intent {
	list := &wire.Request_ListEffects{ListEffects: &wire.ListEffectsRequest{Gateway: coretest.Gateway}}
	return c.call(&wire.Request{Operation: list}).GetEffects().GetIntents()
}

func TestIntentThatAlreadyNeededReviewIsReviewedForItsLostResolution(t *testing.T) {
	c := newMatchedCluster(t)
	c.emitRefusedIntent()
	entryCount, detail := len(c.group.log), c.listParkedIntents()[0].Detail
	require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED))
	c.loseHistory(entryCount)
	c.releaseManualHold()
	require.Contains(t, c.listParkedIntents()[0].Detail, detail)

	intent := c.listParkedIntents()[0]
	require.Contains(t, intent.Detail, "resolved it in lost history")
	for expectedPaymentCount, revision := range []string{"", intent.Revision} {
		resend := &wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_RESEND, Sequence: intent.Sequence, Key: intent.Key, Revision: revision}
		require.Equal(t, revision != "", c.sendOperation(resend).Code == wire.Code_CODE_OK)
		c.RunFor(time.Minute)
		require.Equal(t, expectedPaymentCount, c.countPayments())
	}
}

func TestResendWaitsForTheEndOfAHold(t *testing.T) {
	c := newMatchedCluster(t)
	c.emitRefusedIntent()
	c.group.beginEpoch(2)
	c.RunFor(2 * time.Second)
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESEND))
	c.RunFor(time.Minute)
	require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESEND))
	c.RunFor(time.Second)
	require.Equal(t, 1, c.countPayments())
}

func TestResendIsSentUnderAReconciliationThatIsOlderThanTheKeyRetention(t *testing.T) {
	c := newMatchedCluster(t)
	c.config.Gateways[0].LookupURL, c.config.Gateways[0].KeyRetention = "", config.Duration(time.Minute)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.config.HoldCauses = []config.HoldCause{config.HoldCauseEarlierCut}
	c.loseHistory(len(c.group.log))
	c.releaseManualHold()
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	c.RunFor(5 * time.Second)
	intent := c.listParkedIntents()[0]
	require.Contains(t, intent.Detail, "may have expired the key")
	resend := &wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_RESEND, Sequence: intent.Sequence, Key: intent.Key}
	require.Equal(t, wire.Code_CODE_OK, c.sendOperation(resend).Code)
	c.RunFor(5 * time.Second)
	require.Equal(t, 1, c.countPayments())
}
