package adjudication

// A claim's row key is its exact ID, which a handler can declare and which every stored claim has.
// IDs that differ only in letter case are found by a scan. The member's ClaimIDCases rules the
// scan out whenever the member's IDs are cased consistently, so it costs a usual claim no read.

import (
	"math"

	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/examples/claims/identifier"
	"github.com/nivara-health/quorate/sdk"
)

const (
	claimPageSize = 500
	// maxPageCount keeps a pass over a member's claims, and a rebuild before it, within the runtime's limits on reads.
	maxPageCount = 20
	// maxRebuildBytes does the same for the bytes and the fuel that long IDs take.
	maxRebuildBytes = 512 << 10
)

// reserveUnusedID reports whether claims has no row of the member with the valid claimID in any letter case.
// It adds claimID to cases, which the caller stores together with the claim.
func reserveUnusedID(
	ctx *sdk.Context, claims *ClaimTable, memberID string, cases *eligibility.ClaimIDCases, claimID string,
) bool {
	if _, found := claims.Get(ctx, memberID, claimID); found {
		return false
	}
	if cases.Generation != eligibility.ClaimIDCasesGeneration {
		rebuildCases(ctx, claims, memberID, cases)
	}
	upperMask, lowerMask := ComputeCaseMasks(claimID)
	mayHaveVariant := cases.HasPaddedID || upperMask&cases.LowerMask|lowerMask&cases.UpperMask != 0
	if mayHaveVariant && identifier.HasVariant(ctx, claims, memberID, "", claimID, cases.HasPaddedID) {
		return false
	}
	cases.UpperMask |= upperMask
	cases.LowerMask |= lowerMask
	return true
}

// ComputeCaseMasks returns the masks that id adds to a ClaimIDCases.
func ComputeCaseMasks(id string) (upperMask, lowerMask uint64) {
	for index := range len(id) {
		switch character := id[index]; {
		case 'A' <= character && character <= 'Z':
			upperMask |= 1 << (index % 64)
		case 'a' <= character && character <= 'z':
			lowerMask |= 1 << (index % 64)
		}
	}
	return upperMask, lowerMask
}

// rebuildCases assumes both cases at every index, and padding, if the member has more claims than it can read.
func rebuildCases(ctx *sdk.Context, claims *ClaimTable, memberID string, cases *eligibility.ClaimIDCases) {
	cases.Generation = eligibility.ClaimIDCasesGeneration
	start, byteCount := "", 0
	for range maxPageCount {
		page := claims.Scan(ctx, memberID, sdk.Range{Start: start, Limit: claimPageSize})
		for index := range page.Entries {
			storedID := page.Entries[index].Key
			byteCount += len(memberID) + len(storedID) + len(page.Entries[index].Row.ProviderID)
			upperMask, lowerMask := ComputeCaseMasks(storedID)
			cases.UpperMask |= upperMask
			cases.LowerMask |= lowerMask
			cases.HasPaddedID = cases.HasPaddedID || identifier.TrimPadding(storedID) != storedID
		}
		if start = page.NextStart; start == "" {
			return
		}
		if byteCount >= maxRebuildBytes {
			break
		}
	}
	cases.UpperMask, cases.LowerMask, cases.HasPaddedID = math.MaxUint64, math.MaxUint64, true
}
