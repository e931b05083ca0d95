package payout

// A client may resubmit only some of a claim's lost replacements, and they then get other revisions than they had.
// So lost corrections are not matched by key: their sum is reserved for whatever the claim is owed next.

import (
	"slices"

	"github.com/nivara-health/quorate/sdk"
)

// lostCorrections holds the payouts that the bank made in lost history for a claim's revisions above 0.
type lostCorrections struct {
	sdk.UnknownFields
	Revisions []int64 `quorate:"1,revisions"`
	// ReservedCents is the part of their sum that still counts in Provider.ReservedCents.
	ReservedCents int64 `quorate:"2,reserved_cents"`
}

func loadLostCorrections(ctx *sdk.Context, claim *ClaimReference) lostCorrections {
	lost, _ := lostCorrectionTable.Get(ctx, claim.ProviderID, claim.formatCaselessKey())
	return lost
}

func (p *Provider) recordLostCorrection(ctx *sdk.Context, payout *Payout, isReserved bool) {
	lost, reservedCents := loadLostCorrections(ctx, &payout.ClaimReference), int64(0)
	if isReserved {
		reservedCents = payout.AmountCents
	}
	lost.Revisions = append(lost.Revisions, payout.Revision)
	p.changeReservation(ctx, &payout.ClaimReference, lost, reservedCents)
}

// deductLostCorrections returns what a new claim is owed. It may be a lost
// one that is resubmitted with the lines of a replacement, and so exceeds its lost revision 0.
func (p *Provider) deductLostCorrections(ctx *sdk.Context, claim *ClaimReference, planPaidCents int64) int64 {
	original := p.findLostClaim(ctx, *claim)
	lost, _ := lostPayouts.Get(ctx, claim.ProviderID, original.formatKey())
	return planPaidCents - p.recoverLostCorrections(ctx, claim, planPaidCents-lost.AmountCents)
}

// recoverLostCorrections removes up to owedCents of the claim's reservation from the overpayment, and returns that amount.
func (p *Provider) recoverLostCorrections(ctx *sdk.Context, claim *ClaimReference, owedCents int64) int64 {
	if p.ReservedCents == 0 || owedCents <= 0 {
		return 0
	}
	lost := loadLostCorrections(ctx, claim)
	recoveredCents := min(owedCents, lost.ReservedCents)
	if recoveredCents > 0 {
		p.OverpaymentCents -= recoveredCents
		p.changeReservation(ctx, claim, lost, -recoveredCents)
	}
	return recoveredCents
}

// releaseLostCorrections makes the claim's reservation an ordinary overpayment once no pending payout may need it,
// if the claim was reversed or replaced since the loss, or has a failed payout that a reissue must net against it.
func (p *Provider) releaseLostCorrections(ctx *sdk.Context, claim *ClaimReference, row *providerClaim) {
	if p.ReservedCents == 0 || len(row.listRevisions(answerPending)) > 0 {
		return
	}
	lost := loadLostCorrections(ctx, claim)
	if lost.ReservedCents > 0 &&
		(row.IsReversed || row.Revision >= slices.Min(lost.Revisions) || len(row.listRevisions(answerFailed)) > 0) {
		row.ExcessCents += lost.ReservedCents
		p.changeReservation(ctx, claim, lost, -lost.ReservedCents)
	}
}

func (p *Provider) changeReservation(ctx *sdk.Context, claim *ClaimReference, lost lostCorrections, changeCents int64) {
	p.ReservedCents += changeCents
	lost.ReservedCents += changeCents
	lostCorrectionTable.Put(ctx, claim.ProviderID, claim.formatCaselessKey(), lost)
}
