package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

const (
	memberID   = "r05/M17"
	providerID = "r09/P3"
)

// fixture is the module with one member and one provider.
type fixture struct {
	*sdktest.Harness
	t *testing.T
}

func newPlan(deductibleCents, coinsurancePercent, outOfPocketMaxCents int64) eligibility.Plan {
	return eligibility.Plan{
		DeductibleCents: deductibleCents, CoinsurancePercent: coinsurancePercent, OutOfPocketMaxCents: outOfPocketMaxCents,
		CoverageStart: "2027-02-01", CoverageEnd: "2028-11-30",
	}
}

func newFixture(t *testing.T, plan eligibility.Plan) *fixture {
	f := &fixture{Harness: sdktest.New(t, module), t: t}
	requireResult[sdk.Empty](f, "enroll_member", eligibility.EnrollMemberRequest{MemberID: memberID, Plan: plan})
	requireResult[sdk.Empty](f, "register_provider", payout.AccountRequest{ProviderID: providerID, BankAccount: "account-1"})
	return f
}

// requireResult requires that a call succeeds, and that it needs no second attempt across partitions.
func requireResult[Result, Request any](f *fixture, name string, request Request) Result {
	f.t.Helper()
	result, err := sdktest.Call[Result](f.Harness, name, request)
	require.NoError(f.t, err)
	require.Empty(f.t, f.GetUndeclaredReads())
	return result
}

// requireRejection requires that a call is rejected and changes nothing.
func requireRejection[Result, Request any](f *fixture, expectedCode, name string, request Request) {
	f.t.Helper()
	rows, intents := f.DumpRows(), f.GetPendingIntents()
	_, err := sdktest.Call[Result](f.Harness, name, request)
	require.Equal(f.t, expectedCode, sdktest.GetRejectionCode(err), "error: %v", err)
	require.Equal(f.t, rows, f.DumpRows())
	require.Equal(f.t, intents, f.GetPendingIntents())
}

// newClaim returns a claim with one line per amount, for the code with the fee of 10,000,000 cents.
func newClaim(claimID string, billedCents ...int64) adjudication.SubmitClaimRequest {
	claim := adjudication.SubmitClaimRequest{ClaimID: claimID, MemberID: memberID, ProviderID: providerID, ServiceDate: "2027-06-15"}
	for _, amount := range billedCents {
		claim.Lines = append(claim.Lines, adjudication.Line{ProcedureCode: "TEST", BilledCents: amount})
	}
	return claim
}

func newReference(claimID string) payout.ClaimReference {
	return payout.ClaimReference{ClaimID: claimID, MemberID: memberID, ProviderID: providerID}
}

func (f *fixture) submitClaim(claim adjudication.SubmitClaimRequest) adjudication.Result {
	f.t.Helper()
	return requireResult[adjudication.Result](f, "submit_claim", claim)
}

func (f *fixture) reverseClaim(claimID string) adjudication.Result {
	f.t.Helper()
	return requireResult[adjudication.Result](f, "reverse_claim", newReference(claimID))
}

func (f *fixture) reissuePayouts() payout.ReissueResult {
	f.t.Helper()
	return requireResult[payout.ReissueResult](f, "reissue_payouts", payout.ProviderRequest{ProviderID: providerID})
}

func (f *fixture) getLedger() payout.Ledger {
	f.t.Helper()
	return requireResult[payout.Ledger](f, "get_ledger", payout.ProviderRequest{ProviderID: providerID})
}

func (f *fixture) checkEligibility(serviceDate string) eligibility.CheckEligibilityResult {
	f.t.Helper()
	return requireResult[eligibility.CheckEligibilityResult](f, "check_eligibility",
		eligibility.CheckEligibilityRequest{MemberID: memberID, ServiceDate: serviceDate})
}

func (f *fixture) getPendingPayouts() (payouts []payout.Payout) {
	for _, intent := range f.GetPendingIntents() {
		payouts = append(payouts, sdktest.GetPayload[payout.Payout](f.Harness, intent))
	}
	return payouts
}

func (f *fixture) settleOldestPayout() {
	f.t.Helper()
	require.NoError(f.t, f.Apply(f.GetPendingIntents()[0]))
}

func (f *fixture) declineOldestPayout() {
	f.t.Helper()
	require.NoError(f.t, f.Decline(f.GetPendingIntents()[0], "account closed"))
}
