package adjudication

import (
	"slices"

	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/examples/claims/identifier"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
)

// maxClaimIDBytes lets a member ID and a claim ID fit in one row key.
const maxClaimIDBytes = 200

// maxBilledChangeCount bounds Claim.BilledHistoryCents, and so the totals for which a tenant can bar a claim ID.
const maxBilledChangeCount = 100

// ErrDuplicateClaim rejects a claim whose ID ReserveClaimID has refused.
var ErrDuplicateClaim = sdk.Reject("duplicate_claim",
	"the member has or had a claim with this claim_id, in some letter case")

var errUnknownClaim = sdk.Reject("unknown_claim", "the member has no such claim")

// SubmitClaimRequest is the request of submit_claim and replace_claim.
type SubmitClaimRequest struct {
	ClaimID     string `quorate:"1,claim_id"`
	MemberID    string `quorate:"2,member_id"`
	ProviderID  string `quorate:"3,provider_id"`
	ServiceDate string `quorate:"4,service_date"`
	Lines       []Line `quorate:"5,lines"`
}

// GetReference returns the fields that identify the claim.
func (r *SubmitClaimRequest) GetReference() payout.ClaimReference {
	return payout.ClaimReference{ClaimID: r.ClaimID, MemberID: r.MemberID, ProviderID: r.ProviderID}
}

// GetClaimRequest is the request of get_claim.
type GetClaimRequest struct {
	ClaimID  string `quorate:"1,claim_id"`
	MemberID string `quorate:"2,member_id"`
	// ProviderID selects among the claims that share ClaimID. Without it, the result is the one that no tenant has submitted, or else the first.
	ProviderID string `quorate:"3,provider_id,optional"`
}

// GetClaimResult is the result of get_claim.
type GetClaimResult struct {
	Result
	Status string `quorate:"15,status"`
}

// PriceRequest validates request, fills the zero claim c with all but the member's share, and returns the service date.
func (c *Claim) PriceRequest(ctx *sdk.Context, request *SubmitClaimRequest) (serviceDate eligibility.Date, err error) {
	if err := ValidateClaimIDLength(request.ClaimID); err != nil {
		return 0, err
	}
	if err := identifier.Validate("claim_id", request.ClaimID); err != nil {
		return 0, err
	}
	if err := identifier.Validate("member_id", request.MemberID); err != nil {
		return 0, err
	}
	if err := identifier.Validate("provider_id", request.ProviderID); err != nil {
		return 0, err
	}
	if serviceDate, err = eligibility.ParseServiceDate(request.ServiceDate, ctx.Now()); err != nil {
		return 0, err
	}
	c.ProviderID, c.ServiceEndUnixSeconds = request.ProviderID, serviceDate.GetEndUnixSeconds()
	c.Amounts, err = PriceLines(ctx, request.Lines, serviceDate)
	return serviceDate, err
}

// SetCharge stores the results of Member.ChargeShare.
func (c *Claim) SetCharge(share eligibility.Share, key eligibility.AccumulatorKey) {
	c.DeductibleCents, c.CoinsuranceCents = share.DeductibleCents, share.CoinsuranceCents
	c.Year, c.Sequence = key.Year, key.Sequence
}

// InheritIdentity copies the fields that a replacement keeps, and extends the billed history. An incomplete history is dropped.
func (c *Claim) InheritIdentity(replaced *Claim) error {
	c.UnknownFields, c.IsFromTenant, c.SharedClaimID = replaced.UnknownFields, replaced.IsFromTenant, replaced.SharedClaimID
	c.ServiceEndUnixSeconds = max(c.ServiceEndUnixSeconds, replaced.ServiceEndUnixSeconds)
	if !replaced.hasBilledHistory() {
		return nil
	}
	c.BilledHistoryCents = slices.Compact(append(replaced.BilledHistoryCents, c.BilledCents))
	if len(c.BilledHistoryCents) > 1+maxBilledChangeCount {
		return sdk.Reject("invalid_claim", "claim_id has 100 replacements that changed its billed total, which is the limit")
	}
	return nil
}

// GetCharge returns the arguments of Member.RefundShare.
func (c *Claim) GetCharge() (eligibility.Share, eligibility.AccumulatorKey) {
	return eligibility.Share{DeductibleCents: c.DeductibleCents, CoinsuranceCents: c.CoinsuranceCents},
		eligibility.AccumulatorKey{Year: c.Year, Sequence: c.Sequence}
}

// ValidateClaimIDLength is the only check of a claim ID that an earlier version may have stored.
func ValidateClaimIDLength(claimID string) error {
	if claimID == "" || len(claimID) > maxClaimIDBytes {
		return sdk.Reject("invalid_claim", "claim_id must have 1 to 200 bytes")
	}
	return nil
}

// MarkReversed rejects the reversal of another provider's claim, and a second reversal.
func (c *Claim) MarkReversed(providerID string) error {
	if c.ProviderID != providerID {
		return identifier.RejectMissing("provider_id", providerID, errUnknownClaim)
	}
	if c.IsReversed {
		return sdk.Reject("already_reversed", "the claim is already reversed")
	}
	c.IsReversed = true
	return nil
}
