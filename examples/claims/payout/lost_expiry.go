package payout

// The rows of lost payouts name a claim only by its ID, which recurs once claims expire. Their keys cannot tell the claims
// apart either: a claim may be resubmitted with the date of any lost replacement, and one that paid nothing left no trace.
//
// So each such ID has a bound on the service dates of its lost requests. Until the floor passes that bound, the ID is one claim,
// which recovers all its lost payouts and does not expire. Afterwards no lost request can be repeated, so a claim with the ID is new.

import (
	"slices"

	"github.com/nivara-health/quorate/sdk"
)

// lostRequests describes what lost history has done with a claim ID.
type lostRequests struct {
	sdk.UnknownFields
	// EndUnixSeconds is the bound on their service dates.
	EndUnixSeconds int64    `quorate:"1,end_unix_seconds"`
	BusinessKeys   []string `quorate:"2,business_keys"`
	// OffsetKey is the key of a payout that was settled from the lost payouts of other keys. Lost history may have paid it too.
	OffsetKey string `quorate:"3,offset_key,optional"`
}

// recordLostRequest returns the bound of the claim of payout, whose lost requests all precede the present.
func recordLostRequest(ctx *sdk.Context, payout *Payout) (endUnixSeconds int64) {
	lost, _ := lostRequestTable.Get(ctx, payout.ProviderID, payout.formatCaselessKey())
	lost.EndUnixSeconds = ctx.Now().Unix() + undatedMarginSeconds
	lost.BusinessKeys = append(lost.BusinessKeys, payout.formatBusinessKey(payout.formatKey()))
	lostRequestTable.Put(ctx, payout.ProviderID, payout.formatCaselessKey(), lost)
	return lost.EndUnixSeconds
}

// hasOnlyOtherLostKeys reports whether the ID of payout has lost payouts, of which none has its key. If it is applied, it has then moved money.
func hasOnlyOtherLostKeys(ctx *sdk.Context, payout *Payout) bool {
	lost, found := lostRequestTable.Get(ctx, payout.ProviderID, payout.formatCaselessKey())
	return found && !slices.Contains(lost.BusinessKeys, payout.formatBusinessKey(payout.formatKey()))
}

// recordOffsetKey follows offsetLostPayout, which books no payment under the key of payout.
func recordOffsetKey(ctx *sdk.Context, payout *Payout) {
	if hasOnlyOtherLostKeys(ctx, payout) {
		lost, _ := lostRequestTable.Get(ctx, payout.ProviderID, payout.formatCaselessKey())
		lost.OffsetKey = payout.formatBusinessKey(payout.formatKey())
		lostRequestTable.Put(ctx, payout.ProviderID, payout.formatCaselessKey(), lost)
	}
}

func hasOffsetKey(ctx *sdk.Context, payout *Payout) bool {
	lost, _ := lostRequestTable.Get(ctx, payout.ProviderID, payout.formatCaselessKey())
	return lost.OffsetKey == payout.formatBusinessKey(payout.formatKey())
}

// expireLostPayouts takes a claim that has no row, and returns its bound, or 0. If that is below
// the floor, it deletes the rows of the lost payouts. What is still reserved was paid for a valid claim, so it becomes payable.
func (p *Provider) expireLostPayouts(ctx *sdk.Context, claim *ClaimReference) (endUnixSeconds int64) {
	caselessKey := claim.formatCaselessKey()
	if lost, found := lostRequestTable.Get(ctx, claim.ProviderID, caselessKey); !found || lost.EndUnixSeconds >= ctx.GetExpiryFloor() {
		return lost.EndUnixSeconds
	}
	paidCents := p.endReservations(ctx, claim)
	p.OverpaymentCents -= paidCents
	p.PayableCents += paidCents
	for _, reference := range [...]ClaimReference{p.findLostClaim(ctx, *claim), *claim} {
		if _, found := lostPayouts.Get(ctx, claim.ProviderID, reference.formatKey()); found {
			lostPayouts.Delete(ctx, claim.ProviderID, reference.formatKey())
			p.LostPayoutCount--
		}
	}
	lostClaims.Delete(ctx, claim.ProviderID, caselessKey)
	lostCorrectionTable.Delete(ctx, claim.ProviderID, caselessKey)
	return 0
}

// storeLostPayout adds the reservations of an ID up, since lost history may have expired one claim and paid another.
func (p *Provider) storeLostPayout(ctx *sdk.Context, claim *ClaimReference, row lostPayout) {
	switch earlier, found := lostPayouts.Get(ctx, claim.ProviderID, claim.formatKey()); {
	case !found:
		p.LostPayoutCount++
	case earlier.IsReserved && row.IsReserved:
		row.AmountCents += earlier.AmountCents
	case earlier.IsReserved:
		return
	}
	lostPayouts.Put(ctx, claim.ProviderID, claim.formatKey(), row)
}
