//go:build browser

package e2e

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/execution"
)

// TestConsole needs Node.js, Chromium, and "npm ci" in internal/process/console.
func TestConsole(t *testing.T) {
	// With one replica a partition, pausing a node stops exactly one partition.
	cluster := createDevCluster(t, "--nodes", "3", "--partitions", "3", "--replicas", "1")
	require.Contains(t, cluster.readOutput(), cluster.Nodes[0].URL+"/console/")

	secondVersion, err := modulebuild.BuildExample(t.Context(), modulebuild.ClaimsDirectory, 1)
	require.NoError(t, err)
	clusterClient, err := client.New(cluster.GetConfig())
	require.NoError(t, err)
	defer clusterClient.Close()
	_, err = clusterClient.Deploy(t.Context(), execution.CompressArtifact(secondVersion))
	require.NoError(t, err)

	browserTests := exec.CommandContext(t.Context(), "node", "--test", "--test-reporter=spec", "series.test.js", "console.test.js")
	browserTests.Dir = "../internal/process/console/browsertest"
	browserTests.Env = append(os.Environ(), "QUORATE_CLUSTER="+cluster.clusterFilePath, "QUORATE_EXECUTABLE="+executable)
	browserTests.Stdout, browserTests.Stderr = t.Output(), t.Output()
	require.NoError(t, browserTests.Run())
}
