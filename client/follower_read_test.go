package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestSessionReadsGoToOneFollower(t *testing.T) {
	cluster := servertest.StartCluster(t, 3)
	leader, connection := cluster.Nodes[0], newClient(t, cluster, client.Config{})
	query := client.Query{Module: "claims", Name: "get", Request: `{"member_id":"r00/M"}`, Session: &client.Session{}}
	countLeaderReads := func(consistency client.Consistency) int64 {
		previousCount := leader.RequestCount.Load()
		query.Consistency = consistency
		_, err := connection.Query(t.Context(), query)
		require.NoError(t, err)
		return leader.RequestCount.Load() - previousCount
	}
	for range 10 {
		require.Zero(t, countLeaderReads(client.ConsistencySession))
	}
	require.ElementsMatch(t, []int64{0, 10},
		[]int64{cluster.Nodes[1].RequestCount.Load(), cluster.Nodes[2].RequestCount.Load()})

	// A token from the leader may be ahead of the followers.
	query.Session = &client.Session{}
	start := time.Now()
	require.EqualValues(t, 1, countLeaderReads(client.ConsistencyStrong))
	require.True(t, countLeaderReads(client.ConsistencySession) == 1 || time.Since(start) > 100*time.Millisecond)
	for countLeaderReads(client.ConsistencySession) != 0 {
		require.Less(t, time.Since(start), time.Minute)
	}

	cluster.Nodes[1].Kill()
	cluster.Nodes[2].Refuse(wire.Code_CODE_UNAVAILABLE)
	require.EqualValues(t, 1, countLeaderReads(client.ConsistencySession))
}
