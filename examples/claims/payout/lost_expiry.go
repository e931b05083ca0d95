package payout

// The rows of lost payouts name a claim only by its ID, which recurs once claims expire. Their keys cannot tell the claims
// apart either: a claim may be resubmitted with the date of any lost replacement, and one that paid nothing left no trace.
//
// So each such ID has a bound on the service dates of its lost requests. Until the floor passes that bound, the ID is one claim,
// which recovers all its lost payouts and does not expire. Afterwards no lost request can be repeated, so a claim with the ID is new.

import "github.com/nivara-health/quorate/sdk"

type lostServiceEnd struct {
	sdk.UnknownFields
	UnixSeconds int64 `quorate:"1,unix_seconds"`
}

// recordLostServiceEnd returns the bound of claim, whose lost requests all precede the present.
func recordLostServiceEnd(ctx *sdk.Context, claim *ClaimReference) (unixSeconds int64) {
	end := lostServiceEnd{UnixSeconds: ctx.Now().Unix() + undatedMarginSeconds}
	lostServiceEnds.Put(ctx, claim.ProviderID, claim.formatCaselessKey(), end)
	return end.UnixSeconds
}

// expireLostPayouts takes a claim that has no row, and returns its bound, or 0. If that is below
// the floor, it deletes the rows of the lost payouts. Their amounts stay reserved, so no other claim recovers them.
func (p *Provider) expireLostPayouts(ctx *sdk.Context, claim *ClaimReference) (endUnixSeconds int64) {
	caselessKey := claim.formatCaselessKey()
	end, found := lostServiceEnds.Get(ctx, claim.ProviderID, caselessKey)
	if !found || end.UnixSeconds >= ctx.GetExpiryFloor() {
		return end.UnixSeconds
	}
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
