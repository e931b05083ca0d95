package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nivara-health/quorate/sdk/limits"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
)

func (c *testCluster) runQuery(id group.ID, script, entityID string) state.Result {
	result, local := c.partitions[id].RunQuery(coretest.NewQuery(script, entityID), nil, c.unixNanos, audit.Hash{})
	require.True(c.t, local)
	return result
}

func TestDeciderHoldsNoLockAndTheHomeHidesItsHalf(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	command := c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")
	pending := c.submit(command)
	c.deliver(0, 1)
	require.Equal(t, "1", c.formatResult(c.runQuery(1, "get:b/1:a", "b/1")))
	expectedConflict := state.Result{Conflict: true, LockedEntity: "account:a/1"}
	require.Equal(t, expectedConflict, c.runQuery(0, "get:a/1:a", "a/1"))
	require.Equal(t, expectedConflict, c.submit(c.newCommand("add:a/1:a", "a/1")))
	require.Equal(t, expectedConflict, c.submit(c.newCommand("add:a/1:a", "a/1", "b/2")))
	require.Equal(t, "1", c.formatResult(c.submit(c.newCommand("add:a/2:a", "a/2"))))
	c.deliverAll()
	c.requireIdle()

	receipt := c.getFinalResult(command.Home, pending).Record.Receipt
	homeLeaf := c.readLeafAt(0, c.partitions[0].GetTree().GetSize()-1)
	require.Equal(t, audit.KindParticipant, homeLeaf.Kind)
	require.Equal(t, []uint64{1, receipt.LeafIndex}, []uint64{uint64(receipt.Partition), homeLeaf.Decision.LeafIndex})
	deciderLeaf := c.readLeafAt(1, receipt.LeafIndex)
	require.Equal(t, audit.KindCommand, deciderLeaf.Kind)
	require.Equal(t, command.Id, deciderLeaf.CommandID[:])
}

func TestTransactionsOverEveryRouteShape(t *testing.T) {
	const script = "add:a/1:a add:b/1:a add:c/1:a add:d/1:a"
	for _, entityIDs := range [][]string{
		{"a/1"}, {"a/1", "b/1"}, {"a/1", "b/1", "c/1"}, {"a/1", "b/1", "c/1", "d/1"}, {"a/1", "b/1", "a/1"}, {"a/1", "a/1", "b/1", "b/1"},
	} {
		c := newTestCluster(t, 0, 1, 2, 3)
		require.Equal(t, "1 1 1 1", c.run(script, entityIDs...), entityIDs)
		require.Equal(t, "2 2 2 2", c.run(script, entityIDs...), entityIDs)
		c.requireIdle()
	}
}

func TestDiscoveryFollowsReferences(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2, 3)
	c.run("put:a/1:family:c/1 put:c/1:plan:d/1", "a/1")
	require.Equal(t, "1 1", c.run("follow:a/1:family follow:c/1:plan", "a/1", "b/1"))
	require.Equal(t, "1", c.formatResult(c.runQuery(3, "get:d/1:a", "d/1")))
	c.requireIdle()
}

func TestRemoteRangeReadSeesBufferedWrites(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	c.run("put:a/1:k1:1 put:a/1:k2:2 put:a/1:k3:3 put:a/1:k5:5 put:a/10:k0:0", "a/1")
	require.Equal(t, "k3=x k4=4 k5=5", c.run("delete:a/1:k1 delete:a/1:k2 put:a/1:k3:x put:a/1:k4:4 scan:a/1:::3", "a/1", "b/1"))
	require.Equal(t, "k4=4", c.run("scan:a/1:k4:k5:9", "b/1"))
}

func TestConflictOnTheRouteReleasesEveryLock(t *testing.T) {
	for _, blockedID := range []string{"b/1", "c/1"} {
		c := newTestCluster(t, 0, 1, 2, 3)
		c.submit(c.newCommand("add:"+blockedID+":a", blockedID, "d/1"))
		command := c.newCommand("add:a/1:a add:b/1:a add:c/1:a", "a/1", "b/1", "c/1")
		pending := c.submit(command)
		c.deliver(0, 1)
		c.deliver(1, 2)
		c.deliverAll()
		require.True(t, c.getFinalResult(command.Home, pending).Conflict)
		c.requireIdle()
		require.Equal(t, map[string]string{"b/1": "1 2 1", "c/1": "1 1 2"}[blockedID], c.formatResult(c.execute(command)))
	}
}

func TestOldBatchesChangeNothingInALaterAttempt(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	c.submit(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1"))
	oldPrepare := c.buildBatch(0, 1)
	c.deliver(0, 1)
	oldOutcome := c.buildBatch(1, 0)
	c.deliverAll()

	c.submit(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1"))
	c.applyBatch(1, oldPrepare)
	c.applyBatch(0, oldOutcome)
	c.applyBatch(0, &corepb.ChannelBatch{Sender: 1, SenderEpoch: 1, Received: oldOutcome.Received})
	require.True(t, c.partitions[0].holds.IsLocked("account:a/1"))
	c.deliverAll()
	require.Equal(t, "2 2", c.run("get:a/1:a get:b/1:a", "a/1", "b/1"))
	c.requireIdle()
}

func TestStalledDeciderStrandsBoundedLocks(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2)
	for index := range holds.MaxAttemptsPerRoute {
		require.NotZero(t, c.submit(c.newCommand("get:b/1:a", fmt.Sprint("a/", index), "b/1")).PendingAttempt)
	}
	require.Equal(t, wire.Code_CODE_OVERLOADED, c.submit(c.newCommand("get:b/1:a", "a/x", "b/1")).Code)
	require.NotZero(t, c.submit(c.newCommand("get:c/1:a", "a/x", "c/1")).PendingAttempt)
	c.advanceTime(time.Second)
	require.Equal(t, wire.Code_CODE_OVERLOADED, c.submit(c.newCommand("get:c/1:a", "a/y", "c/1")).Code)
	c.deliverAll()
	c.requireIdle()
}

func TestRemoteKeyMayDependOnTheSeedOrTheTime(t *testing.T) {
	for _, entityIDs := range [][]string{{"a/1", "b/1"}, {"b/1"}} {
		c := newTestCluster(t, 0, 1)
		require.Equal(t, "1 1", c.run("add:a/1:$seed add:a/1:$time emit:a/1:$seed", entityIDs...))
		c.requireIdle()
	}
}

func TestRestartedAttemptRunsAtTheCurrentTime(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	c.submit(c.newCommand("get:a/1:undeclared put:b/1:time:$time", "a/1", "b/1"))
	c.deliver(0, 1)
	c.advanceTime(time.Minute)
	restartUnixNanos := c.unixNanos
	c.deliverAll()
	require.GreaterOrEqual(t, c.run("get:b/1:time", "b/1"), fmt.Sprint(restartUnixNanos))
}

func TestLargeDeclaredRowsAreOnlyHints(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	for index := range coretest.WideRowCount {
		c.run(fmt.Sprintf("fill:a/1:%d:%d", index, limits.MaxValueBytes), "a/1")
	}
	command := c.newCommand("add:a/1:0 add:a/1:63 add:b/1:a", "a/1", "b/1")
	command.Handler = "wide"
	require.Equal(t, "1 1 1", c.formatResult(c.execute(command)))
}

func TestReadLimitIsTheSameUnderEveryPlacement(t *testing.T) {
	var steps []string
	for index := range limits.MaxUndeclaredReadCount {
		steps = append(steps, fmt.Sprint("get:a/1:", index))
	}
	script := strings.Join(steps, " ")
	for _, decider := range []group.ID{0, 1} {
		c := newTestCluster(t, 0, decider)
		require.Len(t, strings.Fields(c.run(script, "a/1", "b/1")), limits.MaxUndeclaredReadCount)
		require.Equal(t, execution.RejectionHandlerError, c.run(script+" get:a/1:last", "a/1", "b/1"))
	}
}

func TestQueryOverTwoPartitionsChangesNoTree(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	c.run("add:a/1:a add:b/1:a", "a/1", "b/1")
	root := c.partitions[0].GetTree().GetRoot()
	for script, expected := range map[string]string{"get:a/1:a get:b/1:a": "1 1", "get:b/1:a add:a/1:a": execution.RejectionHandlerError} {
		query := coretest.NewQuery(script, "a/1")
		_, local := c.partitions[0].RunQuery(query, nil, c.unixNanos, audit.Hash{})
		require.False(t, local)
		pending := c.applyItems(0, &corepb.Item{Operation: &corepb.Item_Query{Query: query}})[0]
		c.reopen(0)
		c.deliverAll()
		require.Equal(t, expected, c.formatResult(c.getFinalResult(query.Home, pending)))
	}
	require.Equal(t, root, c.partitions[0].GetTree().GetRoot())
	c.requireIdle()
}
