package client_test

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestSuccessorServesOnAnOpenOrClosedStandbyConnection(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		cluster := servertest.StartCluster(t, 3)
		// Without retries, only the last command opens a stream to the successor.
		connection := newClient(t, cluster, client.Config{DisableRetries: true})
		former, successor := cluster.Nodes[1], cluster.Nodes[2]
		mustSubmit(t, connection, sampleCommand)

		resume := sync.OnceFunc(former.Pause())
		t.Cleanup(resume)
		wait := startSubmit(t.Context(), connection)
		var standby net.Conn
		require.Eventually(t, func() bool {
			standby = connection.GetStandbyConnection(successor.URL)
			return standby != nil
		}, time.Minute, time.Millisecond)
		if isClosed {
			require.NoError(t, standby.Close())
		}
		resume()
		_, _ = wait() // Its outcome is unknown if the pause has outlasted the stream.

		cluster.Leaders[1].Store(3)
		connection.ReceiveLeaderNotice(&wire.LeaderNotice{Partition: 1, LeaderNode: 3, Term: 2})
		mustSubmit(t, connection, sampleCommand)
		require.EqualValues(t, 1, successor.RequestCount.Load())
		require.Nil(t, connection.GetStandbyConnection(successor.URL))
	}
}
