package main

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/sdk"
)

func newTherapyClaim(unitCount, billedCents int64) adjudication.SubmitClaimRequest {
	claim := newClaim(fmt.Sprint(unitCount, "/", billedCents))
	claim.Lines = []adjudication.Line{{ProcedureCode: "97110-GP", BilledCents: billedCents, Units: unitCount}}
	return claim
}

func TestLineIsAllowedUpToItsUnitsTimesTheFee(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	require.EqualValues(t, 2900, f.submitClaim(newTherapyClaim(1, 20_000)).AllowedCents)
	require.EqualValues(t, 11_600, f.submitClaim(newTherapyClaim(4, 20_000)).AllowedCents)
	require.EqualValues(t, 10_000, f.submitClaim(newTherapyClaim(4, 10_000)).AllowedCents)
	require.EqualValues(t, 9999*2900, f.submitClaim(newTherapyClaim(9999, math.MaxInt64)).AllowedCents)
	for _, unitCount := range []int64{-1, 10_000, math.MaxInt64, math.MinInt64} {
		requireRejection[adjudication.Result](f, "invalid_claim", "submit_claim", newTherapyClaim(unitCount, 100))
	}
}

func TestUnitsCannotFillALedger(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	requireResult[sdk.Empty](f, "set_fees", newFeeRequest(newFee("97110", 1_000_000_000)))
	require.EqualValues(t, 1_000_000_000_000, f.submitClaim(newTherapyClaim(1000, math.MaxInt64)).AllowedCents)
	requireRejection[adjudication.Result](f, "invalid_claim", "submit_claim", newTherapyClaim(1001, math.MaxInt64))
}
