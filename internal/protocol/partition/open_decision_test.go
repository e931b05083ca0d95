package partition

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/matching"
)

// requireBlockedRelease requests the release, and returns the open decision with keyPrefix that keeps the hold.
func (c matchedCluster) requireBlockedRelease(keyPrefix, expectedRemedy string) *wire.LostPayment {
	c.t.Helper()
	require.NoError(c.t, c.callMatcher(coretest.Gateway, (*matching.Matcher).ReleaseManualHold))
	c.RunFor(time.Minute)
	require.True(c.t, c.group.getLeader().IsHoldingPayments())
	records := c.listLostPayments(coretest.Gateway)
	index := slices.IndexFunc(records, func(record *wire.LostPayment) bool { return strings.HasPrefix(record.Key, keyPrefix) })
	require.GreaterOrEqual(c.t, index, 0, "%v", records)
	require.Equal(c.t, wire.LostPaymentState_LOST_PAYMENT_STATE_OPEN, records[index].State)
	require.Contains(c.t, records[index].Detail, expectedRemedy)
	return records[index]
}

// requireUnaidedRelease requests the release of every gateway, and acknowledges nothing.
func (c matchedCluster) requireUnaidedRelease() {
	c.t.Helper()
	for _, gateway := range c.config.Gateways {
		require.NoError(c.t, c.callMatcher(gateway.Name, (*matching.Matcher).ReleaseManualHold))
	}
	c.RunFor(time.Minute)
	require.False(c.t, c.group.getLeader().IsHoldingPayments(), "%v", c.listLostPayments(coretest.Gateway))
}

func TestReleaseWaitsForALostPaymentByOtherMeans(t *testing.T) {
	c := newMatchedCluster(t)
	initialCount := len(c.group.log)
	c.emitRefusedIntent()
	require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED))
	c.loseHistory(initialCount)
	call := c.gateway.Log.Calls[0]
	var body struct{ Payment json.RawMessage }
	require.NoError(t, json.Unmarshal(c.requireBlockedRelease("resolve_applied:"+call.Key, "add it to a statement").Body, &body))
	require.JSONEq(t, string(call.Body), string(body.Payment))

	// A resubmitted command emits the same payment, so its review books it.
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	c.requireUnaidedRelease()
	require.Zero(t, c.countPayments())
	require.Contains(t, c.listParkedIntents()[0].ReviewReasons, wire.ReviewReason_REVIEW_REASON_LOST_RESOLUTION)
}

func TestLostResolutionOfAKeptIntentNeedsNoAcknowledgement(t *testing.T) {
	c := newMatchedCluster(t)
	pendingCount := c.emitRefusedIntent()
	require.Equal(t, wire.Code_CODE_OK, c.resolveFirstIntent(wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED))
	c.loseHistory(pendingCount)
	c.requireUnaidedRelease()
	require.Zero(t, c.countPayments())
}

func TestAcknowledgedDecisionIsOpenAgainAfterAnotherColdStart(t *testing.T) {
	newMatchedCluster(t).verifyColdStartReopensALostPause()
}

func (c matchedCluster) verifyColdStartReopensALostPause() {
	c.losePauseChanges(c.pauseEffects)
	c.RunFor(time.Minute)
	override := &wire.LostPaymentAcknowledgement{Keys: []string{c.listLostPayments(coretest.Gateway)[0].Key}, Overrides: true}
	require.Equal(c.t, wire.Code_CODE_OK, c.sendOperation(&wire.EffectOperation{
		Action: wire.EffectAction_EFFECT_ACTION_MATCH, Matching: &wire.MatchingStep{Step: &wire.MatchingStep_Acknowledge{Acknowledge: override}},
	}).Code)
	c.group.restartInEpoch(3)
	c.RunFor(time.Minute)
	require.EqualValues(c.t, 1, c.getOutbox().Matching.OpenCount)
}

func TestLostPauseThatWasAlsoResumedNeedsNoAcknowledgement(t *testing.T) {
	c := newMatchedCluster(t)
	c.losePauseChanges(func() {
		c.pauseEffects()
		c.resumeEffects()
	})
	c.RunFor(time.Minute)
	c.requireUnaidedRelease()
}

// loseHistoryAtSecondGateway moves the effect to another gateway, calls act, and loses both with that gateway's config.
func loseHistoryAtSecondGateway(t *testing.T, act func(matchedCluster)) matchedCluster {
	c := matchedCluster{attachArchive(t, newTestClusterAtVersion(t, 1, 1, 1, version.Supported.Newest, "second"))}
	c.call(c.newCommand("add:a/1:a", "a/1"))
	entryCount := len(c.group.log)
	c.activateChangedManifest(func(manifest *wire.Manifest) { manifest.Effects[0].Gateway = "second" })
	act(c)
	c.RunFor(10 * time.Second)
	c.config.Gateways = c.config.Gateways[:1]
	c.config.Gateways[0].LookupURL = "simulated"
	c.loseHistory(entryCount)
	c.supplyStatement(c.startMatcher(), coretest.Gateway)
	return c
}

func TestReleaseWaitsForAGatewayThatOnlyLostHistoryHad(t *testing.T) {
	c := loseHistoryAtSecondGateway(t, func(c matchedCluster) { c.call(c.newCommand("emit:a/1:claim", "a/1")) })
	require.Equal(t, 1, c.countPayments())
	c.requireBlockedRelease("change_settings:second", `may have paid through gateway "second"`)

	// One node's config does not show that every possible leader has the gateway, and so holds its payments.
	c.config.Gateways = c.config.Gateways[:2]
	c.requireBlockedRelease("change_settings:second", "then acknowledge this")
}

func TestKeyThatLostHistoryResolvedAtAnotherGatewayIsNotSent(t *testing.T) {
	c := loseHistoryAtSecondGateway(t, func(c matchedCluster) {
		c.emitRefusedIntent()
		require.Equal(t, wire.Code_CODE_OK, c.sendOperation(&wire.EffectOperation{
			Action: wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED, Gateway: "second", Sequence: 1, Key: c.gateway.Log.Calls[0].Key,
		}).Code)
	})
	c.releaseManualHold()
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	c.call(c.newCommand("emit:a/1:other", "a/1"))
	c.RunFor(time.Minute)
	require.Equal(t, 1, c.countPayments())
	require.EqualValues(t, 1, c.getOutbox().NeedsReviewCount)
}

func TestReleaseWaitsForALostReductionOfTheKeyRetention(t *testing.T) {
	c := newMatchedCluster(t)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	entryCount, gateway := len(c.group.log), &c.config.Gateways[0]
	gateway.KeyRetention /= 2
	c.group.beginTerm(1, nil)
	c.RunFor(time.Second)
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	c.RunFor(10 * time.Second)
	gateway.KeyRetention *= 2
	c.loseHistory(entryCount)
	c.requireBlockedRelease("change_settings:", "lowered key_retention")
}

func TestReleaseWaitsForTheRequiredNamesOfALostDeployment(t *testing.T) {
	for _, isRequired := range []bool{true, false} {
		c := newMatchedCluster(t)
		deployWithAddedEffect := func(required ...string) {
			c.activateChangedManifest(func(manifest *wire.Manifest) {
				added := manifest.Effects[0].CloneVT()
				added.Name = "added"
				manifest.Effects, manifest.Required = append(manifest.Effects, added), required
			})
		}
		c.call(c.newCommand("add:a/1:a", "a/1"))
		entryCount := len(c.group.log)
		if isRequired {
			deployWithAddedEffect("effect added")
		} else {
			deployWithAddedEffect()
		}
		c.RunFor(10 * time.Second)
		if c.loseHistory(entryCount); isRequired {
			require.ErrorContains(t, c.callMatcher(coretest.Gateway, (*matching.Matcher).ReleaseManualHold), "a lost deployment is open")
			require.Contains(t, c.listLostPayments(coretest.Gateway)[0].Detail, `lacks "effect added"`)
			deployWithAddedEffect() // It has another code hash.
			c.RunFor(30 * time.Second)
		}
		c.requireUnaidedRelease()
	}
}

func TestReleaseWaitsForADecisionThatTheThirdReleaseOnlyRecorded(t *testing.T) {
	for record, expectedKey := range map[string]string{
		`{"partition":0,"gateway":"` + coretest.Gateway + `","key":"K","applied_body":"{}"}`: "resolve_applied:K",
		`{"partition":0,"key":"receiver/run1","discard_id":"01"}`:                            "discard_sends:receiver/run1",
	} {
		c := newMatchedCluster(t)
		c.config.HoldCauses = []config.HoldCause{config.HoldCauseEarlierProtocol}
		c.call(c.newCommand("add:a/1:a", "a/1"))
		require.NoError(t, c.store.Write(t.Context(), fmt.Sprintf("ledger/resolutions/%016x-000001", c.GetUnixNanos()), []byte(record)))
		c.loseHistory(len(c.group.log))
		c.requireBlockedRelease(expectedKey, "acknowledge this")
	}
}

func TestRestoredClusterAcknowledgesAPauseAfterTheLeaseOfItsPredecessor(t *testing.T) {
	c := newArchivedCluster(t)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.waitUntilStable()
	c.config.IsRestored, c.config.ID = true, "restored"
	startUnixNanos := c.GetUnixNanos()
	replica := c.group.getLeader()
	replica.paymentHolds.StartTime = replica.loop.GetElapsed() // The harness does not restart the replica.
	c.group.restartInEpoch(2)
	pause := &wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_PAUSE}
	response := c.sendOperation(pause)
	for ; response.Code != wire.Code_CODE_OK; response = c.retryOperation(pause) {
		require.Less(t, time.Duration(c.GetUnixNanos()-startUnixNanos), time.Minute, response.Message)
		c.RunFor(100 * time.Millisecond)
	}
	require.GreaterOrEqual(t, time.Duration(c.GetUnixNanos()-startUnixNanos), config.ArchiveLeaseDuration-config.PredecessorStopTime)
}

func TestRetryOfAnEarlierResumeDoesNotRevertALostPause(t *testing.T) {
	c := newMatchedCluster(t)
	c.losePauseChanges(func() {
		resume := &wire.EffectOperation{Action: wire.EffectAction_EFFECT_ACTION_RESUME}
		require.Equal(t, wire.Code_CODE_OK, c.sendOperation(resume).Code)
		c.pauseEffects()
		require.Equal(t, wire.Code_CODE_OK, c.retryOperation(resume).Code)
		require.True(t, c.getOutbox().Paused)
	})
	c.RunFor(time.Minute)
	c.requireBlockedRelease("pause:", "repeat 'quorate effects pause'")
}

func TestColdStartReopensADecisionBesideAPartitionWithAGreaterEpoch(t *testing.T) {
	c := matchedCluster{newGatedCluster(t, version.Supported.Newest).archivedCluster}
	c.config.Gateways[0].ListURL = "simulated"
	c.startMatcher()
	c.groups[1].restartInEpoch(100)
	c.RunFor(time.Minute)
	c.verifyColdStartReopensALostPause()
}

// Unreadable history can have a deployment that bars the lost-payment handler of any gateway.
func TestUnreadableHistoryKeepsTheHoldOfEveryGateway(t *testing.T) {
	c := matchedCluster{attachArchive(t, newTestClusterAtVersion(t, 1, 1, 1, version.Supported.Newest, "second"))}
	for index := range c.config.Gateways {
		c.config.Gateways[index].ListURL = "simulated"
	}
	c.startMatcher()
	c.config.HoldCauses = []config.HoldCause{config.HoldCauseEarlierProtocol}
	c.call(c.newCommand("add:a/1:a", "a/1"))
	require.NoError(t, c.store.Write(t.Context(), fmt.Sprintf("ledger/resolutions/%016x-000001", c.GetUnixNanos()), []byte("damaged")))
	c.loseHistory(len(c.group.log))
	require.NoError(t, c.callMatcher("second", (*matching.Matcher).ReleaseManualHold))
	c.requireBlockedRelease("unreadable:", "acknowledge this")
	require.True(t, c.group.getLeader().paymentHolds.IsHeld("second"))
	c.releaseManualHold()
}

// An old disk can have a deposed leader's uncommitted entries where the lost history has committed others.
func TestDecisionIsLostAlthoughTheKeptLogReachesItsIndex(t *testing.T) {
	for _, hasData := range []bool{false, true} {
		c := newMatchedCluster(t)
		c.call(c.newCommand("add:a/1:a", "a/1"))
		entryCount := len(c.group.log)
		uncommitted := c.group.log[entryCount-1]
		if !hasData {
			uncommitted.Data = nil
		}
		c.pauseEffects()
		c.RunFor(10 * time.Second)
		lostCount := len(c.group.log) - entryCount
		c.group.rollBack(entryCount)
		c.group.log = append(c.group.log, slices.Repeat([]group.Entry{uncommitted}, lostCount)...)
		c.group.beginEpoch(2)
		c.RunFor(time.Minute)
		require.False(t, c.getOutbox().Paused)
		c.requireBlockedRelease("pause:", "repeat 'quorate effects pause'")
	}
}

func TestKeptDecisionThatWasArchivedButNotMarkedIsNotLost(t *testing.T) {
	c := newMatchedCluster(t)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(10 * time.Second)
	c.latency = 500 * time.Millisecond
	pause := &wire.EffectOperation{
		OperationId: coretest.MakeID(c.GetUnixNanos(), 0), Action: wire.EffectAction_EFFECT_ACTION_PAUSE, Gateway: coretest.Gateway,
	}
	c.start(&wire.Request{Operation: &wire.Request_EffectOperation{EffectOperation: pause}})
	c.RunFor(100 * time.Millisecond)
	entryCount := len(c.group.log)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(10 * time.Second)
	c.latency = time.Millisecond
	c.loseHistory(entryCount)
	require.True(t, c.getOutbox().Paused)
	require.Empty(t, c.listLostPayments(coretest.Gateway))
	c.requireUnaidedRelease()
}
