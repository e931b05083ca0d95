//go:build long

package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/process/successor"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// waitForLastSegments takes a single node that has lost its mount, and returns once no earlier write of a segment is running.
// A segment that arrives after a restore has read the archive makes that restore stale.
func (l *lineageTest) waitForLastSegments(node *localcluster.Process, target *client.Client) {
	for partition := range l.old.PartitionCount {
		failure := regexp.MustCompile(fmt.Sprintf(`cannot write to the archive.* partition=%d `, partition))
		l.waitForStatus(target, partition, func(status client.PartitionStatus) bool {
			log, err := os.ReadFile(node.LogPath)
			require.NoError(l, err)
			return failure.Match(log) || status.Error == "" && status.ArchivedIndex >= status.LastArchivableIndex
		})
	}
}

// requireWaitsFor requires that restored serves only after old has stopped, and then runs none of its commands again.
func (l *lineageTest) requireWaitsFor(old *localcluster.Process, oldClient *client.Client, restored *restoredNode) {
	require.NoError(l, restored.Start())
	require.NotEqual(l, servingLogText, waitForLogLine(l.T, restored.Process, servingLogText, "the old cluster still runs"))
	command := l.buildRegistration(oldClient, 0)
	_, err := oldClient.Submit(l.Context(), command)
	require.NoError(l, err)
	old.Kill()
	l.waitForStatus(restored.client, 0, func(status client.PartitionStatus) bool { return status.Serving })
	_, err = restored.client.Submit(l.Context(), command)
	require.Equal(l, client.CodeTooOld, client.GetCode(err))
}

func TestRestoredNodeWaitsForAnOriginalWithoutItsArchive(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	l.waitUntilArchived()
	l.createBackup(l.old.GetClusterFilePath())
	require.NoError(t, errors.Join(os.Remove(l.mountPath), os.Mkdir(l.mountPath, 0o700)))
	l.waitForLastSegments(l.old.Nodes[0].Process, l.old.Client)
	l.requireWaitsFor(l.old.Nodes[0].Process, l.old.Client, l.restoreToNode())
}

func TestSecondRestoreWaitsForTheFirstRestoredCluster(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	l.waitUntilArchived()
	l.createBackup(l.old.GetClusterFilePath())
	l.old.Nodes[0].Kill()
	first := l.restoreToNode("--archive", l.mountPath)
	require.NoError(t, first.Start())
	l.registerAndArchive(first.client, 0)
	require.NoError(t, os.Remove(l.mountPath))
	l.waitForLastSegments(first.Process, first.client)
	l.requireWaitsFor(first.Process, first.client, l.restoreToNode())
}

func TestRestoreComparesTheArchiveWithARunningOriginal(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 2})
	l.createBackup(l.old.GetClusterFilePath())
	l.registerAndArchive(l.old.Client, 0)
	l.registerAndArchive(l.old.Client, 1)
	copyPath, directory := l.copyArchive(), filepath.Join(t.TempDir(), "restored")
	archived := l.registerAndArchive(l.old.Client, 1)

	refusal := l.runRestore(1, directory, "--archive", copyPath, "--node-url", "http://"+reserveAddress(t))
	require.Contains(t, refusal.stderr, "compare the archive with the running old node")
	require.NoDirExists(t, directory)
	l.runRestore(0, directory, "--archive", copyPath, "--dry-run")
	l.runRestore(2, directory, "--old-node-url", "n1", "--dry-run")
	l.requireKept(l.restoreToNode().report, archived)
	l.registerProvider(l.old.Client, 0)
}

func TestRestoreComparesTheArchiveWithAMinorityOfTheOriginal(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 3, PartitionCount: 1})
	l.createBackup(l.old.GetClusterFilePath())
	l.registerAndArchive(l.old.Client, 0)
	copyPath, survivor := l.copyArchive(), l.old.Nodes[0]
	l.registerAndArchive(l.old.Client, 0)
	// The survivor has then applied the first command's mark, even if it trails by seconds.
	l.registerAndArchive(l.old.Client, 0)
	l.registerAndArchive(l.old.Client, 0)
	requireRefusal := func() {
		refusal := l.runRestore(1, filepath.Join(t.TempDir(), "restored"), "--archive", copyPath, "--node-url", "http://"+reserveAddress(t))
		require.Contains(t, refusal.stderr, "compare the archive with the running old node")
	}
	localcluster.KillNodes(l.old.Nodes[1:]...)
	requireRefusal()

	survivor.Stop()
	require.NoError(t, errors.Join(os.Remove(survivor.LogPath), survivor.Start()))
	waitForLogLine(t, survivor.Process, servingLogText)
	requireRefusal()
	l.restoreToNode()
}

func TestOriginalRestartsAfterARestoreOnACopyOfTheArchive(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	original := l.old.Nodes[0]
	l.waitUntilArchived()
	l.createBackup(l.old.GetClusterFilePath())
	copyPath := l.copyArchive()
	original.Kill()
	restored := l.restoreToNode("--archive", copyPath)
	require.NoError(t, restored.Start())
	l.registerAndArchive(restored.client, 0)
	require.NoError(t, errors.Join(os.Remove(original.LogPath), original.Start()))
	logText := waitForLogLine(t, original.Process, servingLogText, successor.ErrSuperseded.Error())
	knownbug.ExpectLimit(t, "K5", func() error {
		if logText == servingLogText {
			return errors.New("the original serves beside its successor")
		}
		return nil
	})
}
