package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
	"github.com/nivara-health/quorate/internal/protocol/partition/outcome"
)

// offerCommands sends commandsPerMillisecond for duration. It counts the receipts, and the refusals that Handle did and did not return itself.
func (c *testCluster) offerCommands(commandsPerMillisecond int, duration time.Duration) (receiptCount, immediateCount, delayedCount int) {
	var calls []*pendingCall
	for range duration.Milliseconds() {
		for range commandsPerMillisecond {
			if call := c.start(c.newCommand("add:a/1:a", "a/1")); call.Response != nil {
				immediateCount++
			} else {
				calls = append(calls, call)
			}
		}
		c.RunFor(time.Millisecond)
	}
	for _, call := range calls {
		if call.waitForResponse().Code == wire.Code_CODE_OK {
			receiptCount++
		}
	}
	return receiptCount, immediateCount, len(calls) - receiptCount
}

func TestSustainedOverloadIsRefusedBeforeTheApplyLoop(t *testing.T) {
	const capacityPerMillisecond = 16
	c := newTestCluster(t, 1, 1, 1)
	c.groups[0].commitInterval = flow.MaxEntryItems / capacityPerMillisecond * time.Millisecond
	totalCount, _, _ := c.offerCommands(3*capacityPerMillisecond, 600*time.Millisecond)
	receiptCount, immediateCount, delayedCount := c.offerCommands(3*capacityPerMillisecond, 500*time.Millisecond)
	require.Greater(t, receiptCount, 500*capacityPerMillisecond*95/100)
	require.Less(t, delayedCount, immediateCount/100)
	totalCount += receiptCount

	c.RunFor(2 * time.Second)
	require.Zero(t, c.groups[0].getLeader().requests.Flow.GetUnansweredCount())
	c.requireResult(fmt.Sprint(totalCount), c.call(newQuery("get:a/1:a", "a/1")))
}

func TestCommandsAreRefusedWhileMemoryIsOverloaded(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	isOverloaded := true
	c.groups[0].getLeader().config.IsMemoryOverloaded = func() bool { return isOverloaded }
	refusal := c.call(c.newCommand("add:a/1:a", "a/1"))
	require.Equal(t, wire.Code_CODE_OVERLOADED, refusal.Code)
	require.True(t, refusal.AtCapacity)
	c.requireResult("-", c.call(newQuery("get:a/1:a", "a/1")))

	isOverloaded = false
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.requireResult("1", c.call(newQuery("get:a/1:a", "a/1")))
}

func TestSlowerCommitsCauseNoLimitBelowThePipelineCapacity(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	c.offerCommands(1, 100*time.Millisecond)
	c.groups[0].commitInterval = 32 * time.Millisecond
	_, immediateCount, _ := c.offerCommands(2, 2*time.Second)
	require.Zero(t, immediateCount)
}

func TestBusyPartitionGathersRequestsWhileAnEntryIsInFlight(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	g := c.groups[0]
	c.call(c.newCommand("add:a/1:a", "a/1"))
	leader := g.getLeader().leader
	g.isStalled = true
	for range 3 {
		c.start(c.newCommand("add:a/1:a", "a/1"))
		c.RunFor(time.Millisecond)
	}
	require.Equal(t, 2, leader.outcomes.CountProposals())
	for range flow.MaxEntryItems {
		c.start(c.newCommand("add:a/1:a", "a/1"))
	}
	c.RunFor(time.Millisecond)
	require.Equal(t, 3, leader.outcomes.CountProposals())
}

func TestOldLockQueueRefusesAtOnce(t *testing.T) {
	c := newTestCluster(t, 1, 2, 1)
	c.blockMessagesTo(1)
	c.start(c.newCommand("add:a/1:a", "a/1", "b/1"))
	c.RunFor(10 * time.Millisecond)
	waiting := c.start(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(outcome.MaxLockQueueDelay + time.Millisecond)
	refused := c.start(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(time.Millisecond)
	require.Equal(t, wire.Code_CODE_OVERLOADED, refused.GetCode())
	c.getDelays = getDefaultDelays
	c.requireResult("2", waiting.waitForResponse())
}

func TestBurstOfLargeWritesIsRefusedBeforeItIsLogged(t *testing.T) {
	const commandCount, outputBytes, expectedCount = 20, 4 << 20, 4
	for _, isKnownOnArrival := range []bool{true, false} {
		c, outputs := newTestCluster(t, 1, 1, 1), &flow.OutputWindow{}
		c.groups[0].getLeader().requests.Outputs = outputs
		command := c.newCommand("add:a/1:a", "a/1").GetCommand()
		if isKnownOnArrival {
			outputs.RecordRun(command.Module, command.Handler, outputBytes)
		}
		var calls []*pendingCall
		for range commandCount {
			calls = append(calls, c.start(c.newCommand("add:a/1:a", "a/1")))
		}
		outputs.RecordRun(command.Module, command.Handler, outputBytes)
		for index, call := range calls {
			require.Equal(t, index >= expectedCount, call.waitForResponse().AtCapacity)
		}
		c.requireResult(fmt.Sprint(expectedCount+1), c.call(c.newCommand("add:a/1:a", "a/1")))
	}
}

// The machines of the test cluster record no runs, like a node without a replica of the decider.
func TestTransactionsThatRunOnOtherNodesEndALargeEstimate(t *testing.T) {
	c, outputs := newTestCluster(t, 1, 2, 1), &flow.OutputWindow{}
	c.groups[0].getLeader().requests.Outputs = outputs
	startTransaction := func(index int) *pendingCall {
		home, last := fmt.Sprintf("a/%d", index), fmt.Sprintf("b/%d", index)
		return c.start(c.newCommand("add:"+last+":a", home, last))
	}
	command := c.newCommand("add:b/1:a", "a/1", "b/1").GetCommand()
	outputs.RecordRun(command.Module, command.Handler, 4<<20)
	for index := range 8 {
		c.requireResult("1", startTransaction(index).waitForResponse())
	}
	var calls []*pendingCall
	for index := range 20 {
		calls = append(calls, startTransaction(8+index))
	}
	for _, call := range calls {
		c.requireResult("1", call.waitForResponse())
	}
}
