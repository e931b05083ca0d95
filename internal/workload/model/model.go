// Package model restates the rules of the claims module from its public
// contract. It shares no code with examples/claims, so that an error in the
// handlers cannot hide in the expected values.
package model

import (
	"math"
	"math/bits"
	"time"
)

// Rejection is the code of a rejected command; empty if the command is accepted.
type Rejection string

// The rejection codes of the claims module.
const (
	InvalidClaim    Rejection = "invalid_claim"
	UnknownMember   Rejection = "unknown_member"
	UnknownProvider Rejection = "unknown_provider"
	NotCovered      Rejection = "not_covered"
	DuplicateClaim  Rejection = "duplicate_claim"
	UnknownClaim    Rejection = "unknown_claim"
	AlreadyReversed Rejection = "already_reversed"
	AlreadyExists   Rejection = "already_exists"
)

// MaxLineCount is the greatest number of lines in a claim.
const MaxLineCount = 999

// FeeSchedule gives the fee in cents of each listed procedure code.
type FeeSchedule map[string]int64

// Enrollment is the request of enroll_member.
type Enrollment struct {
	MemberID            string `json:"member_id"`
	DeductibleCents     int64  `json:"deductible_cents"`
	CoinsurancePercent  int64  `json:"coinsurance_percent"`
	OutOfPocketMaxCents int64  `json:"out_of_pocket_max_cents"`
	CoverageStart       string `json:"coverage_start"`
	CoverageEnd         string `json:"coverage_end"`
}

// Line is one billed procedure.
type Line struct {
	ProcedureCode string `json:"procedure_code"`
	BilledCents   int64  `json:"billed_cents"`
}

// Claim is the request of submit_claim.
type Claim struct {
	ClaimID     string `json:"claim_id"`
	MemberID    string `json:"member_id"`
	ProviderID  string `json:"provider_id"`
	ServiceDate string `json:"service_date"`
	Lines       []Line `json:"lines"`
}

// Amounts is the adjudication of a claim. The adjustments are ContractualCents
// (CO-45), DeductibleCents (PR-1) and CoinsuranceCents (PR-2).
type Amounts struct {
	AllowedCents     int64
	DeductibleCents  int64
	CoinsuranceCents int64
	PlanPaidCents    int64
	ContractualCents int64
}

// Totals is what a member has paid in one calendar year.
type Totals struct {
	DeductibleMetCents int64 `json:"deductible_met_cents"`
	OutOfPocketCents   int64 `json:"out_of_pocket_cents"`
}

// Ledger is the result of get_ledger.
type Ledger struct {
	ClaimCount         int64 `json:"claim_count"`
	PayableCents       int64 `json:"payable_cents"`
	PayoutIssuedCents  int64 `json:"payout_issued_cents"`
	PayoutSettledCents int64 `json:"payout_settled_cents"`
	PayoutFailedCents  int64 `json:"payout_failed_cents"`
	OverpaymentCents   int64 `json:"overpayment_cents"`
}

type claimState struct {
	providerID string
	year       string
	amounts    Amounts
	reversed   bool
}

type memberYear struct{ memberID, year string }

type memberClaim struct{ memberID, claimID string }

// Model is the state of all members and providers.
type Model struct {
	fees    FeeSchedule
	members map[string]Enrollment
	totals  map[memberYear]Totals
	claims  map[memberClaim]claimState
	ledgers map[string]*Ledger
}

// New returns a Model without members or providers.
func New(fees FeeSchedule) *Model {
	return &Model{
		fees:    fees,
		members: map[string]Enrollment{},
		totals:  map[memberYear]Totals{},
		claims:  map[memberClaim]claimState{},
		ledgers: map[string]*Ledger{},
	}
}

// EnrollMember models enroll_member.
func (m *Model) EnrollMember(enrollment Enrollment) Rejection {
	if _, found := m.members[enrollment.MemberID]; found {
		return AlreadyExists
	}
	m.members[enrollment.MemberID] = enrollment
	return ""
}

// RegisterProvider models register_provider.
func (m *Model) RegisterProvider(providerID string) Rejection {
	if m.ledgers[providerID] != nil {
		return AlreadyExists
	}
	m.ledgers[providerID] = &Ledger{}
	return ""
}

// AdjudicateClaim returns the result that submit_claim must give now. It changes nothing.
func (m *Model) AdjudicateClaim(claim *Claim) (Amounts, Rejection) {
	amounts, valid := m.priceClaim(claim)
	member, enrolled := m.members[claim.MemberID]
	_, duplicate := m.claims[memberClaim{claim.MemberID, claim.ClaimID}]
	switch {
	case !valid:
		return Amounts{}, InvalidClaim
	case !enrolled:
		return Amounts{}, UnknownMember
	case m.ledgers[claim.ProviderID] == nil:
		return Amounts{}, UnknownProvider
	case duplicate:
		return Amounts{}, DuplicateClaim
	case claim.ServiceDate < member.CoverageStart || claim.ServiceDate > member.CoverageEnd:
		return Amounts{}, NotCovered
	}
	totals := m.GetTotals(claim.MemberID, claim.ServiceDate)
	deductible := min(amounts.AllowedCents, max(0, member.DeductibleCents-totals.DeductibleMetCents))
	high, low := bits.Mul64(uint64(amounts.AllowedCents-deductible), uint64(member.CoinsurancePercent))
	coinsurance, _ := bits.Div64(high, low, 100)

	remainingMaximum := max(0, member.OutOfPocketMaxCents-totals.OutOfPocketCents)
	amounts.DeductibleCents = min(deductible, remainingMaximum)
	amounts.CoinsuranceCents = min(int64(coinsurance), remainingMaximum-amounts.DeductibleCents)
	amounts.PlanPaidCents = amounts.AllowedCents - amounts.DeductibleCents - amounts.CoinsuranceCents
	return amounts, ""
}

// priceClaim validates claim and applies the fee schedule.
func (m *Model) priceClaim(claim *Claim) (amounts Amounts, valid bool) {
	_, err := time.Parse(time.DateOnly, claim.ServiceDate)
	if err != nil || len(claim.Lines) == 0 || len(claim.Lines) > MaxLineCount {
		return Amounts{}, false
	}
	var billedCents int64
	for _, line := range claim.Lines {
		if line.BilledCents < 0 || line.BilledCents > math.MaxInt64-billedCents {
			return Amounts{}, false
		}
		billedCents += line.BilledCents
		fee, listed := m.fees[line.ProcedureCode]
		if !listed {
			fee = line.BilledCents
		}
		amounts.AllowedCents += min(fee, line.BilledCents)
	}
	amounts.ContractualCents = billedCents - amounts.AllowedCents
	return amounts, true
}

// CommitClaim records an accepted claim with amounts, and returns the amount of its payout; 0 if it emits none.
func (m *Model) CommitClaim(claim *Claim, amounts Amounts) (payoutCents int64) {
	state := claimState{providerID: claim.ProviderID, year: getYear(claim.ServiceDate), amounts: amounts}
	m.claims[memberClaim{claim.MemberID, claim.ClaimID}] = state
	m.addTotals(claim.MemberID, state, 1)

	ledger := m.ledgers[claim.ProviderID]
	recoveredCents := min(amounts.PlanPaidCents, max(0, ledger.OverpaymentCents-ledger.PayoutFailedCents))
	payoutCents = amounts.PlanPaidCents - recoveredCents
	ledger.ClaimCount++
	ledger.PayableCents += amounts.PlanPaidCents
	ledger.OverpaymentCents -= recoveredCents
	ledger.PayoutIssuedCents += payoutCents
	return payoutCents
}

// ReverseClaim models reverse_claim.
func (m *Model) ReverseClaim(claimID, memberID, providerID string) (Amounts, Rejection) {
	key := memberClaim{memberID, claimID}
	state, found := m.claims[key]
	if !found || state.providerID != providerID {
		return Amounts{}, UnknownClaim
	}
	if state.reversed {
		return Amounts{}, AlreadyReversed
	}
	state.reversed = true
	m.claims[key] = state
	m.addTotals(memberID, state, -1)

	ledger := m.ledgers[providerID]
	ledger.ClaimCount--
	ledger.PayableCents -= state.amounts.PlanPaidCents
	ledger.OverpaymentCents += state.amounts.PlanPaidCents
	return state.amounts, ""
}

func (m *Model) addTotals(memberID string, state claimState, sign int64) {
	key := memberYear{memberID, state.year}
	totals := m.totals[key]
	totals.DeductibleMetCents += sign * state.amounts.DeductibleCents
	totals.OutOfPocketCents += sign * (state.amounts.DeductibleCents + state.amounts.CoinsuranceCents)
	m.totals[key] = totals
}

// RecordPayoutResult models the bank's answer to one payout.
func (m *Model) RecordPayoutResult(providerID string, amountCents int64, applied bool) {
	if applied {
		m.ledgers[providerID].PayoutSettledCents += amountCents
	} else {
		m.ledgers[providerID].PayoutFailedCents += amountCents
	}
}

// ForgetClaim frees the memory of a claim that no later command names.
func (m *Model) ForgetClaim(claimID, memberID string) {
	delete(m.claims, memberClaim{memberID, claimID})
}

// GetTotals returns a member's totals for the calendar year of date.
func (m *Model) GetTotals(memberID, date string) Totals {
	return m.totals[memberYear{memberID, getYear(date)}]
}

// GetLedger returns the ledger of a registered provider.
func (m *Model) GetLedger(providerID string) Ledger { return *m.ledgers[providerID] }

func getYear(date string) string { return date[:len("2006")] }
