package adjudication

import (
	_ "embed"
	"strconv"
	"strings"

	"github.com/nivara-health/quorate/examples/claims/identifier"
)

// maxFeeCents bounds a fee, so that no line's units times its fee can overflow.
const maxFeeCents = 1_000_000_000

// feeScheduleCSV has sample fees, for the codes that Fees lacks. The code hash covers it.
//
//go:embed fee_schedule.csv
var feeScheduleCSV string

// sampleFees is built during initialization, so no command pays for it.
var sampleFees = buildFeeBuckets(parseFeeSchedule(feeScheduleCSV))

// feeBuckets is a hash table. In Wasm, a look-up in a Go map makes several calls, and this one only compares strings.
type feeBuckets [256][]ProcedureFee

func hashCode(code string) (hash uint8) {
	for index := range len(code) {
		hash = 31*hash + code[index]
	}
	return hash
}

func buildFeeBuckets(feeCentsByCode map[string]int64) (buckets feeBuckets) {
	for code, feeCents := range feeCentsByCode {
		buckets[hashCode(code)] = append(buckets[hashCode(code)], ProcedureFee{code, feeCents})
	}
	return buckets
}

// parseFeeSchedule panics on an invalid line, which fails the module's build.
// It avoids encoding/csv, which would link fmt into the module.
func parseFeeSchedule(text string) map[string]int64 {
	fees := map[string]int64{}
	for index, line := range strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n") {
		line = strings.TrimSuffix(line, "\r")
		if line == "" || line == "procedure_code,fee_cents" {
			continue
		}
		code, feeText, _ := strings.Cut(line, ",")
		feeCents, err := strconv.ParseInt(feeText, 10, 64)
		isValidCode := identifier.IsValid(code) && !strings.ContainsAny(code, `"-`)
		if _, isDuplicate := fees[code]; err != nil || feeCents < 0 || feeCents > maxFeeCents || !isValidCode || isDuplicate {
			panic("fee_schedule.csv line " + strconv.Itoa(index+1) +
				": expected a unique, unquoted procedure_code without a hyphen, and fee_cents from 0 to 1000000000")
		}
		fees[code] = feeCents
	}
	return fees
}
