package main

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

// acceptLostPayouts returns the subject of the last payout.
func (f *fixture) acceptLostPayouts(payouts ...payout.Payout) (subjectFields []string) {
	f.t.Helper()
	for _, lost := range payouts {
		require.NoError(f.t, f.Run(func(ctx *sdk.Context) error {
			result, err := payout.AcceptLostPayout(ctx, sdk.LostPayment[payout.Payout]{Key: "K", Payload: lost})
			subjectFields = result.SubjectFields
			return err
		}))
	}
	return subjectFields
}

// newSettledClaimFixture has paid 100 cents for C1. Its tests lose replacements of 150 and 180 cents.
func newSettledClaimFixture(t *testing.T) *fixture {
	f := newFixture(t, newPlan(0, 0, 0))
	f.submitClaim(newClaim("C1", 100))
	f.settleOldestPayout()
	return f
}

var correctedLedger = payout.Ledger{ClaimCount: 1, PayableCents: 180, PayoutIssuedCents: 180, PayoutSettledCents: 180}

func TestOnlyTheLastOfTwoLostCorrectionsIsResubmitted(t *testing.T) {
	for _, lost := range [][]payout.Payout{{newPayout(1, 50), newPayout(2, 30)}, {newPayout(2, 30), newPayout(1, 50)}} {
		for acceptedCount := range 3 {
			f := newSettledClaimFixture(t)
			f.acceptLostPayouts(lost[:acceptedCount]...)
			f.replaceClaim(newClaim("C1", 180))
			if f.acceptLostPayouts(lost[acceptedCount:]...); acceptedCount < 2 {
				f.declineOldestPayout()
			}
			require.Equal(t, correctedLedger, f.getLedger())
			f.replaceClaim(newClaim("C1", 200))
			require.Len(t, f.getPendingPayouts(), 1)
			require.EqualValues(t, 20, f.getPendingPayouts()[0].AmountCents)
			require.Greater(t, f.getPendingPayouts()[0].Revision, int64(2))
		}
	}
}

func TestLostClaimIsResubmittedWithItsCorrectedLines(t *testing.T) {
	for _, claimID := range []string{"C1", "c1"} {
		f := newFixture(t, newPlan(0, 0, 0))
		f.acceptLostPayouts(newPayout(0, 100), newPayout(1, 50), newPayout(2, 30))
		f.submitClaim(newClaim(claimID, 180))
		require.Equal(t, correctedLedger, f.getLedger())
	}
}

func TestReplacementDeductsALostPayoutWhileRevisionZeroAwaitsReview(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	f.submitClaim(newClaim("C1", 100))
	f.acceptLostPayouts(newPayout(0, 180))
	f.replaceClaim(newClaim("C1", 180))
	f.declineOldestPayout()
	require.Equal(t, correctedLedger, f.getLedger())
}

func TestOtherClaimsRecoverLostCorrectionsOnlyAfterAReplacementOrReversal(t *testing.T) {
	for expectedCents, changeClaim := range map[int64]func(*fixture){
		940: func(f *fixture) { f.replaceClaim(newClaim("C1", 120)) },
		820: func(f *fixture) { f.reverseClaim("C1") },
	} {
		f := newSettledClaimFixture(t)
		f.acceptLostPayouts(newPayout(1, 50), newPayout(2, 30))
		f.submitClaim(newClaim("C2", 1000))
		changeClaim(f)
		f.submitClaim(newClaim("C3", 1000))
		require.EqualValues(t, 1000, f.getPendingPayouts()[0].AmountCents)
		require.Equal(t, expectedCents, f.getPendingPayouts()[1].AmountCents)
	}
}

func TestLostCorrectionBlocksOtherRevisionsOnlyIfOneIsPending(t *testing.T) {
	f := newSettledClaimFixture(t)
	require.Equal(t, []string{"member_id", "claim_id", "revision"}, f.acceptLostPayouts(newPayout(2, 30)))
	f = newSettledClaimFixture(t)
	f.replaceClaim(newClaim("C1", 130))
	require.Equal(t, []string{"member_id", "claim_id"}, f.acceptLostPayouts(newPayout(2, 30)))
}

func TestDuplicateOfALostClaimCannotBeReplaced(t *testing.T) {
	f := newSettledClaimFixture(t)
	f.reportLostPayout(payout.ClaimReference{ClaimID: "C1", MemberID: memberID, ProviderID: "r09/P4"}, 100)
	f.DeliverSends()
	requireRejection[adjudication.Result](f, "duplicate_claim", "replace_claim", newClaim("C1", 150))
}

// adjudicateAmounts submits C1 unless it exists, and replaces it for each further amount.
func (f *fixture) adjudicateAmounts(amounts []int64) {
	for _, billedCents := range amounts {
		if f.getLedger().ClaimCount == 0 {
			f.submitClaim(newClaim("C1", billedCents))
		} else {
			f.replaceClaim(newClaim("C1", billedCents))
		}
	}
}

// Each seed loses a suffix of a claim's revisions. It resubmits some of them, before or after the lost payouts are accepted.
func TestNoResubmissionOfLostRevisionsIsPaidAgain(t *testing.T) {
	for seed := range uint64(1000) {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			random, amounts := rand.New(rand.NewPCG(seed, 0)), make([]int64, 5)
			for index := range amounts {
				amounts[index] = 10 * random.Int64N(6)
			}
			original, restored := newFixture(t, newPlan(0, 0, 0)), newFixture(t, newPlan(0, 0, 0))
			original.DisableReplay()
			restored.DisableReplay()
			original.adjudicateAmounts(amounts)
			paid, keptCount := original.getPendingPayouts(), random.IntN(len(amounts))
			resubmitted := slices.DeleteFunc(slices.Clone(amounts[keptCount:]), func(int64) bool { return random.IntN(3) == 0 })
			earlyCount := random.IntN(len(resubmitted) + 1)

			restored.adjudicateAmounts(slices.Concat(amounts[:keptCount], resubmitted[:earlyCount]))
			known, isClaimBlocked := restored.getPendingPayouts(), false
			for _, index := range random.Perm(len(paid)) {
				if !slices.Contains(known, paid[index]) && len(restored.acceptLostPayouts(paid[index])) == 2 {
					isClaimBlocked = true
				}
			}
			answerPayouts := func() {
				intents := restored.GetPendingIntents()
				for _, index := range random.Perm(len(intents)) {
					pending := sdktest.GetPayload[payout.Payout](restored.Harness, intents[index])
					hasPaidKey := slices.ContainsFunc(paid, func(other payout.Payout) bool { return other.Revision == pending.Revision })
					require.True(t, hasPaidKey || isClaimBlocked, "the bank would pay %+v", pending)
					isApplied := slices.Contains(paid, pending) || hasPaidKey && random.IntN(2) == 0
					require.NoError(t, restored.DeliverAnswer(intents[index], sdktest.Answer{Applied: isApplied}))
				}
			}
			if random.IntN(2) == 0 {
				answerPayouts()
			}
			restored.adjudicateAmounts(resubmitted[earlyCount:])
			answerPayouts()
			require.Zero(t, restored.reissuePayouts().ReissuedCents)
			require.Equal(t, slices.Max(amounts), restored.getLedger().PayoutSettledCents)

			restored.adjudicateAmounts([]int64{0, 100})
			require.Equal(t, payout.Ledger{ClaimCount: 1, PayableCents: 100, PayoutIssuedCents: 100, PayoutSettledCents: slices.Max(amounts)},
				restored.getLedger())
		})
	}
}

// Its revision 0 may have paid nothing, and so have no subject that stops a resubmission with another provider.
func TestLostCorrectionOfALostClaimBlocksEveryRevision(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	require.Equal(t, []string{"member_id", "claim_id"}, f.acceptLostPayouts(newPayout(1, 50)))
}
