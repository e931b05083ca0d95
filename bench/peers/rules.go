package main

import (
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

// The rules of the claims module for the peers that run them in Go. They omit the validation of
// IDs and dates, and the case folding of claim IDs, which the workload never needs; that favors the peers.

type member struct {
	Plan         model.Enrollment
	Sequence     uint32
	TotalsByYear map[string]model.Totals
}

type storedClaim struct {
	ProviderID, Year string
	Amounts          model.Amounts
	IsReversed       bool
}

func newMember(plan model.Enrollment) *member {
	return &member{Plan: plan, TotalsByYear: map[string]model.Totals{}}
}

func getYear(date string) string { return date[:len("2006")] }

func (m *member) checkEligibility(serviceDate string) response {
	isCovered := m.Plan.CoverageStart <= serviceDate && serviceDate <= m.Plan.CoverageEnd
	return response{Eligible: isCovered, Totals: m.TotalsByYear[getYear(serviceDate)]}
}

// executeCommand applies submit_claim or reverse_claim to m. claim is nil if none is stored under the request's
// claim ID. Unless the command is rejected, it returns the claim to store and the entry for the provider's ledger.
func (m *member) executeCommand(fees model.FeeSchedule, r *request, claim *storedClaim) (result response, updated *storedClaim, entry model.Ledger) {
	m.Sequence++
	result.Sequence = m.Sequence
	if result.Rejection = m.findRejection(fees, r, claim); result.Rejection != "" {
		return result, nil, entry
	}
	if claim == nil {
		claim = &storedClaim{ProviderID: r.ProviderID, Year: getYear(r.ServiceDate), Amounts: m.adjudicateClaim(fees, r)}
		entry = model.Ledger{ClaimCount: 1, PayableCents: claim.Amounts.PlanPaidCents, PayoutIssuedCents: claim.Amounts.PlanPaidCents}
	} else {
		claim.IsReversed = true
		entry = model.Ledger{ClaimCount: -1, PayableCents: -claim.Amounts.PlanPaidCents, OverpaymentCents: claim.Amounts.PlanPaidCents}
	}
	result.Amounts = claim.Amounts
	totals := m.TotalsByYear[claim.Year]
	totals.DeductibleMetCents += entry.ClaimCount * claim.Amounts.DeductibleCents
	totals.OutOfPocketCents += entry.ClaimCount * (claim.Amounts.DeductibleCents + claim.Amounts.CoinsuranceCents)
	m.TotalsByYear[claim.Year] = totals
	return result, claim, entry
}

func (m *member) findRejection(fees model.FeeSchedule, r *request, claim *storedClaim) model.Rejection {
	isReversal := r.Handler == "reverse_claim"
	isUnlisted := func(line model.Line) bool {
		_, isListed := fees.GetFee(line.ProcedureCode)
		return !isListed
	}
	switch {
	case slices.ContainsFunc(r.Lines, isUnlisted):
		return model.UnknownProcedure
	case isReversal && (claim == nil || claim.ProviderID != r.ProviderID):
		return model.UnknownClaim
	case isReversal && claim.IsReversed:
		return model.AlreadyReversed
	case !isReversal && !m.checkEligibility(r.ServiceDate).Eligible:
		return model.NotCovered
	case !isReversal && claim != nil:
		return model.DuplicateClaim
	}
	return ""
}

func (m *member) adjudicateClaim(fees model.FeeSchedule, r *request) (amounts model.Amounts) {
	for _, line := range r.Lines {
		feeCents, _ := fees.GetFee(line.ProcedureCode)
		allowedCents := min(line.BilledCents, feeCents)
		amounts.AllowedCents += allowedCents
		amounts.ContractualCents += line.BilledCents - allowedCents
	}
	totals := m.TotalsByYear[getYear(r.ServiceDate)]
	remainingCents := max(0, m.Plan.OutOfPocketMaxCents-totals.OutOfPocketCents)
	deductibleCents := min(amounts.AllowedCents, max(0, m.Plan.DeductibleCents-totals.DeductibleMetCents))
	amounts.DeductibleCents = min(deductibleCents, remainingCents)
	amounts.CoinsuranceCents = min((amounts.AllowedCents-deductibleCents)*m.Plan.CoinsurancePercent/100, remainingCents-amounts.DeductibleCents)
	amounts.PlanPaidCents = amounts.AllowedCents - amounts.DeductibleCents - amounts.CoinsuranceCents
	return amounts
}

// addLedgerEntry adds the fields that change while payouts are not delivered.
func addLedgerEntry(ledger *model.Ledger, entry model.Ledger) {
	ledger.ClaimCount += entry.ClaimCount
	ledger.PayableCents += entry.PayableCents
	ledger.PayoutIssuedCents += entry.PayoutIssuedCents
	ledger.OverpaymentCents += entry.OverpaymentCents
}

func newHandlerError(r *request) error {
	return fmt.Errorf("the handler %q is not implemented", r.Handler)
}
