package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
)

const (
	actionAccepted = wire.EffectAction_EFFECT_ACTION_RESOLVE_ACCEPTED
	actionApplied  = wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED
	actionDeclined = wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED
	actionResend   = wire.EffectAction_EFFECT_ACTION_RESEND
)

func (c trackingCluster) escalateOutcome(outcome wire.EffectOutcome) wire.Code {
	item := c.newOperation(wire.EffectAction_EFFECT_ACTION_ESCALATE_EVENT, &wire.Intent{Key: c.intent.Key})
	item.GetEffectOperation().AnnouncedOutcome = outcome
	return c.applyItems(0, item)[0].Code
}

func (c trackingCluster) resolveListed(action wire.EffectAction, listed *wire.Intent) wire.Code {
	return c.applyItems(0, c.newOperation(action, listed))[0].Code
}

func newReviewedCluster(t *testing.T) trackingCluster {
	c := newTrackingCluster(t)
	c.requestReview("", wire.ReviewReason_REVIEW_REASON_OTHER_KEY_SCOPE)
	return c
}

func TestResolutionThatContradictsAnUnseenEventIsRefused(t *testing.T) {
	for announced, agreeingAction := range map[wire.EffectOutcome]wire.EffectAction{
		outcomeAccepted: actionAccepted, outcomeApplied: actionApplied, outcomeDeclined: actionDeclined, outcomeReturned: actionDeclined,
	} {
		for _, action := range []wire.EffectAction{actionAccepted, actionApplied, actionDeclined, actionResend} {
			c := newReviewedCluster(t)
			stale := c.describeParkedIntent()
			require.Equal(t, wire.Code_CODE_OK, c.announceOutcome(announced))
			require.Contains(t, c.describeParkedIntent().Detail, "an event states "+announced.FormatName())
			if action == agreeingAction {
				require.Equal(t, wire.Code_CODE_OK, c.resolveListed(action, stale))
				continue
			}
			require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.resolveListed(action, stale), "%s after %s", action, announced)
			require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.resolveListed(action, c.intent), "without a revision")
			require.Equal(t, action != actionResend, c.resolveReview(action) == wire.Code_CODE_OK, "%s after %s", action, announced)
		}
	}
}

func TestEachReviewOfAPaymentHasItsOwnRevision(t *testing.T) {
	c := newAcceptedCluster(t)
	beginReview := func() *wire.Intent {
		for range 2 {
			c.advanceTime(lookupAfter)
			c.reportLookup(0)
		}
		return c.describeParkedIntent()
	}
	first := beginReview()
	require.Equal(t, wire.Code_CODE_OK, c.resolveListed(actionAccepted, first))
	second := beginReview()
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.resolveListed(actionDeclined, first))
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.resolveListed(actionDeclined, c.intent), "without a revision")
	require.Equal(t, wire.Code_CODE_OK, c.resolveListed(actionDeclined, second))
}

func TestReturnAfterAResolutionReachesTheModuleThroughAReview(t *testing.T) {
	c := newReviewedCluster(t)
	require.Equal(t, wire.Code_CODE_OK, c.resolveReview(actionApplied))
	c.reportLookup(0)
	for range 2 {
		require.Equal(t, wire.Code_CODE_TOO_OLD, c.announceOutcome(outcomeReturned))
		require.Equal(t, wire.Code_CODE_OK, c.escalateOutcome(outcomeReturned))
		c.advanceTime(time.Duration(finishedPaymentRetentionNanos))
	}
	require.Len(t, c.listIntents(0, false), 1)
	require.Equal(t, []wire.ReviewReason{wire.ReviewReason_REVIEW_REASON_EVENT_AFTER_RESOLUTION}, c.describeParkedIntent().ReviewReasons)
	require.Equal(t, wire.Code_CODE_OK, c.resolveReview(actionDeclined))
	require.Equal(t, ">applied=1 applied>final=1 final>returned=1", c.readUpdates())
	for _, repeated := range []wire.EffectOutcome{outcomeAccepted, outcomeApplied, outcomeReturned} {
		require.Equal(t, wire.Code_CODE_OK, c.announceOutcome(repeated), "%s precedes or repeats the return", repeated)
	}
}

func TestSettlementOfADeclinedPaymentNeedsReview(t *testing.T) {
	c := newReviewedCluster(t)
	c.run("put:a/1:broken:1", "a/1")
	require.Equal(t, wire.Code_CODE_OK, c.resolveReview(actionDeclined))
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.escalateOutcome(outcomeApplied), "the callback has failed")
	c.run("delete:a/1:broken", "a/1")
	require.Equal(t, wire.Code_CODE_OK, c.resolveReview(wire.EffectAction_EFFECT_ACTION_RETRY_CALLBACK))
	require.Equal(t, wire.Code_CODE_OK, c.escalateOutcome(outcomeApplied))
	require.Contains(t, c.describeParkedIntent().Detail, "correct its books")
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.resolveReview(actionResend))
	require.Equal(t, wire.Code_CODE_OK, c.resolveReview(actionApplied))
	require.Equal(t, ">declined=1", c.readUpdates())
	require.Empty(t, c.listIntents(0, false))
}

func TestReturnOfAPaymentThatIsNoLongerListedNeedsReviewOnce(t *testing.T) {
	c := newFinalCluster(t)
	c.advanceTime(time.Duration(finishedPaymentRetentionNanos))
	c.reportLookup(outcomeApplied)
	require.Equal(t, wire.Code_CODE_NOT_FOUND, c.announceOutcome(outcomeReturned))
	for range 2 {
		require.Equal(t, wire.Code_CODE_OK, c.escalateOutcome(outcomeReturned))
		c.reopen(0)
	}
	require.EqualValues(t, 1, c.partitions[0].outboxes.ListOutboxes()[0].NeedsReviewCount)
	listed := c.describeParkedIntent()
	require.Equal(t, c.intent.Key, listed.Key)
	require.Contains(t, listed.Detail, "the event states returned")
	require.Empty(t, c.partitions[0].outboxes.ListLeafIntents(listed.LeafIndex))
	scan := &wire.MatchingScan{Kind: wire.MatchingScanKind_MATCHING_SCAN_KIND_INTENTS}
	scan.Cursor = c.partitions[0].losses.ScanForMatching(coretest.Gateway, scan).NextCursor
	require.Empty(t, c.partitions[0].losses.ScanForMatching(coretest.Gateway, scan).Intents, "matching would take it for another body")

	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.resolveReview(actionResend))
	for _, revision := range []string{"other", ""} {
		listed.Revision = revision
		require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.resolveListed(actionDeclined, listed), "revision %q", revision)
	}
	require.Equal(t, wire.Code_CODE_OK, c.resolveReview(actionDeclined))
	require.Equal(t, wire.Code_CODE_OK, c.escalateOutcome(outcomeReturned))
	require.Empty(t, c.listIntents(0, false))
	require.Equal(t, ">applied=1 applied>final=1", c.readUpdates())
}

func TestStatementDoesNotWithholdTheReturnOfAConfirmedPayment(t *testing.T) {
	c := newTrackingCluster(t)
	c.addMarks(&wire.IntentMarkList{Marks: []*wire.IntentMark{{Key: c.intent.Key, Kind: wire.IntentMarkKind_INTENT_MARK_KIND_PAID, IsInStatement: true}}})
	require.Equal(t, []bool{true}, c.listReviewRequirements(), "the mark prevents a send")
	c.reportResult(0, c.intent, outcomeAccepted)
	c.reportLookup(outcomeReturned)
	require.Equal(t, ">accepted=1 accepted>returned=1", c.readUpdates())
}

func TestEventDoesNotWaitForTheLookupsAfterARestore(t *testing.T) {
	c := newAcceptedCluster(t)
	c.run("emit:a/1:k1 emit:a/1:k2 emit:a/1:k3 emit:a/1:k4", "a/1")
	for _, intent := range c.listIntents(0, true) {
		c.reportResult(0, intent, outcomeAccepted)
	}
	c.backUpAll()()
	payments := &c.partitions[0].payments
	_, cursor := payments.ListDueKeys(coretest.Gateway, nil, c.unixNanos, 4)
	c.announceOutcome(outcomeReturned)
	dueKeys, cursor := payments.ListDueKeys(coretest.Gateway, cursor, c.unixNanos, 4)
	require.Equal(t, c.intent.Key, payments.FindDuePayment(coretest.Gateway, dueKeys[len(dueKeys)-1]).Intent.Key)
	dueKeys, _ = payments.ListDueKeys(coretest.Gateway, cursor, c.unixNanos, 10)
	require.Len(t, dueKeys, 5)
}

// newContradictedCluster has the review of a payment that an operator has declined, and that an event states as applied.
func newContradictedCluster(t *testing.T) trackingCluster {
	c := newReviewedCluster(t)
	require.Equal(t, wire.Code_CODE_OK, c.resolveReview(actionDeclined))
	c.deliverRefusedEvent(outcomeApplied)
	require.Len(t, c.listIntents(0, false), 1)
	return c
}

func (c trackingCluster) deliverRefusedEvent(outcome wire.EffectOutcome) {
	require.Equal(c.t, wire.Code_CODE_TOO_OLD, c.announceOutcome(outcome))
	require.Equal(c.t, wire.Code_CODE_OK, c.escalateOutcome(outcome))
}

func TestEachEventOfADeclinedPaymentCorrectsTheBooksOnce(t *testing.T) {
	c := newContradictedCluster(t)
	require.Equal(t, wire.Code_CODE_OK, c.resolveReview(actionApplied))
	c.deliverRefusedEvent(outcomeApplied)
	require.Empty(t, c.listIntents(0, false))

	c.deliverRefusedEvent(outcomeReturned)
	require.Contains(t, c.describeParkedIntent().Detail, "states returned")
	require.Equal(t, wire.Code_CODE_OK, c.resolveReview(actionDeclined))
	c.deliverRefusedEvent(outcomeReturned)
	require.Empty(t, c.listIntents(0, false))
	require.Equal(t, ">declined=1", c.readUpdates())
}

func TestReturnDuringTheReviewOfADeclinedPaymentChangesItsRevision(t *testing.T) {
	c := newContradictedCluster(t)
	stale := c.describeParkedIntent()
	c.deliverRefusedEvent(outcomeReturned)
	require.Contains(t, c.describeParkedIntent().Detail, "states returned")
	for _, action := range []wire.EffectAction{actionAccepted, actionApplied, actionDeclined} {
		require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.resolveListed(action, stale), action)
	}
	require.Equal(t, wire.Code_CODE_OK, c.resolveReview(actionDeclined))
	require.Empty(t, c.listIntents(0, false))
}

func newDeclinedCluster(t *testing.T) trackingCluster {
	c := newReviewedCluster(t)
	require.Equal(t, wire.Code_CODE_OK, c.resolveReview(actionDeclined))
	return c
}

// deliverEvent escalates a refused event, as the node does.
func (c trackingCluster) deliverEvent(outcome wire.EffectOutcome) {
	if c.announceOutcome(outcome) != wire.Code_CODE_OK {
		require.Equal(c.t, wire.Code_CODE_OK, c.escalateOutcome(outcome))
	}
}

func TestAcceptanceOfADeclinedPaymentNeedsReviewAndSoDoesItsSettlement(t *testing.T) {
	for _, action := range []wire.EffectAction{actionAccepted, actionDeclined} {
		c := newDeclinedCluster(t)
		c.deliverRefusedEvent(outcomeAccepted)
		require.Contains(t, c.describeParkedIntent().Detail, "states accepted")
		require.Equal(t, wire.Code_CODE_OK, c.resolveReview(action))
		c.deliverEvent(outcomeAccepted)
		require.Empty(t, c.listIntents(0, false), action)
		c.deliverRefusedEvent(outcomeApplied)
		require.Contains(t, c.describeParkedIntent().Detail, "states applied")
		require.Equal(t, ">declined=1", c.readUpdates())
	}
}

func TestAcceptanceThatAnOperatorHasBookedAsPaidIsNotBookedAgain(t *testing.T) {
	for _, isListed := range []bool{true, false} {
		c := newDeclinedCluster(t)
		if !isListed {
			c.advanceTime(time.Duration(finishedPaymentRetentionNanos))
			c.reportLookup(0)
			require.Equal(t, wire.Code_CODE_NOT_FOUND, c.announceOutcome(outcomeAccepted))
		}
		c.deliverEvent(outcomeAccepted)
		require.Equal(t, wire.Code_CODE_OK, c.resolveReview(actionApplied))
		c.deliverEvent(outcomeApplied)
		require.Empty(t, c.listIntents(0, false))
		c.deliverEvent(outcomeReturned)
		require.Contains(t, c.describeParkedIntent().Detail, "states returned")
	}
}

func TestSettlementDuringTheReviewOfAnAcceptanceChangesItsRevision(t *testing.T) {
	c := newDeclinedCluster(t)
	c.deliverRefusedEvent(outcomeAccepted)
	stale := c.describeParkedIntent()
	c.deliverRefusedEvent(outcomeApplied)
	require.Contains(t, c.describeParkedIntent().Detail, "states applied")
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.resolveListed(actionApplied, stale))
}

func TestReturnDuringTheReviewOfAnAcceptanceChangesItsRevision(t *testing.T) {
	c := newDeclinedCluster(t)
	c.deliverRefusedEvent(outcomeAccepted)
	stale := c.describeParkedIntent()
	c.deliverEvent(outcomeReturned)
	require.Contains(t, c.describeParkedIntent().Detail, "states returned")
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.resolveListed(actionApplied, stale))
	require.Equal(t, wire.Code_CODE_OK, c.resolveReview(actionDeclined))
	for _, outcome := range []wire.EffectOutcome{outcomeApplied, outcomeReturned, outcomeAccepted} {
		c.deliverEvent(outcome)
		require.Empty(t, c.listIntents(0, false), outcome)
	}
	require.Equal(t, ">declined=1", c.readUpdates())
}

func TestOvertakenEventOfADeclinedPaymentNeedsNoReview(t *testing.T) {
	for _, test := range []struct{ beforeDecline, afterDecline []wire.EffectOutcome }{
		{nil, []wire.EffectOutcome{outcomeReturned, outcomeApplied, outcomeAccepted, outcomeReturned}},
		{nil, []wire.EffectOutcome{outcomeDeclined, outcomeAccepted}},
		{[]wire.EffectOutcome{outcomeAccepted}, []wire.EffectOutcome{outcomeAccepted}},
		{[]wire.EffectOutcome{outcomeDeclined}, []wire.EffectOutcome{outcomeAccepted}},
		{[]wire.EffectOutcome{outcomeReturned}, []wire.EffectOutcome{outcomeApplied, outcomeAccepted}},
	} {
		c := newReviewedCluster(t)
		for _, outcome := range test.beforeDecline {
			c.deliverEvent(outcome)
		}
		require.Equal(t, wire.Code_CODE_OK, c.resolveReview(actionDeclined))
		for _, outcome := range test.afterDecline {
			c.deliverEvent(outcome)
			require.Empty(t, c.listIntents(0, false), "%s in %v", outcome, test)
		}
	}
}

func TestSettlementNeedsReviewAfterAnEventThatMayBeAboutAnotherExecution(t *testing.T) {
	c := newDeclinedCluster(t)
	c.deliverEvent(outcomeDeclined)
	c.deliverEvent(outcomeApplied)
	require.Len(t, c.listIntents(0, false), 1, "no settlement precedes a decline")

	c = newReviewedCluster(t)
	require.Equal(t, wire.Code_CODE_OK, c.resolveReview(actionResend))
	c.intent = c.listIntents(0, true)[0]
	c.requestReview("", wire.ReviewReason_REVIEW_REASON_OTHER_KEY_SCOPE)
	require.Equal(t, wire.Code_CODE_OK, c.resolveReview(actionDeclined))
	c.deliverEvent(outcomeReturned)
	c.deliverEvent(outcomeApplied)
	require.Len(t, c.listIntents(0, false), 1, "the return may be about the first send")
}

// Matching has found the payment before the event, and delivers it afterwards.
func TestLostPaymentHandlerDoesNotBookWhatAReviewHasGivenToAnOperator(t *testing.T) {
	for announced, expected := range map[wire.EffectOutcome]wire.Code{
		0: wire.Code_CODE_OK, outcomeAccepted: wire.Code_CODE_OVERLOADED, outcomeApplied: wire.Code_CODE_OVERLOADED,
	} {
		c := newReviewedCluster(t)
		require.Equal(t, wire.Code_CODE_OK, c.resolveReview(actionDeclined))
		c.deployArtifact(c.buildArtifact("booking", func(manifest *wire.Manifest) {
			addSettlement(manifest)
			addLostPaymentHandler(manifest)
		}))
		c.advanceManualHold(coretest.Gateway, wire.ManualHoldStage_MANUAL_HOLD_STAGE_RELEASING)
		if announced != 0 {
			require.Equal(t, wire.Code_CODE_OK, c.escalateOutcome(announced))
		}
		delivery := &wire.LostPaymentDelivery{Key: c.intent.Key, Module: "script", Effect: "payout", Request: c.newCommand("put:a/1:a:1", "a/1").Payload}
		item := c.newOperation(wire.EffectAction_EFFECT_ACTION_MATCH, nil)
		item.GetEffectOperation().Matching = &wire.MatchingStep{Step: &wire.MatchingStep_Deliver{Deliver: delivery}}
		result := c.applyItems(0, item)[0]
		require.Equal(t, expected, result.Code, "%s: %s", announced, result.Message)
	}
}
