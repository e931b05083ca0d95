package partition

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/protocol/executor"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
)

// achCluster has a bank that accepts payouts, and soon forgets their keys. It sends no event by itself.
type achCluster struct{ matchedCluster }

func newACHCluster(t *testing.T, period time.Duration) achCluster {
	return achCluster{newMatchedCluster(t)}.deployTracking(period)
}

func (c achCluster) deployTracking(period time.Duration) achCluster {
	t := c.t
	c.gateway.Bank.Settings.ACH, c.gateway.Bank.Settings.KeyRetentionMilliseconds = true, 1
	artifact, manifest := coretest.NewArtifact("ach"), &wire.Manifest{}
	require.NoError(t, manifest.UnmarshalVT(artifact.Manifest))
	manifest.Effects[0].LookupAfterNanos, manifest.Effects[0].ReturnPeriodNanos = int64(period), int64(period)
	artifact.Manifest = wire.Marshal(manifest)
	codeHash := execution.ComputeCodeHash(artifact)
	for _, request := range []*wire.Request{
		{Operation: &wire.Request_StageModule{StageModule: &wire.StageModule{CompressedArtifact: execution.CompressArtifact(artifact), CodeHash: codeHash[:]}}},
		{Operation: &wire.Request_ActivateModule{ActivateModule: &wire.ActivateModule{CodeHash: codeHash[:], ControlEpoch: 1, ControlIndex: 2}}},
	} {
		require.Equal(t, wire.Code_CODE_OK, c.call(request).Code)
	}
	return c
}

func (c achCluster) getKey() string { return c.gateway.Log.Calls[0].Key }

func (c achCluster) changeStatus(status gatewaystub.Outcome) {
	require.NoError(c.t, c.gateway.Bank.ChangeStatus("", c.getKey(), status, time.Unix(0, c.GetUnixNanos())))
}

func (c achCluster) sendEvent(key string, outcome wire.EffectOutcome) wire.Code {
	return c.sendOperation(&wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_ANNOUNCE, Key: key, AnnouncedOutcome: outcome}).Code
}

// requireUpdates also requires that the bank has had one send.
func (c achCluster) requireUpdates(expected string) {
	c.t.Helper()
	c.RunFor(2 * time.Second)
	c.requireResult(expected, c.call(newQuery("scan:a/1::b:10", "a/1")))
	sendCount := 0
	for _, call := range c.gateway.Log.Calls {
		if call.Method == http.MethodPost {
			sendCount++
		}
	}
	require.Equal(c.t, 1, sendCount)
}

func TestLookupsFollowAPaymentWithoutEvents(t *testing.T) {
	c := newACHCluster(t, time.Minute)
	c.resubmitClaim()
	c.changeStatus(gatewaystub.OutcomeApplied)
	c.requireUpdates(">accepted=1")
	c.RunFor(time.Minute)
	c.requireUpdates(">accepted=1 accepted>applied=1")
	c.changeStatus(gatewaystub.OutcomeReturned)
	c.RunFor(time.Minute)
	c.requireUpdates(">accepted=1 accepted>applied=1 applied>returned=1")
	require.Len(t, c.gateway.Log.Calls, 5, "a send, two changes and two look-ups")
}

func TestEventBeforeTheAnswerIsKept(t *testing.T) {
	c := newACHCluster(t, time.Hour)
	c.gateway.Bank.Settings.DropResponsePercent = 100
	c.resubmitClaim()
	c.changeStatus(gatewaystub.OutcomeApplied)
	require.Equal(t, wire.Code_CODE_OK, c.sendEvent(c.getKey(), wire.EffectOutcome_EFFECT_OUTCOME_RETURNED))
	c.gateway.Bank.Settings.DropResponsePercent = 0
	c.RunFor(time.Minute)
	c.requireUpdates(">applied=1")
	c.changeStatus(gatewaystub.OutcomeReturned) // The look-ups have lagged behind the event.
	c.RunFor(2 * time.Minute)
	c.requireUpdates(">applied=1 applied>returned=1")
}

func TestEventForAnotherPartitionIsNotLogged(t *testing.T) {
	c := newACHCluster(t, time.Hour)
	c.resubmitClaim()
	c.RunFor(time.Minute)
	entryCount := len(c.group.log)
	require.Equal(t, wire.Code_CODE_NOT_FOUND, c.sendEvent("other", wire.EffectOutcome_EFFECT_OUTCOME_APPLIED))
	require.Len(t, c.group.log, entryCount)
}

func TestLookupFindsAnAcknowledgedEventThatARestoreHasLost(t *testing.T) {
	c := newACHCluster(t, 24*time.Hour)
	c.resubmitClaim()
	c.changeStatus(gatewaystub.OutcomeApplied)
	c.sendEvent(c.getKey(), wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	c.RunFor(time.Minute)
	c.delayArchive(time.Hour)
	c.changeStatus(gatewaystub.OutcomeReturned)
	require.Equal(t, wire.Code_CODE_OK, c.sendEvent(c.getKey(), wire.EffectOutcome_EFFECT_OUTCOME_RETURNED))
	c.requireUpdates(">accepted=1 accepted>applied=1 applied>returned=1")
	c.delayArchive(time.Millisecond)
	c.group.rollBack(int(c.group.getLeader().leader.archiving.Archiver.GetPublishedIndex()))
	c.group.beginEpoch(2)
	c.RunFor(time.Second)
	c.requireUpdates(">accepted=1 accepted>applied=1")
	c.RunFor(time.Minute)
	c.requireUpdates(">accepted=1 accepted>applied=1 applied>returned=1")
	require.Empty(t, c.listLostPayments(coretest.Gateway))
}

func TestPaymentWhoseAcceptanceWasLostIsNotSentAgain(t *testing.T) {
	for _, status := range []gatewaystub.Outcome{gatewaystub.OutcomeApplied, gatewaystub.OutcomeReturned} {
		c := newACHCluster(t, 24*time.Hour)
		c.gateway.Bank.Settings.DropResponsePercent = 100
		c.resubmitClaim()
		pendingEntryCount := len(c.group.log)
		c.gateway.Bank.Settings.DropResponsePercent = 0
		c.RunFor(time.Minute)
		c.requireUpdates(">accepted=1")
		c.changeStatus(status)
		c.loseHistory(pendingEntryCount)
		c.releaseManualHold()
		if status == gatewaystub.OutcomeApplied {
			c.requireUpdates(">applied=1")
			continue
		}
		c.requireUpdates(">accepted=1")
		require.Equal(t, []wire.ReviewReason{wire.ReviewReason_REVIEW_REASON_MANUAL_HOLD}, c.listParkedIntents()[0].ReviewReasons)
		require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESEND))
		require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED))
		c.requireUpdates(">accepted=1 accepted>returned=1")
	}
}

func TestPaymentThatAnotherGatewayDoesNotKnowIsReviewedAndNotSent(t *testing.T) {
	c := newACHCluster(t, time.Minute)
	c.resubmitClaim()
	c.gateway.InterceptCall = func(call executor.Call) *executor.Reply {
		require.True(t, call.IsLookup)
		return &executor.Reply{Status: http.StatusNotFound, Body: []byte(`{"status":"not_found","idempotency_key":"` + call.Key + `"}`)}
	}
	c.RunFor(3 * time.Minute)
	require.Contains(t, c.listParkedIntents()[0].Detail, "the look-up does not find the key")
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESEND))
	c.gateway.InterceptCall = nil
	c.changeStatus(gatewaystub.OutcomeApplied)
	require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESOLVE_ACCEPTED))
	c.requireUpdates(">accepted=1 accepted>applied=1")
}

func TestGatewayWithoutLookupEndsAppliedPaymentsAndReviewsAcceptedOnes(t *testing.T) {
	c := newACHCluster(t, time.Minute)
	c.config.Gateways[0].LookupURL = ""
	c.resubmitClaim()
	c.gateway.Bank.Settings.ACH = false
	c.call(c.newCommand("emit:a/2:claim", "a/2"))
	c.RunFor(3 * time.Minute)
	c.requireResult(">applied=1 applied>final=1", c.call(newQuery("scan:a/2::b:10", "a/2")))
	require.Contains(t, c.listParkedIntents()[0].Detail, "the gateway has no lookup_url")
}
