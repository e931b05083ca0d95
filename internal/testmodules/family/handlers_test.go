package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/sdk"
	"github.com/nivara-health/quorate/sdk/sdktest"
)

func requireResult[Result, Request any](t *testing.T, harness *sdktest.Harness, name string, request Request) Result {
	t.Helper()
	result, err := sdktest.Call[Result](harness, name, request)
	require.NoError(t, err)
	return result
}

func TestRelativesShareOneDeductible(t *testing.T) {
	harness := sdktest.New(t, module)
	requireResult[sdk.Empty](t, harness, "create_family", createFamilyRequest{familyRequest{"F"}, 1000})
	for _, memberID := range []string{"A", "B"} {
		requireResult[sdk.Empty](t, harness, "enroll_member", enrollMemberRequest{familyRequest{"F"}, memberID})
	}
	first, second := summaryRequest{"A", "P", "2027-01-01"}, summaryRequest{"B", "P", "2027-01-01"}
	require.Equal(t, claimResult{600, 0}, requireResult[claimResult](t, harness, "submit_claim", claimRequest{first, "C1", 600, 0}))
	require.Equal(t, []string{`family:F family ""`}, harness.GetUndeclaredReads())
	require.Equal(t, claimResult{400, 200},
		requireResult[claimResult](t, harness, "submit_family_claim", familyClaimRequest{claimRequest{second, "C2", 600, 25}, "F"}))
	require.Equal(t, []string{"family_member:B key of effect family_rebate"}, harness.GetUndeclaredReads())
	_, err := sdktest.Call[claimResult](harness, "submit_claim", claimRequest{second, "C3", -1, 25})
	require.Equal(t, "invalid_claim", sdktest.GetRejectionCode(err))

	require.Len(t, harness.GetPendingIntents(), 1)
	require.NoError(t, harness.Apply(harness.GetPendingIntents()[0]))
	require.Equal(t, relativesPage{[]string{"A"}, "B"},
		requireResult[relativesPage](t, harness, "list_relatives", relativesRequest{MemberID: "B", Limit: 1}))
	requireResult[member](t, harness, "count_relatives", relativesRequest{MemberID: "B"})
	require.Equal(t, summary{
		Member:   member{FamilyID: "F", ClaimCount: 1, RebateSettledCents: 25, RelativeCount: 2},
		Year:     memberYear{DeductibleCents: 400},
		Family:   family{DeductibleCents: 1000, DeductibleMetCents: 1000, ClaimCount: 2},
		Provider: ledger{ClaimCount: 2, PayableCents: 200},
	}, requireResult[summary](t, harness, "get_summary", second))
}
