package partition

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

func TestReviewShowsThatTheKeyWasPaidWithAnotherBody(t *testing.T) {
	c, matcher := holdIntentAtTwoGateways(t)
	key := c.scanForMatching(coretest.Gateway, wire.MatchingScanKind_MATCHING_SCAN_KIND_INTENTS).Intents[0].Key
	c.supplyStatement(matcher, coretest.Gateway, formatPayment(key, []byte(`{"cents": 1}`)))
	c.supplyStatement(matcher, "second")
	c.releaseManualHold()
	require.Contains(t, c.listParkedIntents()[0].Detail, "with another body")
	c.requireResendRefused()
}

func TestDeclineNeedsTheRevisionIfMatchingHasAddedAReason(t *testing.T) {
	c := newMatchedCluster(t)
	c.emitRefusedIntent()
	entryCount, intent := len(c.group.log), c.listParkedIntents()[0]
	require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED))
	c.loseHistory(entryCount)
	c.releaseManualHold()
	require.False(t, c.group.getLeader().IsHoldingPayments())

	decline := &wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED, Sequence: intent.Sequence, Key: intent.Key}
	require.Contains(t, c.sendOperation(decline).Message, "resolved it in lost history")
	retry := c.call(&wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: decline}})
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, retry.Code)
	c.RunFor(time.Second)
	require.EqualValues(t, 1, c.getOutbox().NeedsReviewCount)
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.sendOperation(decline).Code)
	decline.Revision = c.listParkedIntents()[0].Revision
	require.Equal(t, wire.Code_CODE_OK, c.sendOperation(decline).Code)
}

func TestDeclineThatALookupFindsDoesNotOverrideALostResolution(t *testing.T) {
	c := newMatchedCluster(t)
	entryCount := c.emitRefusedIntent()
	require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED))
	c.gateway.InterceptCall = func(call executor.Call) *executor.Reply {
		if call.ListQuery != "" {
			return nil
		}
		const format = `{"idempotency_key": %q, "status": "declined", "body": %s}`
		return &executor.Reply{Status: http.StatusOK, Body: fmt.Appendf(nil, format, call.Key, c.gateway.Log.Calls[0].Body)}
	}
	c.loseHistory(entryCount)
	c.releaseManualHold()
	require.Zero(t, c.getOutbox().DeclinedCount)
	require.Contains(t, c.listParkedIntents()[0].Detail, "resolved it in lost history")
}
