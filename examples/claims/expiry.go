package main

// Once an operator sets a retention, a claim's rows are deleted below the expiry floor. Nothing then shows that a
// request is a duplicate, so no claim below the floor may be submitted or changed.

import (
	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
)

var errFilingLimit = sdk.Reject("filing_limit", "the claim's service_date is below the expiry floor")

var expiryHandlers = []sdk.Handler{
	payout.NewExpiryHandler(nameMemberRow),
	claimTable.ExpiryHandler("check_undated_claim", "", checkUndatedClaim),
	claimStore.SharedClaims.ExpiryHandler("check_shared_claim", "", checkUndatedClaim),
}

func nameMemberRow(claim payout.ClaimReference, isShared bool) sdk.DependentRow {
	if isShared {
		return claimStore.SharedClaims.NameDependent(claim.MemberID, adjudication.FormatSharedKey(claim.ClaimID, claim.ProviderID))
	}
	return claimTable.NameDependent(claim.MemberID, claim.ClaimID)
}

// checkUndatedClaim keeps a claim of the first release, which accepted any service date, until the floor has passed its year.
func checkUndatedClaim(ctx *sdk.Context, expiring sdk.ExpiringRow[adjudication.Claim]) (sdk.ExpiryDecision, error) {
	return sdk.ExpiryDecision{Keep: getYearEnd(&expiring.Row) >= ctx.GetExpiryFloor()}, nil
}

func getYearEnd(claim *adjudication.Claim) (unixSeconds int64) {
	return eligibility.Date(claim.Year*10000 + 1231).GetEndUnixSeconds()
}

// checkFilingLimit takes a claim that has a service date.
func checkFilingLimit(ctx *sdk.Context, claim *adjudication.Claim) error {
	if floor := ctx.GetExpiryFloor(); floor != 0 && claim.ServiceEndUnixSeconds < floor {
		return errFilingLimit
	}
	return nil
}

// checkStoredClaim is checkFilingLimit for a claim that an earlier release may have stored without its service date.
func checkStoredClaim(ctx *sdk.Context, claim *adjudication.Claim, memberID, claimID string) error {
	if claim.ServiceEndUnixSeconds != 0 {
		return checkFilingLimit(ctx, claim)
	}
	if ctx.GetExpiryFloor() != 0 && !payout.HasClaim(ctx, payout.ClaimReference{ClaimID: claimID, MemberID: memberID, ProviderID: claim.ProviderID}) {
		return errFilingLimit
	}
	return nil
}

// getLatestServiceEnd bounds the service dates of a stored claim.
func getLatestServiceEnd(ctx *sdk.Context, claim *adjudication.Claim) (unixSeconds int64) {
	if claim.ServiceEndUnixSeconds != 0 {
		return claim.ServiceEndUnixSeconds
	}
	return max(eligibility.ConvertToDate(ctx.Now().AddDate(0, 0, 1)).GetEndUnixSeconds(), getYearEnd(claim))
}
