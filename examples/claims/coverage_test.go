package main

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/sdk"
)

func newPeriod(deductibleCents int64, coverageStart, coverageEnd string, startMonth int) eligibility.EnrollMemberRequest {
	return eligibility.EnrollMemberRequest{MemberID: memberID, Plan: eligibility.Plan{
		DeductibleCents: deductibleCents, CoinsurancePercent: 20, OutOfPocketMaxCents: deductibleCents,
		CoverageStart: coverageStart, CoverageEnd: coverageEnd, PlanYearStartMonth: startMonth,
	}}
}

// newVisit returns a claim of 9,200 allowed cents, whose ID is its service date.
func newVisit(serviceDate string) adjudication.SubmitClaimRequest {
	claim := newClaim(serviceDate, 9200)
	claim.ServiceDate, claim.Lines[0].ProcedureCode = serviceDate, "99213"
	return claim
}

func (f *fixture) requireVisitPayment(serviceDate string, expectedCents int64) {
	f.t.Helper()
	require.Equal(f.t, expectedCents, f.submitClaim(newVisit(serviceDate)).PlanPaidCents)
}

func TestDecemberClaimAfterARenewalUsesItsOwnPlan(t *testing.T) {
	f := newFixture(t, newPeriod(5000, "2020-01-01", "2020-12-31", 0).Plan)
	f.requireVisitPayment("2020-03-01", 4200)
	requireResult[sdk.Empty](f, "renew_member", newPeriod(50_000, "2021-01-01", "2021-12-31", 0))
	f.requireVisitPayment("2020-12-20", 9200)
	f.requireVisitPayment("2021-01-01", 0)

	f.reverseClaim("2020-03-01")
	require.Zero(t, f.checkEligibility("2020-12-31").OutOfPocketCents)
	require.EqualValues(t, 9200, f.checkEligibility("2021-12-31").OutOfPocketCents)
}

func TestRenewalMayLeaveAGapButNotOverlap(t *testing.T) {
	f := newFixture(t, newPeriod(5000, "2020-01-01", "2020-03-31", 0).Plan)
	f.requireVisitPayment("2020-03-31", 4200)
	for _, dates := range [][2]string{{"2020-03-31", "2020-12-31"}, {"2020-01-01", "2020-03-31"}, {"2019-01-01", "2019-12-31"}} {
		requireRejection[sdk.Empty](f, "invalid_claim", "renew_member", newPeriod(0, dates[0], dates[1], 0))
	}
	renewal := newPeriod(6000, "2020-06-01", "2020-12-31", 0)
	requireResult[sdk.Empty](f, "renew_member", renewal)
	requireRejection[adjudication.Result](f, "not_covered", "submit_claim", newVisit("2020-05-31"))
	f.requireVisitPayment("2020-06-01", 8200) // Both periods are in one plan year.
	renewal.MemberID = "absent"
	requireRejection[sdk.Empty](f, "unknown_member", "renew_member", renewal)
}

func TestMemberHasAtMost240Periods(t *testing.T) {
	newYear := func(year int) eligibility.EnrollMemberRequest {
		return newPeriod(int64(year), fmt.Sprint(year, "-01-01"), fmt.Sprint(year, "-12-31"), 0)
	}
	f := newFixture(t, newYear(2001).Plan)
	for year := 2002; year <= 2240; year++ {
		requireResult[sdk.Empty](f, "renew_member", newYear(year))
	}
	requireRejection[sdk.Empty](f, "invalid_claim", "renew_member", newYear(2241))
	f.requireVisitPayment("2001-01-01", 9200-2001)
}

func TestUpdateMemberChangesOnlyThePeriodThatItOverlaps(t *testing.T) {
	f := newFixture(t, newPeriod(1000, "2020-01-01", "2020-12-31", 0).Plan)
	requireResult[sdk.Empty](f, "renew_member", newPeriod(2000, "2021-01-01", "2021-12-31", 0))
	requireRejection[sdk.Empty](f, "invalid_claim", "update_member", newPeriod(0, "2020-01-01", "2021-12-31", 0))
	requireRejection[sdk.Empty](f, "invalid_claim", "update_member", newPeriod(0, "2019-01-01", "2019-12-31", 0))
	requireResult[sdk.Empty](f, "update_member", newPeriod(3000, "2020-02-01", "2020-12-31", 0))
	require.False(t, f.checkEligibility("2020-01-31").Eligible)
	f.requireVisitPayment("2020-12-31", 6200)
	f.requireVisitPayment("2021-01-01", 7200)
}

func TestJulyPlanYearChargesItsDeductibleOnce(t *testing.T) {
	f := newFixture(t, newPeriod(5000, "2020-01-01", "2020-06-30", 0).Plan)
	requireResult[sdk.Empty](f, "renew_member", newPeriod(5000, "2020-07-01", "2022-06-30", 7))
	f.requireVisitPayment("2020-06-30", 4200)
	f.requireVisitPayment("2020-07-01", 4200)
	f.requireVisitPayment("2021-06-30", 9200)
	f.requireVisitPayment("2021-07-01", 4200)

	f.reverseClaim("2020-07-01")
	require.Zero(t, f.checkEligibility("2021-01-01").DeductibleMetCents)
	require.EqualValues(t, 5000, f.checkEligibility("2020-01-01").DeductibleMetCents)
	for _, startMonth := range []int{-1, 13} {
		requireRejection[sdk.Empty](f, "invalid_claim", "renew_member", newPeriod(0, "2023-01-01", "2023-12-31", startMonth))
	}
}

// A member whom an earlier version enrolled with a July plan has paid the deductible in two calendar years.
func TestChangedStartMonthKeepsTheTotals(t *testing.T) {
	f := newFixture(t, newPeriod(5000, "2020-07-01", "2021-06-30", 0).Plan)
	f.requireVisitPayment("2020-08-01", 4200)
	f.requireVisitPayment("2021-02-01", 4200)
	for _, step := range [][2]int{{7, 10_000}, {1, 5000}, {7, 10_000}} {
		requireResult[sdk.Empty](f, "update_member", newPeriod(5000, "2020-07-01", "2021-06-30", step[0]))
		require.EqualValues(t, step[1], f.checkEligibility("2020-08-01").DeductibleMetCents)
		require.EqualValues(t, step[1], f.checkEligibility("2021-02-01").DeductibleMetCents)
	}
	require.EqualValues(t, 9200, f.replaceClaim(newVisit("2021-02-01")).PlanPaidCents)
	f.reverseClaim("2020-08-01")
	require.Zero(t, f.checkEligibility("2021-02-01").OutOfPocketCents)
	require.Zero(t, f.checkEligibility("2021-07-01").OutOfPocketCents)
}

func TestOmittedStartMonthChangesNothing(t *testing.T) {
	f := newFixture(t, newPeriod(5000, "2020-07-01", "2021-03-31", 7).Plan)
	f.requireVisitPayment("2021-02-01", 4200)
	requireResult[sdk.Empty](f, "update_member", newPeriod(5000, "2020-07-01", "2021-04-30", 0))
	f.requireVisitPayment("2021-02-02", 9200)
	requireResult[sdk.Empty](f, "renew_member", newPeriod(5000, "2021-05-01", "2022-06-30", 0))
	f.requireVisitPayment("2021-06-30", 9200)
	f.requireVisitPayment("2021-07-01", 4200)
}

func TestStartMonthThatWouldSplitTotalsIsRejected(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"covered months": func(*fixture) {},
		"months that were covered": func(f *fixture) {
			requireResult[sdk.Empty](f, "update_member", newPeriod(5000, "2020-07-01", "2020-12-31", 0))
		},
		"months of another period": func(f *fixture) {
			requireResult[sdk.Empty](f, "update_member", newPeriod(5000, "2020-07-01", "2020-12-31", 0))
			requireResult[sdk.Empty](f, "renew_member", newPeriod(5000, "2021-01-01", "2021-06-30", 0))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, newPeriod(5000, "2020-07-01", "2021-06-30", 7).Plan)
			f.requireVisitPayment("2021-02-01", 4200)
			prepare(f)
			requireRejection[sdk.Empty](f, "invalid_claim", "update_member", newPeriod(5000, "2020-07-01", "2020-12-31", 1))
			f.reverseClaim("2021-02-01")
			requireResult[sdk.Empty](f, "update_member", newPeriod(5000, "2020-07-01", "2020-12-31", 1))
		})
	}
}
