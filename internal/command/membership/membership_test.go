package membership

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/catalog"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

func TestOutdatedTopologyDoesNotEndTheWaitForADrain(t *testing.T) {
	compileCatalog := func(node *wire.TopologyNode, replicas ...uint32) *catalog.Catalog {
		compiled, err := catalog.Compile(&wire.Catalog{Topology: &wire.Topology{
			Nodes: []*wire.TopologyNode{node}, Groups: []*wire.GroupPlacement{{Replicas: replicas}},
		}})
		require.NoError(t, err)
		return compiled
	}
	cluster, draining := servertest.StartCluster(t, 2), &wire.TopologyNode{Id: 5, State: wire.NodeState_NODE_STATE_DRAINING}
	connection, err := client.New(client.Config{URLs: cluster.GetURLs(), Token: servertest.Token})
	require.NoError(t, err)
	defer connection.Close()
	waitUntilEmpty := func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		return WaitUntilEmpty(ctx, connection, []string{"n5"}, func(int) {})
	}
	cluster.Nodes[0].IsControlUnreachable.Store(true)
	cluster.Nodes[0].Catalog.Store(compileCatalog(draining))
	for _, current := range []*catalog.Catalog{compileCatalog(draining, 5), compileCatalog(&wire.TopologyNode{Id: 1})} {
		cluster.Catalog.Store(current)
		require.ErrorIs(t, waitUntilEmpty(4*pollInterval), context.DeadlineExceeded)
	}
	cluster.Catalog.Store(compileCatalog(draining))
	require.NoError(t, waitUntilEmpty(time.Minute))
}
