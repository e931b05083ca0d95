package partition

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
)

func TestSlowCommandsAreRefusedInsteadOfFillingTheWindow(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	g := c.groups[0]
	g.commitInterval = 100 * time.Millisecond
	var calls []*pendingCall
	for range 4 {
		calls = append(calls, c.start(c.newCommand("burn burn burn add:a/1:a", "a/1")))
		c.RunFor(time.Millisecond)
	}
	require.Equal(t, 1, g.getLeader().outcomes.CountProposals())
	c.requireResult("2", calls[1].waitForResponse())
	for _, refused := range calls[2:] {
		require.Equal(t, wire.Code_CODE_OVERLOADED, refused.Code)
		require.True(t, refused.AtCapacity)
	}
}

func TestFullArchiveBacklogOfADeciderRefusesCommandsAndStaysBounded(t *testing.T) {
	for _, protocolVersion := range []uint32{version.Second, version.Third} {
		c := newTestClusterAtVersion(t, 1, 2, 1, protocolVersion)
		decider := c.groups[1].getLeader()
		maxBytes, _ := decider.GetArchiving().GetArchiveBacklog()
		// The leader's archiver was created without an archive, so the backlog never shrinks.
		decider.setArchive(&checkpoint.Archive{MaxBacklogBytes: maxBytes, RunTask: func(time.Duration, func(context.Context)) {}})
		for index := range 60 {
			response := c.call(c.newCommand("add:b/1:a", fmt.Sprint("a/", index), "b/1"))
			require.True(t, response.Code != wire.Code_CODE_OK || protocolVersion < version.Third)
		}
		backlogBytes, _ := decider.GetArchiving().GetArchiveBacklog()
		require.Less(t, backlogBytes, 3*maxBytes)
		decider.setArchive(nil)
		c.RunFor(time.Second)
		c.requireResult("1", c.call(c.newCommand("add:b/2:a", "a/last", "b/2")))
	}
}

func TestQueryThatHasWaitedBeyondItsTimeoutDoesNotRun(t *testing.T) {
	c := newTestCluster(t, 1, 1, 1)
	replica, call := c.groups[0].getLeader(), &pendingCall{cluster: c}
	replica.dispatchRequest(&request.Request{
		Request: newSessionQuery(nil, "get:a/1:a", "a/1"), Arrival: replica.loop.GetElapsed() - request.Timeout,
		Respond: func(response *wire.Response) { call.Response = response },
	})
	require.Equal(t, wire.Code_CODE_OVERLOADED, call.waitForResponse().Code)
}
