package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestRequestsReachALeaderThatWasAddedLater(t *testing.T) {
	cluster := servertest.StartCluster(t, 3)
	cluster.UnlistedCount.Store(1)
	for partition := range cluster.Leaders {
		cluster.Leaders[partition].Store(3)
	}
	connection := newClient(t, cluster, client.Config{URLs: cluster.GetURLs()[:2]})
	mustSubmit(t, connection, sampleCommand)
	require.Zero(t, cluster.Nodes[2].RequestCount.Load())

	cluster.UnlistedCount.Store(0)
	for deadline := time.Now().Add(time.Minute); cluster.Nodes[2].RequestCount.Load() == 0; time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "no request reached the added node")
		mustSubmit(t, connection, sampleCommand)
	}
}

func TestRequestsWithoutALeaderGoToItsReplicas(t *testing.T) {
	t.Parallel()
	cluster := servertest.StartCluster(t, 8)
	cluster.NonReplicaCount.Store(5)
	for partition := range cluster.Leaders {
		cluster.Leaders[partition].Store(1)
	}
	connection := newClient(t, cluster, client.Config{})
	cluster.Nodes[0].Kill()
	for range 20 {
		_, err := connection.Submit(t.Context(), sampleCommand)
		require.NoError(t, err)
	}
	for _, node := range cluster.Nodes[3:] {
		require.Zero(t, node.RequestCount.Load())
	}
}
