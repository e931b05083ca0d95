// Package model restates the rules of the claims module from its public
// contract. It shares no code with examples/claims, so that an error in the
// handlers cannot hide in the expected values.
package model

import (
	"math"
	"math/bits"
	"regexp"
	"strings"
	"time"
)

// Rejection is the code of a rejected command; empty if the command is accepted.
type Rejection string

// The rejection codes of the claims module.
const (
	InvalidClaim     Rejection = "invalid_claim"
	UnknownProcedure Rejection = "unknown_procedure"
	UnknownMember    Rejection = "unknown_member"
	UnknownProvider  Rejection = "unknown_provider"
	NotCovered       Rejection = "not_covered"
	DuplicateClaim   Rejection = "duplicate_claim"
	UnknownClaim     Rejection = "unknown_claim"
	AlreadyReversed  Rejection = "already_reversed"
	AlreadyExists    Rejection = "already_exists"
)

// MaxLineCount is the greatest number of lines in a claim.
const MaxLineCount = 999

const maxCodeBytes = 64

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

func isValidID(id string) bool {
	return id != "" && !strings.ContainsFunc(id, func(character rune) bool { return character < '!' || character > '~' })
}

// Enrollment is the request of enroll_member and update_member.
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
	claimID    string
	providerID string
	year       string
	amounts    Amounts
	reversed   bool
}

type memberYear struct{ memberID, year string }

type memberClaim struct{ memberID, upperCaseClaimID string }

func newMemberClaim(memberID, claimID string) memberClaim {
	return memberClaim{memberID, strings.ToUpper(claimID)}
}

// Model is the state of all members and providers.
type Model struct {
	// LogTime is the time at which claims are submitted. New sets the present, which no earlier claim exceeds.
	LogTime time.Time

	fees    FeeSchedule
	members map[string]Enrollment
	totals  map[memberYear]Totals
	claims  map[memberClaim]claimState
	ledgers map[string]*Ledger
}

// New returns a Model without members or providers.
func New(fees FeeSchedule) *Model {
	return &Model{
		LogTime: time.Now(),
		fees:    fees,
		members: map[string]Enrollment{},
		totals:  map[memberYear]Totals{},
		claims:  map[memberClaim]claimState{},
		ledgers: map[string]*Ledger{},
	}
}

// EnrollMember models enroll_member.
func (m *Model) EnrollMember(enrollment Enrollment) Rejection {
	if !isValidID(enrollment.MemberID) {
		return InvalidClaim
	}
	if _, found := m.members[enrollment.MemberID]; found {
		return AlreadyExists
	}
	m.members[enrollment.MemberID] = enrollment
	return ""
}

// UpdateMember models update_member.
func (m *Model) UpdateMember(enrollment Enrollment) Rejection {
	if !isValidID(enrollment.MemberID) {
		return InvalidClaim
	}
	if _, found := m.members[enrollment.MemberID]; !found {
		return UnknownMember
	}
	m.members[enrollment.MemberID] = enrollment
	return ""
}

// RegisterProvider models register_provider.
func (m *Model) RegisterProvider(providerID string) Rejection {
	if !isValidID(providerID) {
		return InvalidClaim
	}
	if m.ledgers[providerID] != nil {
		return AlreadyExists
	}
	m.ledgers[providerID] = &Ledger{}
	return ""
}

// AdjudicateClaim returns the result that submit_claim must give now. It changes nothing.
func (m *Model) AdjudicateClaim(claim *Claim) (Amounts, Rejection) {
	amounts, rejection := m.priceClaim(claim)
	member, enrolled := m.members[claim.MemberID]
	_, duplicate := m.claims[newMemberClaim(claim.MemberID, claim.ClaimID)]
	switch {
	case rejection != "":
		return Amounts{}, rejection
	case !enrolled:
		return Amounts{}, UnknownMember
	case m.ledgers[claim.ProviderID] == nil:
		return Amounts{}, UnknownProvider
	case claim.ServiceDate < member.CoverageStart || claim.ServiceDate > member.CoverageEnd:
		return Amounts{}, NotCovered
	case duplicate:
		return Amounts{}, DuplicateClaim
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
func (m *Model) priceClaim(claim *Claim) (amounts Amounts, rejection Rejection) {
	serviceDate, err := time.Parse(time.DateOnly, claim.ServiceDate)
	if err != nil || serviceDate.Sub(m.LogTime) > 24*time.Hour || len(claim.Lines) == 0 || len(claim.Lines) > MaxLineCount ||
		!isValidID(claim.ClaimID) || !isValidID(claim.MemberID) || !isValidID(claim.ProviderID) {
		return Amounts{}, InvalidClaim
	}
	var billedCents int64
	for _, line := range claim.Lines {
		if line.BilledCents < 0 || line.BilledCents > math.MaxInt64-billedCents ||
			!isValidID(line.ProcedureCode) || len(line.ProcedureCode) > maxCodeBytes {
			return Amounts{}, InvalidClaim
		}
		billedCents += line.BilledCents
		feeCents, isListed := m.fees.GetFee(line.ProcedureCode)
		if !isListed {
			rejection = UnknownProcedure
		}
		amounts.AllowedCents += min(feeCents, line.BilledCents)
	}
	amounts.ContractualCents = billedCents - amounts.AllowedCents
	return amounts, rejection
}

// CommitClaim records an accepted claim with amounts, and returns the amount of its payout; 0 if it emits none.
func (m *Model) CommitClaim(claim *Claim, amounts Amounts) (payoutCents int64) {
	state := claimState{claimID: claim.ClaimID, providerID: claim.ProviderID, year: getYear(claim.ServiceDate), amounts: amounts}
	m.claims[newMemberClaim(claim.MemberID, claim.ClaimID)] = state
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
	if !isValidID(claimID) || !isValidID(memberID) || !isValidID(providerID) {
		return Amounts{}, InvalidClaim
	}
	key := newMemberClaim(memberID, claimID)
	state, found := m.claims[key]
	if !found || state.claimID != claimID || state.providerID != providerID {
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
	delete(m.claims, newMemberClaim(memberID, claimID))
}

// GetTotals returns a member's totals for the calendar year of date.
func (m *Model) GetTotals(memberID, date string) Totals {
	return m.totals[memberYear{memberID, getYear(date)}]
}

// GetLedger returns the ledger of a registered provider.
func (m *Model) GetLedger(providerID string) Ledger { return *m.ledgers[providerID] }

func getYear(date string) string { return date[:len("2006")] }
