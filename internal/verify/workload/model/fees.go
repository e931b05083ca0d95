package model

import (
	"regexp"
	"slices"
)

// FeeSchedule gives the fee in cents of each listed procedure code.
type FeeSchedule map[string]int64

var modifiedCodePattern = regexp.MustCompile(`^([^-]+)(-[^-]{2})+$`)

// GetFee returns the fee of a procedure code, which may have modifiers.
func (f FeeSchedule) GetFee(code string) (feeCents int64, isListed bool) {
	if feeCents, isListed = f[code]; isListed {
		return feeCents, true
	}
	if match := modifiedCodePattern.FindStringSubmatch(code); match != nil {
		feeCents, isListed = f[match[1]]
	}
	return feeCents, isListed
}

// FeeChange is a request of set_fees with valid fees. An empty EffectiveDate means every service date.
type FeeChange struct {
	Fees          FeeSchedule
	EffectiveDate string
}

// SetFees models set_fees.
func (m *Model) SetFees(change FeeChange) Rejection {
	if change.EffectiveDate != "" && !isValidDate(change.EffectiveDate) {
		return InvalidClaim
	}
	m.feeChanges = append(m.feeChanges, change)
	return ""
}

// findFee selects, among the code's changes since its last undated one, the latest date up to serviceDate.
func (m *Model) findFee(code, serviceDate string) (feeCents int64, isListed bool) {
	selectedDate := ""
	for _, change := range slices.Backward(m.feeChanges) {
		changedCents, hasCode := change.Fees.GetFee(code)
		if hasCode && change.EffectiveDate <= serviceDate && (!isListed || change.EffectiveDate > selectedDate) {
			feeCents, isListed, selectedDate = changedCents, true, change.EffectiveDate
		}
		if hasCode && change.EffectiveDate == "" {
			break
		}
	}
	if isListed {
		return feeCents, true
	}
	return m.fees.GetFee(code)
}
