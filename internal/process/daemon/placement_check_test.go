package daemon

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
)

func TestRefusesAnEditedPlacement(t *testing.T) {
	node := createNodes(t, 1, nil)[0]
	startNodes(node)
	nodeConfig, err := config.ReadNode(node.ConfigPath)
	require.NoError(t, err)
	runningConfig := *nodeConfig
	runningHost := &host{checkConfig: (&instance{configPath: node.ConfigPath, config: &runningConfig}).checkStoredConfig}
	originalGroups := nodeConfig.Cluster.Placement.NamedGroups
	writeGroups := func(groups map[string]group.ID) {
		nodeConfig.Cluster.Placement.NamedGroups = groups
		require.NoError(t, config.WriteJSONFile(node.ConfigPath, nodeConfig))
	}

	writeGroups(map[string]group.ID{"edited": 1})
	require.ErrorIs(t, runningHost.Restart(t.Context()), errPlacementEdited)
	node.stop()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	err = node.run(ctx)
	require.ErrorContains(t, err, "cluster.placement differs")
	require.ErrorContains(t, err, "created under the wrong one")
	writeGroups(originalGroups)
	startNodes(node)
}

func TestEmptyNodeAcceptsThePlacementAfterARefusedEdit(t *testing.T) {
	nodes := createNodes(t, 3, nil)
	startNodes(nodes...)
	node := nodes[2]
	node.stop()
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	originalContent, err := os.ReadFile(node.ConfigPath)
	require.NoError(t, err)
	nodeConfig, err := config.ReadNode(node.ConfigPath)
	require.NoError(t, err)
	nodeConfig.Cluster.Placement.NamedGroups = map[string]group.ID{"edited": 1}
	require.NoError(t, config.WriteJSONFile(node.ConfigPath, nodeConfig))
	node.start()
	node.waitForMetric("quorate_ready 0")
	node.stop()

	require.NoError(t, os.WriteFile(node.ConfigPath, originalContent, 0o600))
	startNodes(node)
}
