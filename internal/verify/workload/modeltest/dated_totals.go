package modeltest

// The module stores totals by plan year, and moves them when update_member changes the start month. The model has to follow that rule
// to predict each answer, so it would share a fault of the rule. This file derives the totals from the claims' service dates instead.

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

// datedShare is what the member pays for the current revision of a claim.
type datedShare struct {
	model.Totals
	serviceDate string
	// hasLostCoverage is true once no period has covered serviceDate. The manual then assigns the share to no particular plan year.
	hasLostCoverage bool
}

func newDatedShare(serviceDate string, amounts model.Amounts) *datedShare {
	totals := model.Totals{DeductibleMetCents: amounts.DeductibleCents, OutOfPocketCents: amounts.DeductibleCents + amounts.CoinsuranceCents}
	return &datedShare{Totals: totals, serviceDate: serviceDate}
}

// findPlanYearStart returns the last first day of the start month that is not after date.
func (c *comparison) findPlanYearStart(date string) time.Time {
	day, err := time.Parse(time.DateOnly, date)
	require.NoError(c.t, err)
	start := day.AddDate(0, 0, 1-day.Day())
	for startMonth := c.model.GetStartMonth(memberID, date); start.Month() != startMonth; {
		start = start.AddDate(0, -1, 0)
	}
	return start
}

// compareDatedTotals follows every command. It requires that the totals of each covered claim's date are the sum of the shares in its
// plan year, and of at most those that have lost their coverage.
func (c *comparison) compareDatedTotals() {
	var displaced model.Totals
	sums, dates := map[time.Time]model.Totals{}, map[time.Time]string{}
	for _, share := range c.shares {
		if share.hasLostCoverage = share.hasLostCoverage || !c.model.IsCovered(memberID, share.serviceDate); share.hasLostCoverage {
			displaced = addTotals(displaced, share.Totals)
		} else {
			start := c.findPlanYearStart(share.serviceDate)
			sums[start], dates[start] = addTotals(sums[start], share.Totals), max(dates[start], share.serviceDate)
		}
	}
	for start, sum := range sums {
		result, limit := c.checkEligibility(dates[start]), addTotals(sum, displaced)
		isInBounds := sum.DeductibleMetCents <= result.DeductibleMetCents && result.DeductibleMetCents <= limit.DeductibleMetCents &&
			sum.OutOfPocketCents <= result.OutOfPocketCents && result.OutOfPocketCents <= limit.OutOfPocketCents
		require.True(c.t, isInBounds, "the totals of %s are %+v, expected %+v to %+v", dates[start], result, sum, limit)
		if limit == sum {
			c.outcomeCounts[exactTotalsOutcome]++
		}
	}
}

func addTotals(a, b model.Totals) model.Totals {
	return model.Totals{DeductibleMetCents: a.DeductibleMetCents + b.DeductibleMetCents, OutOfPocketCents: a.OutOfPocketCents + b.OutOfPocketCents}
}
