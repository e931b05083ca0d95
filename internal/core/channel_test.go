package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/lineage"
)

func TestRollbackOfEitherEndHaltsBoth(t *testing.T) {
	for _, restoredID := range []group.ID{0, 1} {
		for _, newCommandCount := range []int{0, 1, 2} {
			c := newTestCluster(t, 0, 1)
			c.run("add:a/1:a add:b/1:a", "a/1", "b/1")
			restore := c.backUp(restoredID)
			c.run("add:a/1:a add:b/1:a", "a/1", "b/1")
			restore(2)
			for _, home := range []string{"a/2", "a/3"}[:newCommandCount] {
				c.submit(c.newCommand("add:b/1:a", home, "b/1"))
			}
			for range 2 {
				c.deliver(0, 1)
				c.deliver(1, 0)
			}
			for index, home := range []string{"a/9", "b/9"} {
				c.reopen(group.ID(index))
				require.True(t, c.partitions[index].channels.IsHalted(), "restored %d, new commands %d", restoredID, newCommandCount)
				require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.submit(c.newCommand("add:"+home+":a", home)).Code)
			}
		}
	}
}

func TestColdStartWithoutLossIsNoMismatch(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	c.submit(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1"))
	staleBatch := c.buildBatch(0, 1)
	c.deliver(0, 1)
	c.backUp(0)(2)
	c.backUp(1)(2)
	c.deliverAll()
	c.applyBatch(1, staleBatch)
	require.Equal(t, "2 2", c.run("add:a/1:a add:b/1:a", "a/1", "b/1"))
	c.requireIdle()
}

func TestSessionStates(t *testing.T) {
	c := newTestCluster(t, 0)
	partition := c.partitions[0]
	kept := partition.Summarize().GetPositions()
	restore := c.backUp(0)
	lagging := c.openMachine(0, partition.store.Clone(), uint64(len(partition.log)))
	c.run("add:a/1:a", "a/1")
	lost := partition.Summarize().GetPositions()
	require.Equal(t, lineage.SessionAhead, lagging.lineage.CheckSession(lost))

	restore(2)
	c.run("add:a/1:a", "a/1")
	require.Equal(t, lineage.SessionReached, partition.lineage.CheckSession(kept))
	require.Equal(t, lineage.SessionLost, partition.lineage.CheckSession(lost))
	require.Equal(t, lineage.SessionLost, partition.lineage.CheckSession(lost.Merge(partition.Summarize().GetPositions())))
	require.Equal(t, lineage.SessionAhead, lagging.lineage.CheckSession(partition.Summarize().GetPositions()))

	lostEpoch := partition.Summarize().GetPositions()
	restore(3)
	require.Equal(t, lineage.SessionLost, partition.lineage.CheckSession(lostEpoch))
}

func TestDeciderTokenCoversTheHomesLock(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2)
	lagging := c.openMachine(0, c.partitions[0].store.Clone(), uint64(len(c.partitions[0].log)))
	c.submit(c.newCommand("add:a/1:a add:c/1:a", "a/1", "b/1", "c/1"))
	c.deliver(0, 1)
	c.deliver(1, 2)
	require.Equal(t, lineage.SessionAhead, lagging.lineage.CheckSession(c.partitions[2].Summarize().GetPositions()))
}

func TestNewTokensOmitAPeersLostPosition(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	c.submit(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1"))
	restore := c.backUp(0)
	c.submit(c.newCommand("add:a/2:a", "a/2"))
	c.deliver(0, 1)
	restore(2)
	require.Equal(t, lineage.SessionLost, c.partitions[0].lineage.CheckSession(c.partitions[1].Summarize().GetPositions()))
	c.applyBatch(1, c.partitions[0].BuildChannelBatch(1, 0, 0, 0))
	require.Equal(t, lineage.SessionReached, c.partitions[0].lineage.CheckSession(c.partitions[1].Summarize().GetPositions()))
}

func TestOutcomeOfALostAttemptDoesNotEndANewOne(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2)
	restore := c.backUp(0)
	c.submit(c.newCommand("add:a/1:a add:c/1:a", "a/1", "b/1", "c/1"))
	c.deliver(0, 1)
	c.deliver(1, 2)
	restore(2)
	c.submit(c.newCommand("add:a/2:a", "a/2", "b/2", "c/2"))
	c.deliver(2, 0)
	require.Empty(t, c.partitions[0].completions)
}

func TestRestoredParticipantDoesNotReportAConflict(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2, 3)
	restore := c.backUp(1)
	command := c.newCommand("add:a/1:a add:c/1:a", "a/1", "b/1", "c/1")
	pending := c.submit(command)
	c.deliver(0, 1)
	c.deliver(1, 2)
	restore(2)
	c.submit(c.newCommand("add:b/1:a", "b/1", "d/1"))
	c.deliver(0, 1)
	c.deliver(1, 0)
	require.Equal(t, wire.Code_CODE_TOO_OLD, c.getFinalResult(command.Home, pending).Code)
}
