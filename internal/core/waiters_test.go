package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

func (c *testCluster) newTransfer(payerID, payeeID string) *wire.Command {
	c.advanceTime(time.Millisecond)
	return c.newCommand(fmt.Sprintf("add:%s:a add:%s:a", payerID, payeeID), payerID, payeeID)
}

// startCommand submits command, and returns a function that gives its latest result.
func (c *testCluster) startCommand(command *wire.Command) func() state.Result {
	pending := c.submit(command)
	return func() state.Result { return c.getFinalResult(command.Home, pending) }
}

func (c *testCluster) countWaiters(id group.ID) int {
	return len(readPairs(c.partitions[id].store, state.WaiterPrefix, state.WaiterPrefix+1))
}

// startWaiter leaves a transfer from a/1 waiting on partition 1, for a transfer from b/1 to c/1.
func (c *testCluster) startWaiter() func() state.Result {
	getResult := c.startCommand(c.newTransfer("a/1", "b/1"))
	c.submit(c.newTransfer("b/1", "c/1"))
	c.deliver(0, 1)
	require.Equal(c.t, 1, c.countWaiters(1))
	return getResult
}

func TestOlderOfTwoOppositeTransfersCommits(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	getOlder, getYounger := c.startCommand(c.newTransfer("b/1", "a/1")), c.startCommand(c.newTransfer("a/1", "b/1"))
	olderPrepare, youngerPrepare := c.buildBatch(1, 0), c.buildBatch(0, 1)
	c.applyBatch(0, olderPrepare)
	c.applyBatch(1, youngerPrepare)
	c.reopen(0)
	c.deliverAll()
	require.Equal(t, "1 1", c.formatResult(getOlder()))
	require.True(t, getYounger().Conflict)
	require.Zero(t, c.countWaiters(0))
	c.requireIdle()
}

func TestOppositeTransfersEndWhilePartitionsDifferInProtocol(t *testing.T) {
	for _, versions := range [][2]uint32{{version.Second, version.Third}, {version.Third, version.Second}} {
		c := newTestClusterAtVersion(t, version.Second, 0, 1)
		commands := []*wire.Command{c.newTransfer("a/1", "b/1"), c.newTransfer("b/1", "a/1")}
		for index, command := range commands {
			c.protocolVersion = versions[index]
			c.submit(command)
		}
		c.protocolVersion = version.Second
		c.deliverAll()
		c.requireIdle()
		for _, command := range commands {
			require.NotNil(t, c.execute(command).Record)
		}
		require.Equal(t, "2 2", c.run("get:a/1:a get:b/1:a", "a/1", "b/1"))
	}
}

func TestRestartWaitsForAYoungerLockOnItsHome(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2)
	getResult := c.startCommand(c.newCommand("add:a/1:a add:b/1:a add:a/2:a", "a/1", "b/1"))
	c.submit(c.newTransfer("a/2", "c/1"))
	c.deliver(0, 1)
	c.deliver(1, 0)
	c.reopen(0)
	c.deliverAll()
	require.Equal(t, "1 1 2", c.formatResult(getResult()))
	c.requireIdle()
}

func TestWaiterEndsWhenAnOlderOneTakesItsLock(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2)
	getOlder := c.startCommand(c.newCommand("add:b/1:a", "a/2", "b/1", "c/2"))
	getYounger := c.startCommand(c.newTransfer("a/1", "b/1"))
	c.submit(c.newTransfer("b/1", "c/1"))
	for _, hop := range [][2]group.ID{{0, 1}, {1, 2}, {2, 1}, {1, 0}} {
		c.deliver(hop[0], hop[1])
	}
	require.True(t, getYounger().Conflict)
	c.deliverAll()
	require.Equal(t, "2", c.formatResult(getOlder()))
}

func TestNothingWaitsForAStrandedLock(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2)
	getResult := c.startWaiter()
	c.advanceTime(holds.MaxAwaitedLockAgeNanos)
	c.applyItems(1)
	c.deliver(1, 0)
	require.True(t, getResult().Conflict)
	require.False(t, c.partitions[0].holds.IsLocked("account:a/1"))
	require.True(t, c.partitions[1].holds.IsLocked("account:b/1"))
}

func TestWaiterDoesNotStallItsRoute(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2)
	c.startWaiter()
	for range 4 {
		c.advanceTime(holds.StalledRouteNanos / 2)
		getResult := c.startCommand(c.newTransfer("a/2", "b/2"))
		c.deliver(0, 1)
		c.deliver(1, 0)
		require.NotNil(t, getResult().Record)
	}
}

func TestWaiterThatLostHistoryHasDecidedIsTooOld(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2)
	getResult := c.startWaiter()
	restoreDecider := c.backUp(1)
	c.deliver(1, 2)
	c.deliver(2, 1)
	require.Equal(t, "2", c.formatResult(c.runQuery(1, "get:b/1:a", "b/1")))
	restoreDecider(2)
	clear(c.partitions[1].completions)
	c.applyItems(1)
	require.Equal(t, 1, c.countWaiters(1), "the waiter has ended before the comparison of the channels")
	for range 3 {
		for _, peer := range []group.ID{0, 2} {
			c.deliver(1, peer)
			c.deliver(peer, 1)
		}
	}
	c.deliverAll()
	require.Equal(t, wire.Code_CODE_TOO_OLD, getResult().Code)
	require.Equal(t, "- 1", c.run("get:a/1:a get:b/1:a", "a/1", "b/1"))
	c.requireIdle()
}

func TestWaiterCountIsBounded(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2)
	for index := range holds.MaxWaiterCount {
		c.submit(c.newCommand("add:b/1:a", fmt.Sprint("a/", index), "b/1"))
		c.submit(c.newCommand("add:b/1:a", fmt.Sprint("c/", index), "b/1"))
	}
	c.submit(c.newTransfer("b/1", "c/x"))
	c.deliver(0, 1)
	c.deliver(2, 1)
	require.Equal(t, holds.MaxWaiterCount, c.countWaiters(1))
	c.deliverAll()
	require.Equal(t, fmt.Sprint(holds.MaxWaiterCount+1), c.run("get:b/1:a", "b/1"))
}
