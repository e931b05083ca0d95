package adjudication

// A member's claim ID is unique among all providers, except that a tenant cannot take it from another provider. A tenant's claim is
// repeated by a tenant only under the same provider. A caller without a tenant acts for any provider, so it also repeats that
// claim under another one, but only while that is payable, and only if it may be a copy of one of its revisions. Any later claim with the
// ID of such a caller's claim is a duplicate, so each ID has at most one of those.
//
// The first claim with an ID has that ID as its key. The others are shared claims, in a table of their own.

import (
	"cmp"
	"slices"

	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/examples/claims/identifier"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
)

// ClaimStore holds the claims of members.
type ClaimStore struct {
	LostClaims
	// SharedClaims is keyed by FormatSharedKey.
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
	if claim.IsFromTenant = ctx.GetCaller().Tenant != ""; claim.IsFromTenant {
		claim.BilledHistoryCents = []int64{claim.BilledCents}
	}
	isUnused := reserveUnusedID(ctx, s.claims, request.MemberID, cases, request.ClaimID)
	// The build would move the receiver of a method value to the heap, in each run.
	isDuplicate := func(stored *Claim) bool { return claim.isDuplicateOf(stored) }
	if !isUnused && s.hasFirstDuplicate(ctx, request, cases, isDuplicate) {
		return false
	}
	// The first claim with an ID can expire before the shared ones, so an unused ID needs these checks too.
	summary, _ := s.Summary.Get(ctx, request.MemberID)
	if summary.HasSharedClaims && s.findSharedClaim(ctx, request.MemberID, request.ClaimID, isDuplicate) != nil ||
		summary.HasLostClaims && !s.tryTakeLostID(ctx, request, claim) {
		return false
	}
	if isUnused {
		return true
	}
	claim.SharedClaimID, summary.HasSharedClaims = request.ClaimID, true
	s.Summary.Put(ctx, request.MemberID, summary)
	return true
}

// hasFirstDuplicate reports whether isDuplicate accepts a first claim with the ID of request in some letter case.
// The usual duplicate has the exact ID, and so needs no scan, which costs far more than a read.
func (s *ClaimStore) hasFirstDuplicate(ctx *sdk.Context, request *SubmitClaimRequest, cases *eligibility.ClaimIDCases, isDuplicate func(*Claim) bool) bool {
	stored, found := s.claims.Get(ctx, request.MemberID, request.ClaimID)
	return found && isDuplicate(&stored) || identifier.HasMatchingVariant(ctx, s.claims, request.MemberID, "", request.ClaimID, cases.HasPaddedID, isDuplicate)
}

// isDuplicateOf takes a stored claim with the ID of the new claim c.
func (c *Claim) isDuplicateOf(stored *Claim) bool {
	if !stored.IsFromTenant || stored.ProviderID == c.ProviderID {
		return true
	}
	if c.IsFromTenant || stored.IsReversed {
		return false
	}
	// The stored date is only an upper bound, because the row does not show a correction to an earlier date by the fifth release.
	return !stored.hasBilledHistory() || c.ServiceEndUnixSeconds <= stored.ServiceEndUnixSeconds && slices.Contains(stored.BilledHistoryCents, c.BilledCents)
}

// hasBilledHistory is false if an earlier release has stored the claim or changed its billed total.
func (c *Claim) hasBilledHistory() bool {
	totalCount := len(c.BilledHistoryCents)
	return totalCount > 0 && c.BilledHistoryCents[totalCount-1] == c.BilledCents
}

// findSharedClaim returns nil unless isMatch accepts a shared claim with claimID in some letter case.
func (s *ClaimStore) findSharedClaim(ctx *sdk.Context, memberID, claimID string, isMatch func(*Claim) bool) *Claim {
	if summary, _ := s.Summary.Get(ctx, memberID); !summary.HasSharedClaims {
		return nil
	}
	prefix := FormatSharedKey(claimID, "")
	for start := prefix; start != ""; {
		page := s.SharedClaims.Scan(ctx, memberID, sdk.Range{Start: start, End: prefix + "\x7f", Limit: claimPageSize})
		for index := range page.Entries {
			if stored := &page.Entries[index].Row; isMatch(stored) {
				return stored
			}
		}
		start = page.NextStart
	}
	return nil
}

// hasTenantClaim reports whether providerID has submitted a stored claim with the ID of request as a tenant.
func (s *ClaimStore) hasTenantClaim(ctx *sdk.Context, request *SubmitClaimRequest, providerID string) bool {
	isMatch := func(stored *Claim) bool { return stored.IsFromTenant && stored.ProviderID == providerID }
	return identifier.HasMatchingVariant(ctx, s.claims, request.MemberID, "", request.ClaimID, false, isMatch) ||
		s.findSharedClaim(ctx, request.MemberID, request.ClaimID, isMatch) != nil
}

// LoadClaim returns the shared claim that reference names, or else the first claim with its ID, which may be another provider's.
// Without a provider, reference names the claim that no tenant has submitted, if there is one.
func (s *ClaimStore) LoadClaim(ctx *sdk.Context, reference *payout.ClaimReference) (Claim, error) {
	claim, found := s.claims.Get(ctx, reference.MemberID, reference.ClaimID)
	if reference.ProviderID == "" && (!found || claim.IsFromTenant) {
		isMatch := func(stored *Claim) bool { return !stored.IsFromTenant && stored.SharedClaimID == reference.ClaimID }
		if shared := s.findSharedClaim(ctx, reference.MemberID, reference.ClaimID, isMatch); shared != nil {
			return *shared, nil
		}
	} else if reference.ProviderID != "" && reference.ProviderID != claim.ProviderID {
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
