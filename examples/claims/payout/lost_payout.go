package payout

import (
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/examples/claims/identifier"
	"github.com/nivara-health/quorate/sdk"
)

// lostPayout is a payout that the bank made in lost history, and that the ledger holds as an overpayment.
type lostPayout struct {
	sdk.UnknownFields
	AmountCents int64 `quorate:"1,amount_cents"`
	// IsReserved is true if the amount counts in Provider.ReservedCents.
	IsReserved bool `quorate:"2,is_reserved"`
}

type lostClaim struct {
	sdk.UnknownFields
	ClaimID string `quorate:"1,claim_id"`
}

// formatCaselessKey is equal for the claims that submit_claim treats as duplicates.
func (r *ClaimReference) formatCaselessKey() string {
	return sdk.EffectKey(r.MemberID, strings.ToUpper(identifier.TrimPadding(r.ClaimID)))
}

// AcceptLostPayout books a payout that a restore has lost as settled, and as an overpayment.
//
// Booking nothing would not do, although a resubmitted claim gets the same key: it may be
// adjudicated to another amount or to none, and the key of a reissue may never be used again.
func AcceptLostPayout(ctx *sdk.Context, lost sdk.LostPayment[Payout]) (sdk.LostPaymentResult, error) {
	providerID, amountCents, key := lost.Payload.ProviderID, lost.Payload.AmountCents, lost.Payload.formatKey()
	result := sdk.LostPaymentResult{SendsHeld: true}
	provider, record := loadLedger(ctx, providerID)
	if amountCents <= 0 || amountCents > math.MaxInt64-provider.PayoutIssuedCents {
		return result, sdk.Reject("invalid_claim", "amount_cents is not positive, or overflows the provider's ledger")
	}
	claim, hasClaim := providerClaims.Get(ctx, providerID, key)
	// Lost history may have let the stored claim expire, and then paid a new one with its ID.
	// One with a pending payout may instead be that new one, resubmitted with another date, so it counts as the same claim.
	isIDReused := hasClaim && claim.mayHaveExpiredBefore(&lost.Payload) && len(claim.listRevisions(answerPending)) == 0
	if isIDReused {
		claim, hasClaim = providerClaim{}, false
	}
	// A claim whose ID another one has is a duplicate, perhaps until its filing limit, so nothing is reserved for it.
	reference, isIDTaken, hasPendingVariant := lost.Payload.ClaimReference, isIDReused, false
	if lost.Payload.MemberID == "" {
		number, _ := strconv.ParseInt(strings.TrimPrefix(lost.Payload.ClaimID, formatReissuePrefix(providerID)), 10, 64)
		provider.ReissuePayoutCount = max(provider.ReissuePayoutCount, number)
		// A payout that lost history declined may be pending here. The amount
		// cannot rule that out, since it is net of overpayments that may be lost too.
		result.ReplacesEarlier = true
	} else {
		hasVariant := !hasClaim && !isIDReused && hasStoredVariant(ctx, &reference)
		isIDTaken, hasPendingVariant = isIDTaken || hasVariant, hasVariant && provider.hasPendingPayout()
		result.ReplacesEarlier = hasPendingVariant
		// A lost claim is resubmitted as revision 0, which has no subject of its own if it paid nothing.
		isCorrectionOfLostClaim := !hasClaim && lost.Payload.Revision != 0
		result.SubjectFields = claim.listSubjectFields(lost.Payload.Revision, hasPendingVariant || isCorrectionOfLostClaim)
		if !hasClaim && !hasPendingVariant {
			provider.expireLostPayouts(ctx, &reference)
		}
		claim.LostEndUnixSeconds = recordLostRequest(ctx, &lost.Payload)
	}
	if payout := claim.findPayout(lost.Payload.Revision); payout != nil && payout.Answer == answerSettled && claim.KeyDate == lost.Payload.ServiceDate &&
		!hasOffsetKey(ctx, &lost.Payload) {
		return result, nil // RecordPayoutResult has booked it.
	}
	provider.PayoutIssuedCents += amountCents
	provider.PayoutSettledCents += amountCents
	provider.OverpaymentCents += amountCents
	row := lostPayout{AmountCents: amountCents}
	switch {
	case lost.Payload.Revision != 0:
		provider.recordLostCorrection(ctx, &lost.Payload, !isIDTaken)
		provider.releaseLostCorrections(ctx, &lost.Payload.ClaimReference, &claim)
	case lost.Payload.MemberID == "" || hasPendingVariant:
	case !hasClaim || claim.PayoutCents > 0 && claim.Answer == answerPending:
		if row.IsReserved = !isIDTaken; row.IsReserved {
			provider.ReservedCents += amountCents
		}
		if !hasClaim {
			reference = provider.findLostClaim(ctx, reference)
		}
		lostClaims.Put(ctx, providerID, reference.formatCaselessKey(), lostClaim{ClaimID: reference.ClaimID})
	default:
		claim.ExcessCents += amountCents
	}
	if lost.Payload.Revision == 0 {
		provider.storeLostPayout(ctx, &reference, row)
	}
	if hasClaim {
		providerClaims.Put(ctx, providerID, key, claim)
	}
	record.Put(ctx, providerID, provider)
	return result, nil
}

// mayHaveExpiredBefore reports whether the service date of payout is after all those of the claim, or is unknown for the claim.
func (c *providerClaim) mayHaveExpiredBefore(payout *Payout) bool {
	serviceDate, err := eligibility.ParseDate("service_date", payout.ServiceDate)
	return err == nil && c.ServiceEndUnixSeconds < serviceDate.GetEndUnixSeconds()
}

// listSubjectFields returns the subject of the claim's lost payout of lostRevision. Until record_lost_claim
// has run, the claim can be resubmitted with another provider, and so with another key.
//
// Later revisions deduct the lost payout, so they may be sent. A payout that is already
// pending under another key has not deducted it, and then the subject is the whole claim.
func (c *providerClaim) listSubjectFields(lostRevision int64, mayHaveOtherKey bool) []string {
	isOtherRevision := func(revision int64) bool { return revision != lostRevision }
	if mayHaveOtherKey || slices.ContainsFunc(c.listRevisions(answerPending), isOtherRevision) {
		return []string{"member_id", "claim_id"}
	}
	return []string{"member_id", "claim_id", "revision"}
}

// hasStoredVariant reports whether the provider has a claim whose ID is that of claim in another letter case.
func hasStoredVariant(ctx *sdk.Context, claim *ClaimReference) bool {
	keyPrefix := strings.TrimSuffix(claim.formatKey(), claim.ClaimID)
	return identifier.HasVariant(ctx, providerClaims, claim.ProviderID, keyPrefix, claim.ClaimID, false)
}

func (p *Provider) hasPendingPayout() bool {
	return p.PayoutIssuedCents > p.PayoutSettledCents+p.PayoutFailedCents
}

// findLostClaim returns claim with the letter case in which its lost payout, if any, names it.
func (p *Provider) findLostClaim(ctx *sdk.Context, claim ClaimReference) ClaimReference {
	if p.LostPayoutCount > 0 {
		if lost, found := lostClaims.Get(ctx, claim.ProviderID, claim.formatCaselessKey()); found {
			claim.ClaimID = lost.ClaimID
		}
	}
	return claim
}

// offsetLostPayout reports whether the bank has already paid under the key of row's revision 0, or of a reissue.
// That payout then moves no money, so it is offset against the lost one, and answered.
func (p *Provider) offsetLostPayout(ctx *sdk.Context, reference *ClaimReference, row *providerClaim) bool {
	lostCents := p.releaseLostPayout(ctx, reference)
	if lostCents == 0 {
		return false
	}
	offsetCents := min(row.PayoutCents, lostCents, p.getRecoverableCents())
	p.PayoutIssuedCents -= offsetCents
	p.OverpaymentCents -= offsetCents
	row.ExcessCents += lostCents - offsetCents
	p.recordUnpaidPayout(ctx, reference, &row.payoutState, row.PayoutCents-offsetCents)
	return true
}

// releaseLostPayout makes the lost payout of reference an ordinary overpayment, and returns its amount, or 0 if there is none.
func (p *Provider) releaseLostPayout(ctx *sdk.Context, reference *ClaimReference) (amountCents int64) {
	key := reference.formatKey()
	lost, found := lostPayouts.Get(ctx, reference.ProviderID, key)
	if !found {
		return 0
	}
	lostPayouts.Delete(ctx, reference.ProviderID, key)
	if p.LostPayoutCount--; lost.IsReserved {
		p.ReservedCents -= lost.AmountCents
	}
	return lost.AmountCents
}

// recoverLostSurplus applies while the claim's lost payout is reserved for its pending revision 0 of pendingCents.
// It removes up to owedCents of their difference from the overpayment, and returns that amount.
func (p *Provider) recoverLostSurplus(ctx *sdk.Context, claim *ClaimReference, pendingCents, owedCents int64) int64 {
	key := claim.formatKey()
	lost, _ := lostPayouts.Get(ctx, claim.ProviderID, key)
	if !lost.IsReserved || lost.AmountCents <= pendingCents {
		return 0
	}
	recoveredCents := min(owedCents, lost.AmountCents-pendingCents)
	lost.AmountCents -= recoveredCents
	p.ReservedCents -= recoveredCents
	p.OverpaymentCents -= recoveredCents
	lostPayouts.Put(ctx, claim.ProviderID, key, lost)
	return recoveredCents
}

// getRecoverableCents returns the part of the overpayment that any claim or reissue may recover.
func (p *Provider) getRecoverableCents() int64 { return max(p.OverpaymentCents-p.ReservedCents, 0) }
