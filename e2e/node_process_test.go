package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
)

// createClusterFiles returns the path of the cluster file of nodeCount nodes, and an unused URL.
func createClusterFiles(t *testing.T, nodeCount int) (clusterFilePath string, nodes []client.ClusterNode, spareURL string) {
	directory, basePort := t.TempDir(), reserveBasePort(t)
	var urls []string
	for index := range nodeCount + 1 {
		urls = append(urls, fmt.Sprintf("http://127.0.0.1:%d", basePort+index))
	}
	runCommand(t, 0, "cluster", "create", directory, "--partitions", "1", "--node-url", strings.Join(urls[:nodeCount], ","))
	clusterFilePath = filepath.Join(directory, "cluster.json")
	file, err := client.LoadClusterFile(clusterFilePath)
	require.NoError(t, err)
	return clusterFilePath, file.Nodes, urls[nodeCount]
}

func waitUntilServing(t *testing.T, clusterFilePath string) {
	waitUntil(t, func() error { return newCommand(t, "status", "--cluster", clusterFilePath, "--timeout", "1s").Run() })
}

func TestNodeServesDespiteIdleConnectionsAndSIGHUP(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 256
	clusterFilePath, nodes, _ := createClusterFiles(t, 1)
	script := fmt.Sprintf(`ulimit -n %d && exec "$@"`, descriptorLimit)
	command := exec.CommandContext(t.Context(), "sh", append([]string{"-c", script, "sh"}, nodes[0].Command...)...)
	process := startInBackground(t, command)
	waitUntilServing(t, clusterFilePath)

	for range 2 * descriptorLimit {
		connection, err := net.Dial("tcp", strings.TrimPrefix(nodes[0].URL, "http://"))
		require.NoError(t, err)
		defer connection.Close()
	}
	// An operator action needs a descriptor for its connection, and another for its record.
	createToken := []string{"token", "create", "test", "--role", "read", "--cluster", clusterFilePath}
	runCommand(t, 0, createToken...)
	require.NotContains(t, process.readOutput(), "too many open files")

	require.NoError(t, command.Process.Signal(syscall.SIGHUP))
	runCommand(t, 0, createToken...)
	require.NotContains(t, process.readOutput(), "stopping")
	require.Zero(t, process.stopWithSignal(syscall.SIGTERM))
}

func TestCloneStopsAndNodeURLChangesOnlyThroughTheCluster(t *testing.T) {
	t.Parallel()
	clusterFilePath, nodes, spareURL := createClusterFiles(t, 3)
	var processes []*backgroundProcess
	for _, node := range nodes {
		processes = append(processes, startInBackground(t, newCommand(t, node.Command[1:]...)))
	}
	waitUntilServing(t, clusterFilePath)
	for _, process := range processes[:2] {
		process.waitForOutput(t, `"peer is reachable" node=`)
	}

	configPath := nodes[2].Command[len(nodes[2].Command)-1]
	clone, err := config.LoadNode(configPath)
	require.NoError(t, err)
	clonePath := filepath.Join(filepath.Dir(configPath), "clone.json")
	clone.DataDirectory, clone.ListenAddress = t.TempDir(), strings.TrimPrefix(spareURL, "http://")
	require.NoError(t, clone.Save(clonePath))
	require.Contains(t, runCommand(t, 1, "node", "--config", clonePath).stderr, "another process with this node's identity")

	require.Zero(t, processes[2].stopWithSignal(syscall.SIGTERM))
	original, err := os.ReadFile(configPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(configPath, []byte(strings.ReplaceAll(string(original), nodes[2].URL, spareURL)), 0o600))
	require.Contains(t, runCommand(t, 1, nodes[2].Command[1:]...).stderr, "quorate cluster set-url n3 "+spareURL)

	require.NoError(t, os.WriteFile(configPath, original, 0o600))
	runCommand(t, 0, "cluster", "set-url", "n3", spareURL, "--cluster", clusterFilePath)
	startInBackground(t, newCommand(t, nodes[2].Command[1:]...))
	waitUntil(t, func() error {
		var status client.Status
		output, err := newCommand(t, "status", "--json", "--cluster", clusterFilePath).Output()
		if err = errors.Join(err, json.Unmarshal(output, &status)); err != nil {
			return err
		}
		if status.Nodes[2].URL != spareURL || !slices.Contains(status.Partitions[0].CurrentReplicas, "n3") {
			return fmt.Errorf("n3 is not current at %s: %s", spareURL, output)
		}
		return nil
	})
}
