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
	caseBit      = 'a' - 'A'
)

// ReserveClaimID reports whether the member has or had no claim with the valid claimID in any letter case.
// It adds claimID to cases, which the caller stores together with the claim.
func ReserveClaimID(
	ctx *sdk.Context, claims *ClaimTable, memberID string, cases *eligibility.ClaimIDCases, claimID string,
) bool {
	if _, found := claims.Get(ctx, memberID, claimID); found {
		return false
	}
	if cases.Generation != eligibility.ClaimIDCasesGeneration {
		rebuildCases(ctx, claims, memberID, cases)
	}
	upperMask, lowerMask := ComputeCaseMasks(claimID)
	if upperMask&cases.LowerMask|lowerMask&cases.UpperMask != 0 && hasCaseVariant(ctx, claims, memberID, claimID) {
		return false
	}
	if cases.HasPaddedID && hasPaddedVariant(ctx, claims, memberID, claimID) {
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

// visitClaimIDs visits the IDs in the first maxPageCount pages of a member's claims, and reports whether that is all.
func visitClaimIDs(ctx *sdk.Context, claims *ClaimTable, memberID string, visit func(id string)) (isComplete bool) {
	start := ""
	for range maxPageCount {
		page := claims.Scan(ctx, memberID, sdk.Range{Start: start, Limit: claimPageSize})
		for index := range page.Entries {
			visit(page.Entries[index].Key)
		}
		if start = page.NextStart; start == "" {
			return true
		}
	}
	return false
}

// rebuildCases assumes both cases at every index if the member has more claims than it can read.
func rebuildCases(ctx *sdk.Context, claims *ClaimTable, memberID string, cases *eligibility.ClaimIDCases) {
	cases.Generation = eligibility.ClaimIDCasesGeneration
	isComplete := visitClaimIDs(ctx, claims, memberID, func(storedID string) {
		upperMask, lowerMask := ComputeCaseMasks(storedID)
		cases.UpperMask |= upperMask
		cases.LowerMask |= lowerMask
		cases.HasPaddedID = cases.HasPaddedID || identifier.TrimPadding(storedID) != storedID
	})
	if !isComplete {
		cases.UpperMask, cases.LowerMask = math.MaxUint64, math.MaxUint64
	}
}

// hasPaddedVariant reports whether a stored ID, without its padding, is claimID in any letter case.
func hasPaddedVariant(ctx *sdk.Context, claims *ClaimTable, memberID, claimID string) (isFound bool) {
	upper := convertCase(claimID, 'a')
	visitClaimIDs(ctx, claims, memberID, func(storedID string) {
		isFound = isFound || convertCase(identifier.TrimPadding(storedID), 'a') == upper
	})
	return isFound
}

// hasCaseVariant scans from the upper-case to the lower-case form of claimID, between which all its variants
// sort. Each further page starts at a variant, so a run of other claims costs one page however long it is.
// The runtime's limit on reads bounds the loop, and exceeding it rejects the claim.
func hasCaseVariant(ctx *sdk.Context, claims *ClaimTable, memberID, claimID string) bool {
	upper, lower := convertCase(claimID, 'a'), convertCase(claimID, 'A')
	for start := upper; start != ""; {
		page := claims.Scan(ctx, memberID, sdk.Range{Start: start, End: lower + "\x00", Limit: claimPageSize})
		for index := range page.Entries {
			if key := page.Entries[index].Key; len(key) == len(upper) && countVariantPrefix(key, upper, lower) == len(key) {
				return true
			}
		}
		if page.NextStart == "" {
			break
		}
		start = findNextVariant(page.NextStart, upper, lower)
	}
	return false
}

// convertCase changes the case of the 26 letters from firstLetter. It avoids the Unicode tables of package strings.
func convertCase(id string, firstLetter byte) string {
	converted := []byte(id)
	for index, character := range converted {
		if character-firstLetter < 26 {
			converted[index] ^= caseBit
		}
	}
	return string(converted)
}

// countVariantPrefix returns the length of the longest prefix of key with which a variant begins.
func countVariantPrefix(key, upper, lower string) (length int) {
	for length < min(len(key), len(upper)) && (key[length] == upper[length] || key[length] == lower[length]) {
		length++
	}
	return length
}

// findNextVariant returns the least variant that is not below key, or "" if there is none.
func findNextVariant(key, upper, lower string) string {
	length := countVariantPrefix(key, upper, lower)
	if length == len(key) {
		return key + upper[length:]
	}
	for index := min(length, len(upper)-1); index >= 0; index-- {
		if upper[index] > key[index] {
			return key[:index] + upper[index:]
		}
		if lower[index] > key[index] {
			return key[:index] + lower[index:index+1] + upper[index+1:]
		}
	}
	return ""
}
