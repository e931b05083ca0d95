package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

// The node reads one request in 100 ms, as over a slow link. The last ones arrive after the timeout of an attempt.
func TestAttemptsBehindAnsweredOnesAreNotResent(t *testing.T) {
	t.Parallel()
	cluster := servertest.StartCluster(t, 1)
	cluster.Nodes[0].Intercept(func(request *wire.Request, respond func(*wire.Response)) {
		time.Sleep(100 * time.Millisecond)
		respond(cluster.Execute(request))
	})
	var failureCount atomic.Int32
	connection := newClient(t, cluster, client.Config{RequestTimeout: time.Minute, ObserveAttempt: func(attempt client.Attempt) {
		if attempt.Code != "" {
			failureCount.Add(1)
		}
	}})
	var waits []func() (*client.Result, error)
	for range 75 {
		waits = append(waits, startSubmit(t.Context(), connection))
	}
	for _, wait := range waits {
		_, err := wait()
		require.NoError(t, err)
	}
	require.Zero(t, failureCount.Load())
}

func TestStreamTellsOfANewURLBeforeTheKnownNodeStops(t *testing.T) {
	t.Parallel()
	cluster := servertest.StartCluster(t, 2)
	known, moved := cluster.Nodes[0], cluster.Nodes[1]
	registerURL := func(nodeURL string) {
		source := cluster.Catalog.Load().GetWireCatalog().CloneVT()
		source.Topology = &wire.Topology{Nodes: []*wire.TopologyNode{{Id: 2, Url: nodeURL}}}
		compiled, err := catalog.Compile(source)
		require.NoError(t, err)
		known.Catalog.Store(compiled)
	}
	for partition := range cluster.Leaders {
		cluster.Leaders[partition].Store(1)
	}
	cluster.UnlistedCount.Store(1)
	registerURL("previous")
	connection := newClient(t, cluster, client.Config{URLs: []string{known.URL}})
	mustSubmit(t, connection, sampleCommand)
	cluster.UnlistedCount.Store(0)
	registerURL(moved.URL)
	require.Eventually(t, func() bool {
		status, err := connection.GetStatus(t.Context())
		return err == nil && status.Node == "n2"
	}, 30*time.Second, 10*time.Millisecond)
}
