// Package eligibility owns members: their plan, their coverage and their yearly spending.
package eligibility

import (
	"github.com/nivara-health/quorate/examples/claims/identifier"
	"github.com/nivara-health/quorate/sdk"
)

// The member entity and its rows.
var (
	MemberEntity = sdk.NewEntityType("member")
	Members      = sdk.NewRecord[Member](MemberEntity, "member")
)

// ErrNotCovered rejects a claim whose date Plan.IsCovered has refused.
var ErrNotCovered = sdk.Reject("not_covered", "service_date is outside the member's coverage")

var errUnknownMember = sdk.Reject("unknown_member", "no member has this member_id")

// LoadMember returns the row of an enrolled member.
func LoadMember(ctx *sdk.Context, memberID string) (Member, error) {
	member, found := Members.Get(ctx, memberID)
	if !found {
		return member, identifier.RejectMissing("member_id", memberID, errUnknownMember)
	}
	return member, nil
}

// Plan is a member's cost sharing and coverage. Both dates are inclusive.
type Plan struct {
	DeductibleCents     int64  `quorate:"2,deductible_cents"`
	CoinsurancePercent  int64  `quorate:"3,coinsurance_percent"`
	OutOfPocketMaxCents int64  `quorate:"4,out_of_pocket_max_cents"`
	CoverageStart       string `quorate:"5,coverage_start"`
	CoverageEnd         string `quorate:"6,coverage_end"`
}

// Member is the row of a member.
type Member struct {
	sdk.UnknownFields
	Plan
	// Accumulators has one element per year with spending. They are not a table
	// keyed by year, because reverse_claim has no date from which to declare that row.
	Accumulators []Accumulator `quorate:"7,accumulators"`
	ClaimIDCases
}

// ClaimIDCasesGeneration is the Generation of a complete ClaimIDCases. Raise it to have every member's rebuilt.
// Generation 1 may lack the claims stored during a rollback, and padded IDs beyond the first 10,000.
const ClaimIDCasesGeneration = 2

// ClaimIDCases summarizes a member's claim IDs. If one has a letter at index i, bit i%64 is set in the mask of its case.
type ClaimIDCases struct {
	Generation int    `quorate:"8,claim_id_cases_generation"`
	UpperMask  uint64 `quorate:"9,claim_id_upper_mask"`
	LowerMask  uint64 `quorate:"10,claim_id_lower_mask"`
	// HasPaddedID is true if the first release may have stored an ID that begins or ends with an invisible character.
	HasPaddedID bool `quorate:"11,claim_id_is_padded"`
}

// Accumulator is a member's spending in one calendar year. It exceeds the Plan's limits only if update_member lowers them.
type Accumulator struct {
	sdk.UnknownFields
	Year               int   `quorate:"1,year"`
	DeductibleMetCents int64 `quorate:"2,deductible_met_cents"`
	OutOfPocketCents   int64 `quorate:"3,out_of_pocket_cents"`
}

// RemainingBenefits is what the member may still have to pay in one year.
type RemainingBenefits struct {
	DeductibleCents, OutOfPocketCents, CoinsurancePercent int64
}

// ComputeShare returns the member's share of allowedCents: the deductible, then coinsurance
// on the rest, rounded down. The out-of-pocket maximum cuts coinsurance first.
func (r RemainingBenefits) ComputeShare(allowedCents int64) (deductibleCents, coinsuranceCents int64) {
	deductibleCents = min(allowedCents, r.DeductibleCents, r.OutOfPocketCents)
	restCents, percent := allowedCents-deductibleCents, r.CoinsurancePercent
	// This equals restCents*percent/100, but cannot overflow.
	coinsuranceCents = restCents/100*percent + restCents%100*percent/100
	return deductibleCents, min(coinsuranceCents, r.OutOfPocketCents-deductibleCents)
}

// IsCovered reports whether the valid date serviceDate is within the coverage.
func (p *Plan) IsCovered(serviceDate string) bool {
	return p.CoverageStart <= serviceDate && serviceDate <= p.CoverageEnd
}

// GetRemainingBenefits subtracts the spending of year from the plan's limits.
func (m *Member) GetRemainingBenefits(year int) RemainingBenefits {
	spent := m.getAccumulator(year)
	return RemainingBenefits{
		DeductibleCents:    max(m.DeductibleCents-spent.DeductibleMetCents, 0),
		OutOfPocketCents:   max(m.OutOfPocketMaxCents-spent.OutOfPocketCents, 0),
		CoinsurancePercent: m.CoinsurancePercent,
	}
}

// AddSpending adds a claim's amounts to year. A reversal passes negative amounts.
func (m *Member) AddSpending(year int, deductibleCents, coinsuranceCents int64) {
	index := m.findAccumulator(year)
	if index == len(m.Accumulators) {
		m.Accumulators = append(m.Accumulators, Accumulator{Year: year})
	}
	m.Accumulators[index].DeductibleMetCents += deductibleCents
	m.Accumulators[index].OutOfPocketCents += deductibleCents + coinsuranceCents
}

func (m *Member) getAccumulator(year int) Accumulator {
	if index := m.findAccumulator(year); index < len(m.Accumulators) {
		return m.Accumulators[index]
	}
	return Accumulator{}
}

// findAccumulator returns the index of year, or len(m.Accumulators).
func (m *Member) findAccumulator(year int) int {
	index := 0
	for index < len(m.Accumulators) && m.Accumulators[index].Year != year {
		index++
	}
	return index
}
