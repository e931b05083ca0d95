//go:build long

package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/daemon"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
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
	corruptRowsUntilDivergence(t, cluster, leader, daemon.GetRowFaultPath(filepath.Join(faultDirectory, leader.Name), 0))
	require.Contains(t, runOnCluster(1, "check", "--rate", "100", "--duration", "3s", "--data-dir", t.TempDir()), "diverged from the majority")
}

// corruptRowsUntilDivergence repeats the fault in the background, since a replica diverges only if a later entry reads a corrupt row.
func corruptRowsUntilDivergence(t *testing.T, cluster *localcluster.Cluster, node *localcluster.Node, faultPath string) {
	require.NoError(t, os.WriteFile(faultPath, nil, 0o600))
	var injector errgroup.Group
	injector.Go(func() error {
		for delay.SleepFor(t.Context(), 250*time.Millisecond) {
			// After a failed read, counts is nil and the fault repeats.
			if counts, _ := cluster.ReadDivergenceCounts(t.Context(), node); counts["0"] > 0 {
				break
			}
			if err := os.WriteFile(faultPath, nil, 0o600); err != nil {
				return err
			}
		}
		return nil
	})
	t.Cleanup(func() { require.NoError(t, injector.Wait()) })
}
