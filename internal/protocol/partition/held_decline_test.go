package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/protocol/matching"
)

// holdIntentAtTwoGateways returns a cluster that awaits a statement for each gateway, and has one held intent.
func holdIntentAtTwoGateways(t *testing.T) (matchedCluster, *matching.Matcher) {
	c := matchedCluster{newArchivedCluster(t)}
	c.config.Gateways[0].LookupURL = "simulated"
	c.config.Gateways = append(c.config.Gateways, config.Gateway{Name: "second"})
	matcher := c.startMatcher()
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.loseHistory(len(c.group.log))
	c.call(c.newCommand("emit:a/1:held", "a/1"))
	return c, matcher
}

// acknowledgeWithDecline supplies one lost payment of gateway, and acknowledges every record with --held decline.
func (c matchedCluster) acknowledgeWithDecline(matcher *matching.Matcher, gateway string) {
	c.supplyStatement(matcher, gateway, `{"idempotency_key": "lost", "body": {}}`)
	acknowledgement := &wire.LostPaymentAcknowledgement{Overrides: true, DeclinesHeld: true}
	scan := &wire.MatchingScan{Kind: wire.MatchingScanKind_MATCHING_SCAN_KIND_LOST_PAYMENTS}
	for _, record := range c.group.getLeader().machine.GetOutboxes().ScanForMatching(gateway, scan).LostPayments {
		acknowledgement.Keys = append(acknowledgement.Keys, record.Key)
	}
	response := c.sendOperation(&wire.EffectOperation{
		Action: wire.EffectAction_EFFECT_ACTION_MATCH, Gateway: gateway,
		Matching: &wire.MatchingStep{Step: &wire.MatchingStep_Acknowledge{Acknowledge: acknowledgement}},
	})
	require.Equal(c.t, wire.Code_CODE_OK, response.Code, response.Message)
	c.RunFor(time.Minute)
}

func (c matchedCluster) requireResendRefused() {
	require.False(c.t, c.group.getLeader().IsHoldingPayments())
	intent := c.listParkedIntents()[0]
	response := c.sendOperation(&wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_RESEND, Sequence: intent.Sequence, Key: intent.Key})
	require.Contains(c.t, response.Message, "a resend could pay twice")
}

func TestHeldIntentIsNotDeclinedBeforeAnotherGatewayIsMatched(t *testing.T) {
	c, matcher := holdIntentAtTwoGateways(t)
	intent := c.scanForMatching(wire.MatchingScanKind_MATCHING_SCAN_KIND_INTENTS).Intents[0]
	payment := fmt.Sprintf(`{"idempotency_key": %q, "body": %s}`, intent.Key, intent.Body)
	c.acknowledgeWithDecline(matcher, coretest.Gateway)
	c.supplyStatement(matcher, "second", payment)
	require.Zero(t, c.getOutbox().DeclinedCount)
	require.True(t, c.group.getLeader().IsHoldingPayments(), "the payment at the second gateway is lost")
}

func TestResendIsRefusedForAHeldIntentThatWasNotDeclined(t *testing.T) {
	for _, gateways := range [][2]string{{coretest.Gateway, "second"}, {"second", coretest.Gateway}} {
		c, matcher := holdIntentAtTwoGateways(t)
		c.acknowledgeWithDecline(matcher, gateways[0])
		c.supplyStatement(matcher, gateways[1])
		c.requireResendRefused()
	}
}

func TestResendIsRefusedForAHeldIntentWhoseResolutionIsUnknown(t *testing.T) {
	c := matchedCluster{newArchivedCluster(t)}
	c.config.Gateways[0].LookupURL = "simulated"
	c.loseHistory(len(c.group.log))
	c.call(c.newCommand("emit:a/1:held", "a/1"))
	require.NoError(t, c.archive.Client.RecordResolution(t.Context(), c.config, ledger.Resolution{}, c.GetUnixNanos(), nil))
	c.RunFor(time.Second)
	c.loseHistory(len(c.group.log))
	c.acknowledgeWithDecline(c.startMatcher(), coretest.Gateway)
	c.requireResendRefused()
}

func TestDeclineWaitsForTheEndOfAHold(t *testing.T) {
	const decline = wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED
	c := newMatchedCluster(t)
	c.emitRefusedIntent()
	c.group.beginEpoch(2)
	c.RunFor(2 * time.Second)
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.resolveFirstIntent(decline))
	c.RunFor(time.Minute)
	require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(decline))
}

func TestRetryOfACommittedDeclineSucceedsDuringAHold(t *testing.T) {
	c := newMatchedCluster(t)
	c.emitRefusedIntent()
	intent := c.listParkedIntents()[0]
	decline := &wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED, Sequence: intent.Sequence, Key: intent.Key}
	require.Equal(t, wire.Code_CODE_OK, c.sendOperation(decline).Code)
	c.group.beginEpoch(2)
	c.RunFor(2 * time.Second)
	require.True(t, c.group.getLeader().IsHoldingPayments())
	response := c.call(&wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: decline}})
	require.Equal(t, wire.Code_CODE_OK, response.Code, response.Message)
}
