package daemon

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/provision"
)

func TestRemovedNodeIsNoPeerAfterTheLossOfTheDataDirectory(t *testing.T) {
	peers := []config.Peer{{ID: 1}, {ID: 2}, {ID: 3}}
	i := &instance{configPath: filepath.Join(t.TempDir(), "n1.json"), config: &config.Node{Cluster: config.Cluster{Nodes: peers}}}
	require.NoError(t, i.newRemovalRecorder(func() *wire.Topology {
		return &wire.Topology{Nodes: []*wire.TopologyNode{
			{Id: 1}, {Id: 2, State: wire.NodeState_NODE_STATE_LEAVING}, {Id: 3, State: wire.NodeState_NODE_STATE_REMOVED},
		}}
	})(t.Context()))
	require.NoError(t, i.loadRemovedIDs())
	require.Len(t, i.listAddresses(peers), 2)
	require.Empty(t, i.listAddresses(peers[2:]))

	restored := &instance{configPath: i.configPath, config: &config.Node{ClusterSecret: []byte("another secret")}}
	require.NoError(t, restored.loadRemovedIDs())
	require.Len(t, restored.listAddresses(peers), 3)
}

func TestMachineWithOnlyItsConfigReadsTheRemovedNodesFromTheArchive(t *testing.T) {
	store, err := blobstore.Open(t.Context(), blobtest.NewDirectory(t))
	require.NoError(t, err)
	defer store.Close()
	archive, cluster := ledger.NewArchiveAt(store), config.Cluster{ID: "0123456789abcdef"}
	require.NoError(t, archive.Initialize(t.Context(), &cluster))
	require.NoError(t, archive.RecordRemovedNodes(t.Context(), &cluster, []group.NodeID{1, 3}))
	i := &instance{ledgerArchive: archive, config: &config.Node{ID: 1, Cluster: cluster}}
	require.Equal(t, []group.NodeID{3}, i.listArchivedRemovals())
	i.config.Cluster.ID += "-1"
	require.Empty(t, i.listArchivedRemovals(), "a restored cluster has other nodes")
}

func TestRetiredConfigIsNotReadAsTheListOfRemovedNodes(t *testing.T) {
	directory := t.TempDir()
	i := &instance{configPath: provision.GetConfigPath(directory, 3), config: &config.Node{ID: 3}}
	require.NoError(t, config.WriteJSONFile(i.configPath, i.config))
	require.NoError(t, provision.RetireNodeConfig(directory, 3))
	require.NoError(t, i.loadRemovedIDs())
}
