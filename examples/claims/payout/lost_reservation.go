package payout

// The reservation of a lost payout also ends once its claim can no longer be resubmitted. If another provider's claim
// has taken the ID, the payout is an ordinary overpayment. If the filing limit has passed, the claim keeps its payment.

import (
	"strconv"
	"strings"

	"github.com/nivara-health/quorate/sdk"
)

const (
	// lostPageSize bounds the IDs that one command checks.
	lostPageSize = 16
	// lostPassIntervalSeconds is the rise of the floor between two passes over a provider's lost IDs.
	lostPassIntervalSeconds = 24 * 60 * 60
)

// NewReleaseTarget declares the command by which payoutModule, which stores the providers, learns that a lost claim's ID is taken.
func NewReleaseTarget(payoutModule string) *sdk.Target[ClaimReference] {
	return sdk.NewTarget[ClaimReference](payoutModule, "release_lost_claim")
}

// loadLedger returns the row of a provider whose registration may be lost, and the record that holds it.
func loadLedger(ctx *sdk.Context, providerID string) (Provider, *sdk.Record[Provider]) {
	if provider, isRegistered := Providers.Get(ctx, providerID); isRegistered {
		return provider, Providers
	}
	provider, _ := unregisteredProviders.Get(ctx, providerID)
	return provider, unregisteredProviders
}

// releaseLostClaim makes the reserved lost payouts of claim an ordinary overpayment. Their rows stay, since the bank knows their keys.
func releaseLostClaim(ctx *sdk.Context, claim ClaimReference) (sdk.Empty, error) {
	if provider, record := loadLedger(ctx, claim.ProviderID); provider.ReservedCents > 0 && !hasStoredVariant(ctx, &claim) {
		provider.endReservations(ctx, &claim)
		record.Put(ctx, claim.ProviderID, provider)
	}
	return sdk.Empty{}, nil
}

// endReservations returns what was reserved for a claim that has no row.
func (p *Provider) endReservations(ctx *sdk.Context, claim *ClaimReference) (releasedCents int64) {
	if corrections := loadLostCorrections(ctx, claim); corrections.ReservedCents > 0 {
		releasedCents = corrections.ReservedCents
		p.changeReservation(ctx, claim, corrections, -releasedCents)
	}
	original := p.findLostClaim(ctx, *claim)
	if lost, _ := lostPayouts.Get(ctx, claim.ProviderID, original.formatKey()); lost.IsReserved {
		lost.IsReserved, releasedCents = false, releasedCents+lost.AmountCents
		p.ReservedCents -= lost.AmountCents
		lostPayouts.Put(ctx, claim.ProviderID, original.formatKey(), lost)
	}
	return releasedCents
}

// parseCaselessKey reverses formatCaselessKey, apart from the letter case.
func parseCaselessKey(providerID, key string) ClaimReference {
	length, rest, _ := strings.Cut(key, ":")
	memberBytes, _ := strconv.Atoi(length)
	_, claimID, _ := strings.Cut(rest[memberBytes:], ":")
	return ClaimReference{ClaimID: claimID, MemberID: rest[:memberBytes], ProviderID: providerID}
}

// expireNextLostPayouts continues a pass that applies expireLostPayouts to each lost ID without a claim.
func (p *Provider) expireNextLostPayouts(ctx *sdk.Context, providerID string) {
	floor := ctx.GetExpiryFloor()
	if p.ReservedCents == 0 || floor <= p.NextLostPassUnixSeconds {
		return
	}
	page := lostRequestTable.Scan(ctx, providerID, sdk.Range{Start: p.LostPassCursor, Limit: lostPageSize})
	for _, entry := range page.Entries {
		if claim := parseCaselessKey(providerID, entry.Key); entry.Row.EndUnixSeconds < floor && p.hasReservation(ctx, &claim) && !hasStoredVariant(ctx, &claim) {
			p.expireLostPayouts(ctx, &claim)
		}
	}
	if p.LostPassCursor = page.NextStart; p.LostPassCursor == "" {
		p.NextLostPassUnixSeconds = floor + lostPassIntervalSeconds
	}
}

func (p *Provider) hasReservation(ctx *sdk.Context, claim *ClaimReference) bool {
	original := p.findLostClaim(ctx, *claim)
	lost, _ := lostPayouts.Get(ctx, claim.ProviderID, original.formatKey())
	return lost.IsReserved || loadLostCorrections(ctx, claim).ReservedCents > 0
}
