//go:build long

package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// A growth test has rootPartitionCount partitions, and adds spares up to grownPartitionCount.
const rootPartitionCount, grownPartitionCount = 2, 4

// startGrowthTest returns the name of a backup from before the addition.
func startGrowthTest(t *testing.T) (l *lineageTest, firstName string) {
	l = startLineageTest(t, localcluster.Options{NodeCount: 3, PartitionCount: rootPartitionCount, ConfigureNode: func(node *config.Node) {
		node.Backup = config.Backup{BlobStore: config.BlobStore{URL: node.Archive.URL, KeyFile: node.Archive.KeyFile}, Interval: config.Duration(2 * time.Hour)}
		node.AllowsSpares = true
	}})
	l.registerAndArchive(l.old.Client, 0)
	firstName = l.createBackupOnNodes(l.old.GetClusterFilePath(), "--full").Name
	require.NoError(t, l.old.AddSpares(t.Context(), l.old.Nodes[0], grownPartitionCount))
	l.waitForSpareLineages(0)
	l.registerAndArchive(l.old.Client, 1)
	return l, firstName
}

func (l *lineageTest) createBackupOnNodes(clusterFilePath string, flags ...string) *backup.Manifest {
	result := runCommand(l.T, 0, append([]string{"backup", "create", "--on-nodes", "--cluster", clusterFilePath}, flags...)...)
	manifest, err := backup.ReadManifest(l.Context(), l.store, strings.TrimSpace(result.stdout))
	require.NoError(l, err)
	return manifest
}

// waitForSpareLineages returns the spares' current lineages, once each is of a cluster that was restored at minRestoreTime or later.
func (l *lineageTest) waitForSpareLineages(minRestoreTime int64) (lineages []*ledger.Lineage) {
	for partition := group.ID(rootPartitionCount); partition < grownPartitionCount; partition++ {
		waitUntil(l.T, func() error {
			lineage, err := ledger.NewArchiveAt(l.store).ReadLineage(l.Context(), partition, 0)
			if err == nil && lineage.RestoreTime < minRestoreTime {
				return fmt.Errorf("partition %d has archived nothing since the restore", partition)
			} else if err == nil {
				lineages = append(lineages, lineage)
			}
			return err
		})
	}
	return lineages
}

// startWithSpares starts the nodes of a restore, and returns the spares' lineages once each has archived its cold start.
func (l *lineageTest) startWithSpares(nodes ...*restoredNode) []*ledger.Lineage {
	require.Len(l, nodes[0].report.Partitions, grownPartitionCount)
	node, err := config.LoadNode(filepath.Join(filepath.Dir(nodes[0].clusterFilePath), "n1.json"))
	require.NoError(l, err)
	for _, restored := range nodes {
		require.NoError(l, restored.Start())
	}
	l.registerAndArchive(nodes[0].client, 0)
	_, restoreTime := config.SplitClusterID(node.Cluster.ID)
	return l.waitForSpareLineages(restoreTime)
}

func (l *lineageTest) requireReplayOfAllPartitions(clusterFilePath string, flags ...string) {
	output := runCommand(l.T, 0, append([]string{"audit", "replay", "--cluster", clusterFilePath}, flags...)...).stdout
	require.Equal(l, grownPartitionCount, strings.Count(output, "matches the archive"), output)
}

func TestBackupFromBeforeAnAdditionRestoresTheSpares(t *testing.T) {
	l, firstName := startGrowthTest(t)
	second, third := l.createBackupOnNodes(l.old.GetClusterFilePath()), l.createBackupOnNodes(l.old.GetClusterFilePath())
	require.Equal(t, []string{firstName, second.Name}, []string{second.ParentName, third.ParentName})
	require.Nil(t, second.GetGroup(grownPartitionCount-1).Base)
	require.NotNil(t, third.GetGroup(grownPartitionCount-1).Base)
	l.runBackupCommand(0, "verify", "--work-dir", t.TempDir())
	l.runBackupCommand(0, "rehearse", "--name", firstName, "--archive", l.location.URL, "--archive-keys", l.location.KeyFile)
	l.requireReplayOfAllPartitions(l.old.GetClusterFilePath(), "--backup-url", l.location.URL, "--backup-key-file", l.location.KeyFile, "--backup", firstName)
	l.waitUntilArchived()
	localcluster.KillNodes(l.old.Nodes...)
	original := l.waitForSpareLineages(0)

	// Each restored cluster continues the spares' ledgers, from an incremental backup with them and from a backup without them.
	for restoreIndex, name := range []string{third.Name, firstName} {
		restored := l.restoreToNode("--name", name)
		require.Empty(t, restored.report.HoldCauses)
		for index, lineage := range l.startWithSpares(restored) {
			require.Equal(t, original[index].Epochs[0].Id, lineage.Epochs[0].Id)
			require.Len(t, lineage.Epochs, len(original[index].Epochs)+restoreIndex+1)
		}
		l.requireReplayOfAllPartitions(restored.clusterFilePath)
		require.Equal(t, grownPartitionCount, l.createBackupOnNodes(restored.clusterFilePath).CountPartitions())
		restored.Kill()
	}
	require.Contains(t, l.runBackupCommand(0, "prune", "--keep", "1ns").stdout, firstName)
	l.runRestore(0, filepath.Join(t.TempDir(), "restored"), "--dry-run")
}

func TestRestoreOnTheNodesCompletesAnInterruptedAddition(t *testing.T) {
	l, firstName := startGrowthTest(t)
	localcluster.KillNodes(l.old.Nodes...)
	// The first spare had archived nothing, and the second had.
	require.NoError(t, os.RemoveAll(fmt.Sprintf("%s/ledger/%05d", l.location.URL, rootPartitionCount)))

	nodes := l.restoreOnNodes(3, "--name", firstName)
	require.Empty(t, nodes[0].report.HoldCauses)
	require.Zero(t, nodes[0].report.Partitions[rootPartitionCount].TreeSize)
	require.NotZero(t, nodes[0].report.Partitions[rootPartitionCount+1].TreeSize)
	l.startWithSpares(nodes...)
	l.requireReplayOfAllPartitions(nodes[0].clusterFilePath)
	runCommand(t, 0, "archive", "rekey", "--cluster", nodes[0].clusterFilePath)
	l.runRestore(0, filepath.Join(t.TempDir(), "restored"), "--dry-run", "--name", firstName)
}

// restoreOnNodes lets each new node restore its own data directory, and does not start them.
func (l *lineageTest) restoreOnNodes(nodeCount int, flags ...string) []*restoredNode {
	directory, addresses := l.TempDir(), listLoopbackAddresses(reserveBasePort(l.T), nodeCount)
	var workers []*backgroundProcess
	for index, address := range addresses {
		workers = append(workers, startInBackground(l.T, newCommand(l.T, "backup", "restore-node", fmt.Sprintf("%s/n%d", directory, index+1), "--listen", address,
			"--url", l.location.URL, "--key-file", l.location.KeyFile, "--archive", l.location.URL, "--archive-keys", l.location.KeyFile)))
	}
	nodes := l.restoreToAddresses(addresses, append(flags, "--on-nodes")...)
	for index, worker := range workers {
		<-worker.exited
		name := fmt.Sprintf("n%d", index+1)
		require.NoError(l, os.Rename(filepath.Join(directory, name), filepath.Join(filepath.Dir(nodes[0].clusterFilePath), name)))
	}
	return nodes
}

func TestRestoreToBeforeAnAdditionKeepsTheIDsOfTheSpares(t *testing.T) {
	l, firstName := startGrowthTest(t)
	laterName := l.createBackupOnNodes(l.old.GetClusterFilePath()).Name
	localcluster.KillNodes(l.old.Nodes...)
	original := l.waitForSpareLineages(0)

	restored := l.restoreToNode("--name", firstName, "--no-roll-forward")
	for index, lineage := range l.startWithSpares(restored) {
		require.Len(t, lineage.Epochs, 1)
		require.Greater(t, lineage.Epochs[0].Id, original[index].GetEpochID())
	}
	l.requireReplayOfAllPartitions(restored.clusterFilePath)
	restored.Kill()
	require.Contains(t, l.runRestore(1, filepath.Join(t.TempDir(), "restored"), "--dry-run", "--name", laterName).stderr, backup.ErrDiscardedBackup.Error())
	l.startWithSpares(l.restoreToNode("--name", firstName))
}

func TestAdditionAfterARestoreHasReadTheArchiveMakesItStale(t *testing.T) {
	l, firstName := startGrowthTest(t)
	localcluster.KillNodes(l.old.Nodes...)
	ledgerPath, hiddenPath := fmt.Sprintf("%s/ledger/%05d", l.location.URL, grownPartitionCount-1), filepath.Join(t.TempDir(), "hidden")
	require.NoError(t, os.Rename(ledgerPath, hiddenPath))
	restored := l.restoreToNode("--name", firstName)
	require.NoError(t, errors.Join(os.Rename(hiddenPath, ledgerPath), restored.Start()))
	require.NotEqual(t, servingLogText, waitForLogLine(t, restored.Process, servingLogText, "the restore is stale"))
}
