package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/policy"
	"github.com/nivara-health/quorate/internal/library/version"
)

// describeParkedIntent returns the first intent of partition 0 that is not pending, as a listing shows it.
func (c *testCluster) describeParkedIntent() *wire.Intent {
	intent := c.listIntents(0, false)[0]
	c.partitions[0].losses.DescribeForOperator(intent)
	return intent
}

// requestReview moves the first pending intent of partition 0 to review.
func (c *testCluster) requestReview(detail string, reasons ...wire.ReviewReason) {
	intent := c.listIntents(0, true)[0]
	c.applyResults(0, &wire.EffectResult{
		Gateway: intent.Gateway, Sequence: intent.Sequence, Key: intent.Key,
		Outcome: wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW, Detail: detail, ReviewReasons: reasons,
	})
}

func (c *testCluster) markAsResolved(key string) {
	c.addMarks(&wire.IntentMarkList{Marks: []*wire.IntentMark{{Key: key, Kind: wire.IntentMarkKind_INTENT_MARK_KIND_RESOLVED}}})
}

func TestResolutionIsRefusedUnlessItsOperatorHasReadEveryReason(t *testing.T) {
	const refusedReason = wire.ReviewReason_REVIEW_REASON_REQUEST_REFUSED
	for _, action := range []wire.EffectAction{
		wire.EffectAction_EFFECT_ACTION_RESOLVE_APPLIED, wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED, wire.EffectAction_EFFECT_ACTION_RESEND,
	} {
		c, unlisted := newClusterWithIntent(t)
		c.requestReview("status 422", refusedReason)
		require.Equal(t, "status 422", c.listIntents(0, false)[0].Detail, "no sentence is stored")
		stale := c.describeParkedIntent()
		require.Equal(t, "the gateway refused the request; status 422", stale.Detail)

		c.markAsResolved(stale.Key)
		for _, intent := range []*wire.Intent{stale, stale, unlisted, unlisted} {
			result := c.applyItems(0, c.newOperation(action, intent))[0]
			require.Equal(t, wire.Code_CODE_INVALID_REQUEST, result.Code, action)
			require.Contains(t, result.Message, "revision")
		}
		current := c.describeParkedIntent()
		require.Equal(t, []wire.ReviewReason{resolvedReason, refusedReason}, current.ReviewReasons)
		c.reopen(0)
		require.Equal(t, wire.Code_CODE_OK, c.applyItems(0, c.newOperation(action, current))[0].Code, action)
		require.NotContains(t, c.listReviewRequirements(), true)
	}
}

func TestRevisionFromBeforeAResendIsRefused(t *testing.T) {
	c, _ := newClusterWithIntent(t)
	c.requestReview("", wire.ReviewReason_REVIEW_REASON_REPEATED_FAILURES)
	first := c.describeParkedIntent()
	require.Equal(t, wire.Code_CODE_OK, c.applyItems(0, c.newOperation(wire.EffectAction_EFFECT_ACTION_RESEND, first))[0].Code)
	c.requestReview("", wire.ReviewReason_REVIEW_REASON_REPEATED_FAILURES)
	second := c.describeParkedIntent()
	second.Revision = first.Revision
	result := c.applyItems(0, c.newOperation(wire.EffectAction_EFFECT_ACTION_RESOLVE_DECLINED, second))[0]
	require.Contains(t, result.Message, "is not the intent's current one")
}

func TestResendOfProtocol3OverridesOnlyAReviewForTheSameReason(t *testing.T) {
	c := newTestClusterAtVersion(t, version.Third, 0)
	c.run("emit:a/1:claim", "a/1")
	c.markAsResolved(c.listIntents(0, true)[0].Key)
	sentence := policy.NewReasonSet(resolvedReason).FormatLegacyText("")
	for _, step := range []struct{ detail, expected string }{{"the gateway refused the request with status 422", sentence}, {sentence, ""}} {
		c.requestReview(step.detail, resolvedReason)
		intent := c.listIntents(0, false)[0]
		require.Empty(t, intent.ReviewReasons)
		intent.Revision = "ignored"
		require.Equal(t, wire.Code_CODE_OK, c.applyItems(0, c.newOperation(wire.EffectAction_EFFECT_ACTION_RESEND, intent))[0].Code)
		require.Equal(t, step.expected, c.listIntents(0, true)[0].LegacyReviewReason)
	}
}

func TestResendKeepsItsNoteForTheCallback(t *testing.T) {
	c, intent := newClusterWithIntent(t)
	c.run("add:a/1:broken", "a/1") // The failed callback keeps the intent, with the detail that it received.
	c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_NEEDS_REVIEW)
	resend := c.newOperation(wire.EffectAction_EFFECT_ACTION_RESEND, intent)
	resend.GetEffectOperation().Note = "ticket 17"
	c.applyItems(0, resend)
	resent := c.listIntents(0, true)[0]
	require.Equal(t, "ticket 17", resent.ResendNote)
	c.applyItems(0, &corepb.Item{Operation: &corepb.Item_EffectResult{EffectResult: &wire.EffectResult{
		Gateway: resent.Gateway, Sequence: resent.Sequence, Key: resent.Key, Outcome: wire.EffectOutcome_EFFECT_OUTCOME_APPLIED,
	}}})
	require.Equal(t, "ticket 17", c.listIntents(0, false)[0].Detail)
}
