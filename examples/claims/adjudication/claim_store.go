package adjudication

// A member's claim ID is unique among all providers, with one exception: two providers can each use it if both submit
// it as tenants. Neither can then take the other's IDs. A caller without a tenant acts for any provider, so its claim
// with another provider may be the same claim, and is a duplicate in either order.
//
// The first claim with an ID has that ID as its key. The others are shared claims, in a table of their own.

import (
	"cmp"

	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/examples/claims/identifier"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
)

// ClaimStore holds the claims of members.
type ClaimStore struct {
	LostClaims
	// SharedClaims is keyed by FormatSharedKey. Each of its rows has IsFromTenant.
	SharedClaims *ClaimTable
}

// NewClaimStore declares its tables in the entity type of claims. release is from payout.NewReleaseTarget.
func NewClaimStore(entityType *sdk.EntityType, claims *ClaimTable, release *sdk.Target[payout.ClaimReference]) *ClaimStore {
	return &ClaimStore{newLostClaims(entityType, claims, release), sdk.NewTable[Claim](entityType, "shared_claims")}
}

// FormatSharedKey is equal for each letter case of claimID. A valid claimID has no space.
func FormatSharedKey(claimID, providerID string) string {
	return formatCaselessID(claimID) + " " + providerID
}

// ReserveClaimID reports whether request is no duplicate, and then sets the fields of claim that PutClaim needs.
// It adds the ID to cases, which the caller stores together with the claim.
func (s *ClaimStore) ReserveClaimID(ctx *sdk.Context, request *SubmitClaimRequest, cases *eligibility.ClaimIDCases, claim *Claim) bool {
	claim.IsFromTenant = ctx.GetCaller().Tenant != ""
	isUnused := reserveUnusedID(ctx, s.claims, request.MemberID, cases, request.ClaimID)
	if !isUnused && !claim.IsFromTenant {
		return false
	}
	summary, _ := s.Summary.Get(ctx, request.MemberID)
	if summary.HasLostClaims && !s.tryTakeLostID(ctx, request, claim) || summary.HasSharedClaims && s.hasSharedDuplicate(ctx, request, claim) {
		return false
	}
	if isUnused {
		return true
	}
	isDuplicate := func(stored *Claim) bool { return !stored.IsFromTenant || stored.ProviderID == request.ProviderID }
	if identifier.HasMatchingVariant(ctx, s.claims, request.MemberID, "", request.ClaimID, cases.HasPaddedID, isDuplicate) {
		return false
	}
	claim.SharedClaimID, summary.HasSharedClaims = request.ClaimID, true
	s.Summary.Put(ctx, request.MemberID, summary)
	return true
}

// hasSharedDuplicate is needed for an unused ID too, since the first claim with an ID can expire before the shared ones.
func (s *ClaimStore) hasSharedDuplicate(ctx *sdk.Context, request *SubmitClaimRequest, claim *Claim) bool {
	if claim.IsFromTenant {
		_, found := s.SharedClaims.Get(ctx, request.MemberID, FormatSharedKey(request.ClaimID, request.ProviderID))
		return found
	}
	prefix := FormatSharedKey(request.ClaimID, "")
	return len(s.SharedClaims.Scan(ctx, request.MemberID, sdk.Range{Start: prefix, End: prefix + "\x7f", Limit: 1}).Entries) > 0
}

// LoadClaim returns the shared claim that reference names, or else the first claim with its ID, which may be another provider's.
func (s *ClaimStore) LoadClaim(ctx *sdk.Context, reference *payout.ClaimReference) (Claim, error) {
	claim, found := s.claims.Get(ctx, reference.MemberID, reference.ClaimID)
	if reference.ProviderID != "" && reference.ProviderID != claim.ProviderID {
		if key := FormatSharedKey(reference.ClaimID, reference.ProviderID); len(key) <= sdk.MaxKeyBytes {
			if shared, isShared := s.SharedClaims.Get(ctx, reference.MemberID, key); isShared && shared.SharedClaimID == reference.ClaimID {
				return shared, nil
			}
		}
	}
	if !found {
		return claim, identifier.RejectMissing("claim_id", reference.ClaimID, errUnknownClaim)
	}
	return claim, nil
}

// PutClaim stores a claim from ReserveClaimID or LoadClaim.
func (s *ClaimStore) PutClaim(ctx *sdk.Context, memberID, claimID string, claim *Claim) {
	if claim.SharedClaimID == "" {
		s.claims.Put(ctx, memberID, claimID, *claim)
	} else {
		s.SharedClaims.Put(ctx, memberID, FormatSharedKey(claimID, claim.ProviderID), *claim)
	}
}

// BuildQueryResult returns the result of get_claim, or a rejection if providerID is set and is not that of the claim.
func (c *Claim) BuildQueryResult(providerID string) (GetClaimResult, error) {
	if cmp.Or(providerID, c.ProviderID) != c.ProviderID {
		return GetClaimResult{}, errUnknownClaim
	}
	return GetClaimResult{Result: c.BuildResult(), Status: payout.FormatClaimStatus(c.IsReversed)}, nil
}
