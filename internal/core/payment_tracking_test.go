package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	outcomeAccepted = wire.EffectOutcome_EFFECT_OUTCOME_ACCEPTED
	outcomeReturned = wire.EffectOutcome_EFFECT_OUTCOME_RETURNED
	outcomeFinal    = wire.EffectOutcome_EFFECT_OUTCOME_FINAL

	lookupAfter  = time.Hour
	returnPeriod = 72 * time.Hour
)

// trackingCluster has one tracked intent, of entity a/1, on the first of two partitions.
type trackingCluster struct {
	*testCluster
	intent *wire.Intent
}

func addSettlement(manifest *wire.Manifest) {
	manifest.Effects[0].LookupAfterNanos, manifest.Effects[0].ReturnPeriodNanos = int64(lookupAfter), int64(returnPeriod)
}

func newTrackingCluster(t require.TestingT) trackingCluster {
	c := newTestCluster(t, 0, 1)
	c.deployArtifact(c.buildArtifact("tracking", addSettlement))
	c.run("emit:a/1:claim", "a/1", "b/1")
	c.deliverAll()
	return trackingCluster{c, c.listIntents(0, true)[0]}
}

func newAcceptedCluster(t require.TestingT) trackingCluster {
	c := newTrackingCluster(t)
	c.reportResult(0, c.intent, outcomeAccepted)
	return c
}

func (c trackingCluster) getPayment() *wire.TrackedPayment {
	return c.partitions[0].payments.FindPayment(coretest.Gateway, c.intent.Key)
}

func (c trackingCluster) isDue() bool {
	dueKeys, _ := c.partitions[0].payments.ListDueKeys(coretest.Gateway, nil, c.unixNanos+int64(time.Millisecond), 1)
	return len(dueKeys) > 0
}

func (c trackingCluster) announceOutcome(outcome wire.EffectOutcome) wire.Code {
	item := c.newOperation(wire.EffectAction_EFFECT_ACTION_ANNOUNCE, &wire.Intent{Key: c.intent.Key})
	item.GetEffectOperation().AnnouncedOutcome = outcome
	return c.applyItems(0, item)[0].Code
}

func (c trackingCluster) applyReport(report *wire.PaymentReport) {
	report.Gateway, report.Key = coretest.Gateway, c.intent.Key
	c.applyItems(0, &corepb.Item{Operation: &corepb.Item_PaymentReport{PaymentReport: report}})
}

// reportLookup takes 0 for a gateway that does not find the key.
func (c trackingCluster) reportLookup(outcome wire.EffectOutcome) {
	c.applyReport(&wire.PaymentReport{Outcome: outcome, IsAnswered: true, StartUnixNanos: c.unixNanos})
}

func (c trackingCluster) resolveReview(action wire.EffectAction) wire.Code {
	return c.applyItems(0, c.newOperation(action, c.describeParkedIntent()))[0].Code
}

// readUpdates returns how often the callback has committed with each pair of statuses.
func (c trackingCluster) readUpdates() string { return c.run("scan:a/1:::10", "a/1") }

// listAuditedOutcomes returns those that the leaves confirm for the intent.
func (c trackingCluster) listAuditedOutcomes() (outcomes []wire.EffectOutcome) {
	intentLeaf := c.readParsedLeaf(0, c.intent.LeafIndex)
	for leafIndex := range c.partitions[0].GetTree().GetSize() {
		if outcome, err := c.readParsedLeaf(0, leafIndex).ConfirmEffectResult(intentLeaf, c.intent.LeafIndex, c.intent.Key); err == nil {
			outcomes = append(outcomes, outcome)
		}
	}
	return outcomes
}

func TestAcceptedPaymentLeavesTheOutboxAndEndsAsFinal(t *testing.T) {
	c := newAcceptedCluster(t)
	outbox := c.partitions[0].outboxes.ListOutboxes()[0]
	require.Zero(t, outbox.PendingCount+outbox.AppliedCount)
	require.Equal(t, &wire.PaymentCounts{TrackedCount: 1, AcceptedCount: 1}, outbox.Payments)
	require.Empty(t, readPairs(c.partitions[0].store, state.PendingPrefix, state.PendingPrefix+1))
	for _, outcome := range []wire.EffectOutcome{outcomeAccepted, outcomeApplied} {
		require.False(t, c.isDue())
		c.advanceTime(lookupAfter)
		require.True(t, c.isDue())
		c.reportLookup(outcome)
		c.reopen(0)
	}
	c.advanceTime(returnPeriod - time.Second)
	require.False(t, c.isDue())
	earlyUnixNanos := c.unixNanos
	c.advanceTime(time.Minute)
	c.applyReport(&wire.PaymentReport{Outcome: outcomeApplied, IsAnswered: true, StartUnixNanos: earlyUnixNanos})
	require.Equal(t, outcomeApplied, c.getPayment().Outcome, "a look-up from within the return period rules out no return")
	c.reportLookup(outcomeApplied)
	require.Equal(t, ">accepted=1 accepted>applied=1 applied>final=1", c.readUpdates())
	require.Equal(t, []wire.EffectOutcome{outcomeAccepted, outcomeApplied, outcomeFinal}, c.listAuditedOutcomes())

	require.Equal(t, wire.Code_CODE_OK, c.announceOutcome(outcomeApplied))
	c.advanceTime(time.Duration(finishedPaymentRetentionNanos))
	c.reportLookup(0)
	require.Equal(t, wire.Code_CODE_NOT_FOUND, c.announceOutcome(outcomeApplied))
	require.Empty(t, readPairs(c.partitions[0].store, state.PaymentPrefix, state.DuePaymentPrefix+1))
}

func newFinalCluster(t require.TestingT) trackingCluster {
	c := newTrackingCluster(t)
	c.reportResult(0, c.intent, outcomeApplied)
	c.advanceTime(returnPeriod + time.Second)
	c.reportLookup(outcomeApplied)
	require.Equal(t, outcomeFinal, c.getPayment().Outcome)
	return c
}

func TestReturnAfterFinalReachesTheModuleThroughAReview(t *testing.T) {
	for name, makeDue := range map[string]func(trackingCluster){
		"event":      func(c trackingCluster) { require.Equal(t, wire.Code_CODE_OK, c.announceOutcome(outcomeReturned)) },
		"restore":    func(c trackingCluster) { c.backUpAll()() },
		"lost event": func(c trackingCluster) { c.advanceTime(time.Duration(finishedPaymentRetentionNanos)) },
	} {
		c := newFinalCluster(t)
		require.False(t, c.isDue())
		makeDue(c)
		require.True(t, c.isDue(), name)
		c.applyReport(&wire.PaymentReport{Detail: "look-up: status 503"})
		c.reportLookup(outcomeReturned)
		c.advanceTime(time.Duration(2 * finishedPaymentRetentionNanos))
		c.reopen(0)
		require.False(t, c.isDue(), name)
		require.Contains(t, c.describeParkedIntent().Detail, "the payment is final, but the look-up states returned")
		require.Equal(t, ">applied=1 applied>final=1", c.readUpdates())
		require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.resolveReview(wire.EffectAction_EFFECT_ACTION_RESEND))
		require.Equal(t, wire.Code_CODE_OK, c.resolveReview(wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED))
		require.Equal(t, wire.Code_CODE_OK, c.announceOutcome(outcomeReturned))
		c.reportLookup(outcomeReturned)
		require.Equal(t, ">applied=1 applied>final=1 final>returned=1", c.readUpdates())
	}
}

func TestOperatorCanKeepAPaymentFinal(t *testing.T) {
	c := newFinalCluster(t)
	c.announceOutcome(outcomeReturned)
	for range 2 {
		c.reportLookup(outcomeApplied)
		c.advanceTime(lookupAfter)
	}
	require.Equal(t, wire.Code_CODE_OK, c.resolveReview(wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED))
	require.Equal(t, wire.Code_CODE_TOO_OLD, c.announceOutcome(outcomeReturned), "a return that no module learns of is never acknowledged")
	require.Equal(t, ">applied=1 applied>final=1", c.readUpdates())
	require.Empty(t, c.listIntents(0, false))
}

func TestOrderOfEventsAndAnswersDoesNotChangeTheResult(t *testing.T) {
	histories := [][]wire.EffectOutcome{
		{outcomeAccepted, outcomeApplied}, {outcomeAccepted, outcomeDeclined}, {outcomeAccepted, outcomeReturned},
		{outcomeAccepted, outcomeApplied, outcomeReturned},
	}
	rapid.Check(t, func(t *rapid.T) {
		c, history := newTrackingCluster(t), rapid.SampledFrom(histories).Draw(t, "history")
		last, drawOutcome := history[len(history)-1], rapid.SampledFrom(history)
		// Any answer may be stale. The last event and the answer to the send come at any point.
		steps := append(rapid.SliceOfN(rapid.SampledFrom([]string{"event", "look-up"}), 0, 6).Draw(t, "extra"), "last event", "answer")
		for _, step := range rapid.Permutation(steps).Draw(t, "steps") {
			switch step {
			case "event":
				require.Equal(t, wire.Code_CODE_OK, c.announceOutcome(drawOutcome.Draw(t, step)))
			case "last event":
				require.Equal(t, wire.Code_CODE_OK, c.announceOutcome(last))
			case "look-up":
				c.reportLookup(drawOutcome.Draw(t, step))
			default:
				c.reportResult(0, c.intent, drawOutcome.Draw(t, step))
			}
		}
		if c.advanceTime(time.Minute); c.isDue() {
			c.reportLookup(last)
		}
		audited := c.listAuditedOutcomes()
		require.Equal(t, last, audited[len(audited)-1])
		require.Subset(t, history, audited)
		previous := wire.EffectOutcome(0)
		for _, outcome := range audited {
			require.True(t, outcome.IsAfter(previous), audited)
			require.Equal(t, "1", c.run("get:a/1:"+previous.FormatName()+">"+outcome.FormatName(), "a/1"))
			previous = outcome
		}
	})
}

func TestEventAloneChangesNoOutcome(t *testing.T) {
	c := newAcceptedCluster(t)
	leafCount := c.partitions[0].GetTree().GetSize()
	require.Equal(t, wire.Code_CODE_OK, c.announceOutcome(outcomeReturned))
	require.True(t, c.isDue())
	require.Equal(t, leafCount, c.partitions[0].GetTree().GetSize())
	c.reportLookup(outcomeAccepted)
	require.Equal(t, "an event states returned, but the look-up states accepted", c.getPayment().Detail)
	require.Equal(t, wire.Code_CODE_OK, c.announceOutcome(outcomeReturned))
	require.False(t, c.isDue(), "a repeated event causes no look-up")
	c.advanceTime(lookupAfter)
	c.reportLookup(outcomeAccepted)
	require.Equal(t, []wire.ReviewReason{wire.ReviewReason_REVIEW_REASON_NOT_CONFIRMED}, c.describeParkedIntent().ReviewReasons)
	require.Equal(t, ">accepted=1", c.readUpdates())
}

func TestAcceptedPaymentIsNeverResent(t *testing.T) {
	for action, expectedUpdates := range map[wire.EffectAction]string{
		wire.EffectAction_EFFECT_ACTION_RESOLVE_ACCEPTED: ">accepted=1 accepted>returned=1",
		wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED:  ">accepted=1 accepted>applied=1 applied>final=1",
		wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED: ">accepted=1 accepted>declined=1",
	} {
		c := newAcceptedCluster(t)
		for range 3 {
			c.advanceTime(lookupAfter)
			c.applyReport(&wire.PaymentReport{Detail: "look-up: status 503"})
		}
		require.Empty(t, c.listIntents(0, false), "an outage causes no review")
		require.EqualValues(t, 1, c.partitions[0].outboxes.ListOutboxes()[0].Payments.UnconfirmedCount)
		c.reportLookup(0)
		c.advanceTime(returnPeriod)
		require.False(t, c.isDue())
		require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.resolveReview(wire.EffectAction_EFFECT_ACTION_RESEND))
		require.Equal(t, wire.Code_CODE_OK, c.resolveReview(action))
		require.Equal(t, action != wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED, c.isDue())
		c.reportLookup(outcomeReturned)
		require.Equal(t, expectedUpdates, c.readUpdates(), action)
		require.Empty(t, c.listIntents(0, true))
	}
}

func TestDeclineAfterTheSettlementIsAReturn(t *testing.T) {
	c := newTrackingCluster(t)
	c.reportResult(0, c.intent, outcomeApplied)
	c.reportLookup(outcomeDeclined)
	require.Equal(t, ">applied=1 applied>returned=1", c.readUpdates())
	require.Equal(t, &wire.PaymentCounts{TrackedCount: 1, ReturnedCount: 1, ReturnedAfterAppliedCount: 1}, c.partitions[0].outboxes.ListOutboxes()[0].Payments)
}

func TestReturnBeforeTheSettlementIsNotCountedAsApplied(t *testing.T) {
	c := newAcceptedCluster(t)
	c.reportLookup(outcomeReturned)
	outbox := c.partitions[0].outboxes.ListOutboxes()[0]
	require.EqualValues(t, 1, outbox.Payments.ReturnedCount)
	require.Equal(t, outbox.AppliedCount, outbox.Payments.ReturnedAfterAppliedCount)
}

func TestNextStatusWaitsForTheLastCallback(t *testing.T) {
	c := newAcceptedCluster(t)
	c.run("put:a/1:broken:1", "a/1")
	c.reportLookup(outcomeApplied)
	c.run("delete:a/1:broken", "a/1")
	c.reportLookup(outcomeReturned)
	require.Equal(t, ">accepted=1", c.readUpdates())
	require.Equal(t, wire.Code_CODE_OK, c.resolveReview(wire.EffectAction_EFFECT_ACTION_RETRY_CALLBACK))
	c.advanceTime(time.Second)
	require.True(t, c.isDue())
	c.submit(c.newCommand("get:a/1:a", "a/1", "b/1"))
	c.reportLookup(outcomeReturned)
	require.Equal(t, wire.IntentState_INTENT_STATE_CALLBACK_PENDING, c.describeParkedIntent().State)
	c.deliverAll()
	require.Equal(t, ">accepted=1 accepted>applied=1 applied>returned=1", c.readUpdates())
}

func TestRestoreMakesEveryOpenPaymentDue(t *testing.T) {
	c := newAcceptedCluster(t)
	c.reportLookup(outcomeApplied)
	restore := c.backUpAll()
	require.Equal(t, wire.Code_CODE_OK, c.announceOutcome(outcomeReturned))
	restore()
	require.Zero(t, c.getPayment().AnnouncedOutcome, "the restore has lost the event")
	require.True(t, c.isDue())
	c.reportLookup(outcomeApplied)
	require.False(t, c.isDue())
	require.Empty(t, c.listIntents(0, true))
}

func TestReturnNeedsReviewIfLostHistoryMayHavePaidOtherwise(t *testing.T) {
	c := newAcceptedCluster(t)
	c.markAsResolved(c.intent.Key)
	c.reportLookup(outcomeReturned)
	require.Equal(t, []wire.ReviewReason{wire.ReviewReason_REVIEW_REASON_LOST_RESOLUTION}, c.describeParkedIntent().ReviewReasons)
	require.Equal(t, ">accepted=1", c.readUpdates())
	require.Equal(t, wire.Code_CODE_OK, c.resolveReview(wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED))
	require.Equal(t, ">accepted=1 accepted>returned=1", c.readUpdates())
}

func TestRollbackLeavesStatusesToTheEmittingVersion(t *testing.T) {
	c := newTrackingCluster(t)
	c.deployArtifact(coretest.NewArtifact("plain"))
	leaf := c.applyResults(0, newResult(c.intent, outcomeAccepted))[0]
	require.Equal(t, audit.Hash(c.intent.CodeHash), leaf.CodeHash)
}

func TestPaymentIsNotTrackedBelowProtocolFour(t *testing.T) {
	c := newTestClusterAtVersion(t, version.Third, 0)
	c.deployArtifact(c.buildArtifact("tracking", addSettlement))
	c.run("emit:a/1:claim", "a/1")
	require.False(t, c.listIntents(0, true)[0].IsTracked())
	require.Nil(t, c.partitions[0].outboxes.ListOutboxes()[0].Payments)
}

func TestKeyOfATrackedPaymentDoesNotExpire(t *testing.T) {
	expiring := newExpiringCluster(t)
	expiring.deployArtifact(expiring.changeExpiringArtifact(addSettlement))
	expiring.setRetention(rowRetention, 0)
	expiring.run("emit:a/1:first/"+expiring.formatToday()+" emit:a/1:second/"+expiring.formatToday(), "a/1")
	intents := expiring.listIntents(0, true)
	countKeysLater := func() int {
		expiring.advanceTime(10 * rowRetention)
		expiring.runPass(0)
		return len(expiring.listEffectKeys().Keys)
	}
	for _, intent := range intents {
		expiring.reportResult(0, intent, outcomeAccepted)
	}
	require.Equal(t, 2, countKeysLater())
	c := trackingCluster{expiring.testCluster, intents[0]}
	c.reportLookup(outcomeReturned)
	require.Equal(t, 2, countKeysLater())
	c.reportLookup(0)
	require.Equal(t, 1, countKeysLater())
}

func TestDeclineOfAResentPaymentNeedsReview(t *testing.T) {
	c := newTrackingCluster(t)
	c.requestReview("", wire.ReviewReason_REVIEW_REASON_OTHER_KEY_SCOPE)
	require.Equal(t, wire.Code_CODE_OK, c.resolveReview(wire.EffectAction_EFFECT_ACTION_RESEND))
	c.reportResult(0, c.listIntents(0, true)[0], outcomeAccepted)
	c.reportLookup(outcomeDeclined) // A leader with the old credential has found the first send.
	require.Equal(t, ">accepted=1", c.readUpdates())
	require.Contains(t, c.describeParkedIntent().Detail, "before the resend")
	require.Equal(t, wire.Code_CODE_OK, c.resolveReview(wire.EffectAction_EFFECT_ACTION_RESOLVE_ACCEPTED))
	c.reportLookup(outcomeApplied)
	require.Equal(t, ">accepted=1 accepted>applied=1", c.readUpdates())
}

func TestEventIsDueForALeaderWhoseClockIsBehindTheLog(t *testing.T) {
	c := newAcceptedCluster(t)
	listDueKeys := func(cursor []byte) ([]string, []byte) {
		return c.partitions[0].payments.ListDueKeys(coretest.Gateway, cursor, c.unixNanos-int64(time.Hour), 10)
	}
	dueKeys, cursor := listDueKeys(nil)
	require.Empty(t, dueKeys)
	c.announceOutcome(outcomeApplied)
	dueKeys, _ = listDueKeys(cursor)
	require.Equal(t, c.intent.Key, c.partitions[0].payments.FindDuePayment(coretest.Gateway, dueKeys[0]).Intent.Key)
}

func TestSweepReturnsEachDueKeyAndThenLaterEvents(t *testing.T) {
	c := newAcceptedCluster(t)
	c.run("emit:a/1:k1 emit:a/1:k2 emit:a/1:k3", "a/1")
	for _, intent := range c.listIntents(0, true) {
		c.reportResult(0, intent, outcomeAccepted)
	}
	c.advanceTime(365 * 24 * time.Hour)
	c.applyItems(0)
	payments := &c.partitions[0].payments
	expectedKeys, headCursor := payments.ListDueKeys(coretest.Gateway, nil, c.unixNanos, 10)
	firstKeys, cursor := payments.SweepDueKeys(coretest.Gateway, headCursor, nil, 3)
	lastKeys, cursor := payments.SweepDueKeys(coretest.Gateway, headCursor, cursor, 3)
	require.Len(t, lastKeys, 1)
	require.Equal(t, expectedKeys, append(firstKeys, lastKeys...))
	c.announceOutcome(outcomeReturned)
	dueKeys, _ := payments.SweepDueKeys(coretest.Gateway, headCursor, cursor, 3)
	require.Len(t, dueKeys, 1)
	require.Equal(t, c.intent.Key, payments.FindDuePayment(coretest.Gateway, dueKeys[0]).Intent.Key)
}

func TestPaymentWhoseLookupFailsAloneNeedsReview(t *testing.T) {
	for name, c := range map[string]trackingCluster{"accepted": newAcceptedCluster(t), "final": newFinalCluster(t)} {
		for range 2 {
			require.Empty(t, c.listIntents(0, false), name)
			c.advanceTime(time.Duration(finishedPaymentRetentionNanos))
			c.applyReport(&wire.PaymentReport{Detail: "look-up: status 500", FailsAlone: true})
		}
		require.Len(t, c.listIntents(0, false), 1, name)
		require.Equal(t, []wire.ReviewReason{wire.ReviewReason_REVIEW_REASON_NOT_CONFIRMED}, c.describeParkedIntent().ReviewReasons, name)
	}
}
