package payout

import (
	"math"
	"strconv"
	"strings"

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
	result, record := sdk.LostPaymentResult{SendsHeld: true}, Providers
	if lost.Payload.MemberID != "" {
		// Until record_lost_claim has run, the claim can be resubmitted with another provider, and so with another key.
		result.SubjectFields = []string{"member_id", "claim_id"}
	}
	provider, isRegistered := record.Get(ctx, providerID)
	if !isRegistered {
		record = unregisteredProviders
		provider, _ = record.Get(ctx, providerID)
	}
	if amountCents <= 0 || amountCents > math.MaxInt64-provider.PayoutIssuedCents {
		return result, sdk.Reject("invalid_claim", "amount_cents is not positive, or overflows the provider's ledger")
	}
	claim, hasClaim := providerClaims.Get(ctx, providerID, key)
	if claim.Answer == answerSettled {
		return result, nil // RecordPayoutResult has booked it.
	}
	provider.PayoutIssuedCents += amountCents
	provider.PayoutSettledCents += amountCents
	provider.OverpaymentCents += amountCents
	provider.LostPayoutCount++
	row := lostPayout{AmountCents: amountCents}
	switch {
	case lost.Payload.MemberID == "":
		number, _ := strconv.ParseInt(strings.TrimPrefix(lost.Payload.ClaimID, formatReissuePrefix(providerID)), 10, 64)
		provider.ReissuePayoutCount = max(provider.ReissuePayoutCount, number)
		// A payout that lost history declined may be pending here. The amount
		// cannot rule that out, since it is net of overpayments that may be lost too.
		result.ReplacesEarlier = true
	case !hasClaim && provider.mayHavePendingVariant(ctx, &lost.Payload.ClaimReference):
		result.ReplacesEarlier = true
	case !hasClaim || claim.PayoutCents > 0 && claim.Answer == answerPending:
		row.IsReserved = true
		provider.ReservedCents += amountCents
		lostClaims.Put(ctx, providerID, lost.Payload.formatCaselessKey(), lostClaim{ClaimID: lost.Payload.ClaimID})
	}
	lostPayouts.Put(ctx, providerID, key, row)
	record.Put(ctx, providerID, provider)
	return result, nil
}

// mayHavePendingVariant reports whether a payout is pending, and claim was resubmitted in another letter case.
func (p *Provider) mayHavePendingVariant(ctx *sdk.Context, claim *ClaimReference) bool {
	keyPrefix := strings.TrimSuffix(claim.formatKey(), claim.ClaimID)
	return p.PayoutIssuedCents > p.PayoutSettledCents+p.PayoutFailedCents &&
		identifier.HasVariant(ctx, providerClaims, claim.ProviderID, keyPrefix, claim.ClaimID, false)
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

// offsetLostPayout answers an issued payout of payoutCents if the bank has already paid under its key. That payout
// moves no money, so it is offset against the lost one, and any remainder fails. Otherwise it returns answerPending.
func (p *Provider) offsetLostPayout(ctx *sdk.Context, reference *ClaimReference, payoutCents int64) bankAnswer {
	if p.LostPayoutCount == 0 {
		return answerPending
	}
	key := reference.formatKey()
	lost, found := lostPayouts.Get(ctx, reference.ProviderID, key)
	if !found {
		return answerPending
	}
	lostPayouts.Delete(ctx, reference.ProviderID, key)
	if p.LostPayoutCount--; lost.IsReserved {
		p.ReservedCents -= lost.AmountCents
	}
	offsetCents := min(payoutCents, lost.AmountCents, p.getRecoverableCents())
	p.PayoutIssuedCents -= offsetCents
	p.OverpaymentCents -= offsetCents
	p.PayoutFailedCents += payoutCents - offsetCents
	if offsetCents < payoutCents {
		return answerFailed
	}
	return answerSettled
}

// getRecoverableCents returns the part of the overpayment that any claim or reissue may recover.
func (p *Provider) getRecoverableCents() int64 { return max(p.OverpaymentCents-p.ReservedCents, 0) }
