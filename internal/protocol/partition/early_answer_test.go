package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
)

// acknowledgeBeforeOutcomes returns the answer to a command over three partitions, of which only the decider has executed the outcome.
// The home's leader has no trusted clock, so it proposes nothing.
func acknowledgeBeforeOutcomes(c *testCluster, command *wire.Request) *wire.Response {
	call := c.start(command)
	c.blockMessagesTo(2)
	c.RunFor(20 * time.Millisecond)
	c.blockMessagesTo(1)
	c.groups[0].getLeader().setClockReader(func() (int64, bool) { return c.GetUnixNanos(), call.Response != nil && c.groups[0].status.Leader != 1 })
	c.requireResult("1 1 1", call.waitForResponse())
	require.EqualValues(c.t, 2, call.Receipt.Partition)
	require.True(c.t, c.groups[0].getLeader().machine.GetHolds().IsLocked("account:a/1"))
	c.getDelays = func(group.NodeID, group.ID) []time.Duration { return nil }
	return call.Response
}

func TestEarlyAnswerSurvivesTheHomesLeader(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	home := c.groups[0]
	start, command := home.enableFeed(), c.newCommand("add:a/1:a add:b/1:a add:c/1:a", "a/1", "b/1", "c/1")
	first := acknowledgeBeforeOutcomes(c, command)
	home.elect(2, false)
	c.RunFor(10 * time.Millisecond)

	lookup := &wire.ReceiptRequest{CommandId: command.GetCommand().Id, Home: command.GetCommand().Home}
	found := home.getLeader().start(&wire.Request{Operation: &wire.Request_FindReceipt{FindReceipt: lookup}})
	retried, feedRead := c.start(command), home.getLeader().start(newFeedRead(start, 0))
	reads := []*pendingCall{c.start(newQuery("get:a/1:a", "a/1")), c.start(newQuery("get:b/1:a", "b/1"))}
	c.RunFor(50 * time.Millisecond)
	c.getDelays = getDefaultDelays
	for _, read := range reads {
		c.requireResult("1", read.waitForResponse())
	}
	require.Equal(t, wire.Marshal(first.Receipt), wire.Marshal(found.waitForResponse().Receipt), found.Message)
	require.Equal(t, wire.Marshal(first.Receipt), wire.Marshal(retried.waitForResponse().Receipt))
	require.True(t, retried.Replayed)
	require.Equal(t, first.HomeSequence, c.call(command).HomeSequence)
	require.Equal(t, []string{"participant() account:a/1/a=1"}, describeRecords(t, start, feedRead.waitForResponse()))
}

func TestFollowersWaitForTheOutcomeOfAnEarlyAnswer(t *testing.T) {
	for _, isOutcomeLate := range []bool{false, true} {
		c := newTestCluster(t, 1, 3, 3)
		lagging := []*testReplica{c.groups[0].replicas[2], c.groups[1].replicas[2]}
		lagging[0].isIsolated, lagging[1].isIsolated = true, true
		token := acknowledgeBeforeOutcomes(c, c.newCommand("add:a/1:a add:b/1:a add:c/1:a", "a/1", "b/1", "c/1")).SessionToken
		c.groups[0].elect(2, false)
		var reads []*pendingCall
		for index, entityID := range []string{"a/1", "b/1"} {
			reads = append(reads, lagging[index].start(newSessionQuery(token, "get:"+entityID+":a", entityID)))
			c.RunFor(10 * time.Millisecond)
			lagging[index].isIsolated = false
			c.groups[index].updateReplicas()
		}
		if c.RunFor(10 * time.Millisecond); !isOutcomeLate {
			c.getDelays = getDefaultDelays
			c.groups[2].elect(2, true) // A new leader resends at once.
		}
		for _, read := range reads {
			if isOutcomeLate {
				require.Equal(t, wire.Code_CODE_NOT_LEADER, read.waitForResponse().Code)
			} else {
				c.requireResult("1", read.waitForResponse())
			}
		}
	}
}
