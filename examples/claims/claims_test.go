package main

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
)

func TestFeeScheduleCapsEachLine(t *testing.T) {
	f := newFixture(t, newPlan(5000, 20, 100000))
	claim := newClaim("C1")
	claim.Lines = []adjudication.Line{
		{ProcedureCode: "99213", BilledCents: 12000}, // The fee is 9200.
		{ProcedureCode: "99214", BilledCents: 1000},  // The fee is 13000.
		{ProcedureCode: "TEST", BilledCents: 777},
	}
	require.Equal(t, adjudication.Result{
		AllowedCents: 10977, DeductibleCents: 5000, CoinsuranceCents: 1195, PlanPaidCents: 4782,
		Adjustments: []adjudication.Adjustment{
			{Code: "CO-45", AmountCents: 2800}, {Code: "PR-1", AmountCents: 5000}, {Code: "PR-2", AmountCents: 1195},
		},
	}, f.submitClaim(claim))
}

func TestCostSharing(t *testing.T) {
	type step struct{ billed, deductible, coinsurance int64 }
	for name, test := range map[string]struct {
		plan  eligibility.Plan
		steps []step
	}{
		"deductible spans claims":      {newPlan(1000, 10, 9999), []step{{600, 600, 0}, {600, 400, 20}, {600, 0, 60}}},
		"coinsurance rounds down":      {newPlan(0, 33, 9999), []step{{3, 0, 0}, {199, 0, 65}}},
		"maximum cuts coinsurance":     {newPlan(1000, 50, 1200), []step{{3000, 1000, 200}, {3000, 0, 0}}},
		"maximum then cuts deductible": {newPlan(1000, 50, 700), []step{{3000, 700, 0}, {3000, 0, 0}}},
		"zero maximum":                 {newPlan(1000, 50, 0), []step{{3000, 0, 0}}},
		"full coinsurance":             {newPlan(0, 100, 500), []step{{300, 0, 300}, {300, 0, 200}}},
		"zero billed":                  {newPlan(1000, 50, 9999), []step{{0, 0, 0}}},
		"largest fee":                  {newPlan(0, 99, math.MaxInt64), []step{{10_000_000, 0, 9_900_000}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, test.plan)
			expected := eligibility.CheckEligibilityResult{Eligible: true}
			for index, expectedStep := range test.steps {
				result := f.submitClaim(newClaim(strings.Repeat("C", index+1), expectedStep.billed))
				require.Equal(t, expectedStep, step{result.AllowedCents, result.DeductibleCents, result.CoinsuranceCents})
				require.Equal(t, expectedStep.billed-expectedStep.deductible-expectedStep.coinsurance, result.PlanPaidCents)
				expected.DeductibleMetCents += expectedStep.deductible
				expected.OutOfPocketCents += expectedStep.deductible + expectedStep.coinsurance
				require.Equal(t, expected, f.checkEligibility("2027-12-31"))
			}
		})
	}
}

func TestCoverageAndCalendarYears(t *testing.T) {
	f := newFixture(t, newPlan(1000, 0, 5000))
	for date, isCovered := range map[string]bool{
		"2027-01-31": false, "2027-02-01": true, "2028-02-29": true, "2028-11-30": true, "2028-12-01": false, "2000-02-29": false,
	} {
		require.Equal(t, isCovered, f.checkEligibility(date).Eligible, date)
		claim := newClaim(date, 600)
		claim.ServiceDate = date
		if isCovered {
			f.submitClaim(claim)
		} else {
			requireRejection[adjudication.Result](f, "not_covered", "submit_claim", claim)
		}
	}
	require.Equal(t, eligibility.CheckEligibilityResult{DeductibleMetCents: 600, OutOfPocketCents: 600}, f.checkEligibility("2027-01-01"))
	require.EqualValues(t, 1000, f.checkEligibility("2028-01-01").DeductibleMetCents)

	f.reverseClaim("2027-02-01")
	require.Zero(t, f.checkEligibility("2027-01-01"))
	require.EqualValues(t, 1000, f.checkEligibility("2028-01-01").DeductibleMetCents)
}

func TestSubmitClaimRejections(t *testing.T) {
	f := newFixture(t, newPlan(100, 0, 5000))
	f.submitClaim(newClaim("C1", 1000))
	f.submitClaim(newClaim(strings.Repeat("C", 200), slices.Repeat([]int64{1}, 999)...))
	for _, claim := range []adjudication.SubmitClaimRequest{
		newClaim("", 1), newClaim(strings.Repeat("C", 201), 1), newClaim("C2"), newClaim("C2", make([]int64, 1000)...),
		newClaim("C2", 5, -1), newClaim("C2", math.MinInt64), newClaim("C2", math.MaxInt64, 1),
		newClaim("C2", math.MaxInt64, math.MaxInt64, 2),
	} {
		requireRejection[adjudication.Result](f, "invalid_claim", "submit_claim", claim)
	}
	for _, date := range []string{
		"", "2027", "2027-6-15", "2027/06/15", "2027-13-01", "2027-00-10", "2027-06-00", "2027-06-31", "2027-02-29",
		"2100-02-29", "0000-01-01", "+027-06-15", "2027-06-1x", "2027-06-15T00:00:00Z",
	} {
		claim := newClaim("C2", 1)
		claim.ServiceDate = date
		requireRejection[adjudication.Result](f, "invalid_claim", "submit_claim", claim)
		requireRejection[eligibility.CheckEligibilityResult](f, "invalid_claim", "check_eligibility",
			eligibility.CheckEligibilityRequest{MemberID: memberID, ServiceDate: date})
	}
	for expectedCode, modifyClaim := range map[string]func(*adjudication.SubmitClaimRequest){
		"invalid_claim":    func(claim *adjudication.SubmitClaimRequest) { claim.Lines[0].ProcedureCode = "" },
		"unknown_member":   func(claim *adjudication.SubmitClaimRequest) { claim.MemberID = "r05/absent" },
		"unknown_provider": func(claim *adjudication.SubmitClaimRequest) { claim.ProviderID = "r05/absent" },
		"duplicate_claim":  func(claim *adjudication.SubmitClaimRequest) { claim.ClaimID = "C1" },
	} {
		claim := newClaim("C2", 1)
		modifyClaim(&claim)
		requireRejection[adjudication.Result](f, expectedCode, "submit_claim", claim)
	}
}

func TestClaimIDIsScopedToMember(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	// Concatenated, both members' IDs and claim IDs are equal.
	const otherMemberID = memberID + "C"
	requireResult[sdk.Empty](f, "enroll_member", eligibility.EnrollMemberRequest{MemberID: otherMemberID, Plan: newPlan(0, 0, 0)})
	requireResult[sdk.Empty](f, "register_provider", payout.AccountRequest{ProviderID: "other", BankAccount: "account-2"})
	f.submitClaim(newClaim("C1", 10))
	for _, claimID := range []string{"1", "C1"} {
		claim := newClaim(claimID, 10)
		claim.MemberID = otherMemberID
		f.submitClaim(claim)
	}
	require.Len(t, f.GetPendingIntents(), 3)

	claim := newClaim("C1", 10)
	claim.ProviderID = "other"
	requireRejection[adjudication.Result](f, "duplicate_claim", "submit_claim", claim)
}

func TestLongestIDsFitRowKeys(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	longestID := strings.Repeat("x", 256)
	requireResult[sdk.Empty](f, "enroll_member", eligibility.EnrollMemberRequest{MemberID: longestID, Plan: newPlan(0, 0, 0)})
	requireResult[sdk.Empty](f, "register_provider", payout.AccountRequest{ProviderID: longestID, BankAccount: longestID})
	claim := newClaim(longestID[:200], 10)
	claim.MemberID, claim.ProviderID = longestID, longestID
	f.submitClaim(claim)
	f.declineOldestPayout()
	requireResult[payout.ReissueResult](f, "reissue_payouts", payout.ProviderRequest{ProviderID: longestID})
}

func TestReverseClaim(t *testing.T) {
	f := newFixture(t, newPlan(1000, 20, 5000))
	requireResult[sdk.Empty](f, "register_provider", payout.AccountRequest{ProviderID: "other", BankAccount: "account-2"})
	submitted := f.submitClaim(newClaim("C1", 3000))
	query := adjudication.GetClaimRequest{ClaimID: "C1", MemberID: memberID}
	require.Equal(t, adjudication.GetClaimResult{Result: submitted, Status: "adjudicated"}, requireResult[adjudication.GetClaimResult](f, "get_claim", query))

	for reference, expectedCode := range map[payout.ClaimReference]string{
		newReference(""):   "invalid_claim",
		newReference("C2"): "unknown_claim",
		{ClaimID: "C1", MemberID: memberID, ProviderID: "other"}:    "unknown_claim",
		{ClaimID: "C1", MemberID: memberID, ProviderID: "absent"}:   "unknown_claim",
		{ClaimID: "C1", MemberID: "absent", ProviderID: providerID}: "unknown_member",
	} {
		requireRejection[adjudication.Result](f, expectedCode, "reverse_claim", reference)
	}
	requireRejection[adjudication.GetClaimResult](f, "unknown_claim", "get_claim", adjudication.GetClaimRequest{ClaimID: "C2", MemberID: memberID})

	require.Equal(t, submitted, f.reverseClaim("C1"))
	require.Equal(t, adjudication.GetClaimResult{Result: submitted, Status: "reversed"}, requireResult[adjudication.GetClaimResult](f, "get_claim", query))
	require.Equal(t, eligibility.CheckEligibilityResult{Eligible: true}, f.checkEligibility("2027-06-15"))
	require.Equal(t, payout.Ledger{PayoutIssuedCents: 1600, OverpaymentCents: 1600}, f.getLedger())
	requireRejection[adjudication.Result](f, "already_reversed", "reverse_claim", newReference("C1"))
	requireRejection[adjudication.Result](f, "duplicate_claim", "submit_claim", newClaim("C1", 3000))
	require.Equal(t, submitted, f.submitClaim(newClaim("C2", 3000)))
}

func TestRegistrationRejections(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	for _, plan := range []eligibility.Plan{
		newPlan(-1, 0, 0), newPlan(0, -1, 0), newPlan(0, 101, 0), newPlan(0, 0, -1),
		{CoverageStart: "2027-01-02", CoverageEnd: "2027-01-01"}, {CoverageEnd: "2027-01-01"}, {CoverageStart: "2027-01-01", CoverageEnd: "never"},
	} {
		requireRejection[sdk.Empty](f, "invalid_claim", "enroll_member", eligibility.EnrollMemberRequest{MemberID: "new", Plan: plan})
	}
	requireRejection[sdk.Empty](f, "already_exists", "enroll_member", eligibility.EnrollMemberRequest{MemberID: memberID, Plan: newPlan(1, 1, 1)})
	requireRejection[eligibility.CheckEligibilityResult](f, "unknown_member", "check_eligibility",
		eligibility.CheckEligibilityRequest{MemberID: "absent", ServiceDate: "2027-01-01"})

	requireRejection[sdk.Empty](f, "already_exists", "register_provider", payout.AccountRequest{ProviderID: providerID, BankAccount: "x"})
	requireRejection[sdk.Empty](f, "invalid_claim", "register_provider", payout.AccountRequest{ProviderID: "new"})
	requireRejection[sdk.Empty](f, "invalid_claim", "update_provider", payout.AccountRequest{ProviderID: providerID, BankAccount: strings.Repeat("x", 257)})
	requireRejection[sdk.Empty](f, "unknown_provider", "update_provider", payout.AccountRequest{ProviderID: "absent", BankAccount: "x"})
	requireRejection[payout.Ledger](f, "unknown_provider", "get_ledger", payout.ProviderRequest{ProviderID: "absent"})
	requireRejection[payout.ReissueResult](f, "unknown_provider", "reissue_payouts", payout.ProviderRequest{ProviderID: "absent"})
	requireRejection[payout.ClaimPage](f, "unknown_provider", "list_claims", payout.ListClaimsRequest{ProviderID: "absent"})
}
