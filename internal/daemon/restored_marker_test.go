package daemon

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/blobstore"
	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/knownbug"
	"github.com/nivara-health/quorate/internal/ledger"
)

// restoreMarkerOnEmptyDisk returns the stopped only node of a cluster whose archive has a history.
func restoreMarkerOnEmptyDisk(t *testing.T) *testNode {
	node := createNodes(t, 1, nil)[0]
	markerPath := getBootstrapMarkerPath(node.ConfigPath)
	marker, err := os.ReadFile(markerPath)
	require.NoError(t, err)
	startNodes(node)
	nodeConfig, err := config.LoadNode(node.ConfigPath)
	require.NoError(t, err)
	store, err := blobstore.Open(t.Context(), nodeConfig.Archive.BlobStore)
	require.NoError(t, err)
	defer store.Close()
	require.Eventually(t, func() bool {
		_, err := ledger.NewArchive(store).ReadLineage(t.Context(), 0, 0)
		return err == nil
	}, testTimeout, pollInterval)
	node.stop()
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	require.NoError(t, os.WriteFile(markerPath, marker, 0o600))
	return node
}

func (n *testNode) becomesReady(timeout time.Duration) bool {
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if statusCode, _ := n.sendRequest(http.MethodGet, "/readyz", ""); statusCode == http.StatusOK {
			return true
		}
	}
	return false
}

func TestRestoredBootstrapMarkerFoundsNoGroup(t *testing.T) {
	node := restoreMarkerOnEmptyDisk(t)
	node.start()
	require.False(t, node.becomesReady(3*time.Second))
	node.waitForMetric("quorate_ready 0")
	require.NoFileExists(t, getBootstrapMarkerPath(node.ConfigPath))
}

func TestRestoredBootstrapMarkerWaitsForAnUnreachableArchive(t *testing.T) {
	node := restoreMarkerOnEmptyDisk(t)
	path := filepath.Join(filepath.Dir(node.ConfigPath), defaultArchiveName)
	require.NoError(t, errors.Join(os.Rename(path, path+".hidden"), os.WriteFile(path, nil, 0o600)))
	node.start()
	require.False(t, node.becomesReady(3*time.Second))
	node.stop()
	require.NoError(t, errors.Join(os.Remove(path), os.Rename(path+".hidden", path)))
	node.start()
	node.waitForMetric("quorate_ready 0")
	require.False(t, node.becomesReady(time.Second))
}

func TestKnownBugRestoredBootstrapMarkerFoundsGroupsWithoutTheArchive(t *testing.T) {
	node := restoreMarkerOnEmptyDisk(t)
	require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(node.ConfigPath), defaultArchiveName)))
	node.start()
	knownbug.ExpectFailure(t, "restored_bootstrap_markers", func() error {
		if node.becomesReady(testTimeout) {
			return errors.New("the node is ready with empty groups")
		}
		return nil
	})
}
