package daemon

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/verify/portrange/porttest"
)

const (
	testTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
)

type testNode struct {
	provision.CreatedNode
	t     *testing.T
	token string
	// authorityPath is empty without TLS.
	authorityPath string
	// stop waits for Run to return.
	stop func()
}

func createNodes(t *testing.T, nodeCount int, configure func(*config.Node)) []*testNode {
	return createNodesWithScheme(t, "http", nodeCount, configure)
}

func createNodesWithScheme(t *testing.T, scheme string, nodeCount int, configure func(*config.Node)) []*testNode {
	options := provision.ClusterOptions{
		Directory: t.TempDir(), PartitionCount: 2, ReplicaCount: nodeCount, DedupRetention: time.Hour, ConfigureNode: configure,
	}
	for _, address := range porttest.ReserveAddresses(t, nodeCount) {
		options.NodeURLs = append(options.NodeURLs, scheme+"://"+address)
	}
	created, err := provision.CreateCluster(options)
	require.NoError(t, err)
	var nodes []*testNode
	for _, node := range created.Nodes {
		nodes = append(nodes, &testNode{CreatedNode: node, t: t, token: created.Token, authorityPath: created.AuthorityPath})
	}
	return nodes
}

func (n *testNode) run(ctx context.Context) error {
	logger := slog.New(slog.NewTextHandler(n.t.Output(), nil))
	return Run(ctx, Options{ConfigPath: n.ConfigPath, AllowFaultInjection: true, Logger: logger})
}

func (n *testNode) start() {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- n.run(ctx) }()
	n.stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(n.t, <-result)
	})
	n.t.Cleanup(n.stop)
}

func startNodes(nodes ...*testNode) {
	for _, node := range nodes {
		node.start()
	}
	for _, node := range nodes {
		node.waitForMetric("quorate_ready 1")
	}
}

func (n *testNode) newHTTPClient() *http.Client {
	httpClient, err := (&client.ClusterFile{CertificateAuthority: n.authorityPath}).NewHTTPClient()
	require.NoError(n.t, err)
	return httpClient
}

func (n *testNode) newClient(token string) *client.Client {
	clusterClient, err := client.New(client.Config{URLs: []string{n.URL}, Token: token, CertificateAuthorityFile: n.authorityPath})
	require.NoError(n.t, err)
	n.t.Cleanup(clusterClient.Close)
	return clusterClient
}

// sendRequest returns status 0 if the node does not answer.
func (n *testNode) sendRequest(method, path, token string) (statusCode int, body string) {
	request, err := http.NewRequest(method, n.URL+path, nil)
	require.NoError(n.t, err)
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := n.newHTTPClient().Do(request)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(content)
}

func (n *testNode) requireStatus(expected int, method, path, token string) {
	n.t.Helper()
	statusCode, body := n.sendRequest(method, path, token)
	require.Equal(n.t, expected, statusCode, body)
}

func (n *testNode) waitForMetric(line string) {
	n.t.Helper()
	require.Eventually(n.t, func() bool {
		_, body := n.sendRequest(http.MethodGet, "/metrics", n.token)
		return strings.Contains(body, "\n"+line+"\n")
	}, testTimeout, pollInterval, "node %s, metric %s", n.ID, line)
}

func TestNodeRestartsFromAnyDataDirectory(t *testing.T) {
	nodes := createNodes(t, 3, nil)
	startNodes(nodes...)
	node, oldCopy := nodes[0], filepath.Join(t.TempDir(), "old")
	require.NoFileExists(t, provision.GetBootstrapMarkerPath(node.ConfigPath))
	restartAfter := func(change func(directory string) error) {
		node.stop()
		require.NoError(t, change(node.DataDirectory))
		startNodes(node)
	}

	restartAfter(func(directory string) error { return os.CopyFS(oldCopy, os.DirFS(directory)) })
	restartAfter(os.RemoveAll)
	restartAfter(func(directory string) error {
		require.NoError(t, os.RemoveAll(directory))
		return os.CopyFS(directory, os.DirFS(oldCopy))
	})
	require.NoDirExists(t, filepath.Join(node.DataDirectory, "damaged"))
	for _, name := range []string{"store/FORMAT", provision.IdentityFileName} {
		restartAfter(func(directory string) error {
			require.NoError(t, os.RemoveAll(filepath.Join(directory, "damaged")))
			return os.WriteFile(filepath.Join(directory, name), []byte("garbage"), 0o600)
		})
		require.FileExists(t, filepath.Join(node.DataDirectory, "damaged", "FORMAT"))
	}
}

func TestOnlyFirstStartBootstraps(t *testing.T) {
	node := createNodes(t, 1, nil)[0]
	startNodes(node)
	node.stop()
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	node.start()
	node.waitForMetric("quorate_ready 0")
	require.Never(t, func() bool {
		statusCode, _ := node.sendRequest(http.MethodGet, "/readyz", "")
		return statusCode == http.StatusOK
	}, time.Second, pollInterval)
}

func TestRefusesForeignOrLockedDataDirectory(t *testing.T) {
	owner := createNodes(t, 1, nil)[0]
	startNodes(owner)
	require.ErrorContains(t, owner.run(t.Context()), "locked by another process")
	owner.stop()

	foreign := createNodes(t, 1, nil)[0]
	require.NoError(t, os.Symlink(owner.DataDirectory, foreign.DataDirectory))
	require.ErrorContains(t, foreign.run(t.Context()), "belongs to node n1 of cluster")
	startNodes(owner)
}

func TestMetricsAndProfilesNeedToken(t *testing.T) {
	for isEnabled, expected := range map[bool]int{false: http.StatusNotFound, true: http.StatusOK} {
		node := createNodes(t, 1, func(node *config.Node) { node.EnableProfiling = isEnabled })[0]
		startNodes(node)
		node.requireStatus(http.StatusUnauthorized, http.MethodGet, "/metrics", "wrong")
		node.requireStatus(http.StatusUnauthorized, http.MethodGet, "/debug/pprof/heap", "wrong")
		node.requireStatus(expected, http.MethodGet, "/debug/pprof/heap", node.token)
		node.requireStatus(http.StatusOK, http.MethodGet, "/v1/partitions/0/root", node.token)
		node.waitForMetric(`quorate_requests_total{code="ok"} 1`)
	}
}

func TestFaultInjectorsAreRefusedWithoutTheFlag(t *testing.T) {
	for fieldName, configure := range map[string]func(*config.Node){
		"wall_offset_file":    func(node *config.Node) { node.WallOffsetFile = "offset" },
		"disk_fault_file":     func(node *config.Node) { node.DiskFaultFile = "fault" },
		"row_fault_directory": func(node *config.Node) { node.RowFaultDirectory = "faults" },
	} {
		ctx, cancel := context.WithCancel(t.Context())
		cancel() // A node that accepts the config stops at once.
		err := Run(ctx, Options{ConfigPath: createNodes(t, 1, configure)[0].ConfigPath})
		require.ErrorContains(t, err, "sets "+fieldName+", which only fault tests may use")
	}
}

func TestClockStepOutlivesRestartUntilConfirmed(t *testing.T) {
	offsetPath := filepath.Join(t.TempDir(), "offset")
	node := createNodes(t, 1, func(node *config.Node) { node.WallOffsetFile = offsetPath })[0]
	startNodes(node)
	node.waitForMetric("quorate_clock_trusted 1")
	require.NoError(t, os.WriteFile(offsetPath, []byte("72h\n"), 0o600))
	node.waitForMetric("quorate_clock_trusted 0")
	if readBootID() != "" {
		node.stop()
		node.start()
		node.waitForMetric("quorate_clock_trusted 0")
	}
	// A node serves metrics before it has its token lease, and refuses other requests until then.
	var statusCode int
	require.Eventually(t, func() bool {
		var body string
		statusCode, body = node.sendRequest(http.MethodPost, "/v1/clock/confirm", node.token)
		return statusCode != http.StatusServiceUnavailable || !strings.Contains(body, "token")
	}, testTimeout, pollInterval)
	require.Equal(t, http.StatusOK, statusCode)
	node.waitForMetric("quorate_clock_trusted 1")
	node.waitForMetric("quorate_ready 1")
}
