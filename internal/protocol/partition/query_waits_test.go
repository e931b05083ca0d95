package partition

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func TestScheduledQueryProgressesAmongTransfersThatWaitLong(t *testing.T) {
	c := newTestCluster(t, 1, 2, 1)
	c.setChannelDelay(10 * time.Millisecond)
	entityIDs := []string{"a/1", "b/1"}
	counts := c.runClients(33, 20*time.Second, func(clientIndex int) *wire.Request {
		if clientIndex == 0 {
			return newQuery("get:a/1:a get:b/$time:a", "b/1", "a/1")
		}
		return c.newCommand("add:a/1:a add:b/1:a", entityIDs[clientIndex%2], entityIDs[1-clientIndex%2])
	})
	t.Log(counts)
	require.GreaterOrEqual(t, slices.Min(counts), 8)
}

func TestExcessScheduledQueriesAreRefusedUntilTheLoadEnds(t *testing.T) {
	c := newTestCluster(t, 1, 2, 1)
	c.setChannelDelay(10 * time.Millisecond)
	loadEndTime := c.GetElapsed() + 40*time.Second
	calls, startTimes := make([]*pendingCall, 33), make([]time.Duration, 33)
	codeCounts := map[wire.Code]int{}
	for isPending := true; isPending; c.RunFor(time.Millisecond) {
		isPending = false
		for index, call := range calls {
			isAnswered := call != nil && call.Response != nil
			if isAnswered && call.Code == wire.Code_CODE_OK && c.GetElapsed() > loadEndTime {
				continue
			}
			if isAnswered {
				codeCounts[call.Code]++
			}
			if call == nil || isAnswered {
				calls[index], startTimes[index] = c.start(newQuery("get:a/1:a get:b/$time:a", "b/1", "a/1")), c.GetElapsed()
			}
			isPending = true
			require.LessOrEqual(t, c.GetElapsed()-startTimes[index], 2*time.Second)
		}
		require.Less(t, c.GetElapsed(), loadEndTime+10*time.Second, codeCounts)
	}
	t.Log(codeCounts, c.GetElapsed()-loadEndTime)
	require.ElementsMatch(t, []wire.Code{wire.Code_CODE_OK, wire.Code_CODE_OVERLOADED}, slices.Collect(maps.Keys(codeCounts)))
}
