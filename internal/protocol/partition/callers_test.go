package partition

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
)

func TestEntryHoldsEachCallerOnce(t *testing.T) {
	for _, callerCount := range []int{1, 7, flow.MaxEntryItems} {
		entry, index := &corepb.Entry{}, callerIndex{}
		for itemIndex := range flow.MaxEntryItems {
			caller := wire.NewCaller("clinic", fmt.Sprint("P", itemIndex%callerCount), []string{"submit"})
			require.EqualValues(t, 1+itemIndex%callerCount, index.internCaller(entry, caller))
			require.EqualValues(t, caller, entry.Callers[itemIndex%callerCount])
		}
		require.Len(t, entry.Callers, callerCount)
		require.Zero(t, index.internCaller(entry, nil))
	}
}
