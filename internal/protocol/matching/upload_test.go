package matching

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUploadJoinsOnlyConsecutivePagesOfOneStatement(t *testing.T) {
	var upload Upload
	addPage := func(cursor, nextCursor string, paymentCount int) (*Statement, error) {
		statement, isComplete, err := upload.AddPage(cursor, fmt.Appendf(nil,
			`{"since":"2027-01-01T00:00:00Z","until":"2027-01-02T00:00:00Z","payment_count":%d,"next_cursor":%q,
			"payments":[{"idempotency_key":"K%s","body":{}}]}`, paymentCount, nextCursor, cursor))
		require.Equal(t, statement != nil, isComplete)
		return statement, err
	}
	for _, cursors := range [][2]string{{"", "abandoned"}, {"", "1"}, {"1", "2"}, {"1", "2"}} {
		statement, err := addPage(cursors[0], cursors[1], 3)
		require.NoError(t, err)
		require.Nil(t, statement)
	}
	_, err := addPage("abandoned", "", 3)
	require.ErrorContains(t, err, "cursor is not")
	_, err = addPage("2", "", 4)
	require.ErrorContains(t, err, "has changed")
	statement, err := addPage("2", "", 3)
	require.NoError(t, err)
	require.Equal(t, []Payment{{"K", []byte("{}")}, {"K1", []byte("{}")}, {"K2", []byte("{}")}}, statement.Payments)
	_, err = addPage("", "", 3)
	require.ErrorContains(t, err, "the listing has 1 payments")
}
