package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/wire"
)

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
		item := c.newOperation(wire.EffectAction_EFFECT_ACTION_MATCH, nil)
		item.GetEffectOperation().Gateway = "former"
		item.GetEffectOperation().Matching = &wire.MatchingStep{Step: &wire.MatchingStep_Mark{Mark: list}}
		require.Equal(t, wire.Code_CODE_OK, c.applyItems(0, item)[0].Code)
		require.Equal(t, []bool{true, isSubject}, c.listReviewRequirements(), kind)
	}
}
