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

// ErrNotCovered rejects a claim whose date is in no coverage period.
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

// Member is the row of a member.
type Member struct {
	sdk.UnknownFields
	// Plan is the latest coverage period.
	Plan
	// Accumulators has an element for each plan year with spending. They are not a table
	// keyed by year, because reverse_claim has no date from which to declare that row.
	Accumulators []Accumulator `quorate:"7,accumulators"`
	ClaimIDCases
	// EarlierPeriods precede Plan in ascending order. No periods overlap.
	EarlierPeriods []Period `quorate:"13,earlier_periods,optional"`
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
