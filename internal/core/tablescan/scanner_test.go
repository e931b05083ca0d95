package tablescan

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
)

// listSteps separates the steps of a pass over the prefixes "a" and "c" by "|". Each key has 2 bytes, and each value 3.
func listSteps(bounds Scanner) string {
	store := kvtest.NewStore()
	for key := range strings.FieldsSeq("a1 a2 a3 b1 c1 c2 c3 d1") {
		store.Set([]byte(key), []byte("123"))
	}
	var steps []string
	for cursor, isLast := []byte(nil), false; !isLast; isLast = cursor == nil {
		scanner, keys := bounds, []string{}
		scanner.Scan = store.Scan
		for _, prefix := range []string{"a", "c"} {
			scanner.ScanPrefix([]byte(prefix), cursor, func(key, _ []byte) { keys = append(keys, string(key)) })
		}
		steps, cursor = append(steps, strings.Join(keys, " ")), scanner.NextKey
	}
	return strings.Join(steps, " | ")
}

// These ends are replicated state.
func TestStepEndsExactlyAtItsBounds(t *testing.T) {
	for index, testCase := range []struct {
		bounds   Scanner
		expected string
	}{
		{Scanner{}, "a1 a2 a3 c1 c2 c3"},
		{Scanner{MaxVisitCount: 3}, "a1 a2 a3 | c1 c2 c3"},
		{Scanner{MaxVisitCount: 4}, "a1 a2 a3 c1 | c2 c3"},
		{Scanner{MaxVisitBytes: 6}, "a1 a2 | a3 c1 | c2 c3"},
		{Scanner{MaxVisitBytes: 7}, "a1 a2 a3 | c1 c2 c3"},
		{Scanner{MaxVisitBytes: 10, CountsKeyBytes: true}, "a1 a2 | a3 c1 | c2 c3"},
		{Scanner{MaxVisitBytes: 1}, "a1 | a2 | a3 | c1 | c2 | c3"},
	} {
		require.Equal(t, testCase.expected, listSteps(testCase.bounds), "case %d", index)
	}
	callCount := 0
	require.Equal(t, "a1 a2 | a3 c1 c2 c3", listSteps(Scanner{EndsBefore: func(_, _ []byte) bool {
		callCount++
		return callCount == 3
	}}))
	require.Equal(t, 7, callCount)
}

func TestScanSeeksPastEachLongTableOfAnotherName(t *testing.T) {
	store := kvtest.NewStore()
	for _, table := range []string{"long1", "long2", "selected"} {
		for index := range 100 {
			store.Set(kv.AppendRowKey(nil, "account:1", table, fmt.Sprint(index)), []byte{1})
		}
	}
	scanner, rowCount := Scanner{Scan: store.Scan}, 0
	scanner.ScanTables("account", []string{"selected"}, nil, func(_, _ []byte) { rowCount++ })
	require.Equal(t, []int{100, 100 + 2*maxSkippedRowCount}, []int{rowCount, scanner.VisitCount})
}
