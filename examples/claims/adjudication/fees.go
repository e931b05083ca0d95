package adjudication

import (
	"strconv"

	"github.com/nivara-health/quorate/examples/claims/identifier"
	"github.com/nivara-health/quorate/sdk"
)

// Fees holds the fees that set_fees has set, by procedure code. They take precedence over the sample schedule.
var Fees = sdk.NewReferenceTable[Fee]("fees")

// Fee is a row of Fees.
type Fee struct {
	sdk.UnknownFields
	FeeCents int64 `quorate:"1,fee_cents"`
}

// ProcedureFee is the fee of a procedure code without modifiers.
type ProcedureFee struct {
	ProcedureCode string `quorate:"1,procedure_code"`
	FeeCents      int64  `quorate:"2,fee_cents"`
}

// SetFeesRequest is the request of set_fees.
type SetFeesRequest struct {
	Fees []ProcedureFee `quorate:"1,fees"`
}

// SetFees adds or replaces fees for later claims.
func SetFees(ctx *sdk.Context, request SetFeesRequest) (sdk.Empty, error) {
	if len(request.Fees) == 0 {
		return sdk.Empty{}, sdk.Reject("invalid_claim", "fees has 0 elements, expected at least 1")
	}
	feeCentsByCode := make(map[string]int64, len(request.Fees))
	for index, fee := range request.Fees {
		if fault := findFeeFault(fee, feeCentsByCode); fault != "" {
			return sdk.Empty{}, sdk.Reject("invalid_claim", "fees["+strconv.Itoa(index)+"]."+fault)
		}
		feeCentsByCode[fee.ProcedureCode] = fee.FeeCents
		Fees.Put(ctx, fee.ProcedureCode, Fee{FeeCents: fee.FeeCents})
	}
	return sdk.Empty{}, nil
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
}

// GetFee returns the base code and the fee by which a line would be priced.
func GetFee(ctx *sdk.Context, request GetFeeRequest) (ProcedureFee, error) {
	baseCode := trimModifiers(request.ProcedureCode)
	feeCents, found := findFee(ctx, baseCode)
	if !found {
		return ProcedureFee{}, sdk.Reject("unknown_procedure", "procedure_code has no fee")
	}
	return ProcedureFee{baseCode, feeCents}, nil
}

func findFee(ctx *sdk.Context, baseCode string) (feeCents int64, found bool) {
	if fee, isSet := Fees.Get(ctx, baseCode); isSet {
		return fee.FeeCents, true
	}
	for _, sample := range sampleFees[hashCode(baseCode)] {
		if sample.ProcedureCode == baseCode {
			return sample.FeeCents, true
		}
	}
	return 0, false
}
