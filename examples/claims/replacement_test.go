package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
)

func (f *fixture) replaceClaim(claim adjudication.SubmitClaimRequest) adjudication.Result {
	f.t.Helper()
	return requireResult[adjudication.Result](f, "replace_claim", claim)
}

func (f *fixture) getOnlyClaimSummary() payout.ClaimSummary {
	f.t.Helper()
	page := requireResult[payout.ClaimPage](f, "list_claims", payout.ListClaimsRequest{ProviderID: providerID})
	require.Len(f.t, page.Claims, 1)
	return page.Claims[0]
}

// newPayout returns a payout for the claim C1.
func newPayout(revision, amountCents int64) payout.Payout {
	return payout.Payout{ClaimReference: newReference("C1"), BankAccount: "account-1", AmountCents: amountCents, Revision: revision}
}

func TestReplacementPaysOrRecoversOnlyTheDifference(t *testing.T) {
	f := newFixture(t, newPlan(100, 0, 100))
	f.submitClaim(newClaim("C1", 600))
	require.EqualValues(t, 700, f.replaceClaim(newClaim("C1", 800)).PlanPaidCents)
	f.replaceClaim(newClaim("C1", 400))
	require.EqualValues(t, 400, f.getLedger().OverpaymentCents)
	f.replaceClaim(newClaim("C1", 850))
	require.Equal(t, []payout.Payout{newPayout(0, 500), newPayout(1, 200), newPayout(3, 50)}, f.getPendingPayouts())
	for index, expectedKey := range []string{"7:r05/M172:C1", "7:r05/M172:C11:1", "7:r05/M172:C11:3"} {
		require.Equal(t, expectedKey, f.GetPendingIntents()[index].BusinessKey)
	}
	require.Equal(t, payout.Ledger{ClaimCount: 1, PayableCents: 750, PayoutIssuedCents: 750}, f.getLedger())
	require.EqualValues(t, 100, f.checkEligibility("2027-06-15").OutOfPocketCents)

	require.EqualValues(t, 750, f.reverseClaim("C1").PlanPaidCents)
	require.Equal(t, payout.Ledger{PayoutIssuedCents: 750, OverpaymentCents: 750}, f.getLedger())
	require.Zero(t, f.checkEligibility("2027-06-15").OutOfPocketCents)
	requireRejection[adjudication.Result](f, "already_reversed", "replace_claim", newClaim("C1", 850))
}

func TestReplacementLeavesAFailedPayoutToTheReissue(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	f.submitClaim(newClaim("C1", 100))
	f.declineOldestPayout()
	f.replaceClaim(newClaim("C1", 60))
	f.replaceClaim(newClaim("C1", 150))
	require.Equal(t, []payout.Payout{newPayout(2, 50)}, f.getPendingPayouts())
	require.Equal(t, payout.ReissueResult{ReissuedCents: 100}, f.reissuePayouts())
}

func TestListClaimsSummarizesEveryRevision(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	f.submitClaim(newClaim("C1", 100))
	f.replaceClaim(newClaim("C1", 150))
	require.NoError(t, f.Apply(f.GetPendingIntents()[1]))
	require.Equal(t, payout.ClaimSummary{
		ClaimID: "C1", MemberID: memberID, Status: "adjudicated", PlanPaidCents: 150, PayoutCents: 150, PayoutStatus: "pending", Revision: 1,
	}, f.getOnlyClaimSummary())
	f.settleOldestPayout()
	require.Equal(t, "settled", f.getOnlyClaimSummary().PayoutStatus)
	f.replaceClaim(newClaim("C1", 180))
	f.declineOldestPayout()
	require.Equal(t, "failed", f.getOnlyClaimSummary().PayoutStatus)
	require.EqualValues(t, 30, f.reissuePayouts().ReissuedCents)
	require.Equal(t, "reissued", f.getOnlyClaimSummary().PayoutStatus)
}

func TestRejectedReplacementKeepsTheClaim(t *testing.T) {
	f := newFixture(t, newPlan(50, 0, 50))
	requireResult[sdk.Empty](f, "register_provider", payout.AccountRequest{ProviderID: "r09/P4", BankAccount: "account-2"})
	f.submitClaim(newClaim("C1", 100))
	for expectedCode, editClaim := range map[string]func(*adjudication.SubmitClaimRequest){
		"invalid_claim":     func(claim *adjudication.SubmitClaimRequest) { claim.Lines = nil },
		"unknown_procedure": func(claim *adjudication.SubmitClaimRequest) { claim.Lines[0].ProcedureCode = "absent" },
		"unknown_member":    func(claim *adjudication.SubmitClaimRequest) { claim.MemberID = "absent" },
		"unknown_provider":  func(claim *adjudication.SubmitClaimRequest) { claim.ProviderID = "absent" },
		"unknown_claim":     func(claim *adjudication.SubmitClaimRequest) { claim.ProviderID = "r09/P4" },
		"not_covered":       func(claim *adjudication.SubmitClaimRequest) { claim.ServiceDate = "2020-01-01" },
	} {
		claim := newClaim("C1", 200)
		editClaim(&claim)
		requireRejection[adjudication.Result](f, expectedCode, "replace_claim", claim)
	}
	for index := range int64(100) {
		f.replaceClaim(newClaim("C1", 101+index))
	}
	requireRejection[adjudication.Result](f, "invalid_claim", "replace_claim", newClaim("C1", 201))
	f.replaceClaim(newClaim("C1", 100))
}
