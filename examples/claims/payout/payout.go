package payout

import (
	"math"
	"slices"
	"strconv"

	"github.com/nivara-health/quorate/sdk"
)

// ClaimReference identifies a claim. A claim ID is unique only within its member and provider.
type ClaimReference struct {
	ClaimID    string `quorate:"1,claim_id"`
	MemberID   string `quorate:"2,member_id"`
	ProviderID string `quorate:"3,provider_id"`
}

// Payout is the body that the bank receives. A reissue has an empty MemberID.
type Payout struct {
	ClaimReference
	BankAccount string `quorate:"4,bank_account"`
	AmountCents int64  `quorate:"5,amount_cents"`
	// Revision is optional, so the body of revision 0 lacks it.
	Revision int64 `quorate:"6,revision,optional"`
	// ServiceDate is that of revision 0, and is set only for a claim that was submitted under an expiry floor.
	ServiceDate string `quorate:"7,service_date,optional"`
}

// formatKey returns the key of the provider's row.
func (r *ClaimReference) formatKey() string { return sdk.EffectKey(r.MemberID, r.ClaimID) }

// formatBusinessKey takes the result of formatKey. A claim that is lost in a restore
// and resubmitted gets the same business key, so the bank does not pay it again.
func (p *Payout) formatBusinessKey(rowKey string) string {
	switch {
	case p.ServiceDate != "":
		return rowKey + sdk.EffectKey(strconv.FormatInt(p.Revision, 10), p.ServiceDate)
	case p.Revision != 0:
		return rowKey + sdk.EffectKey(strconv.FormatInt(p.Revision, 10))
	}
	return rowKey
}

// PayClaim adds a claim to the ledger of provider, and pays planPaidCents less the overpayment that it recovers.
func PayClaim(ctx *sdk.Context, provider *Provider, claim ClaimReference, planPaidCents int64, service ServiceTime) error {
	owedCents, lostEndUnixSeconds := planPaidCents, int64(0)
	if provider.hasLostPayouts() {
		provider.expireNextLostPayouts(ctx, claim.ProviderID)
		lostEndUnixSeconds = provider.expireLostPayouts(ctx, &claim)
		owedCents = provider.deductLostCorrections(ctx, &claim, owedCents)
	}
	// An overpayment that a failed payout offsets never reached the provider.
	recoveredCents := min(owedCents, max(provider.getRecoverableCents()-provider.PayoutFailedCents, 0))
	payoutCents := owedCents - recoveredCents
	if payoutCents > math.MaxInt64-provider.PayoutIssuedCents {
		return errLedgerOverflow
	}
	provider.ClaimCount++
	provider.PayableCents += planPaidCents
	provider.OverpaymentCents -= recoveredCents
	provider.PayoutIssuedCents += payoutCents
	row := providerClaim{
		ClaimID: claim.ClaimID, MemberID: claim.MemberID, PlanPaidCents: planPaidCents,
		payoutState: payoutState{PayoutCents: payoutCents}, ServiceEndUnixSeconds: service.EndUnixSeconds, KeyDate: service.getKeyDate(ctx),
		LostEndUnixSeconds: lostEndUnixSeconds, IsShared: service.IsShared,
	}
	if provider.LostPayoutCount > 0 {
		original := provider.findLostClaim(ctx, claim)
		if provider.offsetLostPayout(ctx, &original, &row) {
			recordOffsetKey(ctx, &Payout{ClaimReference: claim, ServiceDate: row.KeyDate})
		}
	}
	Providers.Put(ctx, claim.ProviderID, *provider)

	key := claim.formatKey()
	providerClaims.Put(ctx, claim.ProviderID, key, row)
	if payoutCents > 0 && row.Answer == answerPending {
		payout := Payout{claim, provider.BankAccount, payoutCents, 0, row.KeyDate}
		Payouts.Emit(ctx, claim.ProviderID, payout.formatBusinessKey(key), payout)
	}
	return nil
}

// ReverseClaim turns the payment of a claim that PayClaim recorded into an overpayment.
func ReverseClaim(ctx *sdk.Context, claim ClaimReference, planPaidCents int64) {
	provider, _ := Providers.Get(ctx, claim.ProviderID)
	provider.ClaimCount--
	provider.PayableCents -= planPaidCents
	provider.OverpaymentCents += planPaidCents

	key := claim.formatKey()
	row, _ := providerClaims.Get(ctx, claim.ProviderID, key)
	row.IsReversed = true
	provider.releaseLostCorrections(ctx, &claim, &row)
	Providers.Put(ctx, claim.ProviderID, provider)
	providerClaims.Put(ctx, claim.ProviderID, key, row)
}

// settleOriginalPayout books an applied payout of revision 0, unless the provider has lost payouts.
// A reversal or a replacement before the answer changes none of its fields. A reissue has no row in providerClaims.
var settleOriginalPayout = sdk.RowUpdate{
	Rows:       []sdk.RowDeclaration{providerClaims.Declare("{#member_id}{#claim_id}"), Providers.Declare()},
	Conditions: []string{"payload.revision == 0", "provider.lost_payout_count == 0", "provider.reserved_cents == 0"},
	Assignments: []string{
		"provider.payout_settled_cents += claims.payout_cents",
		"claims.answer = 1", // answerSettled
		"claims.reissue_count_at_answer = provider.reissue_count",
	},
}

// RecordPayoutResult adds a payout that settleOriginalPayout has not booked to the settled or the failed total.
func RecordPayoutResult(ctx *sdk.Context, result sdk.EffectResult[Payout]) error {
	provider, _ := Providers.Get(ctx, result.EntityID)
	key := result.Payload.formatKey()
	row, isClaim := providerClaims.Get(ctx, result.EntityID, key)
	if !isClaim {
		provider.IsReissuePending, row.PayoutCents = false, result.Payload.AmountCents
	}
	if result.Applied && result.Payload.Revision == 0 && !provider.hasLostPayouts() {
		provider.recordSettledPayout(&row.payoutState)
	} else {
		provider.recordAnswer(ctx, &result, &row)
	}
	if isClaim {
		providerClaims.Put(ctx, result.EntityID, key, row)
	}
	Providers.Put(ctx, result.EntityID, provider)
	return nil
}

func (p *Provider) hasLostPayouts() bool { return p.LostPayoutCount > 0 || p.ReservedCents > 0 }

// recordAnswer treats a payout under a lost key as unpaid whatever its result, since AcceptLostPayout has booked that key.
func (p *Provider) recordAnswer(ctx *sdk.Context, result *sdk.EffectResult[Payout], row *providerClaim) {
	claim, revision := &result.Payload.ClaimReference, result.Payload.Revision
	switch payout := row.findPayout(revision); {
	case result.Applied && hasOnlyOtherLostKeys(ctx, &result.Payload):
		if p.recordSettledPayout(payout); revision == 0 {
			row.ExcessCents += p.releaseLostPayout(ctx, claim)
		}
	case revision == 0 && p.LostPayoutCount > 0 && p.offsetLostPayout(ctx, claim, row):
		recordOffsetKey(ctx, &result.Payload)
	case !result.Applied || revision > 0 && slices.Contains(loadLostCorrections(ctx, claim).Revisions, revision):
		p.recordUnpaidPayout(ctx, claim, payout, payout.PayoutCents)
	default:
		p.recordSettledPayout(payout)
	}
	p.releaseLostCorrections(ctx, claim, row)
}

func (p *Provider) recordSettledPayout(payout *payoutState) {
	p.PayoutSettledCents += payout.PayoutCents
	payout.Answer, payout.ReissueCountAtAnswer = answerSettled, p.ReissueCount
}

// recordUnpaidPayout answers an issued payout of which unpaidCents have moved no money.
// They are offset against the claim's lost corrections, and any remainder fails.
func (p *Provider) recordUnpaidPayout(ctx *sdk.Context, claim *ClaimReference, payout *payoutState, unpaidCents int64) {
	offsetCents := p.recoverLostCorrections(ctx, claim, unpaidCents)
	p.PayoutIssuedCents -= offsetCents
	p.PayoutFailedCents += unpaidCents - offsetCents
	payout.Answer, payout.ReissueCountAtAnswer = answerSettled, p.ReissueCount
	if offsetCents < unpaidCents {
		payout.Answer = answerFailed
	}
}

func formatReissuePrefix(providerID string) string { return "reissue/" + providerID + "/" }

// ReissueResult is the result of reissue_payouts.
type ReissueResult struct {
	NettedCents   int64 `quorate:"1,netted_cents"`
	ReissuedCents int64 `quorate:"2,reissued_cents"`
}

// ReissuePayouts nets the failed payouts against the overpayment, and pays the rest in one payout.
//
// The key is the payout's sequence number, and a provider has at most one such
// payout without an answer. If a restore loses reissues, later ones reuse their
// keys in order until AcceptLostPayout has booked them: the bank replays one with the same body
// and refuses any other, which then blocks further reissues until an operator resolves it.
// A key made from the command ID, the time or the set of failed payouts would pay twice.
func ReissuePayouts(ctx *sdk.Context, request ProviderRequest) (ReissueResult, error) {
	provider, err := LoadProvider(ctx, request.ProviderID)
	if err != nil {
		return ReissueResult{}, err
	}
	if provider.ReservedCents > 0 {
		provider.expireNextLostPayouts(ctx, request.ProviderID)
		Providers.Put(ctx, request.ProviderID, provider)
	}
	if provider.PayoutFailedCents == 0 {
		return ReissueResult{}, nil
	}
	nettedCents := min(provider.PayoutFailedCents, provider.getRecoverableCents())
	reissuedCents := provider.PayoutFailedCents - nettedCents
	if reissuedCents > 0 {
		if provider.IsReissuePending {
			return ReissueResult{}, sdk.Reject("reissue_pending", "the bank has not answered the previous reissue")
		}
		provider.IsReissuePending = true
		provider.ReissuePayoutCount++
		// No claim has an empty member ID, so the key cannot collide with a claim's.
		reference := ClaimReference{
			ClaimID:    formatReissuePrefix(request.ProviderID) + strconv.FormatInt(provider.ReissuePayoutCount, 10),
			ProviderID: request.ProviderID,
		}
		Payouts.Emit(ctx, request.ProviderID, reference.formatKey(), Payout{reference, provider.BankAccount, reissuedCents, 0, ""})
	}
	provider.ReissueCount++
	provider.PayoutFailedCents = 0
	provider.PayoutIssuedCents -= nettedCents
	provider.OverpaymentCents -= nettedCents
	Providers.Put(ctx, request.ProviderID, provider)
	return ReissueResult{NettedCents: nettedCents, ReissuedCents: reissuedCents}, nil
}
