package adjudication

import (
	"slices"
	"strconv"

	"github.com/nivara-health/quorate/examples/claims/eligibility"
	"github.com/nivara-health/quorate/examples/claims/identifier"
	"github.com/nivara-health/quorate/sdk"
)

// Fees holds the fees that set_fees has set, by procedure code. They take precedence over the sample schedule.
var Fees = sdk.NewReferenceTable[Fee]("fees")

// RequiredField belongs in sdk.Module.Required. A version without it ignores every effective_date.
const RequiredField = "field fees/dated_fees"

// maxDatedFeeCount bounds a row of Fees. It allows 20 years of monthly changes.
const maxDatedFeeCount = 240

// Fee is a row of Fees. It holds every date of its code, so that a line costs one read.
type Fee struct {
	sdk.UnknownFields
	// FeeCents applies before the first of DatedFees, unless HasOnlyDatedFees is set.
	FeeCents int64 `quorate:"1,fee_cents"`
	// DatedFees are in ascending order of their distinct dates.
	DatedFees        []DatedFee `quorate:"2,dated_fees,optional"`
	HasOnlyDatedFees bool       `quorate:"3,has_only_dated_fees,optional"`
}

// DatedFee applies to the service dates from EffectiveDate until the code's next DatedFee.
type DatedFee struct {
	sdk.UnknownFields
	EffectiveDate eligibility.Date `quorate:"1,effective_date"`
	FeeCents      int64            `quorate:"2,fee_cents"`
}

// ProcedureFee is the fee of a procedure code without modifiers.
type ProcedureFee struct {
	ProcedureCode string `quorate:"1,procedure_code"`
	FeeCents      int64  `quorate:"2,fee_cents"`
}

// SetFeesRequest is the request of set_fees.
type SetFeesRequest struct {
	Fees          []ProcedureFee `quorate:"1,fees"`
	EffectiveDate string         `quorate:"2,effective_date,nonzero"`
}

// SetFees adds or replaces fees for later claims. A fee without a date replaces the code's dated fees too.
func SetFees(ctx *sdk.Context, request SetFeesRequest) (sdk.Empty, error) {
	if len(request.Fees) == 0 {
		return sdk.Empty{}, sdk.Reject("invalid_claim", "fees has 0 elements, expected at least 1")
	}
	effectiveDate, err := parseOptionalDate("effective_date", request.EffectiveDate, 0)
	if err != nil {
		return sdk.Empty{}, err
	}
	feeCentsByCode := make(map[string]int64, len(request.Fees))
	for index, fee := range request.Fees {
		if fault := findFeeFault(fee, feeCentsByCode); fault != "" {
			return sdk.Empty{}, rejectFee(index, fault)
		}
		feeCentsByCode[fee.ProcedureCode] = fee.FeeCents
		row := Fee{FeeCents: fee.FeeCents}
		if effectiveDate != 0 {
			row = addDatedFee(ctx, fee, effectiveDate)
		}
		if len(row.DatedFees) > maxDatedFeeCount {
			return sdk.Empty{}, rejectFee(index, "procedure_code has 240 effective dates, which is the limit")
		}
		Fees.Put(ctx, fee.ProcedureCode, row)
	}
	return sdk.Empty{}, nil
}

func rejectFee(index int, fault string) error {
	return sdk.Reject("invalid_claim", "fees["+strconv.Itoa(index)+"]."+fault)
}

func parseOptionalDate(fieldName, date string, defaultDate eligibility.Date) (eligibility.Date, error) {
	if date == "" {
		return defaultDate, nil
	}
	return eligibility.ParseDate(fieldName, date)
}

// addDatedFee returns the row of the fee's code, with the fee added or replaced at effectiveDate.
func addDatedFee(ctx *sdk.Context, fee ProcedureFee, effectiveDate eligibility.Date) Fee {
	row, found := Fees.Get(ctx, fee.ProcedureCode)
	row.HasOnlyDatedFees = row.HasOnlyDatedFees || !found
	index, hasDate := slices.BinarySearchFunc(row.DatedFees, effectiveDate,
		func(dated DatedFee, date eligibility.Date) int { return int(dated.EffectiveDate - date) })
	if !hasDate {
		row.DatedFees = slices.Insert(row.DatedFees, index, DatedFee{EffectiveDate: effectiveDate})
	}
	row.DatedFees[index].FeeCents = fee.FeeCents
	return row
}

// findFeeFault returns "" if fee is valid, and agrees with the earlier fees of its request.
func findFeeFault(fee ProcedureFee, earlierFeeCents map[string]int64) string {
	feeCents, isRepeated := earlierFeeCents[fee.ProcedureCode]
	switch {
	case len(fee.ProcedureCode) > maxCodeBytes:
		return "procedure_code has more than 64 bytes"
	case !identifier.IsValid(fee.ProcedureCode):
		return "procedure_code must be printable ASCII without spaces"
	case trimModifiers(fee.ProcedureCode) != fee.ProcedureCode:
		return "procedure_code has a modifier, but a line is priced by its base code"
	case fee.FeeCents < 0 || fee.FeeCents > maxFeeCents:
		return "fee_cents is out of range, expected 0 to 1000000000"
	case isRepeated && feeCents != fee.FeeCents:
		return "procedure_code is repeated with another fee"
	}
	return ""
}

// GetFeeRequest is the request of get_fee.
type GetFeeRequest struct {
	ProcedureCode string `quorate:"1,procedure_code"`
	// ServiceDate defaults to the present UTC date.
	ServiceDate string `quorate:"2,service_date,optional"`
}

// GetFee returns the base code and the fee by which a line would be priced.
func GetFee(ctx *sdk.Context, request GetFeeRequest) (ProcedureFee, error) {
	var today eligibility.Date
	if request.ServiceDate == "" { // A strong read that calls ctx.Now waits for every node.
		today = eligibility.ConvertToDate(ctx.Now())
	}
	serviceDate, err := parseOptionalDate("service_date", request.ServiceDate, today)
	if err != nil {
		return ProcedureFee{}, err
	}
	baseCode := trimModifiers(request.ProcedureCode)
	feeCents, found := findFee(ctx, baseCode, serviceDate)
	if !found {
		return ProcedureFee{}, sdk.Reject("unknown_procedure", "procedure_code has no fee")
	}
	return ProcedureFee{baseCode, feeCents}, nil
}

func findFee(ctx *sdk.Context, baseCode string, serviceDate eligibility.Date) (feeCents int64, found bool) {
	if fee, isSet := Fees.Get(ctx, baseCode); isSet {
		for index := len(fee.DatedFees) - 1; index >= 0; index-- {
			if dated := &fee.DatedFees[index]; dated.EffectiveDate <= serviceDate {
				return dated.FeeCents, true
			}
		}
		if !fee.HasOnlyDatedFees {
			return fee.FeeCents, true
		}
	}
	for _, sample := range sampleFees[hashCode(baseCode)] {
		if sample.ProcedureCode == baseCode {
			return sample.FeeCents, true
		}
	}
	return 0, false
}
