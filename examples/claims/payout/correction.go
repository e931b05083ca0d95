package payout

import (
	"math"
	"slices"

	"github.com/nivara-health/quorate/sdk"
)

// maxCorrectionCount bounds a claim's row.
const maxCorrectionCount = 100

// correction is the payout of a revision above 0.
type correction struct {
	sdk.UnknownFields
	Revision int64 `quorate:"1,revision"`
	payoutState
}

// ReplaceClaim changes the payment of a claim that PayClaim recorded to planPaidCents, as the claim's next revision.
// A decrease becomes an overpayment. An increase is paid, less the overpayment that it recovers.
func ReplaceClaim(ctx *sdk.Context, provider *Provider, claim ClaimReference, planPaidCents int64, service ServiceTime) error {
	key := claim.formatKey()
	row, found := providerClaims.Get(ctx, claim.ProviderID, key)
	if !found || row.IsReversed {
		return errUnknownClaim
	}
	// The bank has paid under the keys of lost revisions.
	for _, revision := range loadLostCorrections(ctx, &claim).Revisions {
		row.Revision = max(row.Revision, revision)
	}
	row.Revision++
	differenceCents := planPaidCents - row.PlanPaidCents
	row.PlanPaidCents, row.ServiceEndUnixSeconds = planPaidCents, service.EndUnixSeconds
	provider.PayableCents += differenceCents
	if differenceCents <= 0 {
		provider.OverpaymentCents -= differenceCents
		row.ExcessCents -= differenceCents
	} else if err := provider.payIncrease(ctx, &claim, &row, differenceCents); err != nil {
		return err
	}
	provider.releaseLostCorrections(ctx, &claim, &row)
	providerClaims.Put(ctx, claim.ProviderID, key, row)
	Providers.Put(ctx, claim.ProviderID, *provider)
	return nil
}

func (p *Provider) payIncrease(ctx *sdk.Context, claim *ClaimReference, row *providerClaim, owedCents int64) error {
	owedCents -= p.recoverLostSurplus(ctx, claim, row.PayoutCents, owedCents)
	owedCents -= p.recoverLostCorrections(ctx, claim, owedCents)
	// The claim's own excess was issued for it, so it counts even if that payout has failed.
	recoverableCents := p.getRecoverableCents()
	recoveredCents := min(owedCents, max(min(row.ExcessCents, recoverableCents), recoverableCents-p.PayoutFailedCents))
	row.ExcessCents = max(row.ExcessCents-owedCents, 0)
	p.OverpaymentCents -= recoveredCents
	payout := Payout{*claim, p.BankAccount, owedCents - recoveredCents, row.Revision, row.KeyDate}
	switch {
	case payout.AmountCents == 0:
		return nil
	case payout.AmountCents > math.MaxInt64-p.PayoutIssuedCents:
		return errLedgerOverflow
	case len(row.Corrections) >= maxCorrectionCount:
		return sdk.Reject("invalid_claim", "claim_id has 100 replacements with a payout, which is the limit")
	case isKeyDateExpired(ctx, row.KeyDate):
		return sdk.Reject("filing_limit", "the claim's first service_date is below the expiry floor, so no increase can be paid")
	}
	p.PayoutIssuedCents += payout.AmountCents
	row.Corrections = append(row.Corrections,
		correction{Revision: row.Revision, payoutState: payoutState{PayoutCents: payout.AmountCents}})
	Payouts.Emit(ctx, claim.ProviderID, payout.formatBusinessKey(claim.formatKey()), payout)
	return nil
}

// findPayout returns nil if revision is above 0 and has emitted no payout.
func (c *providerClaim) findPayout(revision int64) *payoutState {
	if revision == 0 {
		return &c.payoutState
	}
	for index := range c.Corrections {
		if c.Corrections[index].Revision == revision {
			return &c.Corrections[index].payoutState
		}
	}
	return nil
}

// listRevisions returns the revisions whose payout has answer.
func (c *providerClaim) listRevisions(answer bankAnswer) (revisions []int64) {
	for _, payout := range slices.Concat([]correction{{payoutState: c.payoutState}}, c.Corrections) {
		if payout.PayoutCents > 0 && payout.Answer == answer {
			revisions = append(revisions, payout.Revision)
		}
	}
	return revisions
}
