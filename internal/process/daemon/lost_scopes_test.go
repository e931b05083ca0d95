package daemon

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

func TestKeyScopeCountsUntilItsNodeChangesItOrIsGone(t *testing.T) {
	node, err := config.LoadNode(createNodes(t, 1, nil)[0].ConfigPath)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		store, cluster := blobtest.Open(t, node.Archive.BlobStore), &node.Cluster
		archive := ledger.NewArchive(store)
		require.NoError(t, store.Create(t.Context()))
		require.NoError(t, archive.Initialize(t.Context(), cluster))
		// A record's request timeout equals its scope.
		recordScope := func(cluster config.Cluster, id group.NodeID, scope uint64) {
			cluster.Gateways = []config.Gateway{{Name: "bank", RequestTimeout: config.Duration(scope)}}
			require.NoError(t, archive.RecordKeyScopes(t.Context(), &cluster, id, ledger.KeyScopes{"bank": scope}, time.Now().UnixNano()))
			time.Sleep(time.Minute)
		}
		requireScopes := func(age time.Duration, expected ...uint64) {
			t.Helper()
			scopes, err := archive.ListGatewayScopes(t.Context(), "bank", time.Now().Add(-age).UnixNano())
			require.NoError(t, err)
			require.ElementsMatch(t, expected, scopes)
			timeouts, err := archive.ListRequestTimeouts(t.Context(), cluster, time.Now().Add(-age).UnixNano())
			require.NoError(t, err)
			require.EqualValues(t, expected[0], timeouts["bank"])
		}
		for id := range group.NodeID(3) {
			recordScope(*cluster, id+1, 300)
		}
		recordScope(*cluster, 1, 200)
		recordScope(*cluster, 2, 200)
		requireScopes(0, 300, 200)

		go (&instance{config: node, ledgerArchive: archive}).endRemovedKeyScopes(t.Context(), func() *wire.Topology {
			return &wire.Topology{Nodes: []*wire.TopologyNode{{Id: 3, State: wire.NodeState_NODE_STATE_REMOVED}}}
		})
		time.Sleep(time.Minute)
		requireScopes(0, 200)
		requireScopes(time.Minute, 300, 200)

		restored := *cluster
		restored.ID = config.MakeSuccessorID(cluster.ID, time.Now())
		recordScope(restored, 1, 100)
		requireScopes(0, 100)
		requireScopes(90*time.Second, 200, 100)
	})
}

func TestRequestTimeoutOfHoursIsAccepted(t *testing.T) {
	node := createNodes(t, 1, func(node *config.Node) {
		node.Cluster.Gateways = []config.Gateway{{
			Name: "bank", URL: "http://127.0.0.1", KeyRetention: config.Duration(48 * time.Hour),
			RequestTimeout: config.Duration(10 * time.Hour), RequestsPerSecond: 1, MaxConcurrency: 1,
		}}
	})[0]
	node.start()
	node.waitForMetric("quorate_ready 1")
}
