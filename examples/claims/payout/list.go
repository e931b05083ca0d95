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
	ClaimID       string `quorate:"1,claim_id"`
	MemberID      string `quorate:"2,member_id"`
	PlanPaidCents int64  `quorate:"3,plan_paid_cents"`
	IsReversed    bool   `quorate:"5,is_reversed"`
	// payoutState is that of revision 0.
	payoutState
	// Revision rises with each replacement.
	Revision    int64        `quorate:"8,revision,optional"`
	Corrections []correction `quorate:"9,corrections,optional"`
	// ExcessCents is what the claim has added to the overpayment. Other claims may have recovered it since.
	ExcessCents int64 `quorate:"10,excess_cents,optional"`
	// ServiceEndUnixSeconds is that of the member's row.
	ServiceEndUnixSeconds int64 `quorate:"11,service_end_unix_seconds,optional"`
	// KeyDate is the Payout.ServiceDate of every revision.
	KeyDate string `quorate:"12,key_date,optional"`
	// LostEndUnixSeconds is the bound in the claim's lostRequests, or 0.
	LostEndUnixSeconds int64 `quorate:"13,lost_end_unix_seconds,optional"`
	// IsShared is ServiceTime.IsShared of revision 0.
	IsShared bool `quorate:"14,is_shared,optional"`
}

// payoutState is the payout of one revision of a claim. PayoutCents is 0 if it has none.
type payoutState struct {
	PayoutCents int64      `quorate:"4,payout_cents"`
	Answer      bankAnswer `quorate:"6,answer"`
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
	Revision      int64  `quorate:"7,revision,optional"`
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
		payoutCents, status := row.PayoutCents, row.getStatus(provider.ReissueCount)
		for _, payout := range row.Corrections {
			payoutCents, status = payoutCents+payout.PayoutCents, max(status, payout.getStatus(provider.ReissueCount))
		}
		claims[index] = ClaimSummary{
			ClaimID: row.ClaimID, MemberID: row.MemberID, Status: FormatClaimStatus(row.IsReversed),
			PlanPaidCents: row.PlanPaidCents, PayoutCents: payoutCents,
			PayoutStatus: payoutStatusNames[status], Revision: row.Revision,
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

// payoutStatus is ordered: a claim with several payouts reports the greatest.
type payoutStatus uint8

const (
	statusNone payoutStatus = iota
	statusSettled
	statusReissued
	statusPending
	statusFailed
)

var payoutStatusNames = [...]string{"none", "settled", "reissued", "pending", "failed"}

func (s *payoutState) getStatus(reissueCount int64) payoutStatus {
	switch {
	case s.PayoutCents == 0:
		return statusNone
	case s.Answer == answerPending:
		return statusPending
	case s.Answer == answerSettled:
		return statusSettled
	case s.ReissueCountAtAnswer < reissueCount:
		return statusReissued
	}
	return statusFailed
}
