package adjudication

import (
	"slices"
	"strings"

	"github.com/nivara-health/quorate/examples/claims/identifier"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
)

type paidProviders struct {
	sdk.UnknownFields
	// ProviderIDs has several elements only for IDs that the first release did not treat as duplicates.
	ProviderIDs []string `quorate:"1,provider_ids"`
}

type lostClaimSummary struct {
	sdk.UnknownFields
	HasLostClaims bool `quorate:"1,has_lost_claims"`
	// HasSharedClaims is false if ClaimStore.SharedClaims has no row of the member.
	HasSharedClaims bool `quorate:"2,has_shared_claims,optional"`
}

// LostClaims remembers which provider each lost claim of a member was paid to. A
// payout's key includes its provider, so the bank would pay the claim to another one again.
type LostClaims struct {
	// Summary is declared by submit_claim, so that a usual claim has no undeclared read.
	Summary   *sdk.Record[lostClaimSummary]
	providers *sdk.Table[paidProviders]
	claims    *ClaimTable
	release   *sdk.Target[payout.ClaimReference]
}

func newLostClaims(entityType *sdk.EntityType, claims *ClaimTable, release *sdk.Target[payout.ClaimReference]) LostClaims {
	return LostClaims{
		claims: claims, release: release,
		Summary:   sdk.NewRecord[lostClaimSummary](entityType, "lost_claim_summary"),
		providers: sdk.NewTable[paidProviders](entityType, "lost_claim_providers"),
	}
}

func formatCaselessID(claimID string) string { return strings.ToUpper(identifier.TrimPadding(claimID)) }

// RecordClaim is the command record_lost_claim. The member need not be enrolled, since that may be lost too.
func (l LostClaims) RecordClaim(ctx *sdk.Context, claim payout.ClaimReference) (sdk.Empty, error) {
	// A claim that was resubmitted with another provider before this command has made the lost one a duplicate.
	hasOtherProvider := func(stored *Claim) bool { return stored.ProviderID != claim.ProviderID }
	if identifier.HasMatchingVariant(ctx, l.claims, claim.MemberID, "", identifier.TrimPadding(claim.ClaimID), false, hasOtherProvider) {
		l.release.Send(ctx, claim)
	}
	key := formatCaselessID(claim.ClaimID)
	paid, _ := l.providers.Get(ctx, claim.MemberID, key)
	if !slices.Contains(paid.ProviderIDs, claim.ProviderID) {
		paid.ProviderIDs = append(paid.ProviderIDs, claim.ProviderID)
	}
	l.providers.Put(ctx, claim.MemberID, key, paid)
	summary, _ := l.Summary.Get(ctx, claim.MemberID)
	summary.HasLostClaims = true
	l.Summary.Put(ctx, claim.MemberID, summary)
	return sdk.Empty{}, nil
}

// WasPaidToAnotherProvider reports whether request is a duplicate of a lost claim, and not its resubmission.
func (l LostClaims) WasPaidToAnotherProvider(ctx *sdk.Context, request *SubmitClaimRequest) bool {
	summary, _ := l.Summary.Get(ctx, request.MemberID)
	return summary.HasLostClaims && l.hasOnlyOtherProviders(ctx, request)
}

// hasOnlyOtherProviders applies to tenants too, since a payout does not show whether a tenant has submitted its claim.
func (l LostClaims) hasOnlyOtherProviders(ctx *sdk.Context, request *SubmitClaimRequest) bool {
	paid, found := l.providers.Get(ctx, request.MemberID, formatCaselessID(request.ClaimID))
	return found && !slices.Contains(paid.ProviderIDs, request.ProviderID)
}
