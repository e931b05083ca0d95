package core

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/sendqueue"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
)

func addTargets(manifest *wire.Manifest) {
	coretest.AddTargets(manifest, "script")
	coretest.AddTargets(manifest, "receiver")
}

func newSendingCluster(t *testing.T, partitions ...group.ID) *testCluster {
	c := newTestCluster(t, partitions...)
	c.deployChanged("v2", 2, addTargets)
	return c
}

// runSendsFor advances time by duration, and then lets every due send run.
func (c *testCluster) runSendsFor(duration time.Duration) {
	c.advanceTime(duration)
	for range 4 {
		for sender := range group.ID(len(c.partitions)) {
			c.applyItems(sender)
			for receiver := range group.ID(len(c.partitions)) {
				if sender != receiver {
					c.deliver(sender, receiver)
				}
			}
		}
	}
}

func (c *testCluster) requireNoSends() {
	c.deliverAll()
	c.requireIdle()
	for _, partition := range c.partitions {
		require.Zero(c.t, partition.GetStatus().Sends.GetQueuedCount())
		require.Empty(c.t, readPairs(partition.store, state.SendPrefix, state.SendPrefix+1))
		require.Empty(c.t, readPairs(partition.store, state.SubqueuePrefix, state.SubqueuePrefix+1))
		require.Empty(c.t, partition.GetStatus().Sends.GetSubqueues())
	}
}

func TestSendRunsOnceWhereverItsEntitiesAre(t *testing.T) {
	for _, partitions := range [][]group.ID{{0, 0, 0}, {0, 1, 1}, {0, 1, 0}, {0, 1, 2}} {
		c := newSendingCluster(t, partitions...)
		require.Equal(t, "rejected", c.run("send:b/1:script:add.b/1.a fail:a/1", "a/1"))
		command := c.newCommand(strings.Repeat("send:b/1+c/1:script:add.b/1.a,add.c/1.a ", 3), "a/1")
		c.submit(command)
		c.submit(command)
		for id := range c.partitions {
			c.reopen(group.ID(id))
		}
		for range 4 {
			c.runSendsFor(2 * retention)
		}
		require.Equal(t, "3 3", c.run("get:b/1:a get:c/1:a", "b/1"))
		c.requireNoSends()
	}
}

func TestSendWaitsForItsReceiverAndIsAuditedUnderItsCodeHash(t *testing.T) {
	c := newSendingCluster(t, 0)
	c.run("send:a/2:receiver:add.a/2.a send:a/2:receiver:fail.a/2", "a/1")
	c.runSendsFor(time.Hour)
	queue := c.partitions[0].GetStatus().Sends
	require.Equal(t, uint64(2), queue.BlockedCount)
	require.Equal(t, "receiver/run1: the module is not deployed", queue.BlockedReason)

	c.deployChanged("v3", 3, func(manifest *wire.Manifest) { manifest.Module = "receiver" })
	c.runSendsFor(time.Minute)
	status := c.partitions[0].GetStatus()
	require.Equal(t, [3]uint64{0, 2, 1}, [3]uint64{status.Sends.BlockedCount, status.Sends.ExecutedCount, status.Sends.RejectedCount})
	proof, err := c.partitions[0].GetTree().Prove(status.TreeSize-1, status.TreeSize)
	require.NoError(t, err)
	leaf, err := audit.ParseLeaf(proof.Leaf)
	require.NoError(t, err)
	require.True(t, leaf.Kind == audit.KindCommand && state.IsSent(leaf.CommandID[:]))
	require.Equal(t, status.ActiveCodeHashes["receiver"], leaf.CodeHash[:])
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, c.submit(coretest.NewCommand(leaf.CommandID[:], "add:a/2:a", "a/2")).Code)
	require.Equal(t, "1", c.run("get:a/2:a", "a/2"))
}

func TestTimerFiresOnTimeUnlessCancelledOrReplaced(t *testing.T) {
	for _, partitions := range [][]group.ID{{0, 0}, {0, 1}} {
		c := newSendingCluster(t, partitions...)
		c.run("timer:b/1:kept:1000:add.b/1.kept timer:b/1:cancelled:1000:add.b/1.cancelled timer:b/1:moved:1000:add.b/1.moved", "a/1")
		require.Equal(t, "true false", c.run("cancel:b/1:cancelled cancel:b/1:cancelled timer:b/1:moved:3000:add.b/1.moved", "a/1"))
		require.Equal(t, "rejected", c.run("cancel:b/1:kept fail:a/1", "a/1"))
		const readRows = "get:b/1:kept get:b/1:cancelled get:b/1:moved"
		c.runSendsFor(990 * time.Millisecond)
		require.Equal(t, "- - -", c.run(readRows, "b/1"))
		c.runSendsFor(10 * time.Millisecond)
		require.Equal(t, "1 - - false", c.run(readRows+" cancel:b/1:kept", "b/1"))
		c.runSendsFor(2 * time.Second)
		require.Equal(t, "1 - 1", c.run(readRows, "b/1"))
		c.requireNoSends()
	}
}

func TestDueTimerWaitsForTheTransactionThatCancelsIt(t *testing.T) {
	c := newSendingCluster(t, 0, 1)
	c.run("timer:a/1:hold:1000:add.a/1.fired", "a/1")
	command := c.newCommand("cancel:a/1:hold", "a/1", "b/1")
	result := c.submit(command)
	// The first round trip discovers the timer's row, and the second attempt carries it.
	c.deliver(0, 1)
	c.deliver(1, 0)
	c.advanceTime(time.Second)
	c.applyItems(0)
	c.runSendsFor(time.Second)
	require.Equal(t, "true", c.formatResult(c.getFinalResult(command.Home, result)))
	c.runSendsFor(time.Minute)
	require.Equal(t, "-", c.run("get:a/1:fired", "a/1"))
	c.requireNoSends()
}

func TestSendsFromBeforeAColdStartRunOnceAfterIt(t *testing.T) {
	c := newSendingCluster(t, 0, 1, 2)
	c.submit(c.newCommand("timer:a/1:key:100:add.a/1.a send:a/2+b/1:script:add.b/1.a send:b/2+c/1:script:add.c/1.a", "a/1"))
	restores := []func(uint64){c.backUp(0), c.backUp(1), c.backUp(2)}
	c.runSendsFor(time.Second)
	require.Equal(t, "1 1 1", c.run("get:a/1:a get:b/1:a get:c/1:a", "a/1"))
	for id, restore := range restores {
		restore(2)
		clear(c.partitions[id].completions)
	}
	c.runSendsFor(time.Second)
	c.runSendsFor(time.Second)
	require.Equal(t, "1 1 1", c.run("get:a/1:a get:b/1:a get:c/1:a", "a/1"))
	c.requireNoSends()
}

func TestTimerRunsTheActiveVersionOrElseTheOneThatAcceptedIt(t *testing.T) {
	c := newSendingCluster(t, 0)
	c.run("timer:a/1:first:1000:add.a/1.a timer:a/1:second:2000:add.a/1.a", "a/1")
	acceptingCodeHash := c.partitions[0].GetStatus().ActiveCodeHashes["script"]
	runNextTimer := func() []byte {
		c.runSendsFor(time.Second)
		tree := c.partitions[0].GetTree()
		proof, err := tree.Prove(tree.GetSize()-1, tree.GetSize())
		require.NoError(t, err)
		return proof.CodeHash
	}
	c.deploy("v3", 3)
	require.Equal(t, c.partitions[0].GetStatus().ActiveCodeHashes["script"], runNextTimer())
	c.deployChanged("v4", 4, func(manifest *wire.Manifest) {
		manifest.Handlers = slices.DeleteFunc(manifest.Handlers, func(handler *wire.Handler) bool { return handler.Name == "run1" })
	})
	require.Equal(t, acceptingCodeHash, runNextTimer())
	require.Equal(t, "2", c.run("get:a/1:a", "a/1", "a/2"))
}

func TestBacklogOfSendsIsSpreadOverEntries(t *testing.T) {
	c := newSendingCluster(t, 0)
	for range 3 {
		c.run("get:a/1:a "+strings.Repeat("send:a/1:receiver:add.a/1.a ", 64), "a/1")
	}
	c.deployChanged("v3", 3, func(manifest *wire.Manifest) { manifest.Module = "receiver" })
	c.advanceTime(time.Second)
	for _, expectedCount := range []uint64{sendqueue.MaxSendsPerEntry, 3 * 64} {
		c.applyItems(0)
		require.Equal(t, expectedCount, c.partitions[0].GetStatus().Sends.ExecutedCount)
	}
}

func TestSendRulesRejectTheSender(t *testing.T) {
	c := newSendingCluster(t, 0)
	for expectedMessage, script := range map[string]string{
		"not in the module's manifest": "send:a/1:other:add.a/1.a",
		"more than 64 commands":        strings.Repeat("send:a/1:script:add.a/1.a ", 65),
		"entity ID has 257 bytes":      "send:" + strings.Repeat("a", 257) + ":script:add.a/1.a",
		"more than 100 years":          "timer:a/1:key:4000000000000:add.a/1.a",
		"have 513 bytes":               "cancel:a/1:" + strings.Repeat("k", 513),
	} {
		require.Contains(t, c.execute(c.newCommand(script, "a/1")).Record.Rejection.GetMessage(), expectedMessage)
	}
	result, _ := c.partitions[0].RunQuery(coretest.NewQuery("send:a/1:script:add.a/1.a", "a/1"), nil, c.unixNanos, audit.Hash{})
	require.Equal(t, "a query may not send", result.Record.Rejection.GetMessage())
	c.requireNoSends()
}

func TestOnlyASendRunsAHiddenCommand(t *testing.T) {
	c := newTestCluster(t, 0)
	c.deployChanged("v2", 2, func(manifest *wire.Manifest) {
		addTargets(manifest)
		for _, handler := range manifest.Handlers {
			handler.HiddenFromClients = handler.Name == "run2"
		}
	})
	require.Equal(t, wire.Code_CODE_NOT_FOUND, c.submit(c.newCommand("add:a/1:a", "a/1", "a/2")).Code)
	c.run("send:a/1+a/2:script:add.a/1.a", "a/1")
	require.Equal(t, "1", c.run("get:a/1:a", "a/1"))
}
