package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
)

func loseSessionOnSecondPartition(t *testing.T) (c *testCluster, keptToken, lostToken []byte) {
	c = newTestCluster(t, 1, 2, 3)
	g := c.groups[1]
	keptToken = c.call(c.newCommand("put:b/1:a:kept", "b/1")).SessionToken
	keptCount := len(g.log)
	lostToken = c.call(c.newCommand("put:b/1:a:lost", "b/1")).SessionToken
	g.log = g.log[:keptCount]
	g.restartInEpoch(2)
	return c, keptToken, lostToken
}

func TestQueryOverTwoPartitionsDetectsASessionThatTheSecondHasLost(t *testing.T) {
	c, keptToken, lostToken := loseSessionOnSecondPartition(t)
	for name, declared := range map[string][]string{"declared": {"a/1", "b/1"}, "undeclared": {"a/1"}} {
		runQuery := func(token []byte) *wire.Response {
			query := newQuery("get:b/1:a", declared...)
			query.SessionToken, query.GetQuery().SessionConsistency = token, true
			return c.call(query)
		}
		require.Equal(t, wire.Code_CODE_SESSION_LOST, runQuery(lostToken).Code, name)
		c.requireResult("kept", runQuery(keptToken))
	}
}

func TestCommandOverTwoPartitionsDetectsASessionThatTheSecondHasLost(t *testing.T) {
	c, keptToken, lostToken := loseSessionOnSecondPartition(t)
	for _, declared := range [][]string{{"a/1", "b/1"}, {"a/2"}} {
		command := c.newCommand("get:b/1:a add:"+declared[0]+":a", declared...)
		command.SessionToken = lostToken
		require.Equal(t, wire.Code_CODE_SESSION_LOST, c.call(command).Code, declared)
		command.SessionToken = keptToken
		c.requireResult("kept 1", c.call(command))
	}
}

func TestRequestThatWaitsForALostDecisionDetectsItsLostSession(t *testing.T) {
	c := newTestCluster(t, 1, 2, 3)
	home, decider := c.groups[0], c.groups[1]
	keptCount, transaction := len(decider.log), c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")
	first := c.start(transaction)
	// The home answers, but never logs the outcome.
	home.getLeader().setClockReader(func() (int64, bool) {
		return c.GetUnixNanos(), !home.getLeader().machine.GetHolds().IsLocked("account:a/1")
	})
	c.requireResult("1 1", first.waitForResponse())
	c.blockMessagesTo(0)
	home.elect(2, false)
	c.RunFor(10 * time.Millisecond)

	var calls []*pendingCall
	for _, request := range []*wire.Request{transaction, c.newCommand("add:a/1:a", "a/1"), newSessionQuery(nil, "get:a/1:a", "a/1")} {
		request.SessionToken = first.SessionToken
		calls = append(calls, c.start(request))
	}
	c.RunFor(10 * time.Millisecond)
	decider.log = decider.log[:keptCount]
	c.getDelays = getDefaultDelays
	decider.restartInEpoch(2)
	for index, call := range calls {
		assert.Equal(t, wire.Code_CODE_SESSION_LOST, call.waitForResponse().Code, "request %d: %v", index, call.Response)
	}
}
