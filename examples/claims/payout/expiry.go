package payout

// A claim expires on its provider first, because only that row knows whether its payouts are finished.

import (
	"slices"

	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/sdk"
)

// undatedMarginSeconds covers a request whose service date is unknown, and may end two days after it was accepted.
const undatedMarginSeconds = 2 * 24 * 60 * 60

// ServiceTime is what the expiry of a claim depends on.
type ServiceTime struct {
	// EndUnixSeconds is the last second of the latest service date of any of the claim's revisions.
	EndUnixSeconds int64
	// Date is the service date of the present request.
	Date string
	// IsShared is true for a new claim whose ID another provider's claim has. It selects the member's row.
	IsShared bool
}

// getKeyDate returns the service date for the keys of a new claim, or "". Once claims expire, an ID can
// recur, and the bank may still know its old key. An expired claim's date is below the floor, and a new one's is not.
func (t ServiceTime) getKeyDate(ctx *sdk.Context) string {
	if ctx.GetExpiryFloor() == 0 {
		return ""
	}
	return t.Date
}

// isKeyDateExpired reports whether the runtime refuses the keys that end with keyDate, which may be empty.
func isKeyDateExpired(ctx *sdk.Context, keyDate string) bool {
	date, err := eligibility.ParseDate("service_date", keyDate)
	return err == nil && date.GetEndUnixSeconds() < ctx.GetExpiryFloor()
}

// NewExpiryHandler returns the handler by which a provider's claim expires, together with the member's row that nameMemberRow returns.
func NewExpiryHandler(nameMemberRow func(claim ClaimReference, isShared bool) sdk.DependentRow) sdk.Handler {
	return providerClaims.ExpiryHandler("expire_claim", "service_end_unix_seconds",
		func(ctx *sdk.Context, expiring sdk.ExpiringRow[providerClaim]) (sdk.ExpiryDecision, error) {
			row, isUndated := &expiring.Row, expiring.Row.ServiceEndUnixSeconds == 0
			if floor := ctx.GetExpiryFloor(); isUndated && expiring.UnixSeconds+undatedMarginSeconds >= floor ||
				row.LostEndUnixSeconds >= floor || row.hasOpenPayout(ctx, expiring.EntityID) {
				return sdk.ExpiryDecision{Keep: true}, nil
			}
			memberRow := nameMemberRow(ClaimReference{row.ClaimID, row.MemberID, expiring.EntityID}, row.IsShared)
			memberRow.NeedsCheck = isUndated
			return sdk.ExpiryDecision{Dependents: []sdk.DependentRow{memberRow}}, nil
		})
}

// hasOpenPayout reports whether a payout has no answer, or has failed and has not been reissued.
func (c *providerClaim) hasOpenPayout(ctx *sdk.Context, providerID string) bool {
	isOpen := func(payout *payoutState) bool {
		if payout.Answer != answerFailed {
			return payout.getStatus(0) == statusPending
		}
		provider, _ := Providers.Get(ctx, providerID)
		return payout.getStatus(provider.ReissueCount) == statusFailed
	}
	return isOpen(&c.payoutState) || slices.ContainsFunc(c.Corrections, func(payout correction) bool { return isOpen(&payout.payoutState) })
}

// HasClaim reports whether the provider still has its row of claim.
func HasClaim(ctx *sdk.Context, claim ClaimReference) bool {
	_, found := providerClaims.Get(ctx, claim.ProviderID, claim.formatKey())
	return found
}
