package partition

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
)

func TestCommandGetsAProvableReceipt(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	command := c.newCommand("add:a/1:a", "a/1")
	follower := c.groups[0].replicas[1]
	require.Equal(t, wire.Code_CODE_NOT_LEADER, follower.call(command).Code)
	receipt := c.call(command).Receipt
	proof := c.groups[0].getLeader().call(&wire.Request{Operation: &wire.Request_Proof{Proof: &wire.ProofRequest{LeafIndex: receipt.LeafIndex, TreeSize: receipt.TreeSize}}})
	require.NoError(t, audit.VerifyProof(proof.GetProof(), receipt))
	root := follower.call(&wire.Request{Operation: &wire.Request_Root{Root: &wire.RootRequest{TreeSize: receipt.TreeSize}}})
	require.Equal(t, receipt.AuditRoot, root.GetRoot().AuditRoot)

	c.groups[0].elect(2, true)
	retry := c.call(command)
	require.True(t, retry.Replayed)
	require.Equal(t, receipt, retry.Receipt)
}

func TestOverloadShedsBatchPriorityFirst(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	c.groups[0].commitInterval = 8 * time.Millisecond // The capacity is 16 commands a millisecond.
	var normalCalls, batchCalls []*pendingCall
	for range 500 {
		for index := range 24 {
			command := c.newCommand("add:a/1:a", "a/1")
			if command.BatchPriority = index%2 == 0; command.BatchPriority {
				batchCalls = append(batchCalls, c.start(command))
			} else {
				normalCalls = append(normalCalls, c.start(command))
			}
		}
		c.RunFor(time.Millisecond)
	}
	counts := map[wire.Code]int{}
	for _, call := range normalCalls {
		require.Equal(t, wire.Code_CODE_OK, call.waitForResponse().Code)
	}
	for _, call := range batchCalls {
		counts[call.waitForResponse().Code]++
	}
	require.Positive(t, counts[wire.Code_CODE_OVERLOADED])
	require.Equal(t, len(batchCalls), counts[wire.Code_CODE_OK]+counts[wire.Code_CODE_OVERLOADED])
	c.requireResult(fmt.Sprint(len(normalCalls)+counts[wire.Code_CODE_OK]), c.call(newQuery("get:a/1:a", "a/1")))
}

func TestUnansweredRequestsAreBounded(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	query := newQuery("get:a/1:a", "a/1")
	for range flow.MaxUnansweredCount {
		require.Nil(t, c.start(query).Response)
	}
	require.Equal(t, wire.Code_CODE_OVERLOADED, c.start(query).Code)
	c.RunFor(time.Second)
	c.requireResult("-", c.call(query))
}

// stallProposals fills the leader's window with one command in each entry.
func (c *testCluster) stallProposals() []*pendingCall {
	c.groups[0].isStalled = true
	var calls []*pendingCall
	for range flow.MaxPartialEntries {
		calls = append(calls, c.start(c.newCommand("add:a/1:a", "a/1")))
		c.RunFor(time.Millisecond)
	}
	return calls
}

func TestStalledLeaderRefusesOnlyWhatItHasNotProposed(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	proposed := c.stallProposals()
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.call(c.newCommand("add:a/1:a", "a/1")).Code)
	for _, call := range proposed {
		require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, call.waitForResponse().Code)
	}
	c.groups[0].elect(1, true)
	c.requireResult(fmt.Sprint(len(proposed)), c.call(newQuery("get:a/1:a", "a/1")))
}

func TestDeposedLeaderAnswersByTheFateOfItsProposals(t *testing.T) {
	for keepUncommitted, expectedCode := range map[bool]wire.Code{true: wire.Code_CODE_OK, false: wire.Code_CODE_NOT_LEADER} {
		c := newTestCluster(t, 1, 1, 3)
		proposed := c.stallProposals()
		c.groups[0].elect(2, keepUncommitted)
		for _, call := range proposed {
			require.Equal(t, expectedCode, call.waitForResponse().Code)
		}
		c.requireResult(map[bool]string{true: fmt.Sprint(len(proposed)), false: "-"}[keepUncommitted], c.call(newQuery("get:a/1:a", "a/1")))
	}
}

func TestReelectedLeaderKeepsNoDroppedProposal(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	g.status.Term++
	g.log = append(g.log, group.Entry{Term: g.status.Term})
	g.getLeader().applyCommitted() // The status of the new term follows in a later task.
	c.stallProposals()
	g.isStalled = false
	g.updateReplicas()
	c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))
}

func TestProposalsAreUnknownAfterASnapshotOrAColdStart(t *testing.T) {
	for _, interrupt := range []func(*testGroup){
		func(g *testGroup) { require.NoError(t, g.getLeader().Restore(uint64(len(g.log)))) },
		func(g *testGroup) { g.beginEpoch(2) },
	} {
		c := newTestCluster(t, 1, 1, 3)
		proposed := c.stallProposals()
		interrupt(c.groups[0])
		for _, call := range proposed {
			require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, call.waitForResponse().Code)
		}
	}
}

func TestCommandsWaitForATrustedClockAndTheFence(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	c.isClockUntrusted = true
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.call(c.newCommand("add:a/1:a", "a/1")).Code)
	c.isClockUntrusted = false
	c.requireResult("-", c.call(newQuery("get:a/1:a", "a/1")))

	c.groups[0].beginEpoch(2)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.call(c.newCommand("add:a/1:a", "a/1")).Code)
	require.False(t, c.groups[0].getLeader().IsReady())
	require.True(t, c.RunUntil(2*time.Second, c.groups[0].getLeader().IsReady))
	c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))
}

func TestIdlePartitionCollectsDedupRecords(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	command := c.newCommand("add:a/1:a", "a/1")
	c.call(command)
	c.RunFor(time.Duration(c.config.DedupRetention) + 5*time.Second)
	require.False(t, c.groups[0].getLeader().machine.GetDedup().HasDedupRecords())
	require.Equal(t, wire.Code_CODE_TOO_OLD, c.call(command).Code)
}

func TestStoreFaultReleasesNoAnswer(t *testing.T) {
	c := newTestCluster(t, 1, 2, 1)
	c.blockMessagesTo(1)
	undecided := c.start(c.newCommand("add:a/1:a", "a/1", "b/1"))
	c.RunFor(10 * time.Millisecond)
	waiting := c.start(newQuery("get:a/1:a", "a/1"))
	c.RunFor(10 * time.Millisecond)
	c.groups[0].getLeader().store.Fault = errors.New("read failed")
	require.Equal(t, wire.Code_CODE_NOT_LEADER, c.call(newQuery("get:a/2:a", "a/2")).Code)
	require.Equal(t, wire.Code_CODE_NOT_LEADER, waiting.Code)
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, undecided.Code)
	c.getDelays = getDefaultDelays
	c.RunFor(2 * time.Second)
	require.Len(t, c.faults, 1)
	require.False(t, c.groups[0].getLeader().IsReady())
}
