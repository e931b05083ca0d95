package partition

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/config"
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

func (c matchedCluster) requireResendRefused() {
	require.False(c.t, c.group.getLeader().IsHoldingPayments())
	intent := c.listParkedIntents()[0]
	response := c.sendOperation(&wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_RESEND, Sequence: intent.Sequence, Key: intent.Key})
	require.Contains(c.t, response.Message, "a resend could pay twice")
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
	c.RunFor(3 * time.Second)
	require.True(t, c.group.getLeader().IsHoldingPayments())
	response := c.call(&wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: decline}})
	require.Equal(t, wire.Code_CODE_OK, response.Code, response.Message)
}

func formatPayment(key string, body []byte) string {
	return fmt.Sprintf(`{"idempotency_key": %q, "body": %s}`, key, body)
}

func (c matchedCluster) requireHoldCause(expected config.HoldCause) {
	c.t.Helper()
	require.Equal(c.t, []string{string(expected)}, c.getOutbox().GetMatching().GetManualHold().GetCauses())
}

func TestLostPaymentHoldsAGatewayThatWasAlreadyReleased(t *testing.T) {
	c, matcher := holdIntentAtTwoGateways(t)
	c.supplyStatement(matcher, coretest.Gateway)
	c.supplyStatement(matcher, "second", formatPayment("lost", []byte("{}")))
	c.requireHoldCause(config.HoldCauseLostPayment)
	require.ErrorContains(t, c.callMatcher(coretest.Gateway, (*matching.Matcher).ReleaseManualHold), "has not been compared")
	require.ErrorContains(t, c.callMatcher(coretest.Gateway, (*matching.Matcher).AttestArchive), "known to be lost")
	c.supplyStatement(matcher, coretest.Gateway)
	c.releaseManualHold()
	require.Equal(t, []wire.ReviewReason{wire.ReviewReason_REVIEW_REASON_MANUAL_HOLD}, c.listParkedIntents()[0].ReviewReasons)
	require.Zero(t, c.countPayments())
	c.resubmitClaim()
	require.Equal(t, 1, c.countPayments())
}

func TestAttestationReplacesAStatementForOneColdStart(t *testing.T) {
	c := matchedCluster{newArchivedCluster(t)}
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.loseHistory(len(c.group.log))
	c.resubmitClaim()
	require.ErrorContains(t, c.callMatcher(coretest.Gateway, (*matching.Matcher).ReleaseManualHold), "not manual")
	require.Zero(t, c.countPayments())
	require.NoError(t, c.callMatcher(coretest.Gateway, (*matching.Matcher).AttestArchive))
	require.Equal(t, 1, c.countPayments())
	require.Zero(t, c.getOutbox().ReconcileSinceUnixNanos)
	c.group.beginEpoch(3)
	c.RunFor(time.Minute)
	require.True(t, c.group.getLeader().IsHoldingPayments())
}

func TestListingRevealsAnOldCopyOfTheArchive(t *testing.T) {
	for _, isResubmitted := range []bool{false, true} {
		c := newMatchedCluster(t)
		c.call(c.newCommand("add:a/1:a", "a/1"))
		c.RunFor(5 * time.Second)
		entryCount, rollBackArchive := len(c.group.log), c.copyArchive()
		c.resubmitClaim()
		rollBackArchive()
		c.group.rollBack(entryCount)
		c.group.beginEpoch(2)
		if c.RunFor(3 * time.Second); isResubmitted {
			c.resubmitClaim()
		}
		c.RunFor(time.Minute)
		c.requireHoldCause(config.HoldCauseLostPayment)
		c.releaseManualHold()
		require.Equal(t, 1, c.countPayments())
	}
}

func TestPaymentOfAKeyThatAnOperatorDeclinedIsLost(t *testing.T) {
	c := newMatchedCluster(t)
	c.config.Gateways[0].ListURL = ""
	c.emitRefusedIntent()
	require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED))
	c.loseHistory(len(c.group.log))
	c.supplyStatement(c.startMatcher(), coretest.Gateway, formatPayment(c.gateway.Log.Calls[0].Key, c.gateway.Log.Calls[0].Body))
	c.requireHoldCause(config.HoldCauseLostPayment)
	require.Equal(t, wire.LostPaymentKind_LOST_PAYMENT_KIND_DECLINED, c.listLostPayments(coretest.Gateway)[0].Kind)
}

func TestColdStartInheritsAManualHoldButNotItsReleaseRequest(t *testing.T) {
	c := newMatchedCluster(t)
	c.loseAPayment(5 * time.Second)
	c.RunFor(time.Minute)
	require.NoError(t, c.callMatcher(coretest.Gateway, (*matching.Matcher).ReleaseManualHold))
	c.group.restartInEpoch(3)
	c.RunFor(time.Minute)
	require.Equal(t, wire.ManualHoldStage_MANUAL_HOLD_STAGE_AWAITING_RELEASE, c.getOutbox().Matching.ManualHold.Stage)
	c.releaseManualHold()
	c.group.restartInEpoch(4)
	c.RunFor(time.Minute)
	require.False(t, c.group.getLeader().IsHoldingPayments())
}

func TestReleaseWaitsForTheArchive(t *testing.T) {
	c := newMatchedCluster(t)
	c.config.HoldCauses = []config.HoldCause{config.HoldCauseEarlierCut}
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.loseHistory(len(c.group.log))
	c.archiveErr = errors.New("outage")
	require.NoError(t, c.callMatcher(coretest.Gateway, (*matching.Matcher).ReleaseManualHold))
	require.True(t, c.group.getLeader().IsHoldingPayments())
	c.archiveErr = nil
	c.RunFor(time.Minute)
	require.False(t, c.group.getLeader().IsHoldingPayments())
}

func TestHoldStaysManualUntilItsReleaseHasCommitted(t *testing.T) {
	c := newMatchedCluster(t)
	c.loseAPayment(5 * time.Second)
	c.RunFor(time.Minute)
	holds := c.group.getLeader().paymentHolds
	outboxes := []*wire.OutboxState{{Hold: holds.ListPaymentHolds()[0]}}
	c.releaseManualHold()
	holds.CompleteHolds(outboxes, func(string) *wire.OutboxState { return nil })
	require.NotEmpty(t, outboxes[0].Hold.Causes)
}
