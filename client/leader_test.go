package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestLeaderNoticeMovesAttemptsFromTheFormerLeader(t *testing.T) {
	cluster := servertest.StartCluster(t, 3)
	attempts := make(chan client.Attempt, 10)
	connection := newClient(t, cluster, client.Config{ObserveAttempt: func(attempt client.Attempt) { attempts <- attempt }})
	former, successor := cluster.Nodes[1], cluster.Nodes[2]
	executed := withholdResponses(cluster, former)
	wait := startSubmit(t.Context(), connection)
	<-executed

	// The successor's first batch repeats an older notice, which must not change the route.
	successor.AnnounceLeader(&wire.LeaderNotice{Partition: 1, LeaderNode: 2, Term: 1})
	cluster.Leaders[1].Store(3)
	former.AnnounceLeader(&wire.LeaderNotice{Partition: 1, LeaderNode: 3, Term: 2})
	result, err := wait()
	require.NoError(t, err)
	require.True(t, result.Replayed)
	first, second := <-attempts, <-attempts
	require.Equal(t, client.CodeOutcomeUnknown, first.Code)
	require.Equal(t, successor.URL, second.Node)

	mustSubmit(t, connection, sampleCommand)
	require.EqualValues(t, 1, former.RequestCount.Load())
	require.Equal(t, 2, cluster.GetExecutionCount())
}
