package partition

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func startClusterWithSlowChannels(t *testing.T) *testCluster {
	c := newTestCluster(t, 1, 3, 1)
	c.deploySendingModule()
	c.setChannelDelay(20 * time.Millisecond)
	return c
}

func (c *testCluster) newTransfer(entityIDs ...string) *wire.Request {
	return c.newCommand("add:"+entityIDs[0]+":a", entityIDs...)
}

// checkShareOfCode returns an error if more than a tenth of calls end with code.
func checkShareOfCode(calls []*pendingCall, code wire.Code) error {
	count := 0
	for _, call := range calls {
		if call.waitForResponse().Code == code {
			count++
		}
	}
	if 10*count > len(calls) {
		return fmt.Errorf("%d of %d commands have ended as %v", count, len(calls), code)
	}
	return nil
}

func TestExcessCommandsOfABusyEntityAreRefused(t *testing.T) {
	checkWithBusyEntityAt := func(busyIndex int) error {
		c := startClusterWithSlowChannels(t)
		var calls []*pendingCall
		for index := range 400 {
			entityIDs := []string{fmt.Sprint("a/", index), fmt.Sprint("b/", index), fmt.Sprint("c/", index)}
			entityIDs[busyIndex] = entityIDs[busyIndex][:2] + "busy"
			calls = append(calls, c.start(c.newTransfer(entityIDs...)))
			c.RunFor(15 * time.Millisecond)
		}
		return checkShareOfCode(calls, wire.Code_CODE_OUTCOME_UNKNOWN)
	}
	require.NoError(t, checkWithBusyEntityAt(0))
	require.NoError(t, checkWithBusyEntityAt(1))
}

func TestSendRunsAmongCommandsOfItsBusyEntities(t *testing.T) {
	checkWithClients := func(clientCount int) error {
		c := startClusterWithSlowChannels(t)
		sendTime := c.GetElapsed() + 2*time.Second
		c.Schedule(sendTime-c.GetElapsed(), func() {
			c.start(c.newCommand("send:a/1+b/1:script:add.a/1.a,add.b/1.a,add.c/1.a", "a/sender"))
		})
		c.runClients(clientCount, 30*time.Second, func(clientIndex int) *wire.Request {
			return c.newTransfer([]string{"b/1", "c/1"}[clientIndex%2], fmt.Sprint("a/payee", clientIndex))
		})
		sends := c.groups[0].getLeader().machine.GetStatus().Sends
		require.EqualValues(t, 1, sends.ExecutedCount+sends.QueuedCount)
		if sends.ExecutedCount == 0 {
			return fmt.Errorf("the send has not run after %v", c.GetElapsed()-sendTime)
		}
		return nil
	}
	require.NoError(t, checkWithClients(2))
	require.NoError(t, checkWithClients(24))
}

func TestLockQueueRefusesBatchPriorityFirst(t *testing.T) {
	checkWithBatchHome := func(batchHome string) error {
		c := startClusterWithSlowChannels(t)
		var normalCalls []*pendingCall
		for index := range 1000 {
			if index%50 == 49 {
				normalCalls = append(normalCalls, c.start(c.newTransfer("a/1", "c/1")))
			}
			batchCommand := c.newTransfer(batchHome, fmt.Sprint("b/", index))
			batchCommand.BatchPriority = true
			c.start(batchCommand)
			c.RunFor(5 * time.Millisecond)
		}
		return checkShareOfCode(normalCalls, wire.Code_CODE_OVERLOADED)
	}
	require.NoError(t, checkWithBatchHome("a/2"))
	require.NoError(t, checkWithBatchHome("a/1"))
}

func TestEveryClientOfAnOverloadedHomeGetsAResult(t *testing.T) {
	c := newTestCluster(t, 1, 2, 1)
	c.setChannelDelay(10 * time.Millisecond)
	counts := c.runClients(33, 40*time.Second, func(int) *wire.Request { return newQuery("get:a/1:a get:b/$time:a", "b/1", "a/1") })
	require.Positive(t, slices.Min(counts), counts)
}
