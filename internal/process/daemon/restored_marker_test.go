package daemon

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire/protocol"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/bootstrap"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/provision"
)

// replaceMachine leaves the stopped node with an empty disk, its marker, and no record of the marker's use.
func (n *testNode) replaceMachine(marker []byte) {
	require.NoError(n.t, errors.Join(os.RemoveAll(n.DataDirectory), os.Remove(provision.GetUsedMarkerPath(n.ConfigPath)),
		os.WriteFile(provision.GetBootstrapMarkerPath(n.ConfigPath), marker, 0o600)))
}

// restoreMarkerOnEmptyDisk returns the stopped only node of a cluster whose archive has a history.
func restoreMarkerOnEmptyDisk(t *testing.T) *testNode {
	node := createNodes(t, 1, nil)[0]
	markerPath := provision.GetBootstrapMarkerPath(node.ConfigPath)
	marker, err := os.ReadFile(markerPath)
	require.NoError(t, err)
	startNodes(node)
	nodeConfig, err := config.LoadNode(node.ConfigPath)
	require.NoError(t, err)
	store, err := blobstore.Open(t.Context(), nodeConfig.Archive.BlobStore)
	require.NoError(t, err)
	defer store.Close()
	require.Eventually(t, func() bool {
		_, err := ledger.NewArchiveAt(store).ReadLineage(t.Context(), 0, 0)
		return err == nil
	}, testTimeout, pollInterval)
	node.stop()
	node.replaceMachine(marker)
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
	require.NoFileExists(t, provision.GetBootstrapMarkerPath(node.ConfigPath))
}

func TestRestoredBootstrapMarkerWaitsForAnUnreachableArchive(t *testing.T) {
	node := restoreMarkerOnEmptyDisk(t)
	path := filepath.Join(filepath.Dir(node.ConfigPath), provision.DefaultArchiveName)
	require.NoError(t, errors.Join(os.Rename(path, path+".hidden"), os.WriteFile(path, nil, 0o600)))
	node.start()
	require.False(t, node.becomesReady(3*time.Second))
	node.stop()
	require.NoError(t, errors.Join(os.Remove(path), os.Rename(path+".hidden", path)))
	node.start()
	node.waitForMetric("quorate_ready 0")
	require.False(t, node.becomesReady(time.Second))
}

func (n *testNode) waitForCopiedMarker() {
	require.Eventually(n.t, func() bool {
		_, body := n.sendRequest(http.MethodGet, "/readyz", "")
		return strings.Contains(body, "cluster bootstrap")
	}, testTimeout, pollInterval)
}

func TestRestoredBootstrapMarkerFoundsNoGroupWithoutTheArchive(t *testing.T) {
	node := restoreMarkerOnEmptyDisk(t)
	require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(node.ConfigPath), provision.DefaultArchiveName)))
	node.start()
	require.False(t, node.becomesReady(3*time.Second))
	node.waitForCopiedMarker()
}

func TestOneRequestFoundsAClusterWithCopiedMarkers(t *testing.T) {
	nodes := createNodes(t, 3, nil)
	for _, node := range nodes {
		marker, err := os.ReadFile(provision.GetBootstrapMarkerPath(node.ConfigPath))
		require.NoError(t, errors.Join(err, config.WriteFileAtomically(provision.GetBootstrapMarkerPath(node.ConfigPath), marker)))
		node.start()
	}
	for _, node := range nodes {
		node.waitForCopiedMarker()
	}
	nodes[0].requireStatus(http.StatusUnauthorized, http.MethodPost, "/v1/bootstrap", "wrong")
	admin := nodes[0].newClient(nodes[0].token)
	require.NoError(t, admin.Bootstrap(t.Context(), nodes[0].URL))
	for _, node := range nodes {
		node.waitForMetric("quorate_ready 1")
	}
	require.Eventually(t, func() bool {
		actions, _ := admin.ListOperatorActions(t.Context(), "")
		return len(actions) == 1 && actions[0].Request == "POST /v1/bootstrap"
	}, testTimeout, pollInterval)
	nodes[0].requireStatus(http.StatusNotFound, http.MethodPost, "/v1/bootstrap", nodes[0].token)
}

func TestRestoredBootstrapMarkersFoundNoGroupBesideAnIntactNode(t *testing.T) {
	nodes := createNodes(t, 3, nil)
	marker, err := os.ReadFile(provision.GetBootstrapMarkerPath(nodes[0].ConfigPath))
	require.NoError(t, err)
	startNodes(nodes...)
	for _, node := range nodes {
		node.stop()
	}
	emptyLocation := t.TempDir()
	for _, node := range nodes[1:] {
		nodeConfig, err := config.LoadNode(node.ConfigPath)
		require.NoError(t, err)
		nodeConfig.Archive.URL = emptyLocation
		require.NoError(t, nodeConfig.Save(node.ConfigPath))
		node.replaceMachine(marker)
	}
	nodes[0].start()
	require.Eventually(t, func() bool {
		statusCode, _ := nodes[0].sendRequest(http.MethodGet, bootstrap.NewClusterPath, "")
		return statusCode == http.StatusGone
	}, testTimeout, pollInterval)
	nodes[1].start()
	nodes[2].start()
	require.Eventually(t, func() bool {
		_, body := nodes[2].sendRequest(http.MethodGet, "/readyz", "")
		return strings.Contains(body, "a running node has a history")
	}, testTimeout, pollInterval)
	require.NoError(t, nodes[2].newClient(nodes[2].token).Bootstrap(t.Context(), nodes[2].URL))
	require.False(t, nodes[1].becomesReady(2*time.Second))
	require.FileExists(t, provision.GetBootstrapMarkerPath(nodes[2].ConfigPath), "the request must not outweigh a peer's history")
}

func TestMarkerRestoredBesideItsUsedCopyFoundsNoGroupWithoutTheArchive(t *testing.T) {
	node := createNodes(t, 1, nil)[0]
	markerPath := provision.GetBootstrapMarkerPath(node.ConfigPath)
	marker, err := os.ReadFile(markerPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(provision.GetUsedMarkerPath(node.ConfigPath), []byte("earlier-cluster\n"), 0o600))
	startNodes(node)
	node.stop()
	require.NoError(t, errors.Join(os.RemoveAll(node.DataDirectory), os.WriteFile(markerPath, marker, 0o600),
		os.RemoveAll(filepath.Join(filepath.Dir(node.ConfigPath), provision.DefaultArchiveName))))
	node.start()
	node.waitForMetric(`quorate_replica_leading{group="0"} 0`)
	require.NoFileExists(t, markerPath)
	require.False(t, node.becomesReady(3*time.Second))
}

func TestRestoredBootstrapMarkersOnSeparateMountPointsFoundNoGroup(t *testing.T) {
	location, mountPaths := blobtest.NewDirectory(t), []string{}
	require.NoError(t, os.MkdirAll(location.URL, 0o700))
	nodes := createNodes(t, 3, func(node *config.Node) {
		node.Archive.URL, node.Archive.KeyFile = filepath.Join(t.TempDir(), "mount"), location.KeyFile
		mountPaths = append(mountPaths, node.Archive.URL)
		require.NoError(t, os.Symlink(location.URL, node.Archive.URL))
	})
	marker, err := os.ReadFile(provision.GetBootstrapMarkerPath(nodes[0].ConfigPath))
	require.NoError(t, err)
	startNodes(nodes...)
	archive := ledger.NewArchiveAt(blobtest.Open(t, location))
	for _, node := range nodes {
		nodeConfig, err := config.LoadNode(node.ConfigPath)
		require.NoError(t, err)
		require.Eventually(t, func() bool {
			hasFounded, _ := archive.HasFounded(t.Context(), &nodeConfig.Cluster, node.ID)
			return hasFounded
		}, testTimeout, pollInterval)
	}
	for index, node := range nodes {
		node.stop()
		require.NoError(t, os.Remove(mountPaths[index]))
		node.replaceMachine(marker)
	}
	for _, node := range nodes {
		node.start()
		node.waitForCopiedMarker()
		require.NoError(t, node.newClient(node.token).Bootstrap(t.Context(), node.URL))
	}
	require.False(t, nodes[0].becomesReady(4*time.Second))
	for index, node := range nodes {
		require.Eventually(t, func() bool {
			statusCode, body := node.sendRequest(http.MethodGet, "/readyz", "")
			return statusCode == http.StatusServiceUnavailable && strings.Contains(body, "first start")
		}, testTimeout, pollInterval)
		node.requireStatus(http.StatusOK, http.MethodGet, "/healthz", "")
		node.waitForMetric("quorate_ready 0")
		node.requireStatus(http.StatusServiceUnavailable, http.MethodGet, "/metrics", "")
		// The node may create the directory again between the two calls.
		require.Eventually(t, func() bool {
			return errors.Join(os.RemoveAll(mountPaths[index]), os.Symlink(location.URL, mountPaths[index])) == nil
		}, testTimeout, time.Millisecond)
		node.waitForMetric(`quorate_replica_leading{group="0"} 0`)
		require.NoFileExists(t, provision.GetBootstrapMarkerPath(node.ConfigPath))
	}
	require.False(t, nodes[0].becomesReady(2*time.Second))
}

func TestFounderWithoutItsMountFollowsItsPeersOverTLS(t *testing.T) {
	nodes := createNodesWithScheme(t, "https", 3, func(node *config.Node) {
		if node.ID == 1 {
			node.Archive.URL = t.TempDir()
		}
	})
	// A tool may start the next node only once the first one answers.
	nodes[0].start()
	require.Eventually(t, func() bool {
		statusCode, _ := nodes[0].sendRequest(http.MethodGet, "/healthz", "")
		return statusCode == http.StatusOK
	}, testTimeout, pollInterval)
	startNodes(nodes[1:]...)
	nodes[0].waitForMetric("quorate_ready 1")
}

func TestLateFounderJoinsPeersWithoutAnEpoch(t *testing.T) {
	nodes := createNodes(t, 3, nil)
	nodes[0].start()
	nodes[1].start()
	for _, node := range nodes[:2] {
		require.Eventually(t, func() bool {
			_, err := os.Stat(provision.GetBootstrapMarkerPath(node.ConfigPath))
			return errors.Is(err, os.ErrNotExist)
		}, testTimeout, pollInterval)
	}
	// A restart ends the minute in which a node confirms that its cluster is new.
	for _, node := range nodes[:2] {
		node.stop()
		node.start()
		require.Eventually(t, func() bool {
			_, body := node.sendRequest(http.MethodGet, "/readyz", "")
			return strings.Contains(body, "is not ready")
		}, testTimeout, pollInterval)
	}
	nodes[2].start()
	for _, node := range nodes {
		node.waitForMetric("quorate_ready 1")
	}
}

func TestStartThatCannotReadTheArchiveIsLiveAndNamesTheCause(t *testing.T) {
	node := createNodes(t, 1, nil)[0]
	path := filepath.Join(filepath.Dir(node.ConfigPath), provision.DefaultArchiveName)
	require.NoError(t, errors.Join(os.RemoveAll(path), os.WriteFile(path, nil, 0o600)))
	node.start()
	node.waitForMetric("quorate_ready 0")
	node.requireStatus(http.StatusOK, http.MethodGet, "/healthz", "")
	node.requireStatus(http.StatusServiceUnavailable, http.MethodPost, "/v1/bootstrap", node.token)
	_, body := node.sendRequest(http.MethodGet, "/readyz", "")
	require.Contains(t, body, archiveReason)
	// Without HeaderDirect, a client may not renew the refused ID, which a cold start then makes too_old.
	for dialedURL, expected := range map[string]string{node.URL: "true", "https://balancer.invalid": ""} {
		request, err := http.NewRequest(http.MethodPost, node.URL+"/v1/commands/claims/submit_claim", nil)
		require.NoError(t, err)
		request.Header.Set(protocol.HeaderNodeURL, dialedURL)
		response, err := node.newHTTPClient().Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
		require.Equal(t, expected, response.Header.Get(protocol.HeaderDirect), dialedURL)
	}
	require.NoError(t, os.Remove(path))
	node.waitForMetric("quorate_ready 1")
}
