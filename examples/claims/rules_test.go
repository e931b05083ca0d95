package main

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

func TestProcedureCodeIsPricedByItsBaseCode(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	for code, expectedRejection := range map[string]string{
		"99213": "", "99213-25": "", "99213-25-GT": "",
		"99213 ": "invalid_claim", "99213-2 ": "invalid_claim", "99213\u00a0": "invalid_claim", "99213\x7f": "invalid_claim",
		"99999": "unknown_procedure", "99999-25": "unknown_procedure", "test": "unknown_procedure", "-25": "unknown_procedure",
		"99213-": "unknown_procedure", "99213-2": "unknown_procedure", "99213-255": "unknown_procedure", "99213---": "unknown_procedure",
	} {
		claim := newClaim(fmt.Sprintf("%X", code), 5_000_000)
		claim.Lines[0].ProcedureCode = code
		if expectedRejection == "" {
			require.EqualValues(t, 9200, f.submitClaim(claim).PlanPaidCents, code)
		} else {
			requireRejection[adjudication.Result](f, expectedRejection, "submit_claim", claim)
		}
	}
}

func TestIDsArePrintableASCIIWithoutSpaces(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	f.submitClaim(newClaim("X1", 100))
	for _, id := range []string{"X1 ", " X1", "X 1", "X1\u200b", "\u04251"} {
		claims := []adjudication.SubmitClaimRequest{newClaim(id, 100), newClaim("X2", 100), newClaim("X2", 100)}
		claims[1].MemberID, claims[2].ProviderID = id, id
		for _, claim := range claims {
			requireRejection[adjudication.Result](f, "invalid_claim", "submit_claim", claim)
		}
		for _, handler := range []string{"enroll_member", "update_member"} {
			requireRejection[sdk.Empty](f, "invalid_claim", handler, eligibility.EnrollMemberRequest{MemberID: id, Plan: newPlan(0, 0, 0)})
		}
		for _, handler := range []string{"register_provider", "update_provider"} {
			requireRejection[sdk.Empty](f, "invalid_claim", handler, payout.AccountRequest{ProviderID: id, BankAccount: "account"})
		}
		requireRejection[adjudication.Result](f, "invalid_claim", "reverse_claim", newReference(id))
	}
}

func TestClaimIDsThatDifferInCaseAreDuplicates(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	// submitClaim also requires that consistently cased IDs cause no scan.
	f.submitClaim(newClaim("Claim-1", 100))
	f.submitClaim(newClaim("Claim-2", 100))
	f.reverseClaim("Claim-2")
	for _, claimID := range []string{"claim-1", "CLAIM-1", "cLaIm-1", "ClaiM-2"} {
		requireRejection[adjudication.Result](f, "duplicate_claim", "submit_claim", newClaim(claimID, 100))
	}
	for _, claimID := range []string{"cLAIM-3", "claim-11", "claim-", "Claim\x5d1", "Claim\x7d1"} {
		_, err := sdktest.Call[adjudication.Result](f.Harness, "submit_claim", newClaim(claimID, 100))
		require.NoError(t, err, claimID)
	}
	requireRejection[adjudication.Result](f, "duplicate_claim", "submit_claim", newClaim("Claim-3", 100))
}

// storeUncheckedClaims writes the rows of a version that neither validated IDs nor kept ClaimIDCases.
func (f *fixture) storeUncheckedClaims(paidCents int64, claimIDs ...string) {
	for _, claimID := range claimIDs {
		require.NoError(f.t, f.Run(func(ctx *sdk.Context) error {
			member, _ := eligibility.Members.Get(ctx, memberID)
			member.ClaimIDCases = eligibility.ClaimIDCases{}
			eligibility.Members.Put(ctx, memberID, member)
			amounts := adjudication.Amounts{BilledCents: paidCents, AllowedCents: paidCents}
			claimTable.Put(ctx, memberID, claimID, adjudication.Claim{Amounts: amounts, ProviderID: providerID, Year: 2027})
			provider, _ := payout.Providers.Get(ctx, providerID)
			return payout.PayClaim(ctx, &provider, newReference(claimID), paidCents, payout.ServiceTime{})
		}))
	}
}

func TestUncheckedClaimsStayReversibleAndCountAsDuplicates(t *testing.T) {
	for _, otherCount := range []int{0, 1200} {
		f := newFixture(t, newPlan(0, 0, 0))
		storedIDs := []string{"aB1", "x1", "X1", "X1 ", "é1"}
		f.storeUncheckedClaims(100, storedIDs...)
		for index := range otherCount {
			f.storeUncheckedClaims(0, fmt.Sprint([]string{"AC", "Ac"}[index%2], index))
		}
		requireRejection[adjudication.Result](f, "duplicate_claim", "submit_claim", newClaim("Ab1", 100))
		_, err := sdktest.Call[adjudication.Result](f.Harness, "submit_claim", newClaim("1", 0))
		require.NoError(t, err)
		requireRejection[adjudication.Result](f, "duplicate_claim", "submit_claim", newClaim("AB1", 100))
		for _, claimID := range storedIDs {
			query := adjudication.GetClaimRequest{ClaimID: claimID, MemberID: memberID}
			require.Equal(t, "adjudicated", requireResult[adjudication.GetClaimResult](f, "get_claim", query).Status)
			require.EqualValues(t, 100, f.reverseClaim(claimID).PlanPaidCents)
		}
		require.Equal(t, payout.Ledger{ClaimCount: int64(otherCount + 1), PayoutIssuedCents: 500, OverpaymentCents: 500}, f.getLedger())
	}
}

func TestStoredPaddedIDBlocksItsUnpaddedForm(t *testing.T) {
	for _, otherCount := range []int{0, 1200} {
		f := newFixture(t, newPlan(0, 0, 0))
		f.storeUncheckedClaims(100, "X1 ", " X2", "\ufeffx3\u00a0\r", "X 4", " ")
		for index := range otherCount {
			f.storeUncheckedClaims(0, fmt.Sprint("A", index))
		}
		for _, acceptedID := range []string{"X4", "X"} {
			for _, claimID := range []string{"X1", "x1", "X2", "X3"} {
				requireRejection[adjudication.Result](f, "duplicate_claim", "submit_claim", newClaim(claimID, 100))
			}
			_, err := sdktest.Call[adjudication.Result](f.Harness, "submit_claim", newClaim(acceptedID, 0))
			require.NoError(t, err)
		}
	}
}

func TestServiceDateIsAtMostOneDayAfterLogTime(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	claim := newClaim("C1", 100)
	claim.ServiceDate = "2028-01-01"
	f.SetTime(time.Date(2027, time.December, 30, 23, 59, 59, 0, time.UTC))
	requireRejection[adjudication.Result](f, "invalid_claim", "submit_claim", claim)
	require.True(t, f.checkEligibility(claim.ServiceDate).Eligible)
	f.AdvanceTime(time.Second)
	f.submitClaim(claim)
}

func TestNoClaimBlocksItsProvider(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	require.EqualValues(t, 10_000_000, f.submitClaim(newClaim("C1", math.MaxInt64)).PlanPaidCents)
	require.EqualValues(t, 100, f.submitClaim(newClaim("C2", 100)).PlanPaidCents)
}

func TestReversalAndReissueEmptyAFullLedger(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	f.storeUncheckedClaims(math.MaxInt64, "C1")
	requireRejection[adjudication.Result](f, "invalid_claim", "submit_claim", newClaim("C2", 100))
	f.declineOldestPayout()
	f.reverseClaim("C1")
	f.reissuePayouts()
	_, err := sdktest.Call[adjudication.Result](f.Harness, "submit_claim", newClaim("C2", 100))
	require.NoError(t, err)
	require.Equal(t, payout.Ledger{ClaimCount: 1, PayableCents: 100, PayoutIssuedCents: 100}, f.getLedger())
}

func TestUpdateMemberKeepsEachYearsTotals(t *testing.T) {
	f := newFixture(t, newPlan(1000, 50, 5000))
	f.submitClaim(newClaim("C1", 3000))
	request := eligibility.EnrollMemberRequest{MemberID: memberID, Plan: newPlan(500, 50, 1500)}
	request.CoverageEnd = "2029-12-31"
	requireResult[sdk.Empty](f, "update_member", request)
	expected := eligibility.CheckEligibilityResult{Eligible: true, DeductibleMetCents: 1000, OutOfPocketCents: 2000}
	require.Equal(t, expected, f.checkEligibility("2027-06-15"))
	require.EqualValues(t, 3000, f.submitClaim(newClaim("C2", 3000)).PlanPaidCents, "the totals exceed the new limits")
	renewed := newClaim("C3", 1000)
	renewed.ServiceDate = "2029-12-31"
	require.EqualValues(t, 250, f.submitClaim(renewed).PlanPaidCents)
	requireRejection[adjudication.Result](f, "duplicate_claim", "submit_claim", newClaim("c1", 1))

	request.MemberID = "absent"
	requireRejection[sdk.Empty](f, "unknown_member", "update_member", request)
	request.MemberID, request.CoinsurancePercent = memberID, 101
	requireRejection[sdk.Empty](f, "invalid_claim", "update_member", request)
}
