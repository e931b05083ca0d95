package payout

import "github.com/nivara-health/quorate/sdk"

// bankAnswer is stored, so its numbers are permanent.
type bankAnswer uint8

const (
	answerPending bankAnswer = iota
	answerSettled
	answerFailed
)

// providerClaim is the provider's copy of a claim, so that list_claims and the callback touch no member.
type providerClaim struct {
	sdk.UnknownFields
	ClaimID       string     `quorate:"1,claim_id"`
	MemberID      string     `quorate:"2,member_id"`
	PlanPaidCents int64      `quorate:"3,plan_paid_cents"`
	PayoutCents   int64      `quorate:"4,payout_cents"`
	IsReversed    bool       `quorate:"5,is_reversed"`
	Answer        bankAnswer `quorate:"6,answer"`
	// ReissueCountAtAnswer lets a reissue cover any number of failed payouts without rewriting their rows.
	ReissueCountAtAnswer int64 `quorate:"7,reissue_count_at_answer"`
}

// ListClaimsRequest is the request of list_claims.
type ListClaimsRequest struct {
	ProviderID string `quorate:"1,provider_id"`
	Cursor     string `quorate:"2,cursor,optional"`
	Limit      int    `quorate:"3,limit,optional"`
}

// ClaimPage is the result of list_claims. NextCursor is empty on the last page.
type ClaimPage struct {
	Claims     []ClaimSummary `quorate:"1,claims"`
	NextCursor string         `quorate:"2,next_cursor"`
}

// ClaimSummary is one claim of a ClaimPage.
type ClaimSummary struct {
	ClaimID       string `quorate:"1,claim_id"`
	MemberID      string `quorate:"2,member_id"`
	Status        string `quorate:"3,status"`
	PlanPaidCents int64  `quorate:"4,plan_paid_cents"`
	PayoutCents   int64  `quorate:"5,payout_cents"`
	PayoutStatus  string `quorate:"6,payout_status"`
}

// ListClaims returns a page of a provider's claims, grouped by member.
func ListClaims(ctx *sdk.Context, request ListClaimsRequest) (ClaimPage, error) {
	if request.Limit < 0 || request.Limit > sdk.MaxScanLimit {
		return ClaimPage{}, sdk.Reject("invalid_claim", "limit must be from 0 to 1000")
	}
	if len(request.Cursor) > sdk.MaxKeyBytes {
		return ClaimPage{}, sdk.Reject("invalid_claim", "cursor is not the next_cursor of a page")
	}
	provider, err := LoadProvider(ctx, request.ProviderID)
	if err != nil {
		return ClaimPage{}, err
	}
	page := providerClaims.Scan(ctx, request.ProviderID, sdk.Range{Start: request.Cursor, Limit: request.Limit})
	claims := make([]ClaimSummary, len(page.Entries))
	for index := range page.Entries {
		row := &page.Entries[index].Row
		claims[index] = ClaimSummary{
			ClaimID: row.ClaimID, MemberID: row.MemberID, Status: FormatClaimStatus(row.IsReversed),
			PlanPaidCents: row.PlanPaidCents, PayoutCents: row.PayoutCents,
			PayoutStatus: row.formatPayoutStatus(provider.ReissueCount),
		}
	}
	return ClaimPage{Claims: claims, NextCursor: page.NextStart}, nil
}

// FormatClaimStatus returns the status that get_claim and list_claims report.
func FormatClaimStatus(isReversed bool) string {
	if isReversed {
		return "reversed"
	}
	return "adjudicated"
}

func (c *providerClaim) formatPayoutStatus(reissueCount int64) string {
	switch {
	case c.PayoutCents == 0:
		return "none"
	case c.Answer == answerPending:
		return "pending"
	case c.Answer == answerSettled:
		return "settled"
	case c.ReissueCountAtAnswer < reissueCount:
		return "reissued"
	}
	return "failed"
}
