package eligibility

import "github.com/nivara-health/quorate/sdk"

// NewModule returns this package as a module of its own, which the adjudication module calls.
func NewModule() *sdk.Module {
	member := MemberEntity.Declare("{member_id}", Members.Declare())
	return &sdk.Module{
		Name:        "eligibility",
		EntityTypes: []*sdk.EntityType{MemberEntity},
		Handlers: []sdk.Handler{
			sdk.Command("enroll_member", EnrollMember, member),
			sdk.Command("update_member", UpdateMember, member),
			sdk.Query("check_eligibility", CheckEligibility, member),
			sdk.Query("get_plan", getPlan, member).Export(),
			sdk.Command("charge_member", chargeMember, member).Export().HideFromClients(),
			sdk.Command("refund_member", refundMember, member).Export().HideFromClients(),
		},
	}
}

type memberRequest struct {
	MemberID string `quorate:"1,member_id"`
}

func getPlan(ctx *sdk.Context, request memberRequest) (Plan, error) {
	member, err := LoadMember(ctx, request.MemberID)
	return member.Plan, err
}

// ChargeRequest is the request of charge_member. Year is that of the valid date ServiceDate.
type ChargeRequest struct {
	MemberID     string `quorate:"1,member_id"`
	Year         int    `quorate:"2,year"`
	ServiceDate  string `quorate:"3,service_date"`
	AllowedCents int64  `quorate:"4,allowed_cents"`
	// UpperMask and LowerMask are added to the member's ClaimIDCases.
	UpperMask uint64 `quorate:"5,claim_id_upper_mask"`
	LowerMask uint64 `quorate:"6,claim_id_lower_mask"`
}

// Share is the member's part of a claim.
type Share struct {
	DeductibleCents  int64 `quorate:"3,deductible_cents"`
	CoinsuranceCents int64 `quorate:"4,coinsurance_cents"`
}

// ChargeResult is the result of charge_member. ClaimIDCases is the summary before this claim.
type ChargeResult struct {
	Share
	ClaimIDCases
}

func chargeMember(ctx *sdk.Context, request ChargeRequest) (result ChargeResult, err error) {
	if request.AllowedCents < 0 {
		return result, sdk.Reject("invalid_claim", "allowed_cents is negative")
	}
	member, err := LoadMember(ctx, request.MemberID)
	if err != nil {
		return result, err
	}
	if !member.IsCovered(request.ServiceDate) {
		return result, ErrNotCovered
	}
	remaining := member.GetRemainingBenefits(request.Year)
	result.DeductibleCents, result.CoinsuranceCents = remaining.ComputeShare(request.AllowedCents)
	member.AddSpending(request.Year, result.DeductibleCents, result.CoinsuranceCents)
	result.ClaimIDCases = member.ClaimIDCases
	member.UpperMask |= request.UpperMask
	member.LowerMask |= request.LowerMask
	Members.Put(ctx, request.MemberID, member)
	return result, nil
}

// RefundRequest is the request of refund_member, which undoes one charge_member.
type RefundRequest struct {
	MemberID string `quorate:"1,member_id"`
	Year     int    `quorate:"2,year"`
	Share
}

func refundMember(ctx *sdk.Context, request RefundRequest) (sdk.Empty, error) {
	member, err := LoadMember(ctx, request.MemberID)
	if err == nil {
		member.AddSpending(request.Year, -request.DeductibleCents, -request.CoinsuranceCents)
		Members.Put(ctx, request.MemberID, member)
	}
	return sdk.Empty{}, err
}
