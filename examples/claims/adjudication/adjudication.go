// Package adjudication prices claims, splits their cost between member and plan, and stores the outcome.
package adjudication

import (
	"math"
	"strconv"

	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/examples/claims/identifier"
	"github.com/nivara-health/quorate/sdk"
)

// MaxLineCount bounds the lines of a claim.
const MaxLineCount = 999

// maxUnitCount bounds the units of a line.
const maxUnitCount = 9999

// maxCodeBytes bounds a procedure code with its modifiers.
const maxCodeBytes = 64

// ClaimTable holds a member's claims by claim ID. Only expiry deletes a row, so a claim ID is not accepted twice before that.
type ClaimTable = sdk.Table[Claim]

// Claim is the row of an adjudicated claim.
type Claim struct {
	sdk.UnknownFields
	Amounts
	ProviderID string `quorate:"5,provider_id"`
	// Year and Sequence are the key of the member's accumulator that holds the claim's share.
	Year       int  `quorate:"6,year"`
	Sequence   int  `quorate:"8,sequence,optional"`
	IsReversed bool `quorate:"7,is_reversed"`
	// ServiceEndUnixSeconds is the last second of the latest service date of any revision. It is 0 in a row of an earlier release.
	ServiceEndUnixSeconds int64 `quorate:"9,service_end_unix_seconds,optional"`
	// IsFromTenant is true if the provider has submitted revision 0 with its own token. It is false in a row of an earlier release.
	IsFromTenant bool `quorate:"10,is_from_tenant,optional"`
	// SharedClaimID is the exact ID of a row of ClaimStore.SharedClaims, and is empty in any other row.
	SharedClaimID string `quorate:"11,shared_claim_id,optional"`
	// BilledHistoryCents has the billed total of each revision of a tenant's claim, oldest first and without consecutive repeats.
	// An earlier release neither writes nor extends it; see hasBilledHistory.
	BilledHistoryCents []int64 `quorate:"12,billed_history_cents,optional"`
}

// Line is one billed procedure.
type Line struct {
	ProcedureCode string `quorate:"1,procedure_code"`
	BilledCents   int64  `quorate:"2,billed_cents"`
	// Units is 0 if it is absent, which means 1.
	Units int64 `quorate:"3,units,nonzero"`
}

// Amounts satisfy 0 <= DeductibleCents + CoinsuranceCents <= AllowedCents <= BilledCents.
type Amounts struct {
	BilledCents      int64 `quorate:"1,billed_cents"`
	AllowedCents     int64 `quorate:"2,allowed_cents"`
	DeductibleCents  int64 `quorate:"3,deductible_cents"`
	CoinsuranceCents int64 `quorate:"4,coinsurance_cents"`
}

// Result explains a claim: the billed amount equals PlanPaidCents plus the Adjustments.
type Result struct {
	AllowedCents     int64        `quorate:"1,allowed_cents"`
	DeductibleCents  int64        `quorate:"2,deductible_cents"`
	CoinsuranceCents int64        `quorate:"3,coinsurance_cents"`
	PlanPaidCents    int64        `quorate:"4,plan_paid_cents"`
	Adjustments      []Adjustment `quorate:"5,adjustments"`
}

// Adjustment is a part of the billed amount that the plan does not pay.
type Adjustment struct {
	Code        string `quorate:"1,code"`
	AmountCents int64  `quorate:"2,amount_cents"`
}

// PriceLines returns the billed and allowed amounts. A line is allowed up to its units times the
// fee of its base code on serviceDate. An invalid line takes precedence over an unknown procedure.
func PriceLines(ctx *sdk.Context, lines []Line, serviceDate eligibility.Date) (amounts Amounts, err error) {
	if len(lines) == 0 || len(lines) > MaxLineCount {
		return amounts, sdk.Reject("invalid_claim", "lines has "+strconv.Itoa(len(lines))+" elements, expected 1 to 999")
	}
	for index := range lines {
		line := &lines[index]
		if len(line.ProcedureCode) > maxCodeBytes {
			return amounts, rejectLine("invalid_claim", index, "procedure_code has more than 64 bytes")
		}
		baseCode := trimModifiers(line.ProcedureCode)
		feeCents, found := findFee(ctx, baseCode, serviceDate)
		isListed := found && len(baseCode) == len(line.ProcedureCode) // Only valid codes have fees.
		switch {
		case !isListed && !identifier.IsValid(line.ProcedureCode):
			return amounts, rejectLine("invalid_claim", index, "procedure_code must be printable ASCII without spaces")
		case line.BilledCents < 0:
			return amounts, rejectLine("invalid_claim", index, "billed_cents is negative")
		case line.BilledCents > math.MaxInt64-amounts.BilledCents:
			return amounts, rejectLine("invalid_claim", index, "billed_cents overflows the claim's total")
		case uint64(line.Units) > maxUnitCount:
			return amounts, rejectLine("invalid_claim", index, "units must be from 1 to 9999")
		case !found && err == nil:
			err = rejectLine("unknown_procedure", index, "procedure_code has no fee")
		}
		amounts.BilledCents += line.BilledCents
		amounts.AllowedCents += min(line.BilledCents, max(line.Units, 1)*feeCents)
	}
	return amounts, err
}

// trimModifiers removes each trailing hyphen that two characters follow. A malformed modifier stays, and has no fee.
func trimModifiers(code string) string {
	for end := len(code); end > 3 && code[end-3] == '-' && code[end-2] != '-' && code[end-1] != '-'; end = len(code) {
		code = code[:end-3]
	}
	return code
}

func rejectLine(code string, index int, fault string) error {
	return sdk.Reject(code, "lines["+strconv.Itoa(index)+"]."+fault)
}

// GetPlanPaidCents returns the plan's share.
func (a *Amounts) GetPlanPaidCents() int64 {
	return a.AllowedCents - a.DeductibleCents - a.CoinsuranceCents
}

// BuildResult lists the adjustments that are not zero.
func (a *Amounts) BuildResult() Result {
	adjustments := make([]Adjustment, 0, 3)
	for _, adjustment := range [...]Adjustment{
		{"CO-45", a.BilledCents - a.AllowedCents},
		{"PR-1", a.DeductibleCents},
		{"PR-2", a.CoinsuranceCents},
	} {
		if adjustment.AmountCents != 0 {
			adjustments = append(adjustments, adjustment)
		}
	}
	return Result{a.AllowedCents, a.DeductibleCents, a.CoinsuranceCents, a.GetPlanPaidCents(), adjustments}
}
