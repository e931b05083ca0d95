package model_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

func newModel() *model.Model {
	m := model.New(model.FeeSchedule{"99213": 9_000, "TEST": 10_000_000})
	m.LogTime = time.Date(2027, time.December, 31, 0, 0, 0, 0, time.UTC)
	m.RegisterProvider("P")
	m.EnrollMember(model.Enrollment{
		MemberID: "M", DeductibleCents: 10_000, CoinsurancePercent: 20, OutOfPocketMaxCents: 15_000,
		CoverageStart: "2026-01-01", CoverageEnd: "2027-12-31",
	})
	return m
}

func newClaim(claimID, code string, billedCents int64) *model.Claim {
	return &model.Claim{
		ClaimID: claimID, MemberID: "M", ProviderID: "P", ServiceDate: "2026-03-01",
		Lines: []model.Line{{ProcedureCode: code, BilledCents: billedCents}},
	}
}

func submitClaim(t *testing.T, m *model.Model, claim *model.Claim) (model.Amounts, int64) {
	amounts, rejection := m.AdjudicateClaim(claim)
	require.Empty(t, rejection)
	return amounts, m.CommitClaim(claim, amounts)
}

func TestClaimsCrossTheDeductibleAndTheMaximum(t *testing.T) {
	m := newModel()
	nextYearClaim := newClaim("5", "TEST", 100)
	nextYearClaim.ServiceDate = "2027-01-01"
	for _, step := range []struct {
		claim    *model.Claim
		expected model.Amounts
	}{
		{newClaim("1", "99213", 12_000), model.Amounts{AllowedCents: 9_000, DeductibleCents: 9_000, ContractualCents: 3_000}},
		{newClaim("2", "TEST", 2_004), model.Amounts{AllowedCents: 2_004, DeductibleCents: 1_000, CoinsuranceCents: 200, PlanPaidCents: 804}},
		{newClaim("3", "TEST", 100_000), model.Amounts{AllowedCents: 100_000, CoinsuranceCents: 4_800, PlanPaidCents: 95_200}},
		{newClaim("4", "99213", 500), model.Amounts{AllowedCents: 500, PlanPaidCents: 500}},
		{nextYearClaim, model.Amounts{AllowedCents: 100, DeductibleCents: 100}},
	} {
		amounts, payoutCents := submitClaim(t, m, step.claim)
		require.Equal(t, step.expected, amounts, "claim %s", step.claim.ClaimID)
		require.Equal(t, amounts.PlanPaidCents, payoutCents)
	}
	require.Equal(t, model.Totals{DeductibleMetCents: 10_000, OutOfPocketCents: 15_000}, m.GetTotals("M", "2026-12-31"))
}

func TestReversalIsRecoveredOnlyAboveFailedPayouts(t *testing.T) {
	m := newModel()
	first, _ := submitClaim(t, m, newClaim("1", "TEST", 20_000))
	m.RecordPayoutResult("P", 3_000, false)
	reversed, rejection := m.ReverseClaim("1", "M", "P")
	require.Empty(t, rejection)
	require.Equal(t, first, reversed)
	require.Zero(t, m.GetTotals("M", "2026-01-01"))

	_, payoutCents := submitClaim(t, m, newClaim("2", "TEST", 20_000))
	require.EqualValues(t, 3_000, payoutCents)
	require.Equal(t, model.Ledger{
		ClaimCount: 1, PayableCents: 8_000, PayoutIssuedCents: 11_000, PayoutFailedCents: 3_000, OverpaymentCents: 3_000,
	}, m.GetLedger("P"))
}

func TestRejections(t *testing.T) {
	m := newModel()
	submitClaim(t, m, newClaim("used", "TEST", 100))
	for _, testCase := range []struct {
		expected model.Rejection
		edit     func(*model.Claim)
	}{
		{model.InvalidClaim, func(claim *model.Claim) { claim.Lines = nil }},
		{model.InvalidClaim, func(claim *model.Claim) { claim.ServiceDate = "2026-02-30" }},
		{model.InvalidClaim, func(claim *model.Claim) { claim.Lines = append(claim.Lines, model.Line{BilledCents: math.MaxInt64}) }},
		{model.UnknownMember, func(claim *model.Claim) { claim.MemberID = "other" }},
		{model.UnknownProvider, func(claim *model.Claim) { claim.ProviderID = "other" }},
		{model.NotCovered, func(claim *model.Claim) { claim.ServiceDate = "2028-01-01" }},
		{model.DuplicateClaim, func(claim *model.Claim) { claim.ClaimID = "used" }},
		{model.DuplicateClaim, func(claim *model.Claim) { claim.ClaimID = "Used" }},
		{model.InvalidClaim, func(claim *model.Claim) { claim.ClaimID = "used " }},
		{model.InvalidClaim, func(claim *model.Claim) { claim.ServiceDate = "2028-01-02" }},
		{model.UnknownProcedure, func(claim *model.Claim) { claim.Lines[0].ProcedureCode = "99213-2" }},
	} {
		claim := newClaim("new", "TEST", 100)
		testCase.edit(claim)
		_, rejection := m.AdjudicateClaim(claim)
		require.Equal(t, testCase.expected, rejection)
	}
	require.Equal(t, model.AlreadyExists, m.RegisterProvider("P"))
	_, rejection := m.ReverseClaim("used", "M", "other")
	require.Equal(t, model.UnknownClaim, rejection)
	_, _ = m.ReverseClaim("used", "M", "P")
	_, rejection = m.ReverseClaim("used", "M", "P")
	require.Equal(t, model.AlreadyReversed, rejection)
}
