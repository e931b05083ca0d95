package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDevResumesItsRegionsAndFollowsTheirLinkFiles(t *testing.T) {
	t.Parallel()
	cluster := createDevCluster(t, "--regions", "--nodes", "3", "--partitions", "1")
	require.Zero(t, cluster.stopWithSignal(syscall.SIGINT))
	cluster = startDevCluster(t, cluster.directory)
	cluster.waitForOutput(t, "round trips 25ms,45ms,65ms")
	runCommand(t, 0, "status", "--cluster", filepath.Join(cluster.directory, "cluster-c.json"))
	linkPath := filepath.Join(cluster.directory, "links", "a-b")
	require.NoError(t, os.WriteFile(linkPath, []byte("30ms 1%\n"), 0o600))
	cluster.waitForOutput(t, "The link a-b is now 30ms 1%")
	require.NoError(t, os.WriteFile(linkPath, []byte("silent\n"), 0o600))
	cluster.waitForOutput(t, "The link a-b is now silent")
	require.Zero(t, cluster.stopWithSignal(syscall.SIGINT))
}

func TestBenchReportsEachPeriodOfARegionsLoss(t *testing.T) {
	t.Parallel()
	output := runCommand(t, 0, "bench", "--json", "--scenario", "region", "--region-fault", "cut", "--nodes", "3", "--partitions", "2",
		"--rate", "50", "--duration", "2s", "--providers", "20", "--members", "200")
	var result struct {
		Scenario struct {
			Periods []struct {
				Name      string
				Latencies map[string]any `json:"latency_by_client"`
			}
		}
	}
	require.NoError(t, json.Unmarshal([]byte(output.stdout), &result))
	clientCounts := map[string]int{}
	for _, period := range result.Scenario.Periods {
		clientCounts[period.Name] = len(period.Latencies)
	}
	require.Equal(t, map[string]int{"normal": 4, "without a": 3, "a is back": 4}, clientCounts)
}
