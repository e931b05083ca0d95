package daemon

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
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

func TestRetiredConfigIsNotReadAsTheListOfRemovedNodes(t *testing.T) {
	directory := t.TempDir()
	i := &instance{configPath: provision.GetConfigPath(directory, 3), config: &config.Node{ID: 3}}
	require.NoError(t, config.WriteJSONFile(i.configPath, i.config))
	require.NoError(t, provision.RetireNodeConfig(directory, 3))
	require.NoError(t, i.loadRemovedIDs())
}
