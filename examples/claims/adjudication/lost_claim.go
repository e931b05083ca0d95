package adjudication

import (
	"slices"
	"strings"

	"github.com/nivara-health/quorate/examples/claims/identifier"
	"github.com/nivara-health/quorate/sdk"
)

// LostClaim names a claim that was paid in lost history.
type LostClaim struct {
	ClaimID    string `quorate:"1,claim_id"`
	MemberID   string `quorate:"2,member_id"`
	ProviderID string `quorate:"3,provider_id"`
}

type paidProviders struct {
	sdk.UnknownFields
	// ProviderIDs has several elements only for IDs that the first release did not treat as duplicates.
	ProviderIDs []string `quorate:"1,provider_ids"`
}

type lostClaimSummary struct {
	sdk.UnknownFields
	HasLostClaims bool `quorate:"1,has_lost_claims"`
}

// LostClaims remembers which provider each lost claim of a member was paid to. A
// payout's key includes its provider, so the bank would pay the claim to another one again.
type LostClaims struct {
	// Summary is declared by submit_claim, so that a usual claim has no undeclared read.
	Summary   *sdk.Record[lostClaimSummary]
	providers *sdk.Table[paidProviders]
}

// NewLostClaims declares its tables in the entity type that holds a member's claims.
func NewLostClaims(entityType *sdk.EntityType) LostClaims {
	return LostClaims{
		Summary:   sdk.NewRecord[lostClaimSummary](entityType, "lost_claim_summary"),
		providers: sdk.NewTable[paidProviders](entityType, "lost_claim_providers"),
	}
}

func formatCaselessID(claimID string) string { return strings.ToUpper(identifier.TrimPadding(claimID)) }

// RecordClaim is the command record_lost_claim. The member need not be enrolled, since that may be lost too.
func (l LostClaims) RecordClaim(ctx *sdk.Context, claim LostClaim) (sdk.Empty, error) {
	key := formatCaselessID(claim.ClaimID)
	paid, _ := l.providers.Get(ctx, claim.MemberID, key)
	if !slices.Contains(paid.ProviderIDs, claim.ProviderID) {
		paid.ProviderIDs = append(paid.ProviderIDs, claim.ProviderID)
	}
	l.providers.Put(ctx, claim.MemberID, key, paid)
	l.Summary.Put(ctx, claim.MemberID, lostClaimSummary{HasLostClaims: true})
	return sdk.Empty{}, nil
}

// WasPaidToAnotherProvider reports whether request is a duplicate of a lost claim, and not its resubmission.
func (l LostClaims) WasPaidToAnotherProvider(ctx *sdk.Context, request *SubmitClaimRequest) bool {
	if summary, _ := l.Summary.Get(ctx, request.MemberID); !summary.HasLostClaims {
		return false
	}
	paid, found := l.providers.Get(ctx, request.MemberID, formatCaselessID(request.ClaimID))
	return found && !slices.Contains(paid.ProviderIDs, request.ProviderID)
}
