package daemon

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/successor"
)

func TestUnusableGatewayEndsAStartBeforeTheRestoreIsRecorded(t *testing.T) {
	node := createNodes(t, 1, nil)[0]
	startNodes(node)
	node.stop()
	nodeConfig, err := config.LoadNode(node.ConfigPath)
	require.NoError(t, err)
	nodeConfig.Cluster.Gateways = []config.Gateway{{
		Name: "bank", URL: "http://127.0.0.1" + config.OmittedTargetPrefix + "01234567",
		KeyRetention: config.Duration(time.Hour), RequestTimeout: config.Duration(time.Second), RequestsPerSecond: 1, MaxConcurrency: 1,
	}}
	require.NoError(t, nodeConfig.Save(node.ConfigPath))
	// The recording begins with this file, so its error would come first.
	require.NoError(t, os.WriteFile(successor.GetRestoredFilePath(nodeConfig), []byte("invalid"), 0o600))
	require.ErrorContains(t, node.run(t.Context()), "the backup lacks its path")
}
