package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
)

// newLosingCluster has no intent. Its lost-payment handler has the entity a/1, and its key is the one that emitClaim gives.
func newLosingCluster(t *testing.T) trackingCluster {
	c := newTestCluster(t, 0)
	c.deployArtifact(c.buildArtifact("losing", func(manifest *wire.Manifest) {
		addSettlement(manifest)
		handler := manifest.Handlers[2].CloneVT()
		handler.Name, handler.HiddenFromClients, handler.Entities[0].IdTemplate = "book", true, "a/1"
		manifest.Handlers[1], manifest.Effects[0].LostPaymentHandler = handler, handler.Name
	}))
	return trackingCluster{c, &wire.Intent{Key: newTrackingCluster(t).intent.Key}}
}

// bookLostPayment takes "" for the payload of the test module's intents.
func (c trackingCluster) bookLostPayment(payload string) {
	c.advanceManualHold(coretest.Gateway, wire.ManualHoldStage_MANUAL_HOLD_STAGE_RELEASING)
	request := c.newCommand("get:a/1:a", payload).Payload
	if payload == "" {
		request = request[:len(request)-2] // The canonical form omits an empty field.
	}
	delivery := &wire.LostPaymentDelivery{Key: c.intent.Key, Module: "script", Effect: "payout", Request: request}
	for range 2 {
		require.Equal(c.t, wire.Code_CODE_OK, c.applyMatchingStep(&wire.MatchingStep{Step: &wire.MatchingStep_Deliver{Deliver: delivery}}))
	}
}

func (c trackingCluster) emitClaim() *wire.Intent {
	c.run("emit:a/1:claim", "a/1")
	return c.listIntents(0, true)[0]
}

// returnLostPayment includes the review that follows a manual hold.
func (c trackingCluster) returnLostPayment() {
	require.Equal(c.t, wire.Code_CODE_OK, c.announceOutcome(outcomeReturned))
	c.addMarks(&wire.IntentMarkList{Marks: []*wire.IntentMark{{Key: c.intent.Key, Kind: wire.IntentMarkKind_INTENT_MARK_KIND_PAID, IsInStatement: true}}})
	c.reportLookup(outcomeReturned)
	require.NotContains(c.t, c.describeParkedIntent().ReviewReasons, wire.ReviewReason_REVIEW_REASON_PAID_IN_STATEMENT)
	require.Equal(c.t, wire.Code_CODE_INVALID_REQUEST, c.resolveReview(wire.EffectAction_EFFECT_ACTION_RESEND))
	require.Equal(c.t, wire.Code_CODE_OK, c.resolveReview(wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED))
}

func TestLostPaymentIsTrackedFromItsHandler(t *testing.T) {
	c := newLosingCluster(t)
	c.bookLostPayment("paid")
	c.reopen(0)
	require.True(t, c.isDue())
	require.Empty(t, c.listIntents(0, true))
	c.intent = c.getPayment().Intent
	require.Equal(t, "paid", string(c.intent.Payload))
	c.reportLookup(outcomeApplied)
	c.returnLostPayment()
	require.Equal(t, "accepted>applied=1 applied>returned=1", c.readUpdates())
	require.Equal(t, []wire.EffectOutcome{outcomeApplied, wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW, outcomeReturned}, c.listAuditedOutcomes())
}

func TestLostPaymentThatIsEmittedAgainHasOneSequenceOfStatuses(t *testing.T) {
	for emitIndex := range 3 {
		c := newLosingCluster(t)
		for index, runStep := range []func(){func() { c.bookLostPayment("") }, func() { c.reportLookup(outcomeApplied) }, c.returnLostPayment} {
			if runStep(); index == emitIndex {
				c.reportResult(0, c.emitClaim(), c.getPayment().Outcome)
			}
		}
		require.Equal(t, "accepted>applied=1 applied>returned=1", c.readUpdates(), emitIndex)
		require.Empty(t, append(c.listIntents(0, true), c.listIntents(0, false)...))
	}
}

func TestIntentWithAnotherBodyLeavesTheLostPaymentTracked(t *testing.T) {
	for _, isEmittedFirst := range []bool{false, true} {
		c := newLosingCluster(t)
		if isEmittedFirst {
			c.emitClaim()
		}
		if c.bookLostPayment("other"); !isEmittedFirst {
			c.emitClaim()
		}
		c.requestReview("", wire.ReviewReason_REVIEW_REASON_OTHER_BODY_AT_GATEWAY)
		require.Equal(t, wire.Code_CODE_OK, c.resolveReview(wire.EffectAction_EFFECT_ACTION_RESOLVE_ACCEPTED))
		require.Equal(t, wire.Code_CODE_OK, c.resolveReview(wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED))
		c.returnLostPayment()
		require.Contains(t, c.readUpdates(), "accepted>returned=1")
		require.EqualValues(t, 1, c.partitions[0].outboxes.ListOutboxes()[0].DeclinedCount)
	}
}

func TestResendAfterTheReturnOfALostPaymentIsTracked(t *testing.T) {
	c := newLosingCluster(t)
	c.bookLostPayment("")
	c.returnLostPayment()
	c.emitClaim()
	c.requestReview("", wire.ReviewReason_REVIEW_REASON_OTHER_KEY_SCOPE)
	require.Equal(t, wire.Code_CODE_OK, c.resolveReview(wire.EffectAction_EFFECT_ACTION_RESEND))
	c.reportResult(0, c.listIntents(0, true)[0], outcomeAccepted)
	require.Equal(t, ">accepted=1 accepted>returned=1", c.readUpdates())
}
