package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/session"
	"github.com/nivara-health/quorate/internal/version"
	"github.com/nivara-health/quorate/internal/wire"
)

func (c *testCluster) getTokenIndex(response *wire.Response) uint64 {
	positions, err := session.Decode(response.SessionToken)
	require.NoError(c.t, err)
	_, logIndex := session.UnpackIndex(positions[0].Index)
	return logIndex
}

func TestReadsWaitForNoUncommittedEntry(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	acknowledged := c.call(c.newCommand("add:a/1:a", "a/1"))
	const script = "get:a/1:a get:a/1:b scan:a/1:::10"
	expected := string(c.call(newQuery(script, "a/1")).Result)
	for _, script := range []string{"add:a/1:a", "add:a/1:b", "delete:a/1:a"} { // The third waits for the window.
		c.executeWithoutCommit(g, c.newCommand(script, "a/1"))
	}
	startTime := c.GetElapsed()
	for _, response := range []*wire.Response{
		c.call(newQuery(script, "a/1")),
		g.getLeader().call(newSessionQuery(acknowledged.SessionToken, script, "a/1")),
		g.replicas[2].call(newSessionQuery(acknowledged.SessionToken, script, "a/1")),
	} {
		c.requireResult(expected, response)
		require.EqualValues(t, len(g.log), c.getTokenIndex(response))
	}
	require.Equal(t, transitDelay, c.GetElapsed()-startTime)
}

func TestStrongReadWaitsForTheDigestsOfACommittedEntry(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	c.getReplicaDelays = func(group.NodeID, group.ID) []time.Duration { return nil }
	c.start(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(busyTickInterval)
	c.executeWithoutCommit(c.groups[0], c.newCommand("add:a/1:a", "a/1"))
	read := c.start(newQuery("get:a/1:a", "a/1"))
	c.RunFor(5 * busyTickInterval)
	require.Nil(t, read.Response)
	c.getReplicaDelays = getDefaultDelays
	c.requireResult("1", read.waitForResponse())
}

func TestCommittedRowsAreNotReadUnderACommittedLock(t *testing.T) {
	c := newTestCluster(t, 1, 2, 3)
	home := c.groups[0]
	c.blockMessagesTo(0)
	c.start(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1"))
	c.RunFor(10 * time.Millisecond)
	deciderRead := c.call(newQuery("get:b/1:a", "b/1"))
	c.requireResult("1", deciderRead)

	// The outcome releases the lock in an entry that does not commit.
	home.isStalled, c.getDelays = true, getDefaultDelays
	require.True(t, c.RunUntil(time.Second, func() bool {
		return !home.replicas[2].machine.GetHolds().IsLocked("account:a/1")
	}))
	reads := []*pendingCall{
		c.start(newQuery("get:a/1:a", "a/1")),
		c.start(newQuery("get:a/1:a", "a/2")), // The locked entity is not declared.
		home.replicas[2].start(newSessionQuery(deciderRead.SessionToken, "get:a/1:a", "a/1")),
	}
	c.requireResult("-", c.call(newQuery("get:a/2:a", "a/2")))
	c.RunFor(busyTickInterval)
	for index, read := range reads {
		require.Nil(t, read.Response, "read %d", index)
	}
	home.log, home.uncommitted = append(home.log, home.uncommitted...), nil
	home.updateReplicas()
	for _, read := range reads {
		c.requireResult("1", read.waitForResponse())
	}
}

func TestReadsUseNoUncommittedVersion(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	stage, activation := coretest.NewDeployment("v2", 2)
	c.requireResult("", g.getLeader().call(&wire.Request{Operation: &wire.Request_StageModule{StageModule: stage}}))
	c.executeWithoutCommit(g, &wire.Request{Operation: &wire.Request_ActivateModule{ActivateModule: activation}})
	reads := []*pendingCall{
		c.start(newQuery("version:a/1", "a/1")),
		g.getLeader().start(newSessionQuery(nil, "version:a/1", "a/1")),
		g.replicas[2].start(newSessionQuery(nil, "version:a/1", "a/1")),
	}
	c.RunFor(5 * busyTickInterval)
	g.elect(2, false)
	for index, read := range reads {
		require.Equal(t, wire.Code_CODE_NOT_LEADER, read.waitForResponse().Code, "read %d", index)
	}
}

func TestSessionPastTheFollowersCommitIndexSeesItsWrite(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	follower := c.groups[0].replicas[2]
	command := c.start(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(transitDelay)
	follower.isIsolated = true
	read := follower.start(newSessionQuery(command.waitForResponse().SessionToken, "get:a/1:a", "a/1"))
	c.RunFor(busyTickInterval)
	require.Nil(t, read.Response)
	follower.applyCommitted()
	c.requireResult("1", read.waitForResponse())
}

func TestReadThatAnEntryWithoutOverlayResumesNamesThatEntry(t *testing.T) {
	c := newTestClusterAtVersion(t, 1, 2, 3, version.First)
	c.call(c.newCommand("put:a/2:next:a/1", "a/2"))
	c.blockMessagesTo(0)
	command := c.start(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1"))
	c.RunFor(10 * time.Millisecond)
	// A handler need not access the locked entity again in its second run.
	query := newQuery("get:a/1:a", "a/2")
	read := c.start(query)
	c.RunFor(10 * time.Millisecond)
	query.Operation, c.getDelays = newQuery("get:a/2:next", "a/2").Operation, getDefaultDelays
	c.requireResult("a/1", read.waitForResponse())
	require.Equal(t, command.waitForResponse().Receipt.LogIndex, c.getTokenIndex(read.Response))
	require.Equal(t, 1, c.groups[0].getLeader().readIndexCount)
}

func TestQueryOverTwoPartitionsTakesNoReadIndexRound(t *testing.T) {
	c := newTestCluster(t, 1, 2, 3)
	c.requireResult("- -", c.call(newQuery("get:a/1:a get:b/1:a", "a/1", "b/1")))
	require.Zero(t, c.groups[0].getLeader().readIndexCount)
}
