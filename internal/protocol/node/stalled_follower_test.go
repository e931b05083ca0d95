package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
)

// startPlacedRegionCluster gives every partition replicas, of which the first leads.
func startPlacedRegionCluster(t *testing.T, replicas ...group.NodeID) *regionCluster {
	c := startRegionCluster(t, 1, func(cluster *config.Cluster) {
		cluster.DisableBalancing = true
		for index := range cluster.PartitionReplicas {
			cluster.PartitionReplicas[index] = replicas
		}
	})
	require.Equal(t, replicas[0], c.getLeader(0).id)
	return c
}

// measureRead returns the latency of a successful query at m.
func (m *machine) measureRead(isSessionRead bool) time.Duration {
	query := &wire.Query{Module: "empty", Handler: "read", Home: "account:home", SessionConsistency: isSessionRead}
	startTime := m.cluster.scheduler.GetElapsed()
	m.requireSuccess(&wire.Request{Operation: &wire.Request_Query{Query: query}})
	return m.cluster.scheduler.GetElapsed() - startTime
}

func TestCommandWaitsOnlyForTheNearestRunningQuorum(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		replicas []group.NodeID
		// quorumZones names the round trip of the quorum without each follower.
		quorumZones []string
	}{
		{[]group.NodeID{1, 4, 2, 5, 3}, []string{"ab", "ab", "ab", "ab"}},
		{[]group.NodeID{1, 4, 2, 3, 6}, []string{"ac", "ac", "ab", "ab"}},
	} {
		c := startPlacedRegionCluster(t, test.replicas...)
		for index, follower := range test.replicas[1:] {
			c.runLoad(500 * time.Millisecond)
			c.machines[follower].process.Pause()
			c.scheduler.Schedule(100*time.Millisecond, c.machines[follower].process.Resume)
			maxLatency, _ := c.runLoad(300 * time.Millisecond)
			require.Less(t, maxLatency, regionRoundTrips[test.quorumZones[index]]+localTime, "replicas %v, paused %s", test.replicas, follower)
		}
	}
}

func TestStrongReadOfAnUncommittedEntryTakesOneRoundTrip(t *testing.T) {
	t.Parallel()
	c := startPlacedRegionCluster(t, 1, 4, 2, 5, 3)
	c.runLoad(500 * time.Millisecond)
	require.Less(t, c.getLeader(0).measureRead(false), regionRoundTrips["ab"]+localTime)
}

func TestReadWithoutFurtherEntriesDoesNotWaitForAStalledFollower(t *testing.T) {
	t.Parallel()
	const heartbeatInterval = 100 * time.Millisecond
	c := startTwoPartitionCluster(t, version.Supported.Newest, time.Hour)
	sendCommand := func() {
		request := c.newCommand()
		request.GetCommand().Handler = "single"
		c.machines[1].requireSuccess(request)
	}
	for _, reader := range []group.NodeID{1, 2} {
		for _, stalled := range c.machines[3:] {
			for range 40 {
				sendCommand()
			}
			c.scheduler.RunFor(2*heartbeatInterval - c.scheduler.GetElapsed()%heartbeatInterval + 5*time.Millisecond)
			sendCommand()
			c.scheduler.RunFor(2 * time.Millisecond)
			stalled.process.Pause()
			require.Less(t, c.machines[reader].measureRead(reader != 1), heartbeatInterval/4, "reader %s, paused %s", reader, stalled.id)
			stalled.process.Resume()
		}
	}
}

func TestLeaderAnswersTheSessionReadOfAStalledNearFollower(t *testing.T) {
	t.Parallel()
	c := startPlacedRegionCluster(t, 1, 4, 2, 5, 3)
	c.machines[3].process.Pause()
	require.Less(t, c.machines[6].measureRead(true), 300*time.Millisecond)
}
