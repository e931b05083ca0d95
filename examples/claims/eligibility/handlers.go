package eligibility

import (
	"github.com/nivara-health/quorate/examples/claims/identifier"
	"github.com/nivara-health/quorate/sdk"
)

// EnrollMemberRequest is the request of enroll_member, update_member and renew_member.
type EnrollMemberRequest struct {
	MemberID string `quorate:"1,member_id"`
	Plan
}

// EnrollMember creates a member.
func EnrollMember(ctx *sdk.Context, request EnrollMemberRequest) (sdk.Empty, error) {
	if err := identifier.Validate("member_id", request.MemberID); err != nil {
		return sdk.Empty{}, err
	}
	if err := validatePlan(request.Plan); err != nil {
		return sdk.Empty{}, err
	}
	if _, found := Members.Get(ctx, request.MemberID); found {
		return sdk.Empty{}, sdk.Reject("already_exists", "a member has this member_id")
	}
	member := Member{Plan: request.Plan, ClaimIDCases: ClaimIDCases{Generation: ClaimIDCasesGeneration}}
	Members.Put(ctx, request.MemberID, member)
	return sdk.Empty{}, nil
}

// UpdateMember replaces one coverage period and its plan for later claims, and keeps each year's spending.
func UpdateMember(ctx *sdk.Context, request EnrollMemberRequest) (sdk.Empty, error) {
	return changeCoverage(ctx, &request, (*Member).replacePeriod)
}

// RenewMember adds a later coverage period with its own plan.
func RenewMember(ctx *sdk.Context, request EnrollMemberRequest) (sdk.Empty, error) {
	return changeCoverage(ctx, &request, (*Member).addPeriod)
}

func changeCoverage(ctx *sdk.Context, request *EnrollMemberRequest, applyPlan func(*Member, Plan) error) (sdk.Empty, error) {
	if err := validatePlan(request.Plan); err != nil {
		return sdk.Empty{}, err
	}
	member, err := LoadMember(ctx, request.MemberID)
	if err != nil {
		return sdk.Empty{}, err
	}
	if err := applyPlan(&member, request.Plan); err != nil {
		return sdk.Empty{}, err
	}
	Members.Put(ctx, request.MemberID, member)
	return sdk.Empty{}, nil
}

func validatePlan(plan Plan) error {
	if _, err := ParseDate("coverage_start", plan.CoverageStart); err != nil {
		return err
	}
	if _, err := ParseDate("coverage_end", plan.CoverageEnd); err != nil {
		return err
	}
	switch {
	case plan.CoverageEnd < plan.CoverageStart:
		return sdk.Reject("invalid_claim", "coverage_end is before coverage_start")
	case plan.DeductibleCents < 0:
		return sdk.Reject("invalid_claim", "deductible_cents is negative")
	case plan.OutOfPocketMaxCents < 0:
		return sdk.Reject("invalid_claim", "out_of_pocket_max_cents is negative")
	case plan.CoinsurancePercent < 0 || plan.CoinsurancePercent > 100:
		return sdk.Reject("invalid_claim", "coinsurance_percent must be from 0 to 100")
	case plan.PlanYearStartMonth < 0 || plan.PlanYearStartMonth > 12:
		return sdk.Reject("invalid_claim", "plan_year_start_month must be from 1 to 12")
	}
	return nil
}

// CheckEligibilityRequest is the request of check_eligibility.
type CheckEligibilityRequest struct {
	MemberID    string `quorate:"1,member_id"`
	ServiceDate string `quorate:"2,service_date"`
}

// CheckEligibilityResult is the result of check_eligibility.
type CheckEligibilityResult struct {
	Eligible           bool  `quorate:"1,eligible"`
	DeductibleMetCents int64 `quorate:"2,deductible_met_cents"`
	OutOfPocketCents   int64 `quorate:"3,out_of_pocket_cents"`
}

// CheckEligibility reports coverage on a date, and the spending in its plan year.
func CheckEligibility(ctx *sdk.Context, request CheckEligibilityRequest) (CheckEligibilityResult, error) {
	date, err := ParseDate("service_date", request.ServiceDate)
	if err != nil {
		return CheckEligibilityResult{}, err
	}
	member, err := LoadMember(ctx, request.MemberID)
	if err != nil {
		return CheckEligibilityResult{}, err
	}
	plan := member.findPlan(request.ServiceDate)
	deductibleMetCents, outOfPocketCents, _ := member.sumSpending(plan.getPlanYear(date.getMonthIndex()))
	return CheckEligibilityResult{plan.coversDate(request.ServiceDate), deductibleMetCents, outOfPocketCents}, nil
}
