package main

import (
	"github.com/nivara-health/quorate/examples/claims/adjudication"
	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/examples/claims/identifier"
	"github.com/nivara-health/quorate/examples/claims/payout"
	"github.com/nivara-health/quorate/sdk"
)

// maxClaimIDBytes lets a member ID and a claim ID fit in one row key.
const maxClaimIDBytes = 200

var errUnknownClaim = sdk.Reject("unknown_claim", "the member has no such claim")

// SubmitClaimRequest is the request of submit_claim.
type SubmitClaimRequest struct {
	ClaimID     string              `quorate:"1,claim_id"`
	MemberID    string              `quorate:"2,member_id"`
	ProviderID  string              `quorate:"3,provider_id"`
	ServiceDate string              `quorate:"4,service_date"`
	Lines       []adjudication.Line `quorate:"5,lines"`
}

// SubmitClaim adjudicates a claim, charges the member's share and pays the provider.
func SubmitClaim(ctx *sdk.Context, request SubmitClaimRequest) (result adjudication.Result, err error) {
	reference := payout.ClaimReference{ClaimID: request.ClaimID, MemberID: request.MemberID, ProviderID: request.ProviderID}
	if err := validateNewClaim(reference); err != nil {
		return result, err
	}
	year, err := eligibility.ParseServiceYear(request.ServiceDate, ctx.Now())
	if err != nil {
		return result, err
	}
	amounts, err := adjudication.PriceLines(request.Lines)
	if err != nil {
		return result, err
	}
	member, err := eligibility.LoadMember(ctx, request.MemberID)
	if err != nil {
		return result, err
	}
	provider, err := payout.LoadProvider(ctx, request.ProviderID)
	if err != nil {
		return result, err
	}
	if !member.IsCovered(request.ServiceDate) {
		return result, sdk.Reject("not_covered", "service_date is outside the member's coverage")
	}
	if !adjudication.ReserveClaimID(ctx, request.MemberID, &member, request.ClaimID) {
		return result, sdk.Reject("duplicate_claim", "the member has or had a claim with this claim_id, in some letter case")
	}

	amounts.ShareCost(member.GetRemainingBenefits(year))
	member.AddSpending(year, amounts.DeductibleCents, amounts.CoinsuranceCents)
	eligibility.Members.Put(ctx, request.MemberID, member)
	adjudication.Claims.Put(ctx, request.MemberID, request.ClaimID,
		adjudication.Claim{Amounts: amounts, ProviderID: request.ProviderID, Year: year})
	if err := payout.PayClaim(ctx, provider, reference, amounts.GetPlanPaidCents()); err != nil {
		return result, err // A rejection discards the writes above.
	}
	return amounts.BuildResult(), nil
}

// ReverseClaim restores the member's totals and records the plan's payment as an overpayment.
func ReverseClaim(ctx *sdk.Context, request payout.ClaimReference) (result adjudication.Result, err error) {
	member, claim, err := loadClaim(ctx, request.MemberID, request.ClaimID)
	if err != nil {
		return result, err
	}
	if claim.ProviderID != request.ProviderID {
		return result, identifier.RejectMissing("provider_id", request.ProviderID, errUnknownClaim)
	}
	if claim.IsReversed {
		return result, sdk.Reject("already_reversed", "the claim is already reversed")
	}

	claim.IsReversed = true
	adjudication.Claims.Put(ctx, request.MemberID, request.ClaimID, claim)
	member.AddSpending(claim.Year, -claim.DeductibleCents, -claim.CoinsuranceCents)
	eligibility.Members.Put(ctx, request.MemberID, member)
	payout.ReverseClaim(ctx, request, claim.GetPlanPaidCents())
	return claim.BuildResult(), nil
}

// GetClaimRequest is the request of get_claim.
type GetClaimRequest struct {
	ClaimID  string `quorate:"1,claim_id"`
	MemberID string `quorate:"2,member_id"`
}

// GetClaimResult is the result of get_claim.
type GetClaimResult struct {
	adjudication.Result
	Status string `quorate:"15,status"`
}

// GetClaim returns a claim's status and the amounts of its adjudication.
func GetClaim(ctx *sdk.Context, request GetClaimRequest) (GetClaimResult, error) {
	_, claim, err := loadClaim(ctx, request.MemberID, request.ClaimID)
	if err != nil {
		return GetClaimResult{}, err
	}
	return GetClaimResult{Result: claim.BuildResult(), Status: payout.FormatClaimStatus(claim.IsReversed)}, nil
}

func loadClaim(ctx *sdk.Context, memberID, claimID string) (member eligibility.Member, claim adjudication.Claim, err error) {
	if err := validateClaimIDLength(claimID); err != nil {
		return member, claim, err
	}
	if member, err = eligibility.LoadMember(ctx, memberID); err != nil {
		return member, claim, identifier.RejectMissing("claim_id", claimID, err)
	}
	claim, found := adjudication.Claims.Get(ctx, memberID, claimID)
	if !found {
		return member, claim, identifier.RejectMissing("claim_id", claimID, errUnknownClaim)
	}
	return member, claim, nil
}

func validateNewClaim(claim payout.ClaimReference) error {
	if err := validateClaimIDLength(claim.ClaimID); err != nil {
		return err
	}
	if err := identifier.Validate("claim_id", claim.ClaimID); err != nil {
		return err
	}
	if err := identifier.Validate("member_id", claim.MemberID); err != nil {
		return err
	}
	return identifier.Validate("provider_id", claim.ProviderID)
}

func validateClaimIDLength(claimID string) error {
	if claimID == "" || len(claimID) > maxClaimIDBytes {
		return sdk.Reject("invalid_claim", "claim_id must have 1 to 200 bytes")
	}
	return nil
}
