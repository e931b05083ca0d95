package workload

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"strconv"

	"github.com/nivara-health/quorate"
	"github.com/nivara-health/quorate/internal/verify/workload/model"
)

// feeSchedulePath names the reference data of the claims module, the only thing that the model shares with it.
const feeSchedulePath = "examples/claims/adjudication/fee_schedule.csv"

// LoadFeeSchedule returns the fees of the claims module.
func LoadFeeSchedule() (model.FeeSchedule, error) {
	content, err := quorate.ModuleSources.ReadFile(feeSchedulePath)
	if err != nil {
		return nil, fmt.Errorf("read the fee schedule: %w", err)
	}
	reader := csv.NewReader(bytes.NewReader(content))
	reader.FieldsPerRecord = 2
	rows, err := reader.ReadAll()
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", feeSchedulePath, err)
	}
	fees := model.FeeSchedule{}
	for _, row := range rows[min(1, len(rows)):] {
		if fees[row[0]], err = strconv.ParseInt(row[1], 10, 64); err != nil {
			return nil, fmt.Errorf("parse the fee of %s in %s: %w", row[0], feeSchedulePath, err)
		}
	}
	return fees, nil
}
