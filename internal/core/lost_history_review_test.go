package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/version"
)

func addLostPaymentHandler(manifest *wire.Manifest) {
	handler := manifest.Handlers[2].CloneVT()
	handler.Name, handler.HiddenFromClients = "book", true
	manifest.Handlers[1], manifest.Effects[0].LostPaymentHandler = handler, handler.Name
}

// deployLostPaymentHandler deploys a version whose effect has gateway and the lost-payment handler "book".
func (c *testCluster) deployLostPaymentHandler(gateway string) {
	c.deployChanged("v2", 2, func(manifest *wire.Manifest) {
		addLostPaymentHandler(manifest)
		manifest.Effects[0].Gateway = gateway
	})
}

// deliverLostPayment books a lost payment of entity a/1.
func (c *testCluster) deliverLostPayment(gateway string) {
	if c.partitions[0].losses.HasManualHolds() {
		c.advanceManualHold(gateway, wire.ManualHoldStage_MANUAL_HOLD_STAGE_RELEASING)
	}
	item := c.newOperation(wire.EffectAction_EFFECT_ACTION_MATCH, nil)
	item.GetEffectOperation().Gateway = gateway
	item.GetEffectOperation().Matching = &wire.MatchingStep{Step: &wire.MatchingStep_Deliver{Deliver: &wire.LostPaymentDelivery{
		Key: "K", Module: "script", Effect: "payout", Request: c.newCommand("put:a/1:a:1", "a/1").Payload,
	}}}
	require.Equal(c.t, wire.Code_CODE_OK, c.applyItems(0, item)[0].Code)
}

func (c *testCluster) addMarks(list *wire.IntentMarkList) {
	require.Equal(c.t, wire.Code_CODE_OK, c.applyMatchingStep(&wire.MatchingStep{Step: &wire.MatchingStep_Mark{Mark: list}}))
}

// addSubjectMark marks the subject that all intents of the test module share, since their payload is empty.
func (c *testCluster) addSubjectMark() {
	subject := &wire.PaymentSubject{Module: "script", Effect: "payout", Fields: []string{"id"}}
	mark := &wire.IntentMark{Key: subject.MakeMarkKey([]byte("{}")), Kind: wire.IntentMarkKind_INTENT_MARK_KIND_SAME_SUBJECT}
	c.addMarks(&wire.IntentMarkList{Marks: []*wire.IntentMark{mark}, Subjects: []*wire.PaymentSubject{subject}})
}

// listReviewRequirements reports for each pending intent of partition 0 whether the executor must not send it.
func (c *testCluster) listReviewRequirements() (requirements []bool) {
	for _, intent := range c.listIntents(0, true) {
		c.partitions[0].losses.ApplyMarks(intent)
		requirements = append(requirements, len(intent.ReviewReasons) > 0)
	}
	return requirements
}

func TestIntentThatALostPaymentMayHaveCoveredCannotBeResent(t *testing.T) {
	for name, addMark := range map[string]func(*testCluster){
		"same entity":  func(c *testCluster) { c.deliverLostPayment(coretest.Gateway) },
		"same subject": (*testCluster).addSubjectMark,
	} {
		t.Run(name, func(t *testing.T) {
			c, intent := newClusterWithIntent(t)
			c.deployLostPaymentHandler(coretest.Gateway)
			c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW)
			addMark(c)
			result := c.applyItems(0, c.newOperation(wire.EffectAction_EFFECT_ACTION_RESEND, intent))[0]
			require.Equal(t, wire.Code_CODE_INVALID_REQUEST, result.Code)
			require.Contains(t, result.Message, "could pay twice")
			require.Empty(t, c.listIntents(0, true))
			result = c.applyItems(0, c.newOperation(wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED, c.describeParkedIntent()))[0]
			require.Equal(t, wire.Code_CODE_OK, result.Code)
		})
	}
}

func TestLostPaymentAtAnotherGatewayMayHaveReplacedAnIntentOfItsEffect(t *testing.T) {
	c, _ := newClusterWithIntent(t)
	c.run("emit:a/2:other", "a/2")
	c.deployLostPaymentHandler("second")
	c.deliverLostPayment("second")
	require.Equal(t, []bool{true, false}, c.listReviewRequirements())
}

func TestHeldIntentWithTheSubjectOfALostPaymentIsNotDeclined(t *testing.T) {
	c := newTestClusterAtVersion(t, version.Third, 0)
	c.run("emit:a/1:earlier", "a/1")
	c.reportResult(0, c.listIntents(0, true)[0], wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	since := c.coldStartWithoutLoss(false)
	c.run("emit:a/1:lost emit:a/1:variant", "a/1")
	intents, held := c.listIntents(0, true), &wire.HeldIntentList{Epoch: 2}
	for _, intent := range intents {
		held.Intents = append(held.Intents, &wire.ScannedIntent{Sequence: intent.Sequence, Key: intent.Key})
	}
	c.addSubjectMark()
	c.addMarks(&wire.IntentMarkList{Marks: []*wire.IntentMark{
		{Key: intents[0].Key, Kind: wire.IntentMarkKind_INTENT_MARK_KIND_PAID, SinceUnixNanos: since},
	}})
	require.Equal(t, wire.Code_CODE_OK, c.applyMatchingStep(&wire.MatchingStep{Step: &wire.MatchingStep_Decline{Decline: held}}))
	require.Equal(t, []bool{true}, c.listReviewRequirements())
	require.Equal(t, intents[1].Key, c.listIntents(0, true)[0].Key)
}

func TestUnknownResolutionsCoverWhatFollowsFromWorkThatWasDueInLostHistory(t *testing.T) {
	const day = "86400000"
	for script, expected := range map[string]bool{
		"timer:a/1:t:1000:emit.a/1.timer":        true,
		"timer:a/1:t:1000:get.a/1.next":          true, // It sets a timer that is due after the cold start.
		"timer:a/1:t:" + day + ":emit.a/1.timer": false,
	} {
		c, _ := newReconcilingCluster(t, "timer:a/1:u:"+day+":emit.a/1.timer")
		c.run(script, "a/1")
		since := c.partitions[0].GetLogUnixNanos()
		c.advanceTime(time.Hour)
		c.applyEntry(0, group.Entry{Epoch: &group.Epoch{ID: 2, UnixNanos: c.unixNanos}})
		c.runSendsFor(time.Minute)
		c.addMarks(&wire.IntentMarkList{UnknownUntilUnixNanos: since})
		c.runSendsFor(25 * time.Hour)
		c.run("emit:a/1:client", "a/1")
		require.Equal(t, []bool{expected, false}, c.listReviewRequirements(), script)
	}
}

func TestHeldIntentThatIsLeftToReviewStillShowsItsUnknownResolution(t *testing.T) {
	c := newTestClusterAtVersion(t, version.Third, 0)
	c.run("emit:a/1:earlier", "a/1")
	c.reportResult(0, c.listIntents(0, true)[0], wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	c.coldStartWithoutLoss(false)
	c.run("emit:a/1:held", "a/1")
	intent := c.listIntents(0, true)[0]
	c.addMarks(&wire.IntentMarkList{UnknownUntilUnixNanos: intent.CreatedUnixNanos})
	held := &wire.HeldIntentList{Epoch: 2, Intents: []*wire.ScannedIntent{{Sequence: intent.Sequence, Key: intent.Key}}}
	require.Equal(t, wire.Code_CODE_OK, c.applyMatchingStep(&wire.MatchingStep{Step: &wire.MatchingStep_Decline{Decline: held}}))
	c.partitions[0].losses.ApplyMarks(intent)
	require.Contains(t, intent.ReviewReasons, wire.ReviewReason_REVIEW_REASON_UNKNOWN_RESOLUTION)
}
