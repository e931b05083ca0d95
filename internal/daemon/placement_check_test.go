package daemon

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/group"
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
