package partition

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/executor"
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

func TestDeclineOfHeldIntentsStopsTheOlderOnesThatALostPaymentMayHaveReplaced(t *testing.T) {
	c := newMatchedCluster(t)
	c.gateway.Bank.Settings.Down = true
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	c.waitUntilStable()
	c.RunFor(time.Second)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	entryCount := len(c.group.log)
	c.gateway.Bank.Settings.Down = false
	declinedKey := c.gateway.Log.Calls[0].Key
	c.gateway.InterceptCall = func(call executor.Call) *executor.Reply {
		if call.IsLookup || call.Key != declinedKey {
			return nil
		}
		return &executor.Reply{Status: http.StatusOK, Body: []byte(`{"status": "declined"}`)}
	}
	c.RunFor(10 * time.Second)
	require.EqualValues(t, 1, c.getOutbox().DeclinedCount)
	c.gateway.InterceptCall = nil
	c.call(c.newCommand("emit:a/1:reissue", "a/1"))
	c.waitUntilStable()
	c.RunFor(time.Second)
	reissueKey := c.gateway.Log.Calls[len(c.gateway.Log.Calls)-1].Key

	c.loseHistory(entryCount)
	override := &wire.LostPaymentAcknowledgement{Keys: []string{reissueKey}, Overrides: true, DeclinesHeld: true}
	response := c.sendMatchingStep(&wire.MatchingStep{Step: &wire.MatchingStep_Acknowledge{Acknowledge: override}})
	require.Equal(t, wire.Code_CODE_OK, response.Code, response.Message)
	c.RunFor(time.Minute)
	require.Equal(t, 1, c.countPayments())
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESEND))
	require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED))
	c.call(c.newCommand("emit:a/1:new", "a/1"))
	c.waitUntilStable()
	c.RunFor(time.Second)
	require.Equal(t, 2, c.countPayments())

	// The next listing has the same lost payment, which cannot have replaced this intent.
	c.pauseEffects()
	c.call(c.newCommand("emit:a/1:later", "a/1"))
	c.config.Gateways[0].ListURL = ""
	c.group.beginEpoch(3)
	c.RunFor(2 * time.Second)
	c.resumeEffects()
	c.RunFor(15 * time.Second)
	c.supplyStatement(c.startMatcher(), coretest.Gateway, fmt.Sprintf(`{"idempotency_key": %q, "body": {}}`, reissueKey))
	require.Equal(t, 3, c.countPayments())
}

func TestResendIsSentUnderAReconciliationThatIsOlderThanTheKeyRetention(t *testing.T) {
	c := newMatchedCluster(t)
	c.config.Gateways[0].LookupURL, c.config.Gateways[0].KeyRetention = "", config.Duration(time.Minute)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.loseHistory(len(c.group.log))
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	c.RunFor(5 * time.Second)
	intent := c.listParkedIntents()[0]
	require.Contains(t, intent.Detail, "may have expired the key")
	resend := &wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_RESEND, Sequence: intent.Sequence, Key: intent.Key}
	require.Equal(t, wire.Code_CODE_OK, c.sendOperation(resend).Code)
	c.RunFor(5 * time.Second)
	require.Equal(t, 1, c.countPayments())
}
