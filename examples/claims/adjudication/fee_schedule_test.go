package adjudication

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFeeScheduleAcceptsSpreadsheetExport(t *testing.T) {
	require.Equal(t, map[string]int64{"A": 100, "B": 0}, parseFeeSchedule("\ufeffprocedure_code,fee_cents\r\nA,100\r\n\r\nB,0"))
}

func TestFeeScheduleReportsInvalidLine(t *testing.T) {
	for _, line := range []string{"A,5", "B,-1", "B,1.50", "B", ",1", `"B",1`, "B ,1", "B,1,2", "B-25,1", "B,1000000001"} {
		require.PanicsWithValue(t,
			"fee_schedule.csv line 2: expected a unique, unquoted procedure_code without a hyphen, and fee_cents from 0 to 1000000000",
			func() { parseFeeSchedule("A,100\n" + line) }, line)
	}
}
