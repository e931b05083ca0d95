package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

// corruptRow makes the row "a" of entityID 41 on this replica alone.
func (r *testReplica) corruptRow(entityID string) {
	r.store.Set([]byte("raccount:"+entityID+"\x00rows\x00a"), []byte("\x0141"))
	r.mayRebuild = true
}

func (r *testReplica) requireRebuildAt(logIndex int) {
	t := r.group.cluster.t
	t.Helper()
	require.Contains(t, r.rebuildReason, fmt.Sprintf("at log index %d of epoch 1", logIndex))
	require.Equal(t, Divergence{Epoch: 1, LogIndex: uint64(logIndex), Count: 1}, r.GetDivergence())
	require.False(t, r.IsReady())
}

func TestDivergedLeaderGivesNoReceiptAndPaysNobody(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g, command := c.groups[0], c.newCommand("add:a/1:a emit:a/1:claim", "a/1")
	g.getLeader().corruptRow("a/1")
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, c.call(command).Code)
	g.getLeader().requireRebuildAt(len(g.log))
	c.RunFor(2 * time.Second)
	require.Empty(t, c.gateway.Log.Calls)

	g.elect(2, true)
	c.RunFor(2 * time.Second)
	c.requireResult("1", c.call(command))
	c.requireResult("1 1", c.call(newQuery("get:a/1:a get:a/1:applied", "a/1")))
}

func TestDivergedLeaderSendsNoChannelMessage(t *testing.T) {
	for partition, entityID := range []string{"a/1", "b/1"} {
		c := newTestCluster(t, 1, 2, 3)
		g, command := c.groups[partition], c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")
		g.getLeader().corruptRow(entityID)
		require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, c.call(command).Code)
		require.NotEmpty(t, g.getLeader().rebuildReason)
		g.elect(2, true)
		c.requireResult("1 1", c.call(command))
	}
}

func TestDivergedLeaderReplaysNoWrongReceipt(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	leader, command := c.groups[0].getLeader(), c.newCommand("add:a/1:a", "a/1")
	c.call(command)
	key := append(append([]byte("d"), command.GetCommand().Id...), command.GetCommand().Home...)
	record := leader.store.Get(key)
	require.EqualValues(t, '1', record[len(record)-1], "the record ends with the result")
	leader.store.Set(key, append(record[:len(record)-1:len(record)-1], '7'))
	leader.mayRebuild = true
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, c.call(command).Code)
	leader.requireRebuildAt(len(c.groups[0].log))
}

func TestDivergedFollowerRebuildsWhileTheLeaderServes(t *testing.T) {
	c := newTestCluster(t, 1, 1, 5)
	g := c.groups[0]
	g.replicas[1].corruptRow("a/1")
	c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))
	logIndex := len(g.log)
	c.requireResult("2", c.call(c.newCommand("add:a/1:a", "a/1")))
	c.RunFor(2 * view.BusyTickInterval)
	g.replicas[1].requireRebuildAt(logIndex)
}

func TestScrubFindsStateThatNoCommandReads(t *testing.T) {
	for _, key := range []string{"raccount:a/9\x00rows\x00a", "d-record", "i-intent", "w-callback", "c-channel"} {
		c := newTestCluster(t, 1, 1, 3)
		follower := c.groups[0].replicas[2]
		follower.store.Set([]byte(key), []byte("\x01"))
		follower.mayRebuild = true
		for range 4 {
			require.Equal(t, wire.Code_CODE_OK, c.call(c.newCommand("add:a/1:a", "a/1")).Code)
			c.RunFor(view.IdleTickInterval + 2*view.BusyTickInterval)
		}
		require.NotEmpty(t, follower.rebuildReason, "key %q", key)
	}
}

func TestNoReplicaRebuildsWithoutAnAgreeingMajority(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	g.replicas[2].isIsolated = true
	g.getLeader().corruptRow("a/1")
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, c.call(c.newCommand("add:a/1:a", "a/1")).Code)
	require.Empty(t, g.getLeader().rebuildReason)

	g.replicas[2].applyCommitted()
	c.RunFor(2 * view.BusyTickInterval)
	require.NotEmpty(t, g.getLeader().rebuildReason)
}

func TestLostDigestReportsArePolled(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	c.getReplicaDelays = func(group.NodeID, group.ID) []time.Duration { return nil }
	call := c.start(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(100 * time.Millisecond)
	require.Nil(t, call.Response)
	c.getReplicaDelays = getDefaultDelays
	c.requireResult("1", call.waitForResponse())
}
