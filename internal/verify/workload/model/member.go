package model

import (
	"cmp"
	"slices"
	"time"
)

// Enrollment is the request of enroll_member, update_member and renew_member.
type Enrollment struct {
	MemberID            string `json:"member_id"`
	DeductibleCents     int64  `json:"deductible_cents"`
	CoinsurancePercent  int64  `json:"coinsurance_percent"`
	OutOfPocketMaxCents int64  `json:"out_of_pocket_max_cents"`
	CoverageStart       string `json:"coverage_start"`
	CoverageEnd         string `json:"coverage_end"`
	PlanYearStartMonth  int    `json:"plan_year_start_month,omitzero"`
}

// Totals is what a member has paid in one plan year.
type Totals struct {
	DeductibleMetCents int64 `json:"deductible_met_cents"`
	OutOfPocketCents   int64 `json:"out_of_pocket_cents"`
}

// planYear is the 12 months that begin with month of year.
type planYear struct {
	year  int
	month time.Month
}

// planYearTotals were charged in one plan year. After update_member, they may count in another.
type planYearTotals struct {
	Totals
	chargedIn, countedIn planYear
}

type member struct {
	periods []Enrollment
	totals  []*planYearTotals
}

func isValidDate(date string) bool {
	_, err := time.Parse(time.DateOnly, date)
	return err == nil
}

func (e *Enrollment) isValid() bool {
	return isValidID(e.MemberID) && isValidDate(e.CoverageStart) && isValidDate(e.CoverageEnd) &&
		e.CoverageStart <= e.CoverageEnd && 0 <= e.PlanYearStartMonth && e.PlanYearStartMonth <= 12
}

func (e *Enrollment) overlapsDates(first, last string) bool {
	return e.CoverageStart <= last && first <= e.CoverageEnd
}

func (e *Enrollment) getStartMonth() time.Month { return time.Month(cmp.Or(e.PlanYearStartMonth, 1)) }

func (e *Enrollment) getPlanYear(date string) planYear {
	day, _ := time.Parse(time.DateOnly, date)
	if day.Month() < e.getStartMonth() {
		return planYear{day.Year() - 1, e.getStartMonth()}
	}
	return planYear{day.Year(), e.getStartMonth()}
}

// listCoveredDays returns the dates of year that e covers.
func (e *Enrollment) listCoveredDays(year planYear) (dates []string) {
	start := time.Date(year.year, year.month, 1, 0, 0, 0, 0, time.UTC)
	for day := start; day.Before(start.AddDate(1, 0, 0)); day = day.AddDate(0, 0, 1) {
		if date := day.Format(time.DateOnly); e.overlapsDates(date, date) {
			dates = append(dates, date)
		}
	}
	return dates
}

// EnrollMember models enroll_member.
func (m *Model) EnrollMember(enrollment Enrollment) Rejection {
	switch {
	case !enrollment.isValid():
		return InvalidClaim
	case m.members[enrollment.MemberID] != nil:
		return AlreadyExists
	}
	m.members[enrollment.MemberID] = &member{periods: []Enrollment{enrollment}}
	return ""
}

// RenewMember models renew_member.
func (m *Model) RenewMember(enrollment Enrollment) Rejection {
	renewed := m.members[enrollment.MemberID]
	switch {
	case !enrollment.isValid():
		return InvalidClaim
	case renewed == nil:
		return UnknownMember
	case enrollment.CoverageStart <= renewed.periods[len(renewed.periods)-1].CoverageEnd:
		return InvalidClaim
	}
	renewed.periods = append(renewed.periods, enrollment)
	return ""
}

// UpdateMember models update_member.
func (m *Model) UpdateMember(enrollment Enrollment) Rejection {
	updated := m.members[enrollment.MemberID]
	switch {
	case !enrollment.isValid():
		return InvalidClaim
	case updated == nil:
		return UnknownMember
	}
	index, overlapCount := len(updated.periods)-1, 0
	for periodIndex, period := range updated.periods {
		if period.overlapsDates(enrollment.CoverageStart, enrollment.CoverageEnd) {
			index, overlapCount = periodIndex, overlapCount+1
		}
	}
	if overlapCount > 1 || index > 0 && enrollment.CoverageStart <= updated.periods[index-1].CoverageEnd {
		return InvalidClaim
	}
	replaced := updated.periods[index]
	updated.periods[index] = enrollment
	if replaced.getStartMonth() != enrollment.getStartMonth() {
		updated.moveTotals(&replaced, &enrollment)
	}
	return ""
}

// moveTotals reassigns the plan years that had the start month of replaced, and that no period uses any longer.
func (m *member) moveTotals(replaced, replacement *Enrollment) {
	for _, totals := range m.totals {
		month := totals.countedIn.month
		if month != replaced.getStartMonth() || slices.ContainsFunc(m.periods, func(period Enrollment) bool {
			return period.getStartMonth() == month && len(period.listCoveredDays(totals.countedIn)) > 0
		}) {
			continue
		}
		var years []planYear
		for _, date := range replaced.listCoveredDays(totals.chargedIn) {
			years = append(years, replacement.getPlanYear(date))
		}
		totals.countedIn = planYear{totals.chargedIn.year, replacement.getStartMonth()}
		if years = slices.Compact(years); len(years) == 1 {
			totals.countedIn = years[0]
		}
	}
}

// findPeriod returns the period that covers date, or else the last one before date, or else the first.
func (m *member) findPeriod(date string) *Enrollment {
	found := &m.periods[0]
	for index := range m.periods {
		if m.periods[index].CoverageStart <= date {
			found = &m.periods[index]
		}
	}
	return found
}

// openTotals returns the totals that a claim of serviceDate is charged to.
func (m *member) openTotals(serviceDate string) *planYearTotals {
	year := m.findPeriod(serviceDate).getPlanYear(serviceDate)
	for _, totals := range m.totals {
		if totals.chargedIn == year && totals.countedIn == year {
			return totals
		}
	}
	m.totals = append(m.totals, &planYearTotals{chargedIn: year, countedIn: year})
	return m.totals[len(m.totals)-1]
}

func (t *Totals) addShare(amounts Amounts, sign int64) {
	t.DeductibleMetCents += sign * amounts.DeductibleCents
	t.OutOfPocketCents += sign * (amounts.DeductibleCents + amounts.CoinsuranceCents)
}

// IsCovered reports whether a period of an enrolled member contains date.
func (m *Model) IsCovered(memberID, date string) bool {
	return m.members[memberID].findPeriod(date).overlapsDates(date, date)
}

// GetTotals returns an enrolled member's totals for the plan year of date.
func (m *Model) GetTotals(memberID, date string) (sum Totals) {
	enrolled := m.members[memberID]
	year := enrolled.findPeriod(date).getPlanYear(date)
	for _, totals := range enrolled.totals {
		if totals.countedIn == year {
			sum.DeductibleMetCents += totals.DeductibleMetCents
			sum.OutOfPocketCents += totals.OutOfPocketCents
		}
	}
	return sum
}
