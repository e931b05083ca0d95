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

type modules struct{ claims, members, providers *sdktest.Harness }

var reference = payout.ClaimReference{ClaimID: "C1", MemberID: "r05/M1", ProviderID: "r09/P1"}

func newModules(t *testing.T) modules {
	m := modules{sdktest.New(t, module), sdktest.New(t, eligibility.NewModule()), sdktest.New(t, payout.NewModule())}
	sdktest.Link(m.claims, m.members, m.providers)
	requireResult[sdk.Empty](t, m.members, "enroll_member", eligibility.EnrollMemberRequest{
		MemberID: reference.MemberID, Plan: eligibility.Plan{
			DeductibleCents: 100, CoinsurancePercent: 20, OutOfPocketMaxCents: 5000,
			CoverageStart: "2027-01-01", CoverageEnd: "2027-12-31",
		},
	})
	account := payout.AccountRequest{ProviderID: reference.ProviderID, BankAccount: "A1"}
	requireResult[sdk.Empty](t, m.providers, "register_provider", account)
	return m
}

// requireResult also requires that the request needs no second attempt across partitions.
func requireResult[Result, Request any](t *testing.T, harness *sdktest.Harness, name string, request Request) Result {
	t.Helper()
	result, err := sdktest.Call[Result](harness, name, request)
	require.NoError(t, err)
	require.Empty(t, harness.GetUndeclaredReads())
	return result
}

func newClaim(claimID, memberID, providerID, serviceDate string) adjudication.SubmitClaimRequest {
	return adjudication.SubmitClaimRequest{
		ClaimID: claimID, MemberID: memberID, ProviderID: providerID, ServiceDate: serviceDate,
		Lines: []adjudication.Line{{ProcedureCode: "TEST", BilledCents: 1100}},
	}
}

func (m modules) requireTotals(t *testing.T, outOfPocketCents int64, ledger payout.Ledger) {
	t.Helper()
	spending := requireResult[eligibility.CheckEligibilityResult](t, m.members, "check_eligibility",
		eligibility.CheckEligibilityRequest{MemberID: reference.MemberID, ServiceDate: "2027-06-15"})
	require.Equal(t, outOfPocketCents, spending.OutOfPocketCents)
	provider := payout.ProviderRequest{ProviderID: reference.ProviderID}
	require.Equal(t, ledger, requireResult[payout.Ledger](t, m.providers, "get_ledger", provider))
}

func TestTenantsUseOneClaimIDIndependently(t *testing.T) {
	m := newModules(t)
	requireResult[sdk.Empty](t, m.providers, "register_provider", payout.AccountRequest{ProviderID: "other", BankAccount: "A2"})
	for _, providerID := range []string{"other", reference.ProviderID} {
		m.claims.SetCaller(sdk.Caller{Subject: "clinic", Tenant: providerID})
		for _, step := range [][2]string{{"submit_claim", ""}, {"replace_claim", ""}, {"submit_claim", "duplicate_claim"}} {
			_, err := sdktest.Call[adjudication.Result](m.claims, step[0], newClaim("C1", reference.MemberID, providerID, "2027-06-15"))
			require.Equal(t, step[1], sdktest.GetRejectionCode(err))
		}
	}
	_, err := sdktest.Call[adjudication.Result](m.claims, "reverse_claim", reference)
	require.NoError(t, err)
	m.requireTotals(t, 300, payout.Ledger{PayoutIssuedCents: 880, OverpaymentCents: 880})
}

func TestClaimAndReversalChangeAllThreeModules(t *testing.T) {
	m := newModules(t)
	result := requireResult[adjudication.Result](t, m.claims, "submit_claim", newClaim("C1", "r05/M1", "r09/P1", "2027-06-15"))
	require.EqualValues(t, 800, result.PlanPaidCents)
	require.NoError(t, m.providers.Apply(m.providers.GetPendingIntents()[0]))
	m.requireTotals(t, 300, payout.Ledger{ClaimCount: 1, PayableCents: 800, PayoutIssuedCents: 800, PayoutSettledCents: 800})

	require.Equal(t, result, requireResult[adjudication.Result](t, m.claims, "reverse_claim", reference))
	m.requireTotals(t, 0, payout.Ledger{PayoutIssuedCents: 800, PayoutSettledCents: 800, OverpaymentCents: 800})
	query := adjudication.GetClaimRequest{ClaimID: "C1", MemberID: "r05/M1"}
	require.Equal(t, "reversed", requireResult[adjudication.GetClaimResult](t, m.claims, "get_claim", query).Status)
	_, err := sdktest.Call[adjudication.Result](m.claims, "reverse_claim", reference)
	require.Equal(t, "already_reversed", sdktest.GetRejectionCode(err))
}

func TestRejectionsHaveTheOrderOfTheLinkedModuleAndChangeNothing(t *testing.T) {
	m := newModules(t)
	requireResult[adjudication.Result](t, m.claims, "submit_claim", newClaim("C1", "r05/M1", "r09/P1", "2027-06-15"))
	dumpState := func() []any {
		return []any{m.claims.DumpRows(), m.members.DumpRows(), m.providers.DumpRows(), m.providers.GetPendingIntents()}
	}
	expectedState := dumpState()
	for _, test := range []struct {
		expectedCode string
		claim        adjudication.SubmitClaimRequest
	}{
		{"unknown_member", newClaim("C1", "r05/absent", "r09/absent", "2026-06-15")},
		{"unknown_provider", newClaim("C1", "r05/M1", "r09/absent", "2026-06-15")},
		{"unknown_provider", newClaim("C1", "r05/M1", "r09/absent", "2027-06-15")},
		{"unknown_provider", newClaim("C2", "r05/M1", "r09/absent", "2027-06-15")},
		{"not_covered", newClaim("C1", "r05/M1", "r09/P1", "2026-06-15")},
		{"duplicate_claim", newClaim("c1", "r05/M1", "r09/P1", "2027-06-15")},
	} {
		_, err := sdktest.Call[adjudication.Result](m.claims, "submit_claim", test.claim)
		require.Equal(t, test.expectedCode, sdktest.GetRejectionCode(err))
		require.Equal(t, expectedState, dumpState())
	}
}

func TestLostClaimOfAnotherProviderIsADuplicate(t *testing.T) {
	m, lost := newModules(t), payout.Payout{ClaimReference: reference, AmountCents: 100}
	lost.ProviderID = "r09/P2"
	require.NoError(t, sdktest.ReportLostPayment(m.providers, "payout", sdk.LostPayment[payout.Payout]{Key: "K", Payload: lost}))
	m.providers.DeliverSends(m.claims)
	claim := newClaim(reference.ClaimID, reference.MemberID, reference.ProviderID, "2027-03-01")
	_, err := sdktest.Call[adjudication.Result](m.claims, "submit_claim", claim)
	require.ErrorContains(t, err, "duplicate_claim")
}
