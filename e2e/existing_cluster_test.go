//go:build long

package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/daemon"
	"github.com/nivara-health/quorate/internal/gatewaystub"
	"github.com/nivara-health/quorate/internal/localcluster"
)

func TestBenchAndCheckUseAnExistingCluster(t *testing.T) {
	faultDirectory := t.TempDir()
	cluster := startLocalCluster(t, localcluster.Options{
		UseTLS: true, NodeCount: 4, ReplicaCount: 3, PartitionCount: 2,
		ConfigureNode: func(node *config.Node) {
			node.RowFaultDirectory = filepath.Join(faultDirectory, node.ID.String())
			require.NoError(t, os.Mkdir(node.RowFaultDirectory, 0o700))
		},
	})
	runOnCluster := func(expectedExitCode int, arguments ...string) string {
		return runCommand(t, expectedExitCode, append(arguments,
			"--cluster", cluster.GetClusterFilePath(), "--call-log", cluster.GetGatewayURL()+gatewaystub.CallLogURLPath)...).stdout
	}
	output := runOnCluster(0, "bench", "--scenario", "timeline", "--rates", "100,200", "--duration", "1s", "--warmup", "0s", "--providers", "50", "--members", "200")
	require.Regexp(t, `(?s)\d\d:\d\d:\d\d\.\d +100 .*\d\d:\d\d:\d\d\.\d +200 .*passed`, output)
	recordPath := filepath.Join(t.TempDir(), "timeline")
	runOnCluster(0, "bench", "--scenario", "timeline", "--rate", "100", "--duration", "1s", "--warmup", "0s",
		"--providers", "50", "--members", "200", "--record", recordPath)
	require.Regexp(t, `Trial 1 +100 `, runCommand(t, 0, "bench", "--merge", recordPath).stdout)
	require.Contains(t, runOnCluster(0, "check", "--rate", "100", "--duration", "2s"), "All checks passed")
	runOnCluster(2, "check", "--faults", "kill")

	leader, err := cluster.GetLeader(t.Context(), 0)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(daemon.GetRowFaultPath(filepath.Join(faultDirectory, leader.Name), 0), nil, 0o600))
	require.Contains(t, runOnCluster(1, "check", "--rate", "100", "--duration", "3s", "--data-dir", t.TempDir()), "diverged from the majority")
}
