package policy

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

// lostHistorySetCount is the number of subsets of the reasons from 1 to wire.ReviewReason_REVIEW_REASON_MANUAL_HOLD.
const lostHistorySetCount = 1 << int(wire.ReviewReason_REVIEW_REASON_MANUAL_HOLD)

// visitAllFacts enumerates the whole input space, as the digits of a mixed-radix counter.
func visitAllFacts(visit func(Facts) bool) {
	for index := 0; ; index++ {
		remainder := index
		takeDigit := func(radix int) (digit int) {
			digit, remainder = remainder%radix, remainder/radix
			return digit
		}
		takeBool := func() bool { return takeDigit(2) == 1 }
		// The fields have no keys, so that a new one fails to compile until it is enumerated.
		facts := Facts{
			Gate{takeBool(), takeBool(), takeBool()}, takeBool(), takeBool(), takeBool(), ReasonSet(takeDigit(lostHistorySetCount) << 1),
			EarlierSend(takeDigit(3)), takeBool(), Reconciliation(takeDigit(3)), takeBool(), takeBool(), Answer(takeDigit(4)),
		}
		if remainder > 0 || !visit(facts) {
			return
		}
	}
}

// earlierPayment is a hidden state of the world: a way in which the money of an intent has left already.
type earlierPayment struct {
	// isPossible reports whether the facts are consistent with that payment.
	isPossible func(Facts) bool
	// isUnderKey is true if the gateway has recorded it under the intent's key, in the current scope.
	isUnderKey bool
}

var earlierPayments = []earlierPayment{
	{func(f Facts) bool { return f.LostHistory != 0 }, false},
	{func(f Facts) bool { return f.EarlierSend == SendRefused && f.WasSentInOtherScope }, false},
	{func(f Facts) bool { return f.EarlierSend == SendUnknown && f.WasSentInOtherScope }, false},
	{func(f Facts) bool { return f.Reconciliation == ReconcileOtherScope }, false},
	{func(Facts) bool { return true }, true}, // A second leader leaves no trace in the facts.
}

// canPayTwice models the gateway, which deduplicates only a key that it retains, in one scope.
func canPayTwice(f Facts) bool {
	return slices.ContainsFunc(earlierPayments, func(payment earlierPayment) bool {
		return payment.isPossible(f) && (!payment.isUnderKey || !f.IsKeyRetained && f.Answer != AnswerAbsent)
	})
}

func mayCall(f Facts) bool { return f.IsStable && f.AreSettingsStable && f.HasLease && !f.IsPaused }

func hasOutcome(f Facts) bool { return f.Answer == AnswerApplied || f.Answer == AnswerDeclined }

// Each property says that if an action is chosen, then a condition holds.
func TestEveryDecisionIsSafe(t *testing.T) {
	for name, property := range map[string]struct {
		action    Action
		condition func(Facts) bool
	}{
		"no send can pay twice":               {Send, func(f Facts) bool { return !canPayTwice(f) }},
		"a send is stable, leased, unpaused":  {Send, mayCall},
		"a send has a body and no outcome":    {Send, func(f Facts) bool { return !f.IsMalformed && !hasOutcome(f) }},
		"a look-up is permitted and possible": {LookUp, func(f Facts) bool { return mayCall(f) && f.HasLookup }},
		"an answered look-up is not repeated": {LookUp, func(f Facts) bool { return f.Answer == AnswerNone }},
		"only the gateway's outcome settles":  {Settle, hasOutcome},
		"lost history is never declined":      {Settle, func(f Facts) bool { return f.LostHistory == 0 || f.Answer == AnswerApplied }},
		"a hold has a cause":                  {Hold, func(f Facts) bool { return !mayCall(f) }},
		"no outcome is dropped":               {Hold, func(f Facts) bool { return !hasOutcome(f) }},
		"a payment needs no operator":         {Review, func(f Facts) bool { return f.Answer != AnswerApplied }},
		"a safe send needs no operator":       {Review, func(f Facts) bool { return canPayTwice(f) || f.IsMalformed }},
		"a look-up precedes a review":         {Review, func(f Facts) bool { return !f.HasLookup || f.Answer != AnswerNone || f.IsMalformed }},
		"a held intent stays pending":         {Review, func(f Facts) bool { return mayCall(f) || f.Answer != AnswerNone }},
		"a look-up precedes a send in doubt": {Send, func(f Facts) bool {
			isCertain := f.EarlierSend != SendUnknown && f.Reconciliation == ReconcileNone && !f.IsAfterStall
			return isCertain || !f.HasLookup || f.Answer == AnswerAbsent
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			matchCount := 0
			for facts := range visitAllFacts {
				if action, _ := DecideAction(facts); action == property.action {
					if matchCount++; !property.condition(facts) {
						t.Fatalf("action %d violates the property for %+v", action, facts)
					}
				}
			}
			require.Positive(t, matchCount)
		})
	}
}

func TestEveryReviewStatesAllTrueReasonsAndNoOthers(t *testing.T) {
	t.Parallel()
	inputCount := 0
	for f := range visitAllFacts {
		inputCount++
		action, reasons := DecideAction(f)
		isOtherScope := slices.ContainsFunc(earlierPayments[1:4], func(payment earlierPayment) bool { return payment.isPossible(f) })
		isCorrect := reasons == 0
		if action == Review {
			isCorrect = reasons != 0 && reasons&((lostHistorySetCount-1)<<1) == f.LostHistory &&
				reasons.Has(wire.ReviewReason_REVIEW_REASON_OTHER_KEY_SCOPE) == isOtherScope &&
				(!reasons.Has(wire.ReviewReason_REVIEW_REASON_MALFORMED_PAYLOAD) || f.IsMalformed) &&
				(!reasons.Has(wire.ReviewReason_REVIEW_REASON_KEY_EXPIRED) || !f.IsKeyRetained && !f.HasLookup)
		}
		if !isCorrect {
			t.Fatalf("action %d has the reasons %v for %+v", action, reasons.ListReasons(), f)
		}
	}
	require.Equal(t, 2_359_296, inputCount)
}
