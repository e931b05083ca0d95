package main

import (
	"fmt"
	"math"
	"slices"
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

func TestLargestClaimsArePaidUntilTheLedgerWouldOverflow(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	requireResult[sdk.Empty](f, "set_fees", newFeeRequest(newFee("97110", 1_000_000_000)))
	const lineCents, claimCents = 9999 * 1_000_000_000, 999 * 9999 * 1_000_000_000
	claim := newTherapyClaim(9999, lineCents+1)
	claim.Lines = slices.Repeat(claim.Lines, 999)
	for index := range math.MaxInt64 / claimCents {
		claim.ClaimID = fmt.Sprint(index)
		require.EqualValues(t, claimCents, f.submitClaim(claim).PlanPaidCents)
	}
	small := newTherapyClaim(1, 1)
	claim.ClaimID = small.ClaimID
	requireRejection[adjudication.Result](f, "invalid_claim", "submit_claim", claim)
	f.submitClaim(small)
	requireRejection[adjudication.Result](f, "invalid_claim", "replace_claim", claim)
}
