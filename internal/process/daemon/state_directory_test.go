package daemon

import (
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

func TestNodeWithAStateDirectoryWritesNothingBesideItsConfig(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "state")
	node := createNodes(t, 1, func(node *config.Node) { node.StateDirectory = directory })[0]
	statePath := filepath.Join(directory, filepath.Base(node.ConfigPath))
	require.ErrorContains(t, node.run(t.Context()), "expected a writable directory")
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.ErrorContains(t, node.run(t.Context()), "n1.json.bootstrap is beside the config")

	marker, err := os.ReadFile(provision.GetBootstrapMarkerPath(node.ConfigPath))
	require.NoError(t, err)
	require.NoError(t, config.WriteFileAtomically(provision.GetBootstrapMarkerPath(statePath), marker))
	require.NoError(t, os.Remove(provision.GetBootstrapMarkerPath(node.ConfigPath)))
	node.start()
	node.waitForCopiedMarker()
	node.requireStatus(http.StatusOK, http.MethodPost, "/v1/bootstrap", node.token)
	node.waitForMetric("quorate_ready 1")
	require.Eventually(t, func() bool {
		_, err := os.Stat(statePath + ".tokens")
		return err == nil
	}, testTimeout, pollInterval)
	node.stop()
	startNodes(node)
	node.stop()
	require.FileExists(t, provision.GetUsedMarkerPath(statePath))
	require.DirExists(t, statePath+".actions")
	paths, err := filepath.Glob(node.ConfigPath + ".*")
	require.NoError(t, err)
	require.Empty(t, paths)

	nodeConfig, err := config.LoadNode(node.ConfigPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(statePath+".superseded", []byte(nodeConfig.Cluster.ID), 0o600))
	require.ErrorContains(t, node.run(t.Context()), ".superseded records")
	nodeConfig.StateDirectory = nodeConfig.DataDirectory
	require.NoError(t, nodeConfig.Save(node.ConfigPath))
	require.ErrorContains(t, node.run(t.Context()), "is inside data_directory")
}

func TestNodeThatCannotStoreItsStateFilesSelectsADirectoryOrFails(t *testing.T) {
	// Permissions do not bind root, but nobody can write below a regular file.
	unwritable := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(unwritable, nil, 0o600))
	node, configPath := &config.Node{DataDirectory: t.TempDir()}, filepath.Join(unwritable, "secret", "n1.json")
	knownbug.ExpectFailure(t, "read_only_config_stores_no_state", func() error {
		if checkStateDirectory(node, configPath, slog.New(slog.DiscardHandler)) == nil {
			return os.WriteFile(node.GetStatePath(configPath)+".superseded", nil, 0o600)
		}
		return nil
	})
}
