package main

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

// storeClaimRows adds claims and leaves the member's ClaimIDCases unchanged, as the first release's module does.
func (f *fixture) storeClaimRows(claimIDs ...string) {
	for chunk := range slices.Chunk(claimIDs, 1000) {
		require.NoError(f.t, f.Run(func(ctx *sdk.Context) error {
			for _, claimID := range chunk {
				claimTable.Put(ctx, memberID, claimID, adjudication.Claim{ProviderID: providerID, Year: 2027})
			}
			return nil
		}))
	}
}

func TestMasksThatARollbackMayHaveOutdatedAreRebuilt(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	require.NoError(t, f.Run(func(ctx *sdk.Context) error {
		member, _ := eligibility.Members.Get(ctx, memberID)
		member.Generation = 1
		eligibility.Members.Put(ctx, memberID, member)
		return nil
	}))
	f.storeClaimRows("X1")
	requireRejection[adjudication.Result](f, "duplicate_claim", "submit_claim", newClaim("x1", 100))
}

func TestIDInAnotherCaseBeyondTheFirstTenThousandClaimsIsADuplicate(t *testing.T) {
	f := newFixture(t, newPlan(0, 0, 0))
	f.storeUncheckedClaims(100, "z1")
	var earlierIDs []string
	for index := range 10_600 {
		earlierIDs = append(earlierIDs, fmt.Sprint("A", index))
	}
	f.storeClaimRows(earlierIDs...)
	requireRejection[adjudication.Result](f, "duplicate_claim", "submit_claim", newClaim("Z1", 100))
}

func TestPaddedIDBeyondTheFirstTenThousandClaimsIsADuplicate(t *testing.T) {
	for _, format := range []string{"A%d", " A%d", "X1%d"} {
		f := newFixture(t, newPlan(0, 0, 0))
		f.storeUncheckedClaims(100, "X1\u00a0", "X2 ", " x3", "\ufeffX4")
		var otherIDs []string
		for index := range 10_600 {
			otherIDs = append(otherIDs, fmt.Sprintf(format, index))
		}
		f.storeClaimRows(otherIDs...)
		_, err := sdktest.Call[adjudication.Result](f.Harness, "submit_claim", newClaim("X5", 0))
		require.NoError(t, err)
		for _, claimID := range []string{"X1", "x2", "X3", "X4"} {
			requireRejection[adjudication.Result](f, "duplicate_claim", "submit_claim", newClaim(claimID, 100))
		}
	}
}
