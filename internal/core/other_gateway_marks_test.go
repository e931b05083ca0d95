package core

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

const (
	sameSubjectReason = wire.ReviewReason_REVIEW_REASON_SAME_SUBJECT_PAID
	resolvedReason    = wire.ReviewReason_REVIEW_REASON_LOST_RESOLUTION
	statementReason   = wire.ReviewReason_REVIEW_REASON_PAID_IN_STATEMENT
)

func (c *testCluster) listResendConflicts(intent *wire.Intent) []wire.ReviewReason {
	return c.partitions[0].GetLostHistory().FindLostHistoryReasons(intent).SelectResendConflicts().ListReasons()
}

func (c *testCluster) applyMarkList(gateway string, list *wire.IntentMarkList) {
	item := c.newOperation(wire.EffectAction_EFFECT_ACTION_MATCH, nil)
	item.GetEffectOperation().Gateway = gateway
	item.GetEffectOperation().Matching = &wire.MatchingStep{Step: &wire.MatchingStep_Mark{Mark: list}}
	require.Equal(c.t, wire.Code_CODE_OK, c.applyItems(0, item)[0].Code)
}

// The intent's own gateway has no marks, like one that is added after the matching.
func TestMarksOfAnotherGatewayApplyToAMovedEffect(t *testing.T) {
	subject := &wire.PaymentSubject{Module: "script", Effect: "payout", Fields: []string{"id"}}
	for _, kind := range []wire.IntentMarkKind{
		wire.IntentMarkKind_INTENT_MARK_KIND_PAID, wire.IntentMarkKind_INTENT_MARK_KIND_RESOLVED, wire.IntentMarkKind_INTENT_MARK_KIND_SAME_SUBJECT,
	} {
		c, intent := newClusterWithIntent(t)
		c.run("emit:a/2:other", "a/2")
		list := &wire.IntentMarkList{Marks: []*wire.IntentMark{{Key: intent.Key, Kind: kind}}}
		isSubject := kind == wire.IntentMarkKind_INTENT_MARK_KIND_SAME_SUBJECT
		if isSubject { // Both intents have an empty payload.
			list.Marks[0].Key, list.Subjects = subject.MakeMarkKey([]byte("{}")), []*wire.PaymentSubject{subject}
		}
		c.applyMarkList("former", list)
		require.Equal(t, []bool{true, isSubject}, c.listReviewRequirements(), kind)
	}
}

func TestSameSubjectMarkHidesNoReasonOfTheKey(t *testing.T) {
	for expectedReason, mark := range map[wire.ReviewReason]*wire.IntentMark{
		resolvedReason:  {Kind: wire.IntentMarkKind_INTENT_MARK_KIND_RESOLVED},
		statementReason: {Kind: wire.IntentMarkKind_INTENT_MARK_KIND_PAID, IsInStatement: true},
	} {
		c, intent := newClusterWithIntent(t)
		mark.Key = intent.Key
		c.applyMarkList(intent.Gateway, &wire.IntentMarkList{Marks: []*wire.IntentMark{
			mark, {Key: intent.Key, Kind: wire.IntentMarkKind_INTENT_MARK_KIND_SAME_SUBJECT},
		}})
		c.partitions[0].GetLostHistory().ApplyMarks(intent)
		require.Equal(t, []wire.ReviewReason{sameSubjectReason, expectedReason}, intent.ReviewReasons)
	}
}

func TestResolvedKeyDoesNotHideAPaymentOfItsSubject(t *testing.T) {
	c, intent := newClusterWithIntent(t)
	subject := &wire.PaymentSubject{Module: "script", Effect: "payout", Fields: []string{"id"}}
	c.applyMarkList(intent.Gateway, &wire.IntentMarkList{Subjects: []*wire.PaymentSubject{subject}, Marks: []*wire.IntentMark{
		{Key: intent.Key, Kind: wire.IntentMarkKind_INTENT_MARK_KIND_RESOLVED},
		{Key: subject.MakeMarkKey([]byte("{}")), Kind: wire.IntentMarkKind_INTENT_MARK_KIND_SAME_SUBJECT},
	}})
	require.Equal(t, []wire.ReviewReason{sameSubjectReason}, c.listResendConflicts(intent))
}

// Every gateway marks a resolved key, but only the one that has paid marks the subject.
func TestResolvedKeyDoesNotHideAPaymentOfItsSubjectAtAnotherGateway(t *testing.T) {
	subject := &wire.PaymentSubject{Module: "script", Effect: "payout", Fields: []string{"id"}}
	for _, isResolvedAtOwnGateway := range []bool{true, false} {
		c, intent := newClusterWithIntent(t)
		resolvedGateway := "earlier"
		if isResolvedAtOwnGateway {
			resolvedGateway = intent.Gateway
		}
		c.applyMarkList(resolvedGateway, &wire.IntentMarkList{Marks: []*wire.IntentMark{
			{Key: intent.Key, Kind: wire.IntentMarkKind_INTENT_MARK_KIND_RESOLVED},
		}})
		c.applyMarkList("former", &wire.IntentMarkList{Subjects: []*wire.PaymentSubject{subject}, Marks: []*wire.IntentMark{
			{Key: subject.MakeMarkKey([]byte("{}")), Kind: wire.IntentMarkKind_INTENT_MARK_KIND_SAME_SUBJECT},
		}})
		assert.Equal(t, []wire.ReviewReason{sameSubjectReason}, c.listResendConflicts(intent), resolvedGateway)
		c.partitions[0].GetLostHistory().ApplyMarks(intent)
		assert.Equal(t, []wire.ReviewReason{sameSubjectReason, resolvedReason}, intent.ReviewReasons, resolvedGateway)
	}
}

// Matching marks the key of a lost resolution as paid, also if an operator then closes its record as not paid.
func TestKeyResolvedAsAppliedDoesNotHideAPaymentOfItsSubject(t *testing.T) {
	subject := &wire.PaymentSubject{Module: "script", Effect: "payout", Fields: []string{"id"}}
	for _, otherGateway := range []string{"", "former"} {
		c, intent := newClusterWithIntent(t)
		c.applyMarkList(intent.Gateway, &wire.IntentMarkList{Marks: []*wire.IntentMark{
			{Key: intent.Key, Kind: wire.IntentMarkKind_INTENT_MARK_KIND_PAID, SinceUnixNanos: 1},
			{Key: intent.Key, Kind: wire.IntentMarkKind_INTENT_MARK_KIND_RESOLVED},
		}})
		c.applyMarkList(cmp.Or(otherGateway, intent.Gateway), &wire.IntentMarkList{Subjects: []*wire.PaymentSubject{subject}, Marks: []*wire.IntentMark{
			{Key: subject.MakeMarkKey([]byte("{}")), Kind: wire.IntentMarkKind_INTENT_MARK_KIND_SAME_SUBJECT},
		}})
		assert.Equal(t, []wire.ReviewReason{sameSubjectReason}, c.listResendConflicts(intent), otherGateway)
	}
}
