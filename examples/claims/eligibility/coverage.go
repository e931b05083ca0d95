package eligibility

import (
	"cmp"

	"github.com/nivara-health/quorate/sdk"
)

// maxPeriodCount bounds a member's row. It allows 20 years of monthly renewals.
const maxPeriodCount = 240

// Plan is a coverage period and its cost sharing. Both dates are inclusive.
type Plan struct {
	DeductibleCents     int64  `quorate:"2,deductible_cents"`
	CoinsurancePercent  int64  `quorate:"3,coinsurance_percent"`
	OutOfPocketMaxCents int64  `quorate:"4,out_of_pocket_max_cents"`
	CoverageStart       string `quorate:"5,coverage_start"`
	CoverageEnd         string `quorate:"6,coverage_end"`
	// PlanYearStartMonth is 1 to 12, or 0 if it is absent. A member then keeps its month, and a new one has January.
	PlanYearStartMonth int `quorate:"12,plan_year_start_month,nonzero"`
}

// Period is a Plan that a renewal has followed.
type Period struct {
	sdk.UnknownFields
	Plan
}

// getPeriod returns the period at index, in ascending order of dates. The latest has the index len(m.EarlierPeriods).
func (m *Member) getPeriod(index int) *Plan {
	if index < len(m.EarlierPeriods) {
		return &m.EarlierPeriods[index].Plan
	}
	return &m.Plan
}

// findPlan returns the last period that starts on or before the valid date serviceDate, or else the first period.
func (m *Member) findPlan(serviceDate string) *Plan {
	plan := &m.Plan
	for index := len(m.EarlierPeriods) - 1; index >= 0 && serviceDate < plan.CoverageStart; index-- {
		plan = &m.EarlierPeriods[index].Plan
	}
	return plan
}

func (p *Plan) coversDate(serviceDate string) bool {
	return p.CoverageStart <= serviceDate && serviceDate <= p.CoverageEnd
}

func (m *Member) addPeriod(plan Plan) error {
	if plan.CoverageStart <= m.CoverageEnd {
		return sdk.Reject("invalid_claim",
			"coverage_start is not after the member's latest coverage_end; change that period with update_member")
	}
	if len(m.EarlierPeriods)+1 >= maxPeriodCount {
		return sdk.Reject("invalid_claim", "member_id has 240 coverage periods, which is the limit")
	}
	plan.PlanYearStartMonth = cmp.Or(plan.PlanYearStartMonth, m.PlanYearStartMonth)
	m.EarlierPeriods, m.Plan = append(m.EarlierPeriods, Period{Plan: m.Plan}), plan
	return nil
}

// replacePeriod replaces the one period that plan overlaps, or the latest period if plan follows all others.
func (m *Member) replacePeriod(plan Plan) error {
	index := 0
	for index < len(m.EarlierPeriods) && m.EarlierPeriods[index].CoverageEnd < plan.CoverageStart {
		index++
	}
	period := m.getPeriod(index)
	if period != &m.Plan &&
		(plan.CoverageEnd < period.CoverageStart || plan.CoverageEnd >= m.getPeriod(index+1).CoverageStart) {
		return sdk.Reject("invalid_claim",
			"coverage_start to coverage_end must overlap exactly one of the member's coverage periods")
	}
	plan.PlanYearStartMonth = cmp.Or(plan.PlanYearStartMonth, period.PlanYearStartMonth)
	if err := m.realignAccumulators(period, &plan); err != nil {
		return err
	}
	*period = plan
	return nil
}
