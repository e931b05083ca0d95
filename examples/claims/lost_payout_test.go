package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

func (f *fixture) reportLostPayout(reference payout.ClaimReference, amountCents int64) {
	f.t.Helper()
	lost := payout.Payout{ClaimReference: reference, BankAccount: "account-1", AmountCents: amountCents}
	require.NoError(f.t, sdktest.ReportLostPayment(f.Harness, "payout", sdk.LostPayment[payout.Payout]{Key: "K", Payload: lost}))
}

func TestLostClaimsResubmittedInAnotherOrderAreNotPaidAgain(t *testing.T) {
	f := newFixture(t, newPlan(100, 0, 100))
	f.reportLostPayout(newReference("C2"), 100)
	f.submitClaim(newClaim("C2", 100))
	f.submitClaim(newClaim("C1", 100))
	require.Empty(t, f.GetPendingIntents())
	require.Equal(t, payout.Ledger{ClaimCount: 2, PayableCents: 100, PayoutIssuedCents: 100, PayoutSettledCents: 100}, f.getLedger())
}

func TestLostPayoutIsBookedOnceWheneverItsClaimIsResubmitted(t *testing.T) {
	for lostCents, expected := range map[int64]payout.Ledger{
		100: {ClaimCount: 1, PayableCents: 100, PayoutIssuedCents: 100, PayoutSettledCents: 100},
		70:  {ClaimCount: 1, PayableCents: 100, PayoutIssuedCents: 100, PayoutSettledCents: 70, PayoutFailedCents: 30},
		130: {ClaimCount: 1, PayableCents: 100, PayoutIssuedCents: 130, PayoutSettledCents: 130, OverpaymentCents: 30},
	} {
		f := newFixture(t, newPlan(0, 0, 0))
		f.reportLostPayout(newReference("C1"), lostCents)
		f.submitClaim(newClaim("C1", 100))
		require.Empty(t, f.GetPendingIntents())
		require.Equal(t, expected, f.getLedger())

		for _, answerPayout := range []func(*fixture){(*fixture).settleOldestPayout, (*fixture).declineOldestPayout} {
			f = newFixture(t, newPlan(0, 0, 0))
			f.submitClaim(newClaim("C1", 100))
			f.reportLostPayout(newReference("C1"), lostCents)
			answerPayout(f)
			require.Equal(t, expected, f.getLedger())
		}
	}
}

func TestOtherClaimsDoNotRecoverALostPayout(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	f.reportLostPayout(newReference("C1"), 100)
	f.submitClaim(newClaim("C2", 40))
	f.declineOldestPayout()
	require.Equal(t, payout.ReissueResult{ReissuedCents: 40}, f.reissuePayouts())
}

func TestLostReissueIsNotRepeatedAndItsKeyIsSkipped(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	for _, claimID := range []string{"C1", "C2"} {
		f.submitClaim(newClaim(claimID, 100))
		f.declineOldestPayout()
	}
	f.reportLostPayout(payout.ClaimReference{ClaimID: "reissue/" + providerID + "/1", ProviderID: providerID}, 100)
	require.Equal(t, payout.ReissueResult{NettedCents: 100, ReissuedCents: 100}, f.reissuePayouts())
	require.Equal(t, "reissue/"+providerID+"/2", f.getPendingPayouts()[0].ClaimID)
}

func TestLostPayoutIsBookedBeforeItsProviderIsRegisteredAgain(t *testing.T) {
	f, request := newFixture(t, newPlan(0, 0, 0)), payout.ProviderRequest{ProviderID: "r09/P4"}
	f.reportLostPayout(payout.ClaimReference{ClaimID: "C1", MemberID: memberID, ProviderID: request.ProviderID}, 100)
	requireRejection[payout.Ledger](f, "unknown_provider", "get_ledger", request)
	requireResult[sdk.Empty](f, "register_provider", payout.AccountRequest{ProviderID: request.ProviderID, BankAccount: "account-2"})
	require.Equal(t, payout.Ledger{PayoutIssuedCents: 100, PayoutSettledCents: 100, OverpaymentCents: 100},
		requireResult[payout.Ledger](f, "get_ledger", request))
}

func TestLostClaimResubmittedInAnotherLetterCaseIsNotPaidAgain(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	f.reportLostPayout(newReference("Clm-1A"), 100)
	f.submitClaim(newClaim("cLM-1a", 100))
	require.Empty(t, f.GetPendingIntents())
	require.Zero(t, f.getLedger().OverpaymentCents)
}

func TestLostClaimOfAnotherProviderIsADuplicate(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	f.reportLostPayout(payout.ClaimReference{ClaimID: "Clm-1", MemberID: memberID, ProviderID: "r09/P4"}, 100)
	f.reportLostPayout(newReference("Clm-2"), 100)
	f.DeliverSends()
	_, err := sdktest.Call[adjudication.Result](f.Harness, "submit_claim", newClaim("cLM-1", 100))
	require.ErrorContains(t, err, "duplicate_claim")
	_, err = sdktest.Call[adjudication.Result](f.Harness, "submit_claim", newClaim("Clm-2", 100))
	require.NoError(t, err)
	require.Empty(t, f.GetPendingIntents())
}

func TestLostPayoutIsRecoveredIfAnotherProviderHasTakenItsClaim(t *testing.T) {
	f, otherClaim := newFixture(t, newPlan(0, 0, 0)), newClaim("c1", 150)
	otherClaim.ProviderID = "r09/P4"
	requireResult[sdk.Empty](f, "register_provider", payout.AccountRequest{ProviderID: otherClaim.ProviderID, BankAccount: "account-2"})
	f.submitClaim(otherClaim)
	f.settleOldestPayout()
	for _, lost := range []payout.Payout{newPayout(0, 100), newPayout(1, 50)} {
		require.NoError(t, sdktest.ReportLostPayment(f.Harness, "payout", sdk.LostPayment[payout.Payout]{Key: "K", Payload: lost}))
	}
	f.DeliverSends()
	_, err := sdktest.Call[adjudication.Result](f.Harness, "submit_claim", newClaim("C2", 150))
	require.NoError(t, err)
	require.Empty(t, f.GetPendingIntents())
	require.Equal(t, payout.Ledger{ClaimCount: 1, PayableCents: 150, PayoutIssuedCents: 150, PayoutSettledCents: 150}, f.getLedger())
}
