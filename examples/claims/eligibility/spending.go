package eligibility

import (
	"math"

	"github.com/nivara-health/quorate/sdk"
)

// AccumulatorKey identifies an Accumulator permanently, so that a reversal finds it after any change of plan.
type AccumulatorKey struct {
	// Year is the calendar year in which the accumulator's original plan year starts.
	Year int
	// Sequence counts the member's earlier accumulators with that Year.
	Sequence int
}

// Accumulator is spending in one plan year. A plan year has several only after update_member has changed its
// start month. Their sum exceeds a Plan's limits only if they were charged under another plan.
type Accumulator struct {
	sdk.UnknownFields
	Year               int   `quorate:"1,year"`
	DeductibleMetCents int64 `quorate:"2,deductible_met_cents"`
	OutOfPocketCents   int64 `quorate:"3,out_of_pocket_cents"`
	Sequence           int   `quorate:"4,sequence,optional"`
	// StartOffsetMonths is the distance from January of Year to the start of the plan year in which it counts.
	StartOffsetMonths int `quorate:"5,start_offset_months,optional"`
	// OriginalOffsetMonths is its first StartOffsetMonths, so that a change of the start month can be undone.
	OriginalOffsetMonths int `quorate:"6,original_offset_months,optional"`
	// HasUncoveredMonths is true once update_member has ended the coverage of a month in which it may have been charged.
	HasUncoveredMonths bool `quorate:"7,has_uncovered_months,optional"`
}

// getOriginalPlanYear returns the plan year that has the service dates of all its claims.
func (a *Accumulator) getOriginalPlanYear() int { return 12*a.Year + a.OriginalOffsetMonths }

// getPlanYear returns the month index at which the accumulator's plan year starts.
func (a *Accumulator) getPlanYear() int { return 12*a.Year + a.StartOffsetMonths }

func (p *Plan) getStartOffsetMonths() int { return max(p.PlanYearStartMonth-1, 0) }

// getPlanYear returns the month index at which the plan year that contains monthIndex starts.
func (p *Plan) getPlanYear(monthIndex int) int {
	return monthIndex - (monthIndex-p.getStartOffsetMonths())%12
}

// findCoveredMonths returns the covered month indexes of planYear. If there are none, first exceeds last.
func (p *Plan) findCoveredMonths(planYear int) (first, last int) {
	start, _ := ParseDate("coverage_start", p.CoverageStart)
	end, _ := ParseDate("coverage_end", p.CoverageEnd)
	return max(planYear, start.getMonthIndex()), min(planYear+11, end.getMonthIndex())
}

// RemainingBenefits is what the member may still have to pay in one plan year.
type RemainingBenefits struct {
	DeductibleCents, OutOfPocketCents, CoinsurancePercent int64
}

// ComputeShare returns the member's share of allowedCents: the deductible, then coinsurance
// on the rest, rounded down. The out-of-pocket maximum cuts coinsurance first.
func (r RemainingBenefits) ComputeShare(allowedCents int64) Share {
	deductibleCents := min(allowedCents, r.DeductibleCents, r.OutOfPocketCents)
	restCents, percent := allowedCents-deductibleCents, r.CoinsurancePercent
	// This equals restCents*percent/100, but cannot overflow.
	coinsuranceCents := restCents/100*percent + restCents%100*percent/100
	return Share{deductibleCents, min(coinsuranceCents, r.OutOfPocketCents-deductibleCents)}
}

// Share is the member's part of a claim.
type Share struct {
	DeductibleCents  int64 `quorate:"3,deductible_cents"`
	CoinsuranceCents int64 `quorate:"4,coinsurance_cents"`
}

// ChargeShare adds the member's share of allowedCents to the plan year of serviceDate, under the plan
// of that date. parsedDate is the same date. The error is ErrNotCovered or nil.
func (m *Member) ChargeShare(serviceDate string, parsedDate Date, allowedCents int64) (Share, AccumulatorKey, error) {
	plan := m.findPlan(serviceDate)
	if !plan.coversDate(serviceDate) {
		return Share{}, AccumulatorKey{}, ErrNotCovered
	}
	planYear := plan.getPlanYear(parsedDate.getMonthIndex())
	deductibleMetCents, outOfPocketCents, accumulator := m.sumSpending(planYear)
	share := RemainingBenefits{
		DeductibleCents:    max(plan.DeductibleCents-deductibleMetCents, 0),
		OutOfPocketCents:   max(plan.OutOfPocketMaxCents-outOfPocketCents, 0),
		CoinsurancePercent: plan.CoinsurancePercent,
	}.ComputeShare(allowedCents)
	if accumulator == nil {
		accumulator = m.addAccumulator(planYear)
	}
	accumulator.DeductibleMetCents += share.DeductibleCents
	accumulator.OutOfPocketCents += share.DeductibleCents + share.CoinsuranceCents
	return share, AccumulatorKey{accumulator.Year, accumulator.Sequence}, nil
}

// RefundShare undoes the ChargeShare that returned share and key.
func (m *Member) RefundShare(share Share, key AccumulatorKey) {
	for index := range m.Accumulators {
		if accumulator := &m.Accumulators[index]; accumulator.Year == key.Year && accumulator.Sequence == key.Sequence {
			accumulator.DeductibleMetCents -= share.DeductibleCents
			accumulator.OutOfPocketCents -= share.DeductibleCents + share.CoinsuranceCents
		}
	}
}

// sumSpending returns the totals of planYear, which saturate, and the accumulator that was created for it, if any.
func (m *Member) sumSpending(planYear int) (deductibleMetCents, outOfPocketCents int64, original *Accumulator) {
	for index := range m.Accumulators {
		if accumulator := &m.Accumulators[index]; accumulator.getPlanYear() == planYear {
			deductibleMetCents += min(accumulator.DeductibleMetCents, math.MaxInt64-deductibleMetCents)
			outOfPocketCents += min(accumulator.OutOfPocketCents, math.MaxInt64-outOfPocketCents)
			if accumulator.StartOffsetMonths == accumulator.OriginalOffsetMonths {
				original = accumulator
			}
		}
	}
	return deductibleMetCents, outOfPocketCents, original
}

func (m *Member) addAccumulator(planYear int) *Accumulator {
	year, offsetMonths, sequence := planYear/12, planYear%12, 0
	for index := range m.Accumulators {
		if m.Accumulators[index].Year == year {
			sequence++
		}
	}
	m.Accumulators = append(m.Accumulators,
		Accumulator{Year: year, Sequence: sequence, StartOffsetMonths: offsetMonths, OriginalOffsetMonths: offsetMonths})
	return &m.Accumulators[len(m.Accumulators)-1]
}

var errUnsplittableTotals = sdk.Reject("invalid_claim",
	"plan_year_start_month would split the totals of a plan year; end the period with its present month, and add one with renew_member")

// realignAccumulators assigns the spending of period to the plan years of replacement. No row has the service dates by which
// it could be split, so it rejects a start month unless all months in which an accumulator may have been charged stay in one plan year.
func (m *Member) realignAccumulators(period, replacement *Plan) error {
	for index := range m.Accumulators {
		accumulator := &m.Accumulators[index]
		if accumulator.getPlanYear()%12 != period.getStartOffsetMonths() {
			continue
		}
		originalYear := accumulator.getOriginalPlanYear()
		first, last := period.findCoveredMonths(originalYear)
		isShared := m.isCoveredByAnotherPeriod(period, accumulator.getPlanYear())
		if isShared && first > last && !accumulator.HasUncoveredMonths {
			continue
		}
		if accumulator.HasUncoveredMonths || first > last {
			first, last = originalYear, originalYear+11
		}
		if replacement.getStartOffsetMonths() != period.getStartOffsetMonths() && accumulator.OutOfPocketCents != 0 {
			if isShared || replacement.getPlanYear(first) != replacement.getPlanYear(last) {
				return errUnsplittableTotals
			}
			accumulator.StartOffsetMonths = replacement.getPlanYear(first) - 12*accumulator.Year
		}
		newFirst, newLast := replacement.findCoveredMonths(originalYear)
		accumulator.HasUncoveredMonths = newFirst > first || newLast < last || accumulator.HasUncoveredMonths
	}
	return nil
}

// isCoveredByAnotherPeriod reports whether a period other than period counts in planYear.
func (m *Member) isCoveredByAnotherPeriod(period *Plan, planYear int) bool {
	for index := range len(m.EarlierPeriods) + 1 {
		if other := m.getPeriod(index); other != period && other.getStartOffsetMonths() == planYear%12 {
			if first, last := other.findCoveredMonths(planYear); first <= last {
				return true
			}
		}
	}
	return false
}
