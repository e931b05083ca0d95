package matching

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/ledger"
)

func TestOnlyARepeatInAnotherEpochShowsALostDiscard(t *testing.T) {
	discard := ledger.Resolution{DiscardID: "01", DiscardEpoch: 1}
	for name, testCase := range map[string]struct {
		other       ledger.Resolution
		expectsLoss bool
	}{
		"repeat":                  {ledger.Resolution{DiscardID: "02", DiscardEpoch: 2}, true},
		"repeat with the same ID": {ledger.Resolution{DiscardID: "01", DiscardEpoch: 2}, true},
		"retry in the same epoch": {discard, false},
		"successor":               {ledger.Resolution{DiscardID: "02", DiscardEpoch: 2, PreviousDiscardUnixNanos: 100}, false},
		"other partition":         {ledger.Resolution{DiscardID: "02", DiscardEpoch: 2, Partition: 1}, false},
		"other target":            {ledger.Resolution{DiscardID: "02", DiscardEpoch: 2, Key: "other"}, false},
	} {
		require.Equal(t, testCase.expectsLoss, mayBeLost(discard, []ledger.Resolution{discard, testCase.other}, 200), name)
	}
}
