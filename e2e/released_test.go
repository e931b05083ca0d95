//go:build long

package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

func buildReleasedCommit(t *testing.T) string { return buildRelease(t, firstRelease) }

// buildRelease returns the path of a binary in the root of its source.
func buildRelease(t *testing.T, source release) string {
	directory := extractRelease(t, source)
	output, err := exec.CommandContext(t.Context(), "go", "-C", directory, "build", "-trimpath", "-buildvcs=false", "-o", "released", "./cmd/quorate").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return filepath.Join(directory, "released")
}

// extractRelease returns the root of the release's source. It requires a clone with full history.
func extractRelease(t *testing.T, source release) string {
	directory := t.TempDir()
	for _, arguments := range [][]string{
		{"git", "-C", "..", "archive", "--output", filepath.Join(directory, "source.tar"), source.commit},
		{"tar", "-C", directory, "-xf", filepath.Join(directory, "source.tar")},
	} {
		output, err := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...).CombinedOutput()
		require.NoError(t, err, "%v: %s", arguments, output)
	}
	return directory
}

// installBinary replaces installedPath by a rename, as docs/operating/upgrades.md describes.
func installBinary(t *testing.T, sourcePath, installedPath string) {
	content, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(installedPath+".new", content, 0o700))
	require.NoError(t, os.Rename(installedPath+".new", installedPath))
}

// The released binary writes the configs, builds the claims module and runs the gateway stub.
//
//ci:cpus 4
func TestUpgradeFromReleasedProtocol5UnderLoad(t *testing.T) {
	const operationsPerPhase = 1000
	released, installedPath, directory := buildRelease(t, fifthRelease), filepath.Join(t.TempDir(), "quorate"), t.TempDir()
	installBinary(t, released, installedPath)
	cluster, connection := startDevBinary(t, installedPath, directory, "--base-port", strconv.Itoa(reserveBasePort(t)))

	run := setUpWorkload(t, connection, workloadSize{providerCount: 100, memberCount: 1000, readShare: 0.1})
	var isFinished atomic.Bool
	var completionCount, failureCount atomic.Int64
	loadContext, cancelLoad := context.WithTimeout(t.Context(), 5*waitTimeout)
	defer cancelLoad()
	loadErr := make(chan error, 1)
	go func() {
		loadErr <- run.SendClosedLoop(loadContext, 8, func(int) bool { return !isFinished.Load() }, func(completion workload.Completion) {
			completionCount.Add(1)
			if completion.Err != nil {
				failureCount.Add(1)
			}
		})
	}()
	// runPhase requires the newest protocol version of each node's build, and then waits for more load.
	runPhase := func(expectedVersions ...uint32) {
		t.Helper()
		for index, node := range cluster.Nodes {
			process, err := connection.GetProcess(t.Context(), node.URL)
			require.NoError(t, err)
			require.Equal(t, expectedVersions[index], process.NewestProtocolVersion, node.ID)
		}
		expectedCount := completionCount.Load() + operationsPerPhase
		waitUntil(t, func() error {
			if count := completionCount.Load(); count < expectedCount {
				return fmt.Errorf("%d operations are complete, expected %d", count, expectedCount)
			}
			return nil
		})
	}
	restartNodes := func(binaryPath string, names ...string) {
		installBinary(t, binaryPath, installedPath)
		for _, name := range names {
			cluster.runClientCommand(t, 0, "cluster", "restart", "--node", name)
		}
	}

	old, newest := fifthRelease.protocolVersion, version.Supported.Newest
	runPhase(old, old, old, old, old)
	restartNodes(executable, "n1", "n2")
	runPhase(newest, newest, old, old, old)
	restartNodes(executable, "n3", "n4")
	runPhase(newest, newest, newest, newest, old)
	require.Contains(t, cluster.runClientCommand(t, 0, "cluster", "finalize-upgrade").stdout, fmt.Sprintf("stays at protocol version %d", old))
	restartNodes(executable, "n5")
	runPhase(newest, newest, newest, newest, newest)
	restartNodes(released, "n1")
	runPhase(old, newest, newest, newest, newest)
	installBinary(t, executable, installedPath)
	cluster.runClientCommand(t, 0, "cluster", "restart")
	require.Contains(t, cluster.runClientCommand(t, 0, "cluster", "finalize-upgrade").stdout, fmt.Sprintf("from %d to %d", old, newest))
	runPhase(newest, newest, newest, newest, newest)
	cluster.runClientCommand(t, 0, "module", "deploy", "../examples/claims")
	runPhase(newest, newest, newest, newest, newest)

	isFinished.Store(true)
	require.NoError(t, <-loadErr)
	require.Zero(t, failureCount.Load())
	report, err := run.Verify(loadContext, workload.VerifyOptions{CallLogPath: cluster.Gateway.CallLog})
	require.NoError(t, err)
	t.Logf("%+v", report)
	require.Positive(t, report.AppliedPayoutCount)
	require.Positive(t, report.CrossPartitionClaimCount)
	require.Equal(t, localcluster.DefaultPartitionCount*len(cluster.Nodes), report.ReplicaCount)
	fixtureCluster{t, directory}.waitForArchive(connection)
	requireNoRebuild(t, directory)

	cluster.stopWithSignal(syscall.SIGTERM)
	refusalContext, cancelRefusal := context.WithTimeout(t.Context(), waitTimeout)
	defer cancelRefusal()
	output, err := exec.CommandContext(refusalContext, released, "node", "--config", filepath.Join(directory, "n1.json")).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "but this build implements 1-5")
}

// requireNoRebuild reads the logs of a dev cluster. Equal roots do not suffice: a replica whose output digest
// differs is rebuilt from the majority, and then has their root.
func requireNoRebuild(t *testing.T, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "logs", "n*.log"))
	require.NoError(t, err)
	require.Len(t, paths, localcluster.DefaultNodeCount)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotEmpty(t, content, path)
		require.Empty(t, regexp.MustCompile(`.*(diverged|rebuil[dt]).*`).FindString(string(content)), path)
	}
}

// startDevBinary runs the dev command of the binary at binaryPath, and connects to its cluster.
func startDevBinary(t *testing.T, binaryPath, directory string, flags ...string) (*devCluster, *client.Client) {
	printLogsOnFailure(t, directory)
	command := newCommand(t, append([]string{"dev", "--data-dir", directory}, flags...)...)
	command.Path = binaryPath
	cluster := &devCluster{directory: directory, clusterFilePath: filepath.Join(directory, "cluster.json")}
	cluster.backgroundProcess = startInBackground(t, command)
	cluster.waitForOutput(t, "Press Ctrl-C")
	var err error
	cluster.ClusterFile, err = client.LoadClusterFile(cluster.clusterFilePath)
	require.NoError(t, err)
	connection, err := client.New(cluster.GetConfig())
	require.NoError(t, err)
	t.Cleanup(connection.Close)
	return cluster, connection
}
