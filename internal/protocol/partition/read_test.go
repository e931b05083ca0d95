package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/query"
)

func TestReadsAndCommandsWaitForALock(t *testing.T) {
	c := newTestCluster(t, 1, 2, 3)
	c.blockMessagesTo(0)
	c.start(c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1"))
	c.RunFor(10 * time.Millisecond)
	deciderRead := c.call(newQuery("get:b/1:a", "b/1"))
	c.requireResult("1", deciderRead)

	strongRead := c.start(newQuery("get:a/1:a", "a/1"))
	sessionRead := c.start(newSessionQuery(deciderRead.SessionToken, "get:a/1:a", "a/1"))
	followerRead := c.groups[0].replicas[1].start(newSessionQuery(deciderRead.SessionToken, "get:a/1:a", "a/1"))
	var commands []*pendingCall
	for range 9 {
		commands = append(commands, c.start(c.newCommand("add:a/1:a", "a/1")))
		c.RunFor(10 * time.Millisecond)
	}
	c.requireResult("1", c.call(c.newCommand("add:a/2:a", "a/2")))
	c.getDelays = getDefaultDelays
	c.requireResult("1", strongRead.waitForResponse())
	c.requireResult("1", sessionRead.waitForResponse())
	require.Equal(t, wire.Code_CODE_NOT_LEADER, followerRead.waitForResponse().Code, "the lock has outlasted sessionWaitTimeout")
	for index, expected := range []string{"2", "3", "4", "5", "6", "7", "8", "9", "10"} {
		c.requireResult(expected, commands[index].waitForResponse())
	}
}

func TestLockOutlivesTheTimeoutOfItsWaiters(t *testing.T) {
	c := newTestCluster(t, 1, 2, 1)
	c.blockMessagesTo(1)
	undecided := c.start(c.newCommand("add:a/1:a", "a/1", "b/1"))
	c.RunFor(10 * time.Millisecond)
	read, command := c.start(newQuery("get:a/1:a", "a/1")), c.start(c.newCommand("add:a/1:a", "a/1"))
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, undecided.waitForResponse().Code)
	require.Equal(t, wire.Code_CODE_OVERLOADED, read.waitForResponse().Code)
	require.Equal(t, wire.Code_CODE_OVERLOADED, command.waitForResponse().Code)
	c.getDelays = getDefaultDelays
	c.RunFor(time.Second)
	c.requireResult("1 -", c.call(newQuery("get:a/1:a get:b/1:a", "a/1")))
}

func TestDeposedLeaderServesNoStaleRead(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	deposed := c.groups[0].getLeader()
	deposed.isIsolated = true
	c.groups[0].elect(2, true)
	token := c.call(c.newCommand("add:a/1:a", "a/1")).SessionToken
	require.Equal(t, wire.Code_CODE_NOT_LEADER, deposed.call(newQuery("get:a/1:a", "a/1")).Code)
	require.Equal(t, wire.Code_CODE_NOT_LEADER, deposed.call(newSessionQuery(token, "get:a/1:a", "a/1")).Code)
}

func TestFollowerAnswersASessionOnceItHasCaughtUp(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	follower := c.groups[0].replicas[2]
	follower.isIsolated = true
	message := newSessionQuery(c.call(c.newCommand("add:a/1:a", "a/1")).SessionToken, "get:a/1:a", "a/1")
	require.Equal(t, wire.Code_CODE_NOT_LEADER, follower.call(message).Code)
	call := follower.start(message)
	c.RunFor(query.SessionWaitTimeout / 2)
	follower.applyCommitted()
	c.requireResult("1", call.waitForResponse())
}

func TestTokenFromALostSuffixIsRefused(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	keptToken, entryCount := c.call(c.newCommand("add:a/1:a", "a/1")).SessionToken, len(g.log)
	lostToken := c.call(c.newCommand("add:a/1:a", "a/1")).SessionToken
	g.rollBack(entryCount)
	g.beginEpoch(2)
	c.requireResult("1", g.replicas[1].call(newSessionQuery(keptToken, "get:a/1:a", "a/1")))
	require.Equal(t, wire.Code_CODE_SESSION_LOST, g.replicas[1].call(newSessionQuery(lostToken, "get:a/1:a", "a/1")).Code)
	require.Equal(t, wire.Code_CODE_INVALID_REQUEST, g.replicas[1].call(newSessionQuery([]byte{9}, "get:a/1:a", "a/1")).Code)
}

func TestNewSessionIsNotLostToAPeersColdStart(t *testing.T) {
	c := newTestCluster(t, 1, 2, 1)
	c.call(c.newCommand("add:a/1:a", "a/1", "b/1"))
	c.RunFor(time.Second)
	// The decider's outcome is resent later, with a position that the decider then loses.
	c.blockMessagesTo(0)
	c.start(c.newCommand("add:a/1:a", "a/1", "b/1"))
	c.RunFor(10 * time.Millisecond)
	entryCount := len(c.groups[1].log)
	c.call(c.newCommand("add:b/2:a", "b/2"))
	c.blockMessagesTo(1)
	c.RunFor(time.Second)
	c.groups[1].rollBack(entryCount)
	c.groups[1].beginEpoch(2)
	c.getDelays = getDefaultDelays
	c.RunFor(2 * time.Second)
	token := c.call(newQuery("get:a/1:a", "a/1")).SessionToken
	c.requireResult("-", c.call(newSessionQuery(token, "get:b/2:a", "b/2")))
}

// commitWithoutLeader returns the token of a follower's session read of a command that the leader has not executed.
func (c *testCluster) commitWithoutLeader() []byte {
	g := c.groups[0]
	g.getLeader().isIsolated = true
	c.start(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(2 * g.commitInterval)
	response := g.replicas[1].call(newSessionQuery(nil, "get:a/1:a", "a/1"))
	c.requireResult("1", response)
	return response.SessionToken
}

func TestStrongReadSeesWhatAFollowerHasShown(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	c.commitWithoutLeader()
	read := c.start(newQuery("get:a/1:a", "a/1"))
	c.RunFor(transitDelay / 2)
	c.groups[0].getLeader().applyCommitted() // The replica applies what has committed before it confirms a read.
	c.requireResult("1", read.waitForResponse())
}

func TestLeaderBehindAFollowerLosesNoSession(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	read := c.start(newSessionQuery(c.commitWithoutLeader(), "get:a/1:a", "a/1"))
	c.RunFor(transitDelay / 2)
	c.groups[0].getLeader().applyCommitted()
	c.requireResult("1", read.waitForResponse())
}

func TestQueryIsRefusedWithoutATrustedClock(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	leader, follower := c.groups[0].getLeader(), c.groups[0].replicas[2]
	c.call(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(50 * time.Second)
	token := c.call(newQuery("get:a/1:a", "a/1")).SessionToken

	follower.setClock(0, false)
	assert.Equal(t, wire.Code_CODE_UNAVAILABLE, follower.call(newSessionQuery(token, "get:a/1:a", "a/1")).Code)
	c.requireResult("1", leader.call(newSessionQuery(token, "get:a/1:a", "a/1")))

	leader.setClock(0, false)
	assert.Equal(t, wire.Code_CODE_UNAVAILABLE, leader.call(newSessionQuery(token, "get:a/1:a", "a/1")).Code)
	assert.Equal(t, wire.Code_CODE_UNAVAILABLE, leader.call(newQuery("get:a/1:a", "a/1")).Code)

	leader.setClock(0, true)
	c.requireResult("1", leader.call(newQuery("get:a/1:a", "a/1")))
}
