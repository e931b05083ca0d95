package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/sdk"
)

func newFeeRequest(fees ...adjudication.ProcedureFee) adjudication.SetFeesRequest {
	return adjudication.SetFeesRequest{Fees: fees}
}

func newFee(procedureCode string, feeCents int64) adjudication.ProcedureFee {
	return adjudication.ProcedureFee{ProcedureCode: procedureCode, FeeCents: feeCents}
}

func TestSetFeesAppliesToLaterClaimsOnly(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	require.EqualValues(t, 900, f.submitClaim(newClaim("before", 900)).AllowedCents)
	requireResult[sdk.Empty](f, "set_fees", newFeeRequest(newFee("TEST", 500), newFee("NEW", 70), newFee("NEW", 70)))
	requireResult[sdk.Empty](f, "set_fees", newFeeRequest(newFee("99214", 0)))

	claim := newClaim("after", 10_000, 10_000, 10_000, 10_000)
	claim.Lines[1].ProcedureCode, claim.Lines[2].ProcedureCode, claim.Lines[3].ProcedureCode = "NEW-25", "99213", "99214"
	require.EqualValues(t, 500+70+9200+0, f.submitClaim(claim).AllowedCents)
	require.EqualValues(t, 900, f.reverseClaim("before").AllowedCents)
	require.Equal(t, newFee("NEW", 70),
		requireResult[adjudication.ProcedureFee](f, "get_fee", adjudication.GetFeeRequest{ProcedureCode: "NEW-25"}))
	requireRejection[adjudication.ProcedureFee](f, "unknown_procedure", "get_fee", adjudication.GetFeeRequest{})
}

func TestSetFeesRejectsAnInvalidFeeAndChangesNothing(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	for _, fee := range []adjudication.ProcedureFee{
		newFee("", 1), newFee("A B", 1), newFee(strings.Repeat("A", 65), 1), newFee("99213-25", 1),
		newFee("B", -1), newFee("B", 1_000_000_001), newFee("A", 2),
	} {
		requireRejection[sdk.Empty](f, "invalid_claim", "set_fees", newFeeRequest(newFee("A", 1), fee))
	}
	requireRejection[sdk.Empty](f, "invalid_claim", "set_fees", newFeeRequest())
}

func newDatedFeeRequest(procedureCode string, feeCents int64, effectiveDate string) adjudication.SetFeesRequest {
	request := newFeeRequest(newFee(procedureCode, feeCents))
	request.EffectiveDate = effectiveDate
	return request
}

func (f *fixture) getFeeCents(procedureCode, serviceDate string) int64 {
	f.t.Helper()
	request := adjudication.GetFeeRequest{ProcedureCode: procedureCode, ServiceDate: serviceDate}
	return requireResult[adjudication.ProcedureFee](f, "get_fee", request).FeeCents
}

func TestServiceDateSelectsTheFee(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	requireResult[sdk.Empty](f, "set_fees", newDatedFeeRequest("99213", 300, "2028-01-01"))
	requireResult[sdk.Empty](f, "set_fees", newDatedFeeRequest("99213", 400, "2030-01-02"))
	requireResult[sdk.Empty](f, "set_fees", newDatedFeeRequest("99213", 100, "2027-07-01"))
	requireResult[sdk.Empty](f, "set_fees", newDatedFeeRequest("99213", 200, "2027-07-01"))
	for serviceDate, expectedCents := range map[string]int64{"2027-06-30": 9200, "2027-07-01": 200, "2027-12-31": 200, "2028-01-01": 300} {
		f.requireVisitPayment(serviceDate, expectedCents)
		require.Equal(t, expectedCents, f.getFeeCents("99213", serviceDate))
	}
	require.EqualValues(t, 300, f.getFeeCents("99213", ""), "the clock reads 2030-01-01")

	requireResult[sdk.Empty](f, "set_fees", newFeeRequest(newFee("99213", 0)))
	requireResult[sdk.Empty](f, "set_fees", newDatedFeeRequest("99213", 600, "2028-06-01"))
	f.requireVisitPayment("2028-05-31", 0)
	f.requireVisitPayment("2028-06-01", 600)
	requireRejection[sdk.Empty](f, "invalid_claim", "set_fees", newDatedFeeRequest("99213", 1, "2027-02-29"))
}

func TestNewCodeHasNoFeeBeforeItsFirstOfAtMost240Dates(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	for index := range 240 {
		requireResult[sdk.Empty](f, "set_fees", newDatedFeeRequest("NEW", 70, fmt.Sprint(2028+index, "-01-01")))
	}
	requireRejection[sdk.Empty](f, "invalid_claim", "set_fees", newDatedFeeRequest("NEW", 70, "2027-01-01"))
	claim := newVisit("2027-12-31")
	claim.Lines[0].ProcedureCode = "NEW"
	requireRejection[adjudication.Result](f, "unknown_procedure", "submit_claim", claim)
	claim.ServiceDate, claim.Lines = "2028-01-01", slices.Repeat(claim.Lines, adjudication.MaxLineCount)
	require.EqualValues(t, 999*70, f.submitClaim(claim).AllowedCents)
}
