package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
)

// delayedStatusCluster delivers the first status request for partition 0 only when deliverRequest is called.
type delayedStatusCluster struct {
	matchedCluster
	deliverRequest func()
}

func (c *delayedStatusCluster) Handle(request *wire.Request, respond func(*wire.Response)) {
	if request.Group == 0 && request.GetPartitionStatus() != nil && c.deliverRequest == nil {
		c.deliverRequest = func() { c.matchedCluster.Handle(request, respond) }
		return
	}
	c.matchedCluster.Handle(request, respond)
}

func TestPassThatSpansAPeersColdStartKeepsTheHold(t *testing.T) {
	c := &delayedStatusCluster{matchedCluster: matchedCluster{&archivedCluster{testCluster: newTestCluster(t, 1, 2, 1)}}}
	matcher := c.startMatcherOn(c)
	c.RunFor(5 * time.Second)
	c.groups[1].beginEpoch(2)
	c.RunFor(5 * time.Second)
	require.NotNil(t, c.call(c.newCommand("emit:a/1:claim", "a/1")).Receipt)
	c.deliverRequest()
	c.RunFor(time.Minute)
	require.Zero(t, c.countPayments())
	c.supplyStatement(matcher, coretest.Gateway)
	require.Equal(t, 1, c.countPayments())
}

// formerLeaderCluster sends the status requests for partition 1 to formerLeader, if that is set.
type formerLeaderCluster struct {
	matchedCluster
	formerLeader *testReplica
}

func (c *formerLeaderCluster) Handle(request *wire.Request, respond func(*wire.Response)) {
	if request.Group == 1 && request.GetPartitionStatus() != nil && c.formerLeader != nil {
		c.formerLeader.Handle(request, respond)
		return
	}
	c.matchedCluster.Handle(request, respond)
}

func TestStatusOfALeaderFromBeforeAColdStartReleasesNoHold(t *testing.T) {
	c := &formerLeaderCluster{matchedCluster: matchedCluster{&archivedCluster{testCluster: newTestCluster(t, 1, 2, 5)}}}
	c.groups[1].elect(5, false)
	matcher := c.startMatcherOn(c)
	c.RunFor(5 * time.Second)
	c.formerLeader = c.groups[1].getLeader()
	c.formerLeader.isIsolated, c.groups[1].status.Leader = true, 1
	c.groups[1].beginEpoch(2)
	c.RunFor(5 * time.Second)
	require.NotNil(t, c.call(c.newCommand("emit:a/1:claim", "a/1")).Receipt)
	c.RunFor(time.Minute)
	require.Zero(t, c.countPayments())
	c.formerLeader = nil
	c.RunFor(time.Minute)
	c.supplyStatement(matcher, coretest.Gateway)
	require.Equal(t, 1, c.countPayments())
}
