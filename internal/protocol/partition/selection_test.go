package partition

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

// startWithSelection returns a partition of five replicas whose leader has selected nodes 3 and 5.
func startWithSelection(t *testing.T) (*testCluster, *testReplica) {
	c := newTestCluster(t, 1, 1, 5)
	c.groups[0].commitInterval = transitDelay / 2
	c.getReplicaDelays = func(from group.NodeID, _ group.ID) []time.Duration {
		return []time.Duration{transitDelay * time.Duration(2-from%2)}
	}
	for range 8 * sampledEntryCount {
		c.call(c.newCommand("add:a/1:a", "a/1"))
	}
	leader := c.groups[0].getLeader()
	require.ElementsMatch(t, []group.NodeID{3, 5}, leader.selectedNodes)
	return c, leader
}

func TestLateEntryEndsTheSelectionAndItsFollowerIsReplaced(t *testing.T) {
	c, leader := startWithSelection(t)
	c.groups[0].replicas[2].isIsolated, c.groups[0].commitInterval = true, 10*time.Millisecond
	late := c.start(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(5 * time.Millisecond)
	require.Nil(t, leader.selectedNodes)
	late.waitForResponse()
	for range sampledEntryCount {
		c.call(c.newCommand("add:a/1:a", "a/1"))
	}
	require.ElementsMatch(t, []group.NodeID{2, 5}, leader.selectedNodes)
}

func TestWaitingSessionReadEndsTheSelection(t *testing.T) {
	c, leader := startWithSelection(t)
	follower := c.groups[0].replicas[1]
	follower.isIsolated = true
	token := c.call(c.newCommand("add:a/1:a", "a/1")).SessionToken
	follower.start(newSessionQuery(token, "get:a/1:a", "a/1"))
	c.RunFor(time.Millisecond)
	require.Nil(t, leader.selectedNodes)
}

func TestSelectionSurvivesALongRoundTrip(t *testing.T) {
	c, leader := startWithSelection(t)
	c.groups[0].commitInterval = 65 * time.Millisecond
	for range 8 * smoothingDivisor {
		c.call(c.newCommand("add:a/1:a", "a/1"))
	}
	leader.leader.selection.nextSampleIndex += minSampleDistance // No sample is due during the next command.
	c.start(c.newCommand("add:a/1:a", "a/1"))
	c.RunFor(60 * time.Millisecond)
	require.ElementsMatch(t, []group.NodeID{3, 5}, leader.selectedNodes)
}

func TestLateProofEndsTheSelection(t *testing.T) {
	c, leader := startWithSelection(t)
	receipt := c.call(c.newCommand("add:a/1:a", "a/1")).Receipt
	leader.leader.selection.nextSampleIndex += minSampleDistance // No sample is due during the proof.
	c.getReplicaDelays = func(group.NodeID, group.ID) []time.Duration { return nil }
	leader.start(newProofRequest(receipt))
	c.RunFor(view.BusyTickInterval / 2)
	require.NotNil(t, leader.selectedNodes)
	c.RunFor(2 * view.BusyTickInterval)
	require.Nil(t, leader.selectedNodes)
}
