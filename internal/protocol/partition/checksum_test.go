package partition

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

const rowKey = "raccount:a/1\x00rows\x00a"

// flipStoredBit changes the value of the first key under prefix on this replica alone, as a fault of the memory does.
func (r *testReplica) flipStoredBit(prefix string, offsetFromEnd int) {
	var key, value []byte
	r.store.Scan([]byte(prefix), []byte(prefix+"\xff"), func(foundKey, foundValue []byte) bool {
		key, value = bytes.Clone(foundKey), bytes.Clone(foundValue)
		return false
	})
	require.NotNil(r.group.cluster.t, key, "no key has the prefix %q", prefix)
	value[len(value)-1-offsetFromEnd] ^= 2
	r.store.Set(key, value)
	r.mayRebuild = true
}

func TestQueryReturnsNoCorruptRow(t *testing.T) {
	const storedBytes = 7
	for offset := range storedBytes {
		c := newTestCluster(t, 1, 1, 5)
		g := c.groups[0]
		token := c.call(c.newCommand("add:a/1:a", "a/1")).SessionToken
		c.RunFor(view.BusyTickInterval)
		leader, follower := g.getLeader(), g.replicas[1]
		leader.flipStoredBit(rowKey, offset)
		follower.flipStoredBit(rowKey, offset)
		require.Equal(t, wire.Code_CODE_NOT_LEADER, follower.call(newSessionQuery(token, "get:a/1:a", "a/1")).Code)
		require.Equal(t, wire.Code_CODE_NOT_LEADER, leader.call(newQuery("get:a/1:a", "a/1")).Code)
		require.Contains(t, follower.rebuildReason, "checksums")
		require.Contains(t, leader.rebuildReason, "checksums")
		g.elect(3, true)
		c.requireResult("1", c.call(newQuery("get:a/1:a", "a/1")))
	}
}

func TestQueryReturnsNoRowThatWasComputedFromACorruptOne(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(view.BusyTickInterval)
	follower := c.groups[0].replicas[1]
	follower.flipStoredBit(rowKey, 0)
	c.isLinkCut = func(from, to group.NodeID) bool { return from == 2 || to == 2 }
	token := c.call(c.newCommand("add:a/1:a", "a/1")).SessionToken
	require.Equal(t, wire.Code_CODE_NOT_LEADER, follower.call(newSessionQuery(token, "get:a/1:a", "a/1")).Code)

	// A rollback and a restart both open the machine again.
	require.NoError(t, follower.reopenMachine(follower.outputs.GetExecutedIndex()))
	require.Equal(t, wire.Code_CODE_NOT_LEADER, follower.call(newSessionQuery(token, "get:a/1:a", "a/1")).Code)
}

func TestMajorityVerifiesARowOfProtocol1(t *testing.T) {
	for _, isCorrupt := range []bool{false, true} {
		c := newTestClusterAtVersion(t, 1, 1, 3, version.First)
		g := c.groups[0]
		c.call(c.newCommand("add:a/1:a", "a/1"))
		c.RunFor(2 * view.IdleTickInterval)
		c.protocolVersion = version.Second
		c.call(c.newCommand("add:a/2:a", "a/2"))
		if isCorrupt {
			g.getLeader().flipStoredBit(rowKey, 0)
			require.Equal(t, wire.Code_CODE_NOT_LEADER, c.call(newQuery("get:a/1:a", "a/1")).Code)
			require.Contains(t, g.getLeader().rebuildReason, "diverged from nodes")
			g.elect(2, true)
		}
		c.requireResult("1", c.call(newQuery("get:a/1:a", "a/1")))
		entryCount := len(g.log)
		c.requireResult("1", c.call(newQuery("get:a/1:a", "a/1")))
		require.Len(t, g.log, entryCount, "the row has no checksum after a logged query")
	}
}

func TestCorruptIntentIsNotSent(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	g.getLeader().leader.effects.StopExecutor()
	c.call(c.newCommand("emit:a/1:claim", "a/1"))
	c.RunFor(view.BusyTickInterval)
	g.replicas[1].flipStoredBit("i", 0)
	g.elect(2, true)
	c.RunFor(time.Second)
	require.Empty(t, c.gateway.Log.Calls)
	require.NotEmpty(t, g.replicas[1].rebuildReason)
}

func TestReceiptOfAnotherCommandNeverLeaves(t *testing.T) {
	corruptions := map[string]func(g *testGroup){
		"requests are swapped": func(g *testGroup) {
			requests := g.getLeader().outcomes.GetOldestProposal().Requests
			requests[0], requests[1] = requests[1], requests[0]
		},
		"another entry takes the proposal's index": func(g *testGroup) { g.uncommitted[0].Data = g.log[len(g.log)-1].Data },
	}
	for name, corrupt := range corruptions {
		c := newTestCluster(t, 1, 1, 3)
		first, second := c.start(c.newCommand("add:a/1:a", "a/1")), c.start(c.newCommand("get:a/2:a", "a/2"))
		c.RunUntil(time.Second, func() bool { return len(c.groups[0].uncommitted) > 0 })
		corrupt(c.groups[0])
		require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, first.waitForResponse().Code, name)
		require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, second.waitForResponse().Code, name)
		require.Len(t, c.faults, 1, name)
	}
}
