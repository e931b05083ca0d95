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
	// hasUncoveredMonths is true once a month of chargedIn has lost its coverage.
	hasUncoveredMonths bool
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

func (y planYear) listMonths() (firstDays []time.Time) {
	for offset := range time.Month(12) {
		firstDays = append(firstDays, time.Date(y.year, y.month+offset, 1, 0, 0, 0, 0, time.UTC))
	}
	return firstDays
}

// listCoveredMonths returns the months of year of which e covers a day.
func (e *Enrollment) listCoveredMonths(year planYear) []time.Time {
	return slices.DeleteFunc(year.listMonths(), func(month time.Time) bool { return !e.coversMonth(month) })
}

func (e *Enrollment) coversMonth(firstDay time.Time) bool {
	return e.overlapsDates(firstDay.Format(time.DateOnly), firstDay.AddDate(0, 1, -1).Format(time.DateOnly))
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
	enrollment.PlanYearStartMonth = cmp.Or(enrollment.PlanYearStartMonth, renewed.periods[len(renewed.periods)-1].PlanYearStartMonth)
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
	enrollment.PlanYearStartMonth = cmp.Or(enrollment.PlanYearStartMonth, updated.periods[index].PlanYearStartMonth)
	moved := make([]planYearTotals, len(updated.totals))
	for number, totals := range updated.totals {
		if moved[number] = *totals; !updated.moveTotals(&moved[number], index, &enrollment) {
			return InvalidClaim
		}
	}
	for number, totals := range updated.totals {
		*totals = moved[number]
	}
	updated.periods[index] = enrollment
	return ""
}

// moveTotals reports whether totals stay exact when replacement replaces the period at index.
func (m *member) moveTotals(totals *planYearTotals, index int, replacement *Enrollment) bool {
	replaced, startMonth := &m.periods[index], totals.countedIn.month
	isShared := slices.ContainsFunc(slices.Concat(m.periods[:index], m.periods[index+1:]), func(period Enrollment) bool {
		return period.getStartMonth() == startMonth && len(period.listCoveredMonths(totals.countedIn)) > 0
	})
	months := replaced.listCoveredMonths(totals.chargedIn)
	switch {
	case startMonth != replaced.getStartMonth() || isShared && len(months) == 0 && !totals.hasUncoveredMonths:
		return true
	case len(months) == 0 || totals.hasUncoveredMonths:
		months = totals.chargedIn.listMonths()
	}
	var years []planYear
	for _, month := range months {
		years = append(years, replacement.getPlanYear(month.Format(time.DateOnly)))
		totals.hasUncoveredMonths = totals.hasUncoveredMonths || !replacement.coversMonth(month)
	}
	if replacement.getStartMonth() == startMonth || totals.Totals == (Totals{}) {
		return true
	}
	totals.countedIn = years[0]
	return !isShared && len(slices.Compact(years)) == 1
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

// GetStartMonth returns the first month of an enrolled member's plan year at date.
func (m *Model) GetStartMonth(memberID, date string) time.Month {
	return m.members[memberID].findPeriod(date).getStartMonth()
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
