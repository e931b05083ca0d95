package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

func newDatedPayout(revision, amountCents int64, serviceDate string) payout.Payout {
	dated := newPayout(revision, amountCents)
	dated.ServiceDate = serviceDate
	return dated
}

// newRestoredFixture has a floor, and the time 2027-07-10.
func newRestoredFixture(t *testing.T) *fixture {
	f := newFixture(t, newPlan(0, 0, 0))
	f.SetTime(f.parseDate("2027-07-10"))
	f.RaiseExpiryFloor(f.parseDate("2027-06-01"))
	return f
}

func TestLostPayoutsOfTwoClaimsWithOneIDAreNotPaidAgain(t *testing.T) {
	first, second := newDatedPayout(0, 100, "2027-06-15"), newDatedPayout(0, 70, "2027-07-01")
	variant := second
	variant.ClaimID = "c1"
	for _, lost := range [][]payout.Payout{{first, second}, {second, first}, {first, variant}, {variant, first}} {
		f := newRestoredFixture(t)
		f.acceptLostPayouts(lost...)
		f.submitClaim(newDatedClaim("C1", "2027-06-15", 100))
		f.reissuePayouts()
		require.Empty(t, f.GetPendingIntents())
		require.Equal(t, payout.Ledger{ClaimCount: 1, PayableCents: 100, PayoutIssuedCents: 170, PayoutSettledCents: 170, OverpaymentCents: 70}, f.getLedger())

		require.Zero(t, f.expireBefore("2027-07-01"))
		requireRejection[adjudication.Result](f, "duplicate_claim", "submit_claim", newDatedClaim("C1", "2027-07-01", 70))
		f.submitClaim(newDatedClaim("C2", "2027-07-01", 70))
		require.Empty(t, f.GetPendingIntents())
		require.Zero(t, f.getLedger().OverpaymentCents)
	}
}

// The client resubmits only the last replacement, which has an earlier date than the lost revision 0.
func TestResubmittedClaimStaysWhileALostRequestIsAboveTheFloor(t *testing.T) {
	lost, replacement := newPayout(0, 100), newDatedClaim("C1", "2027-06-15", 100)
	for name, resubmitClaim := range map[string]func(*fixture){
		"after the acceptance": func(f *fixture) {
			f.acceptLostPayouts(lost)
			f.submitClaim(replacement)
		},
		"before the acceptance": func(f *fixture) {
			f.submitClaim(replacement)
			f.acceptLostPayouts(lost)
			f.declineOldestPayout()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRestoredFixture(t)
			resubmitClaim(f)
			f.replaceClaim(replacement)
			require.Zero(t, f.expireBefore("2027-07-11"))
			f.SetTime(f.parseDate("2027-07-11"))
			requireRejection[adjudication.Result](f, "duplicate_claim", "submit_claim", newDatedClaim("C1", "2027-07-11", 100))
			require.Equal(t, 2, f.expireBefore("2027-07-13"))
		})
	}
}

func TestLostPayoutsDoNotSettleALaterClaimWithTheirID(t *testing.T) {
	for name, lost := range map[string][]payout.Payout{
		"original":   {newPayout(0, 100)},
		"correction": {newPayout(1, 100)},
		"both":       {newPayout(0, 60), newPayout(1, 40)},
	} {
		for _, claimID := range []string{"C1", "c1"} {
			t.Run(name+" "+claimID, func(t *testing.T) {
				f := newRestoredFixture(t)
				f.acceptLostPayouts(lost...)
				f.SetTime(f.parseDate("2028-08-15"))
				f.RaiseExpiryFloor(f.parseDate("2027-07-13"))
				f.submitClaim(newDatedClaim(claimID, "2028-08-01", 100))
				require.Len(t, f.GetPendingIntents(), 1)
				// The payout has the subject of a lost one, so an operator declines it.
				f.declineOldestPayout()
				require.Equal(t, payout.ReissueResult{ReissuedCents: 100}, f.reissuePayouts())
				f.settleOldestPayout()
				require.Equal(t, payout.Ledger{ClaimCount: 1, PayableCents: 200, PayoutIssuedCents: 200, PayoutSettledCents: 200}, f.getLedger())
			})
		}
	}
}

func TestLostPayoutBecomesPayableOnceItsClaimCannotBeResubmitted(t *testing.T) {
	f, variant := newRestoredFixture(t), newPayout(0, 60)
	variant.ClaimID = "c1"
	f.acceptLostPayouts(variant, newPayout(1, 40))
	for number := range 20 {
		f.reportLostPayout(newReference(fmt.Sprint("A", number)), 1)
	}
	f.submitClaim(newDatedClaim("A0", "2027-07-01", 1))
	f.reissuePayouts()
	require.EqualValues(t, 119, f.getLedger().OverpaymentCents, "the claims can still be resubmitted")

	f.SetTime(f.parseDate("2028-08-15"))
	f.RaiseExpiryFloor(f.parseDate("2027-07-13"))
	f.reissuePayouts()
	f.submitClaim(newDatedClaim("C2", "2028-08-01", 500))
	require.Equal(t, payout.Ledger{ClaimCount: 2, PayableCents: 620, PayoutIssuedCents: 620, PayoutSettledCents: 120}, f.getLedger())
}

func TestLostPayoutUnderAnotherDateIsBookedBesideASettledClaim(t *testing.T) {
	f := newRestoredFixture(t)
	f.submitClaim(newDatedClaim("C1", "2027-06-15", 100))
	f.settleOldestPayout()
	f.replaceClaim(newDatedClaim("C1", "2027-07-02", 100))
	f.acceptLostPayouts(newDatedPayout(0, 70, "2027-07-01"))
	require.Equal(t, payout.Ledger{ClaimCount: 1, PayableCents: 100, PayoutIssuedCents: 170, PayoutSettledCents: 170, OverpaymentCents: 70}, f.getLedger())
}

// Lost history has paid both claims. One of them is pending, so its own callback books it.
func TestPendingPayoutThatTheBankHasAppliedIsBookedBesideALostOneWithItsID(t *testing.T) {
	for _, dates := range [][2]string{{"2027-07-01", "2027-06-15"}, {"2027-06-15", "2027-07-01"}} {
		f := newRestoredFixture(t)
		f.submitClaim(newDatedClaim("C1", dates[0], 100))
		f.replaceClaim(newDatedClaim("C1", dates[0], 150))
		f.acceptLostPayouts(newDatedPayout(0, 70, dates[1]), newDatedPayout(1, 20, dates[1]))
		f.settleOldestPayout()
		f.settleOldestPayout()
		require.Equal(t, payout.Ledger{ClaimCount: 1, PayableCents: 150, PayoutIssuedCents: 240, PayoutSettledCents: 240, OverpaymentCents: 90}, f.getLedger())
		f.submitClaim(newDatedClaim("C2", dates[1], 90))
		require.Empty(t, f.GetPendingIntents())
	}
}

// Lost history submits, replaces and expires claims with one ID. The clients then repeat any of its requests, while the floor rises again.
func TestRepeatedRequestsOfLostHistoryEmitNoPaidKey(t *testing.T) {
	for seed := range uint64(100) {
		random, original := rand.New(rand.NewPCG(seed, 0)), newRestoredFixture(t)
		original.DisableReplay()
		var requests []adjudication.SubmitClaimRequest
		var paid []payout.Payout
		var paidKeys []string
		var bankCents int64
		floor := original.parseDate("2027-06-01")
		for range 12 {
			claim := newDatedClaim("C1", floor.AddDate(0, 0, random.IntN(4)).Format(time.DateOnly), 1+random.Int64N(100))
			if _, err := sdktest.Call[adjudication.Result](original.Harness, []string{"submit_claim", "replace_claim"}[random.IntN(2)], claim); err == nil {
				requests = append(requests, claim)
			}
			for _, intent := range original.GetPendingIntents() {
				paid, paidKeys = append(paid, original.getPendingPayouts()[0]), append(paidKeys, intent.BusinessKey)
				bankCents += paid[len(paid)-1].AmountCents
				original.settleOldestPayout()
			}
			floor = floor.AddDate(0, 0, random.IntN(3))
			original.expireBefore(floor.Format(time.DateOnly))
		}

		f := newRestoredFixture(t)
		f.DisableReplay()
		random.Shuffle(len(paid), func(a, b int) { paid[a], paid[b] = paid[b], paid[a] })
		f.acceptLostPayouts(paid...)
		for _, claim := range requests {
			f.expireBefore(f.parseDate(claim.ServiceDate).AddDate(0, 0, -random.IntN(3)).Format(time.DateOnly))
			_, err := sdktest.Call[adjudication.Result](f.Harness, []string{"submit_claim", "replace_claim"}[random.IntN(3)/2], claim)
			require.NotContains(t, sdktest.GetRejectionCode(err), "handler_", "seed %d: %v", seed, err)
			f.reissuePayouts()
			for _, intent := range f.GetPendingIntents() {
				require.False(t, slices.Contains(paidKeys, intent.BusinessKey), "seed %d: the bank has paid %q", seed, intent.BusinessKey)
				bankCents += f.getPendingPayouts()[0].AmountCents
				f.settleOldestPayout()
			}
			require.Equal(t, bankCents, f.getLedger().PayoutSettledCents, "seed %d", seed)
		}
	}
}

// The claim is settled from the lost payout of another key, before that of its own key is accepted.
func TestLostPayoutIsBookedAfterItsClaimWasOffsetAgainstAnother(t *testing.T) {
	first, claim := newDatedPayout(0, 100, "2027-06-15"), newDatedClaim("C1", "2027-07-01", 70)
	for name, offsetClaim := range map[string]func(*fixture){
		"by its submission": func(f *fixture) {
			f.acceptLostPayouts(first)
			f.submitClaim(claim)
		},
		"by a decline": func(f *fixture) {
			f.submitClaim(claim)
			f.acceptLostPayouts(first)
			f.declineOldestPayout()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRestoredFixture(t)
			offsetClaim(f)
			f.acceptLostPayouts(newDatedPayout(0, 70, "2027-07-01"))
			f.submitClaim(newDatedClaim("C2", "2027-06-15", 100))
			require.Empty(t, f.GetPendingIntents())
			require.Equal(t, payout.Ledger{ClaimCount: 2, PayableCents: 170, PayoutIssuedCents: 170, PayoutSettledCents: 170}, f.getLedger())
		})
	}
}

// The stored claim has a lost payout too, so it stays beyond the filing limit of the other, which needs a new ID.
func TestLostPayoutIsNotReservedForAnIDThatAnotherClaimKeeps(t *testing.T) {
	correction, other := newDatedPayout(1, 20, "2027-06-15"), newDatedPayout(0, 70, "2027-07-01")
	variant := other
	variant.ClaimID = "c1"
	for _, lost := range [][]payout.Payout{{correction, other}, {other, correction}, {correction, variant}, {variant, correction}} {
		f := newRestoredFixture(t)
		f.submitClaim(newDatedClaim("C1", "2027-06-15", 100))
		f.settleOldestPayout()
		f.acceptLostPayouts(lost...)
		f.replaceClaim(newDatedClaim("C1", "2027-06-15", 120))
		f.submitClaim(newDatedClaim("C2", "2027-07-01", 70))
		require.Empty(t, f.GetPendingIntents())
		require.Equal(t, payout.Ledger{ClaimCount: 2, PayableCents: 190, PayoutIssuedCents: 190, PayoutSettledCents: 190}, f.getLedger())
	}
}

// The last replacement, with an earlier date, is submitted as a new claim between the two lost-payment handlers.
func TestReissueDoesNotRepeatALostCorrectionOfALaterDate(t *testing.T) {
	f := newRestoredFixture(t)
	f.acceptLostPayouts(newDatedPayout(0, 10, "2027-07-01"))
	f.submitClaim(newDatedClaim("C1", "2027-06-15", 50))
	f.acceptLostPayouts(newDatedPayout(1, 40, "2027-07-01"))
	require.Equal(t, payout.ReissueResult{NettedCents: 40}, f.reissuePayouts())
}

func TestAppliedCorrectionIsBookedBesideALostOneInAnotherLetterCase(t *testing.T) {
	f := newRestoredFixture(t)
	f.submitClaim(newDatedClaim("C1", "2027-06-15", 100))
	f.settleOldestPayout()
	f.replaceClaim(newDatedClaim("C1", "2027-06-15", 120))
	original, correction := newDatedPayout(0, 70, "2027-07-01"), newDatedPayout(1, 10, "2027-07-01")
	original.ClaimID, correction.ClaimID = "c1", "c1"
	f.acceptLostPayouts(original, correction)
	f.settleOldestPayout()
	require.Equal(t, payout.Ledger{ClaimCount: 1, PayableCents: 120, PayoutIssuedCents: 200, PayoutSettledCents: 200, OverpaymentCents: 80}, f.getLedger())
}
