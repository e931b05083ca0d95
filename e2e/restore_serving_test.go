//go:build long

package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// restoreStaleBackup loses the original, and returns the stopped nodes of a restore that has discarded archived.
func (l *lineageTest) restoreStaleBackup(replicaCount int) (nodes []*restoredNode, archived client.Receipt) {
	firstBackup := l.createBackup(l.old.GetClusterFilePath())
	l.registerAndArchive(l.old.Client, l.old.PartitionCount-1)
	archived = l.registerAndArchive(l.old.Client, 0)
	l.createBackup(l.old.GetClusterFilePath())
	l.old.Nodes[0].Kill()
	return l.restoreToNodes(3, "--name", firstBackup, "--no-roll-forward", "--replicas", fmt.Sprint(replicaCount)), archived
}

func TestRestoreCountsExactlyIfItHasServed(t *testing.T) {
	t.Parallel()
	t.Run("only one partition has a cold start", func(t *testing.T) {
		l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 2})
		nodes, archived := l.restoreStaleBackup(1)
		require.NoError(t, errors.Join(nodes[0].Start(), nodes[2].Start()))
		l.waitForStatus(nodes[0].client, 0, func(status client.PartitionStatus) bool { return status.Epoch > archived.Epoch })
		time.Sleep(4 * time.Second) // Two intervals of the archiver.
		nodes[0].Kill()
		l.requireKept(l.restoreToNode().report, archived)
	})
	t.Run("forced recovery", func(t *testing.T) {
		l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
		nodes, _ := l.restoreStaleBackup(3)
		require.NoError(t, errors.Join(nodes[0].Start(), nodes[1].Start()))
		for _, node := range nodes[:2] {
			waitForLogLine(t, node.Process, servingLogText)
		}
		restoreLedger := hidePath(t, l.location.URL+"/ledger/00000")
		require.NoError(t, os.WriteFile(l.location.URL+"/ledger/00000", nil, 0o600))
		waitUntil(t, func() error {
			for _, name := range []string{"control", "0"} {
				_ = newCommand(t, "cluster", "recover", name, "--node", "n1", "--accept-data-loss", "--cluster", nodes[0].clusterFilePath).Run()
			}
			_, err := nodes[0].client.Submit(t.Context(), l.buildRegistration(nodes[0].client, 0))
			return err
		})
		nodes[0].Kill()
		nodes[1].Kill()
		restoreLedger()
		require.Contains(t, l.runRestore(1, filepath.Join(t.TempDir(), "second"), "--dry-run").stderr, "an earlier backup")
	})
}
