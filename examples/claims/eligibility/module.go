package eligibility

import "github.com/nivara-health/quorate/sdk"

// RequiredField belongs in sdk.Module.Required. A version without it
// knows only the latest coverage period, and counts spending by calendar year.
const RequiredField = "field member/member/earlier_periods"

// NewModule returns this package as a module of its own, which the adjudication module calls.
func NewModule() *sdk.Module {
	member := MemberEntity.Declare("{member_id}", Members.Declare())
	return &sdk.Module{
		Name:        "eligibility",
		EntityTypes: []*sdk.EntityType{MemberEntity},
		Required:    []string{RequiredField},
		Handlers: []sdk.Handler{
			sdk.Command("enroll_member", EnrollMember, member),
			sdk.Command("update_member", UpdateMember, member),
			sdk.Command("renew_member", RenewMember, member),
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

// ChargeRequest is the request of charge_member.
type ChargeRequest struct {
	MemberID string `quorate:"1,member_id"`
	// Year is sent by a caller that ignores the result's AccumulatorKey, and would refund this calendar year.
	Year         int    `quorate:"2,year,optional"`
	ServiceDate  string `quorate:"3,service_date"`
	AllowedCents int64  `quorate:"4,allowed_cents"`
	// UpperMask and LowerMask are added to the member's ClaimIDCases.
	UpperMask uint64 `quorate:"5,claim_id_upper_mask"`
	LowerMask uint64 `quorate:"6,claim_id_lower_mask"`
}

// ChargeResult is the result of charge_member. ClaimIDCases is the summary before this claim.
type ChargeResult struct {
	Year     int `quorate:"1,year"`
	Sequence int `quorate:"2,sequence"`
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
	date, err := ParseDate("service_date", request.ServiceDate)
	if err != nil {
		return result, err
	}
	share, key, err := member.ChargeShare(request.ServiceDate, date, request.AllowedCents)
	if err != nil {
		return result, err
	}
	if request.Year != 0 && key != (AccumulatorKey{Year: request.Year}) {
		return result, sdk.Reject("invalid_claim", "plan_year_start_month needs a later version of the module adjudication")
	}
	result.Share, result.Year, result.Sequence = share, key.Year, key.Sequence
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
	Sequence int `quorate:"5,sequence,optional"`
}

func refundMember(ctx *sdk.Context, request RefundRequest) (sdk.Empty, error) {
	member, err := LoadMember(ctx, request.MemberID)
	if err == nil {
		member.RefundShare(request.Share, AccumulatorKey{request.Year, request.Sequence})
		Members.Put(ctx, request.MemberID, member)
	}
	return sdk.Empty{}, err
}
