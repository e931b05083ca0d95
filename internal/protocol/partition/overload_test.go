package partition

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/request"
	"github.com/nivara-health/quorate/internal/protocol/roundtrip"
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

func TestDistantPartitionServesItsLoadAgainAfterABurst(t *testing.T) {
	const roundTrip, offerInterval = 100 * time.Millisecond, 10 * time.Millisecond
	c := newTestCluster(t, 1, 1, 3)
	g := c.groups[0]
	roundTrips := roundtrip.NewTable(c.GetElapsed)
	for range 16 {
		roundTrips.RecordSample(2, roundTrip)
		roundTrips.RecordSample(3, roundTrip)
	}
	roundTrips.Publish(func(group.NodeID) bool { return true }, time.Hour)
	g.commitDelay, g.getLeader().view.RoundTrips = roundTrip, roundTrips
	// countRefusals offers a command in each offerInterval for a second, and burstCount more at the beginning.
	countRefusals := func(burstCount int) (refusalCount int) {
		var calls []*pendingCall
		for index := range burstCount + int(time.Second/offerInterval) {
			if calls = append(calls, c.start(c.newCommand("burn add:a/1:a", "a/1"))); index >= burstCount {
				c.RunFor(offerInterval)
			}
		}
		for _, call := range calls {
			if call.Response != nil && call.Code != wire.Code_CODE_OK {
				refusalCount++
			}
		}
		return refusalCount
	}
	require.Zero(t, countRefusals(0))
	require.Positive(t, countRefusals(10))
	require.Zero(t, countRefusals(0))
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
