package partition

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/executor"
)

func (c matchedCluster) getHeldIntent() *wire.ScannedIntent {
	return c.scanForMatching(wire.MatchingScanKind_MATCHING_SCAN_KIND_INTENTS).Intents[0]
}

// recordLostResolution takes an empty appliedBody for a decline.
func (c matchedCluster) recordLostResolution(key, appliedBody string) {
	resolution := ledger.Resolution{Gateway: coretest.Gateway, Key: key, AppliedBody: appliedBody}
	require.NoError(c.t, c.archive.Client.RecordResolution(c.t.Context(), c.config, resolution, c.GetUnixNanos(), nil))
}

func TestReviewShowsThatTheKeyWasPaidWithAnotherBody(t *testing.T) {
	const otherBody = `{"cents": 1}`
	for _, source := range []string{"resolution", "statement"} {
		t.Run(source, func(t *testing.T) {
			c, matcher := holdIntentAtTwoGateways(t)
			key := c.getHeldIntent().Key
			var payments []string
			if source == "resolution" {
				c.recordLostResolution(key, otherBody)
			} else {
				payments = append(payments, fmt.Sprintf(`{"idempotency_key": %q, "body": %s}`, key, otherBody))
			}
			c.supplyStatement(matcher, "second")
			c.supplyStatement(matcher, coretest.Gateway, payments...)
			c.overrideLostPayment(key)
			require.Contains(t, c.listParkedIntents()[0].Detail, "with another body")
			require.NotContains(t, c.listParkedIntents()[0].Detail, "repeat that decision")
			c.requireResendRefused()
		})
	}
}

func TestDeclineOfHeldIntentsKeepsTheReasonOfAKey(t *testing.T) {
	for _, gateways := range [][2]string{{coretest.Gateway, "second"}, {"second", coretest.Gateway}} {
		for _, outcome := range []string{"applied", "declined"} {
			t.Run(gateways[1]+" "+outcome, func(t *testing.T) {
				c, matcher := holdIntentAtTwoGateways(t)
				intent := c.getHeldIntent()
				c.recordLostResolution(intent.Key, map[string]string{"applied": " " + string(intent.Body)}[outcome])
				c.supplyStatement(matcher, gateways[0])
				c.acknowledgeWithDecline(matcher, gateways[1])
				require.Contains(t, c.listParkedIntents()[0].Detail, "repeat that decision")
				c.requireResendRefused()
			})
		}
	}
}

func TestDeclineNeedsTheRevisionIfMatchingHasAddedAReason(t *testing.T) {
	c := newMatchedCluster(t)
	c.emitRefusedIntent()
	entryCount, intent := len(c.group.log), c.listParkedIntents()[0]
	require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED))
	c.loseHistory(entryCount)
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
	require.Zero(t, c.getOutbox().DeclinedCount)
	require.Contains(t, c.listParkedIntents()[0].Detail, "resolved it in lost history")
}
