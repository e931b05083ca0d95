package client_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/server/servertest"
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
