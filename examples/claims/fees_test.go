package main

import (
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
