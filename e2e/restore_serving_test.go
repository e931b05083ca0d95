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
		nodes, archived := l.restoreStaleBackup(3)
		require.NoError(t, errors.Join(nodes[0].Start(), nodes[1].Start()))
		for _, node := range nodes[:2] {
			waitForLogLine(t, node.Process, servingLogText)
		}
		// The cold start waits for the ledger, so it writes no segment before its epoch is known.
		ledgerPath, hiddenPath := l.location.URL+"/ledger/00000", filepath.Join(t.TempDir(), "hidden")
		require.NoError(t, errors.Join(os.Rename(ledgerPath, hiddenPath), os.WriteFile(ledgerPath, nil, 0o600)))
		var epochID uint64
		waitUntil(t, func() error {
			for _, name := range []string{"control", "0"} {
				_ = newCommand(t, "cluster", "recover", name, "--node", "n1", "--accept-data-loss", "--cluster", nodes[0].clusterFilePath).Run()
			}
			status, err := nodes[0].client.GetStatus(t.Context())
			if err != nil {
				return err
			} else if epochID = status.Partitions[0].Epoch; epochID <= archived.Epoch {
				return fmt.Errorf("the status is %+v, expected an epoch after %d", status.Partitions[0], archived.Epoch)
			}
			return nil
		})
		waitForLogLine(t, nodes[0].Process, "cannot compare the log with the archive")
		// A file in place of the epoch's directory fails each write of a segment, and no comparison.
		epochName := fmt.Sprintf("%016x", epochID)
		require.NoError(t, errors.Join(os.WriteFile(filepath.Join(hiddenPath, epochName), nil, 0o600), os.Remove(ledgerPath), os.Rename(hiddenPath, ledgerPath)))
		// It answers queries, but the command gate waits for a segment.
		l.waitForStatus(nodes[0].client, 0, func(status client.PartitionStatus) bool { return status.Serving && status.Epoch == epochID })
		nodes[0].Kill()
		nodes[1].Kill()
		require.NoError(t, os.Remove(filepath.Join(ledgerPath, epochName)))
		require.NoFileExists(t, filepath.Join(ledgerPath, "epochs", epochName))
		require.Contains(t, l.runRestore(1, filepath.Join(t.TempDir(), "second"), "--dry-run").stderr, "an earlier backup")
	})
}
