package core

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

const waitingCallbackCount = 500

// unlockAfterLargeResults applies the entry that unlocks a/1, for which waitingCallbackCount results of 250 KB wait. It returns the number of its leaves.
func unlockAfterLargeResults(c *testCluster) uint64 {
	for index := range waitingCallbackCount {
		c.run(fmt.Sprint("emit:a/1:", index), "a/1")
	}
	c.submit(c.newCommand("put:a/1:other:1", "a/1", "b/1"))
	responseBody := []byte(strings.Repeat("x", 250_000))
	for intents := c.listIntents(0, true); len(intents) > 0; intents = c.listIntents(0, true) {
		for _, intent := range intents {
			result := newResult(intent, outcomeApplied)
			result.ResponseBody = responseBody
			c.applyResults(0, result)
		}
	}
	c.deliver(0, 1)
	leafCount := c.partitions[0].GetTree().GetSize()
	c.deliver(1, 0)
	return c.partitions[0].GetTree().GetSize() - leafCount
}

func requireEveryCallbackRanOnce(c *testCluster) {
	for range 3 {
		c.runSendsFor(0)
	}
	require.Equal(c.t, fmt.Sprint(waitingCallbackCount), c.run("get:a/1:applied", "a/1"))
	require.Empty(c.t, c.listIntents(0, false))
	require.Empty(c.t, readPairs(c.partitions[0].store, state.CallbackPrefix, state.CallbackPrefix+1))
	c.requireNoSends()
}

func TestUnlockLeavesCallbacksBeyondItsBudgetToLaterEntries(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	// The budget of callbacks, and then that of sends, each cover 34 of them.
	require.Less(t, unlockAfterLargeResults(c), uint64(100))
	c.reopen(0)
	// The queued reference meets a lock, whose end must continue the work.
	c.submit(c.newCommand("put:a/1:other:2", "a/1", "b/1"))
	c.applyItems(0)
	c.deliverAll()
	requireEveryCallbackRanOnce(c)
}

func TestUnlockOfProtocol4StillTakesEveryCallback(t *testing.T) {
	c := newTestClusterAtVersion(t, version.Fourth, 0, 1)
	require.Greater(t, unlockAfterLargeResults(c), uint64(waitingCallbackCount))
	requireEveryCallbackRanOnce(c)
}
