//go:build long

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func TestRestoreAndReplayRefuseALostLineage(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	l.waitUntilArchived()
	l.createBackup(l.old.GetClusterFilePath())
	l.old.Nodes[0].Kill()
	restored := l.restoreToNode()
	require.NoError(t, restored.Start())
	waitUntil(t, func() error {
		status, err := restored.client.GetStatus(t.Context())
		if err == nil && !status.Ready {
			err = fmt.Errorf("the status is %+v, expected a ready node", status)
		}
		return err
	})
	epochID := l.registerAndArchive(restored.client, 0).Epoch
	restored.Kill()

	lineageName := fmt.Sprintf("ledger/00000/epochs/%016x", epochID)
	require.NoError(t, l.store.Delete(t.Context(), lineageName))
	epochPath := fmt.Sprintf("%s/ledger/00000/%016x", l.location.URL, epochID)
	segmentPaths, err := filepath.Glob(epochPath + "/*/*-*[0-9a-f]")
	require.NoError(t, err)
	slices.Sort(segmentPaths)
	for _, path := range segmentPaths[1:] {
		require.NoError(t, os.Remove(path))
	}
	runReaders := func(exitCode int) []string {
		return []string{
			l.runRestore(exitCode, filepath.Join(t.TempDir(), "restored"), "--dry-run").stderr,
			runCommand(t, exitCode, "audit", "replay", "--archive", l.location.URL, "--archive-keys", l.location.KeyFile).stderr,
		}
	}
	for _, stderr := range runReaders(1) {
		require.Contains(t, stderr, lineageName)
	}
	hidePath(t, epochPath)
	runReaders(0)
}
