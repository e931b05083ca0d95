package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/nivara-health/quorate/internal/protocol/partition/view"

	"github.com/nivara-health/quorate/internal/protocol/partition/routequeue"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/holds"
)

// startTransactions starts commands of different homes that each add 1 to one row on partition 1.
func (c *testCluster) startTransactions(count int) (calls []*pendingCall) {
	for range count {
		calls = append(calls, c.start(c.newCommand("add:b/1:a", fmt.Sprint("a/", c.lastSerial), "b/1")))
	}
	return calls
}

// fillRoute returns the calls that have attempts, and as many that wait for the route.
func (c *testCluster) fillRoute() (undecided, waiting []*pendingCall) {
	c.blockMessagesTo(1)
	undecided, waiting = c.startTransactions(holds.MaxAttemptsPerRoute), c.startTransactions(1)
	c.RunFor(10 * time.Millisecond)
	entryCount := len(c.groups[0].log)
	waiting = append(waiting, c.startTransactions(holds.MaxAttemptsPerRoute-1)...)
	c.RunFor(5 * time.Millisecond)
	require.Len(c.t, c.groups[0].log, entryCount, "a request for a full route was proposed")
	return undecided, waiting
}

func TestFullRouteQueuesABoundedNumberOfRequestsInOrder(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	earlier := c.newCommand("add:b/2:a", "a/earlier", "b/2")
	c.call(earlier)
	undecided, waiting := c.fillRoute()
	refused := c.startTransactions(1)[0]
	c.RunFor(0)
	require.Equal(t, wire.Code_CODE_OVERLOADED, refused.GetCode())
	require.True(t, c.call(earlier).Replayed)
	c.requireResult("1", c.call(c.newCommand("add:a/local:a", "a/local")))
	c.requireResult("1", c.call(c.newCommand("add:c/1:a", "a/other", "c/1")))

	c.getDelays = getDefaultDelays
	for index, call := range append(undecided, waiting...) {
		c.requireResult(fmt.Sprint(index+1), call.waitForResponse())
	}
	require.Empty(t, c.groups[0].getLeader().outcomes.ListFullRoutes())
}

func TestRequestThatARouteQueueRefusesNeverExecutes(t *testing.T) {
	for _, expectedCode := range []wire.Code{wire.Code_CODE_OVERLOADED, wire.Code_CODE_NOT_LEADER} {
		c := newTestCluster(t, 1, 2, 3)
		undecided, waiting := c.fillRoute()
		if expectedCode == wire.Code_CODE_NOT_LEADER {
			c.groups[0].elect(2, true)
		}
		c.RunFor(routequeue.MaxDelay + view.BusyTickInterval)
		for _, call := range waiting {
			require.Equal(t, expectedCode, call.GetCode())
		}
		c.getDelays = getDefaultDelays
		c.RunFor(3 * time.Second)
		c.requireResult(fmt.Sprint(len(undecided)), c.call(newQuery("get:b/1:a", "b/1")))
		c.RunFor(time.Second)
		c.requireIdle()
	}
}

func TestRefusalForAFullRouteIsExcessLoadOnlyWhileTheRouteMakesProgress(t *testing.T) {
	for _, isBlocked := range []bool{true, false} {
		c := newTestCluster(t, 1, 2, 3)
		c.groups[1].commitInterval = 20 * time.Millisecond
		if isBlocked {
			c.blockMessagesTo(1)
		}
		var calls []*pendingCall
		for range 40 {
			calls = append(calls, c.startTransactions(60)...)
			c.RunFor(5 * time.Millisecond)
		}
		last := calls[len(calls)-1].waitForResponse()
		require.Equal(t, wire.Code_CODE_OVERLOADED, last.Code)
		require.False(t, last.AtCapacity, "the home itself has capacity")
		require.Equal(t, isBlocked, last.RetryDelayMillis == 0, last.Message)
	}
}
