package main

// The fourth and fifth releases of Quorate deleted a claim's two rows separately, and could leave the member's row for good.
// Only the module knows which provider's row owns it, so a job finds those rows. Later releases leave none.

import (
	"cmp"

	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
)

var orphanSearch = sdk.NewJob("orphan_search", claimTable, deleteIfOrphaned, payout.ProviderEntity.Declare("{row.provider_id}"))

type orphanSearchRequest struct {
	JobID string `quorate:"1,job_id"`
	// RowsPerSecond is that of sdk.JobOptions.
	RowsPerSecond int `quorate:"2,rows_per_second,optional"`
}

func startOrphanSearch(ctx *sdk.Context, request orphanSearchRequest) (sdk.Empty, error) {
	orphanSearch.Start(ctx, request.JobID, sdk.Empty{}, sdk.JobOptions{RowsPerSecond: request.RowsPerSecond})
	return sdk.Empty{}, nil
}

// deleteIfOrphaned keeps a row that is not below the floor, because only that row refuses a duplicate of its claim.
func deleteIfOrphaned(ctx *sdk.Context, visit sdk.JobVisit[adjudication.Claim, sdk.Empty]) error {
	claim := &visit.Row
	if cmp.Or(claim.ServiceEndUnixSeconds, getYearEnd(claim)) < ctx.GetExpiryFloor() &&
		!payout.HasClaim(ctx, payout.ClaimReference{ClaimID: visit.Key, MemberID: visit.EntityID, ProviderID: claim.ProviderID}) {
		claimTable.Delete(ctx, visit.EntityID, visit.Key)
	}
	return nil
}
