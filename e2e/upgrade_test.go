//go:build long

package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

// buildWithProtocolVersions links a binary that claims another range of protocol versions.
func buildWithProtocolVersions(t *testing.T, versions string) string {
	path := filepath.Join(t.TempDir(), "quorate")
	flag := "-ldflags=-X github.com/nivara-health/quorate/internal/library/version.supportedText=" + versions
	output, err := exec.Command("go", "build", flag, "-o", path, "../cmd/quorate").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

func TestRollingUpgradeUnderLoadWithTLS(t *testing.T) {
	nextBuild, laterBuild := buildWithProtocolVersions(t, "1-7"), buildWithProtocolVersions(t, "7-8")
	installedPath := filepath.Join(t.TempDir(), "quorate")
	install := func(build string) {
		require.NoError(t, os.Symlink(build, installedPath+".new"))
		require.NoError(t, os.Rename(installedPath+".new", installedPath))
	}
	install(executable)
	cluster := startLocalCluster(t, localcluster.Options{UseTLS: true, Executable: installedPath})
	runClusterCommand := func(expectedExitCode int, arguments ...string) commandResult {
		t.Helper()
		return runCommand(t, expectedExitCode, append(append([]string{"cluster"}, arguments...), "--cluster", cluster.GetClusterFilePath())...)
	}

	run := setUpWorkload(t, cluster.Client, workloadSize{providerCount: 100, memberCount: 1000})
	var isFinished atomic.Bool
	var failureCount atomic.Int64
	loadContext, cancelLoad := context.WithTimeout(t.Context(), 3*waitTimeout)
	defer cancelLoad()
	loadErr := make(chan error, 1)
	go func() {
		loadErr <- run.SendClosedLoop(loadContext, 8, func(int) bool { return !isFinished.Load() }, func(completion workload.Completion) {
			if completion.Err != nil {
				failureCount.Add(1)
			}
		})
	}()

	// With two of five nodes down, no group has a spare voter.
	localcluster.KillNodes(cluster.Nodes[3:]...)
	waitUntil(t, func() error {
		if err := cluster.Client.CheckRestart(t.Context(), cluster.Nodes[0].URL); client.GetCode(err) != client.CodeUnavailable {
			return errors.Join(errors.New("n1 may still restart"), err)
		}
		return nil
	})
	install(nextBuild)
	restart := startInBackground(t, newCommand(t, "cluster", "restart", "--node", "n1", "--cluster", cluster.GetClusterFilePath()))
	restart.waitForOutput(t, "Waiting until n1 may restart")
	require.NotContains(t, restart.readOutput(), "Restarted")
	require.NoError(t, localcluster.StartNodes(cluster.Nodes[3:]...))
	restart.waitForOutput(t, "Restarted n1")
	require.NoError(t, cluster.WaitUntilServing(t.Context()))

	// n2 and n3 still run the first build.
	require.Contains(t, runClusterCommand(0, "finalize-upgrade").stdout, "stays at protocol version 6")
	install(laterBuild)
	require.Contains(t, runClusterCommand(1, "restart").stderr, "implements protocol versions 7-8, but the cluster runs 6")
	install(nextBuild)
	runClusterCommand(0, "restart")
	require.Contains(t, runClusterCommand(0, "finalize-upgrade").stdout, "from 6 to 7")
	for _, node := range cluster.Nodes {
		waitUntil(t, func() error {
			process, err := cluster.Client.GetProcess(t.Context(), node.URL)
			if err == nil && process.ProtocolVersion != 7 {
				return fmt.Errorf("%s runs protocol version %d", node.Name, process.ProtocolVersion)
			}
			return err
		})
	}
	// This build reads only state whose entries have version 7.
	install(laterBuild)
	runClusterCommand(0, "restart", "--node", "n2")

	// The first build neither starts on the upgraded data, nor joins with an empty disk.
	outdated := cluster.Nodes[4]
	localcluster.KillNodes(outdated)
	require.Contains(t, runCommand(t, 1, "node", "--config", outdated.ConfigPath).stderr, "the protocol version is 7, but this build implements 1-6")
	require.NoError(t, outdated.WipeData())
	outdatedProcess := startInBackground(t, newCommand(t, "node", "--config", outdated.ConfigPath))
	outdatedProcess.waitForOutput(t, "upgrade the older binary")
	require.Zero(t, outdatedProcess.stopWithSignal(syscall.SIGTERM))
	install(nextBuild)
	require.NoError(t, localcluster.StartNodes(outdated))
	require.NoError(t, cluster.WaitUntilServing(t.Context()))

	isFinished.Store(true)
	require.NoError(t, <-loadErr)
	require.Zero(t, failureCount.Load())
	report, err := run.Verify(loadContext, workload.VerifyOptions{CallLogPath: cluster.GetClusterFile().Gateway.CallLog})
	require.NoError(t, err)
	require.Positive(t, report.AppliedPayoutCount)
	require.Equal(t, cluster.PartitionCount*len(cluster.Nodes), report.ReplicaCount)
}
