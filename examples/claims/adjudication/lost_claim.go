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

// WasPaidToAnotherProvider reports whether request, which replaces stored, is a duplicate of a lost claim.
// A tenant's claim is none: it has ended that one's reservation, or RecordClaim has.
func (s *ClaimStore) WasPaidToAnotherProvider(ctx *sdk.Context, request *SubmitClaimRequest, stored *Claim) bool {
	summary, _ := s.Summary.Get(ctx, request.MemberID)
	return summary.HasLostClaims && !stored.IsFromTenant && len(s.listOtherProviders(ctx, request)) > 0
}

// listOtherProviders returns those of the lost claims with the ID of request, unless it is the resubmission of one.
// It omits a provider that has the claim as a tenant, since that row shows more than its payout does.
func (s *ClaimStore) listOtherProviders(ctx *sdk.Context, request *SubmitClaimRequest) []string {
	if paid, _ := s.providers.Get(ctx, request.MemberID, formatCaselessID(request.ClaimID)); !slices.Contains(paid.ProviderIDs, request.ProviderID) {
		return slices.DeleteFunc(paid.ProviderIDs, func(providerID string) bool { return s.hasTenantClaim(ctx, request, providerID) })
	}
	return nil
}

// tryTakeLostID reports whether a new claim may have an ID that other providers' lost claims may have. A payout does not show
// whether a tenant has submitted its claim. So a tenant's claim takes the ID, and makes those payouts ordinary overpayments:
// each is payable again only if its claim is resubmitted, and is then no duplicate of this one.
func (s *ClaimStore) tryTakeLostID(ctx *sdk.Context, request *SubmitClaimRequest, claim *Claim) bool {
	for _, providerID := range s.listOtherProviders(ctx, request) {
		if !claim.IsFromTenant {
			return false
		}
		s.release.Send(ctx, payout.ClaimReference{ClaimID: request.ClaimID, MemberID: request.MemberID, ProviderID: providerID})
	}
	return true
}
