// Package model restates the rules of the claims module from its public
// contract. It shares no code with examples/claims, so that an error in the
// handlers cannot hide in the expected values.
package model

import (
	"cmp"
	"math"
	"math/bits"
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

const (
	maxCodeBytes = 64
	maxUnitCount = 9999
)

func isValidID(id string) bool {
	return id != "" && !strings.ContainsFunc(id, func(character rune) bool { return character < '!' || character > '~' })
}

// Line is one billed procedure.
type Line struct {
	ProcedureCode string `json:"procedure_code"`
	BilledCents   int64  `json:"billed_cents"`
	Units         int64  `json:"units,omitzero"`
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
	totals     *planYearTotals
	amounts    Amounts
	// highestPaidCents is the greatest plan payment of the claim's revisions.
	highestPaidCents int64
	reversed         bool
}

type memberClaim struct{ memberID, upperCaseClaimID string }

func newMemberClaim(memberID, claimID string) memberClaim {
	return memberClaim{memberID, strings.ToUpper(claimID)}
}

// Model is the state of all members and providers.
type Model struct {
	// LogTime is the time at which claims are submitted. New sets the present, which no earlier claim exceeds.
	LogTime time.Time

	fees       FeeSchedule
	feeChanges []FeeChange
	members    map[string]*member
	claims     map[memberClaim]claimState
	ledgers    map[string]*Ledger
}

// New returns a Model without members or providers.
func New(fees FeeSchedule) *Model {
	return &Model{
		LogTime: time.Now(),
		fees:    fees,
		members: map[string]*member{},
		claims:  map[memberClaim]claimState{},
		ledgers: map[string]*Ledger{},
	}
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
	case !m.IsCovered(claim.MemberID, claim.ServiceDate):
		return Amounts{}, NotCovered
	case duplicate:
		return Amounts{}, DuplicateClaim
	}
	plan, totals := member.findPeriod(claim.ServiceDate), m.GetTotals(claim.MemberID, claim.ServiceDate)
	deductible := min(amounts.AllowedCents, max(0, plan.DeductibleCents-totals.DeductibleMetCents))
	high, low := bits.Mul64(uint64(amounts.AllowedCents-deductible), uint64(plan.CoinsurancePercent))
	coinsurance, _ := bits.Div64(high, low, 100)

	remainingMaximum := max(0, plan.OutOfPocketMaxCents-totals.OutOfPocketCents)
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
			line.Units < 0 || line.Units > maxUnitCount ||
			!isValidID(line.ProcedureCode) || len(line.ProcedureCode) > maxCodeBytes {
			return Amounts{}, InvalidClaim
		}
		billedCents += line.BilledCents
		feeCents, isListed := m.findFee(line.ProcedureCode, claim.ServiceDate)
		if !isListed {
			rejection = UnknownProcedure
		}
		amounts.AllowedCents += min(feeCents*cmp.Or(line.Units, 1), line.BilledCents)
	}
	amounts.ContractualCents = billedCents - amounts.AllowedCents
	return amounts, rejection
}

// CommitClaim records an accepted claim with amounts, and returns the amount of its payout; 0 if it emits none.
func (m *Model) CommitClaim(claim *Claim, amounts Amounts) (payoutCents int64) {
	m.storeClaim(claim, amounts, 0)
	ledger := m.ledgers[claim.ProviderID]
	ledger.ClaimCount++
	ledger.PayableCents += amounts.PlanPaidCents
	return ledger.issuePayout(amounts.PlanPaidCents)
}

func (m *Model) storeClaim(claim *Claim, amounts Amounts, earlierPaidCents int64) {
	state := claimState{
		claimID: claim.ClaimID, providerID: claim.ProviderID, amounts: amounts,
		totals:           m.members[claim.MemberID].openTotals(claim.ServiceDate),
		highestPaidCents: max(earlierPaidCents, amounts.PlanPaidCents),
	}
	m.claims[newMemberClaim(claim.MemberID, claim.ClaimID)] = state
	state.totals.addShare(amounts, 1)
}

// ReplaceClaim models replace_claim. payoutCents is 0 if it emits no payout.
func (m *Model) ReplaceClaim(claim *Claim) (amounts Amounts, payoutCents int64, rejection Rejection) {
	key := newMemberClaim(claim.MemberID, claim.ClaimID)
	state, found := m.claims[key]
	switch _, rejection = m.AdjudicateClaim(claim); {
	case rejection != "" && rejection != DuplicateClaim && rejection != NotCovered:
		return Amounts{}, 0, rejection
	case !found || state.claimID != claim.ClaimID || state.providerID != claim.ProviderID:
		return Amounts{}, 0, UnknownClaim
	case state.reversed:
		return Amounts{}, 0, AlreadyReversed
	case rejection == NotCovered:
		return Amounts{}, 0, NotCovered
	}
	delete(m.claims, key)
	state.totals.addShare(state.amounts, -1)
	amounts, _ = m.AdjudicateClaim(claim)
	m.storeClaim(claim, amounts, state.highestPaidCents)

	// The reversal's overpayment, and that of earlier revisions, pay for the claim first.
	ledger := m.ledgers[claim.ProviderID]
	ledger.PayableCents += amounts.PlanPaidCents - state.amounts.PlanPaidCents
	ledger.OverpaymentCents += state.amounts.PlanPaidCents
	issuedCents := min(amounts.PlanPaidCents, state.highestPaidCents, ledger.OverpaymentCents)
	ledger.OverpaymentCents -= issuedCents
	return amounts, ledger.issuePayout(amounts.PlanPaidCents - issuedCents), ""
}

func (l *Ledger) issuePayout(owedCents int64) (payoutCents int64) {
	recoveredCents := min(owedCents, max(0, l.OverpaymentCents-l.PayoutFailedCents))
	l.OverpaymentCents -= recoveredCents
	l.PayoutIssuedCents += owedCents - recoveredCents
	return owedCents - recoveredCents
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
	state.totals.addShare(state.amounts, -1)

	ledger := m.ledgers[providerID]
	ledger.ClaimCount--
	ledger.PayableCents -= state.amounts.PlanPaidCents
	ledger.OverpaymentCents += state.amounts.PlanPaidCents
	return state.amounts, ""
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

// GetLedger returns the ledger of a registered provider.
func (m *Model) GetLedger(providerID string) Ledger { return *m.ledgers[providerID] }
