package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
)

func TestStalledLeaderQueuesOneEntryAndExecutesNoRefusedCommand(t *testing.T) {
	const commandCount = 5 * flow.MaxEntryItems
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	g.isStalled = true
	var calls []*pendingCall
	for range commandCount {
		calls = append(calls, c.start(c.newCommand("add:a/1:a", "a/1")))
		c.RunFor(time.Millisecond)
	}
	counts := map[wire.Code]int{}
	immediateCount := commandCount - g.getLeader().requests.Flow.GetUnansweredCount()
	for _, call := range calls {
		counts[call.waitForResponse().Code]++
	}
	const proposedCount = flow.MaxPartialEntries + 2*flow.MaxEntryItems
	require.Equal(t, map[wire.Code]int{
		wire.Code_CODE_OUTCOME_UNKNOWN: proposedCount,
		wire.Code_CODE_UNAVAILABLE:     flow.MaxEntryItems,
		wire.Code_CODE_OVERLOADED:      commandCount - proposedCount - flow.MaxEntryItems,
	}, counts)
	require.Equal(t, counts[wire.Code_CODE_OVERLOADED], immediateCount, "refusals on arrival")
	g.elect(1, true)
	c.requireResult(fmt.Sprint(proposedCount), c.call(newQuery("get:a/1:a", "a/1")))
}
