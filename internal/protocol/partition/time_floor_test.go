package partition

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/protocol/partition/timefloor"
)

func TestNoRunPrecedesAnEarlierStrongRead(t *testing.T) {
	// Nodes 1 and 3 have checked the read. Node 2 has the slow clock.
	for name, injectFault := range map[string]func(c *testCluster, g *testGroup){
		"clock step":    func(_ *testCluster, g *testGroup) { g.getLeader().setClock(slowClockOffset, true) },
		"slower leader": func(_ *testCluster, g *testGroup) { g.elect(2, true) },
		"restarted witness": func(c *testCluster, g *testGroup) {
			*g.replicas[2].timeFloor = *timefloor.New(g.replicas[2].timeFloor.Config)
			g.elect(2, true)
			c.RunFor(time.Millisecond)
		},
		"lost requests": func(c *testCluster, g *testGroup) {
			c.isLinkCut = func(group.NodeID, group.NodeID) bool { return true }
			g.elect(2, true)
			c.isLinkCut = nil
		},
		"removed witnesses": func(c *testCluster, g *testGroup) {
			c.isLinkCut = func(group.NodeID, group.NodeID) bool { return true }
			g.status.Voters = []group.NodeID{2}
			g.elect(2, true)
		},
	} {
		for _, isCommand := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, command %v", name, isCommand), func(t *testing.T) {
				c := newTestCluster(t, 1, 1, 3)
				c.groups[0].replicas[1].setClock(slowClockOffset, true)
				c.isLinkCut = func(from, to group.NodeID) bool { return from == 1 && to == 2 }
				request := newQuery(timeScript, "a/1")
				firstUnixNanos := parseRunTime(t, c.call(request))
				if injectFault(c, c.groups[0]); isCommand {
					request = c.newCommand(timeScript, "a/1")
				}
				require.GreaterOrEqual(t, parseRunTime(t, c.call(request)), firstUnixNanos)
			})
		}
	}
}

func TestNewLeaderWaitsOnlyForAMajorityOfFloors(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	c.isLinkCut = func(from, _ group.NodeID) bool { return from == 1 }
	c.groups[0].elect(2, true)
	startTime := c.GetElapsed()
	c.requireResult("1", c.call(c.newCommand("add:a/1:a", "a/1")))
	require.Less(t, c.GetElapsed()-startTime, timefloor.TimeFloorResendInterval)
}

func TestReadCheckThatFollowsTheSuccessorsCollectionFails(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	c.isLinkCut = func(from, _ group.NodeID) bool { return from == 1 }
	read := c.start(newQuery(timeScript, "a/1"))
	c.RunFor(10 * time.Millisecond)
	c.groups[0].getLeader().isIsolated = true
	c.groups[0].elect(2, true)
	c.RunFor(10 * time.Millisecond)
	c.isLinkCut = func(from, to group.NodeID) bool { return from == 1 && to == 2 }
	require.NotEqual(t, wire.Code_CODE_OK, read.waitForResponse().Code)
}

func TestQueryOnAWronglyConfirmedClockMovesNoLaterTime(t *testing.T) {
	c := newTestCluster(t, 1, 1, 3)
	leader := c.groups[0].getLeader()
	leader.setClock(time.Hour, true)
	parseRunTime(t, c.call(newQuery(timeScript, "a/1")))
	leader.setClock(0, true)
	require.LessOrEqual(t, parseRunTime(t, c.call(newQuery(timeScript, "a/1"))), c.GetUnixNanos())
	require.LessOrEqual(t, parseRunTime(t, c.call(c.newCommand(timeScript, "a/1"))), c.GetUnixNanos())
}

func TestNoRunPrecedesAStrongReadOfItsRowsByAnotherHome(t *testing.T) {
	const script = "get:b/1:a " + timeScript
	c := newTestCluster(t, 1, 3, 3)
	waitForRunTime := func(call *pendingCall) int64 {
		response := call.waitForResponse()
		response.Result = bytes.TrimPrefix(response.Result, []byte("- "))
		return parseRunTime(t, response)
	}
	c.groups[0].getLeader().setClock(slowClockOffset, true)
	c.groups[1].getLeader().setClock(slowClockOffset, true)
	first := c.start(newQuery(script, "a/1", "b/1", "c/1"))
	c.blockMessagesTo(2)
	c.RunFor(20 * time.Millisecond)
	c.blockMessagesTo(1) // The middle partition gets no outcome.
	firstUnixNanos := waitForRunTime(first)
	calls := []*pendingCall{c.start(newQuery(script, "b/1")), c.start(c.newCommand(script, "b/1")), c.start(newQuery(timeScript, "a/2"))}
	c.RunFor(20 * time.Millisecond)
	c.getDelays = getDefaultDelays
	c.groups[2].elect(2, true) // A new leader resends at once.
	for _, call := range calls {
		require.GreaterOrEqual(t, waitForRunTime(call), firstUnixNanos)
	}
	require.Less(t, c.GetUnixNanos()+int64(slowClockOffset), firstUnixNanos)
}
