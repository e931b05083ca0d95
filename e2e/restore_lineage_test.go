//go:build long

package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/ledger/ledgerpb"
	"github.com/nivara-health/quorate/internal/process/successor"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// lineageTest has an original cluster that reaches its archive through a symbolic link, which stands for a mount.
type lineageTest struct {
	*backupTest
	mountPath     string
	providerCount int
}

// restoredNode is a node of a restored cluster.
type restoredNode struct {
	*localcluster.Process
	client          *client.Client
	clusterFilePath string
	report          *backup.Report
}

func startLineageTest(t *testing.T, options localcluster.Options) *lineageTest {
	t.Parallel()
	location, mountPath, configureNode := blobtest.NewDirectory(t), filepath.Join(t.TempDir(), "mount"), options.ConfigureNode
	b := &backupTest{T: t, location: location, store: blobtest.Open(t, location)}
	require.NoError(t, errors.Join(b.store.Create(t.Context()), os.Symlink(location.URL, mountPath)))
	options.ConfigureNode = func(node *config.Node) {
		if node.Archive.URL, node.Archive.KeyFile = mountPath, location.KeyFile; configureNode != nil {
			configureNode(node)
		}
	}
	b.old = startLocalCluster(t, options)
	t.Cleanup(func() { localcluster.KillNodes(b.old.Nodes...) })
	return &lineageTest{backupTest: b, mountPath: mountPath}
}

func (l *lineageTest) buildRegistration(target *client.Client, partition int) client.Command {
	l.providerCount++
	return client.Command{
		ID: target.NewCommandID(), Module: "claims", Name: "register_provider",
		Request: fmt.Sprintf(`{"provider_id": "r%02d/P%d", "bank_account": "A"}`, partition, l.providerCount),
	}
}

func (l *lineageTest) registerProvider(target *client.Client, partition int) client.Receipt {
	result, err := target.Submit(l.Context(), l.buildRegistration(target, partition))
	require.NoError(l, err)
	return result.Receipt
}

func (l *lineageTest) waitForStatus(target *client.Client, partition int, isReached func(client.PartitionStatus) bool) {
	waitUntil(l.T, func() error {
		status, err := target.GetStatus(l.Context())
		if err == nil && !isReached(status.Partitions[partition]) {
			err = fmt.Errorf("the status is %+v", status.Partitions[partition])
		}
		return err
	})
}

// registerAndArchive returns the receipt of a command that is in the archive.
func (l *lineageTest) registerAndArchive(target *client.Client, partition int) client.Receipt {
	l.waitForStatus(target, partition, func(status client.PartitionStatus) bool { return status.Serving })
	receipt := l.registerProvider(target, partition)
	l.waitForStatus(target, partition, func(status client.PartitionStatus) bool {
		return status.ArchivedIndex >= receipt.LogIndex
	})
	return receipt
}

func (l *lineageTest) createBackup(clusterFilePath string) (name string) {
	return strings.TrimSpace(l.runBackupCommand(0, "create", "--cluster", clusterFilePath).stdout)
}

// restoreToNode does not start the node.
func (l *lineageTest) restoreToNode(flags ...string) *restoredNode {
	return l.restoreToNodes(1, flags...)[0]
}

func (l *lineageTest) restoreToNodes(nodeCount int, flags ...string) []*restoredNode {
	return l.restoreToAddresses(listLoopbackAddresses(reserveBasePort(l.T), nodeCount), flags...)
}

func (l *lineageTest) restoreToAddresses(addresses []string, flags ...string) (nodes []*restoredNode) {
	directory := filepath.Join(l.TempDir(), "restored")
	l.runRestore(0, directory, append(flags, "--node-url", "http://"+strings.Join(addresses, ",http://"))...)
	clusterFilePath := filepath.Join(directory, localcluster.ClusterFileName)
	file, err := client.LoadClusterFile(clusterFilePath)
	require.NoError(l, err)
	connection, err := client.New(file.GetConfig())
	require.NoError(l, err)
	l.Cleanup(connection.Close)
	report, err := backup.ReadReport(directory)
	require.NoError(l, err)
	for _, node := range file.Nodes {
		process := &localcluster.Process{Name: "restored", Command: node.Command, LogPath: directory + node.ID + ".log"}
		l.Cleanup(func() {
			if process.Kill(); l.Failed() {
				l.Logf("the end of %s:\n%s", process.LogPath, process.ReadLogTail())
			}
		})
		nodes = append(nodes, &restoredNode{process, connection, clusterFilePath, report})
	}
	return nodes
}

func (l *lineageTest) requireKept(report *backup.Report, receipts ...client.Receipt) {
	l.Helper()
	for _, receipt := range receipts {
		require.Equal(l, receipt.Epoch, report.Partitions[receipt.Partition].Epoch)
		require.LessOrEqual(l, receipt.LogIndex, report.Partitions[receipt.Partition].LogIndex)
	}
}

// waitForLogLine returns the first of texts that the log of process has.
func waitForLogLine(t *testing.T, process *localcluster.Process, texts ...string) (found string) {
	waitUntil(t, func() error {
		content, err := os.ReadFile(process.LogPath)
		for _, found = range texts {
			if strings.Contains(string(content), found) {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("the log has none of %q: %s", texts, content))
	})
	return found
}

const servingLogText = "msg=serving"

func TestReturningOriginalDoesNotDisplaceItsSuccessor(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 2})
	original := l.old.Nodes[0]
	l.waitUntilArchived()
	firstBackup := l.createBackup(l.old.GetClusterFilePath())
	original.Kill()
	restored := l.restoreToNode()
	require.NoError(t, restored.Start())
	l.registerAndArchive(restored.client, 0)

	// The original has a cold start without its mount, and so begins a later epoch than its successor's.
	require.NoError(t, errors.Join(os.Remove(l.mountPath), original.Start()))
	for partition := range l.old.PartitionCount {
		waitForLogLine(t, original.Process, fmt.Sprintf(`the partition waits for that" node=n1 partition=%d`, partition))
	}
	require.NoError(t, os.Symlink(l.location.URL, l.mountPath))
	waitForLogLine(t, original.Process, successor.ErrSuperseded.Error())
	original.Kill()

	last := l.registerAndArchive(restored.client, 0)
	l.createBackup(restored.clusterFilePath)
	restored.Kill()
	l.requireKept(l.restoreToNode().report, last)
	l.requireKept(l.restoreToNode("--name", firstBackup).report, last)
}

func TestRestoredNodeServesOnlyAfterTheOriginalHasStoppedForGood(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	original, mountPath := l.old.Nodes[0], filepath.Join(t.TempDir(), "mount")
	l.waitUntilArchived()
	l.createBackup(l.old.GetClusterFilePath())
	require.NoError(t, os.Symlink(l.location.URL, mountPath))
	restored := l.restoreToNode("--archive", mountPath)

	t.Run("without its mount", func(t *testing.T) {
		require.NoError(t, errors.Join(os.Remove(mountPath), os.Mkdir(mountPath, 0o700), restored.Start()))
		defer restored.Stop()
		require.NotEqual(t, servingLogText, waitForLogLine(t, restored.Process, servingLogText, "cannot record the restore"))
		require.NoError(t, os.Remove(mountPath), "the mount point must stay empty")
	})
	t.Run("beside the original", func(t *testing.T) {
		require.NoError(t, errors.Join(os.RemoveAll(mountPath), os.Symlink(l.location.URL, mountPath)))
		// The original checks the archive at its start, so its next check is a whole interval away.
		original.Stop()
		require.NoError(t, errors.Join(original.Start(), l.old.WaitUntilServing(t.Context())))
		archived := l.registerAndArchive(l.old.Client, 0)
		require.NoError(t, restored.Start())
		commands := l.registerUntilStopped(original)
		require.NotEqual(t, servingLogText, waitForLogLine(t, restored.Process, servingLogText, "the restore is stale"))
		restored = l.restoreToNode()
		l.requireKept(restored.report, archived)
		require.Empty(t, restored.report.HoldCauses)
		require.NoError(t, restored.Start())
		l.waitForStatus(restored.client, 0, func(status client.PartitionStatus) bool { return status.Serving })
		for _, command := range slices.Backward(commands) {
			if result, err := restored.client.Submit(t.Context(), command); err == nil {
				l.requireKept(restored.report, result.Receipt)
			} else {
				require.Equal(t, client.CodeTooOld, client.GetCode(err))
			}
		}
	})
	t.Run("the original loses its mount", func(t *testing.T) {
		original.Kill()
		require.NoError(t, errors.Join(os.Remove(l.mountPath), os.Remove(original.LogPath), original.Start()))
		require.NotEqual(t, servingLogText, waitForLogLine(t, original.Process, servingLogText, successor.ErrSuperseded.Error()))
	})
}

// registerUntilStopped returns the commands that the original acknowledges until its node exits.
func (l *lineageTest) registerUntilStopped(original *localcluster.Node) (commands []client.Command) {
	waitUntil(l.T, func() error {
		if !original.IsRunning() {
			return nil
		}
		ctx, cancel := context.WithTimeout(l.Context(), time.Second)
		defer cancel()
		command := l.buildRegistration(l.old.Client, 0)
		if _, err := l.old.Client.Submit(ctx, command); err == nil {
			commands = append(commands, command)
		}
		return errors.New("the original still runs")
	})
	return commands
}

func TestRestoreWithoutRollForwardConsultsTheArchive(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	firstBackup := l.createBackup(l.old.GetClusterFilePath())
	voided := l.registerAndArchive(l.old.Client, 0)
	l.createBackup(l.old.GetClusterFilePath())
	l.old.Nodes[0].Kill()
	first := l.restoreToNode("--name", firstBackup, "--no-roll-forward")
	t.Run("the report lists archived commands", func(t *testing.T) {
		require.Contains(t, fmt.Sprint(first.report.Partitions[0].DiscardedCommandIDs), voided.CommandID.String())
		require.False(t, first.report.Partitions[0].DiscardedIsIncomplete)
	})
	require.NoError(t, first.Start())
	kept := l.registerAndArchive(first.client, 0)
	first.Kill()

	for _, flags := range [][]string{{"--dry-run", "--no-roll-forward"}, {"--dry-run"}} {
		require.Contains(t, l.runRestore(1, filepath.Join(t.TempDir(), "second"), flags...).stderr, "an earlier backup")
	}
	second := l.restoreToNode("--name", firstBackup).report
	l.requireKept(second, kept)
	require.Equal(t, []config.HoldCause{config.HoldCauseEarlierCut}, first.report.HoldCauses)
	require.Equal(t, first.report.HoldCauses, second.HoldCauses, "a second restore inherits an unreleased hold")
	require.Equal(t, []ledger.KeptEpoch{
		{Epoch: voided.Epoch, LastLogIndex: first.report.Partitions[0].LogIndex},
		{Epoch: kept.Epoch, LastLogIndex: second.Partitions[0].LogIndex},
	}, second.Partitions[0].KeptEpochs)

	report := l.restoreToNode("--no-roll-forward", "--new-archive", "--archive", filepath.Join(t.TempDir(), "new")).report
	require.True(t, report.Partitions[0].DiscardedIsIncomplete)
	require.Contains(t, report.HoldCauses, config.HoldCauseNewArchive)
}

func TestRestoreInheritsTheHoldOfAnAcceptedLoss(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	copyPath := filepath.Join(t.TempDir(), "copy")
	l.createBackup(l.old.GetClusterFilePath())
	restartAfter(t, l.old, (*localcluster.Node).CopyData, copyPath)
	l.registerAndArchive(l.old.Client, 0)
	require.Empty(t, l.restoreToNode("--until", time.Now().Add(time.Hour).Format(time.RFC3339)).report.HoldCauses)
	restartAfter(t, l.old, (*localcluster.Node).RollBackData, copyPath)
	l.registerAndArchive(l.old.Client, 0)
	require.Equal(t, []config.HoldCause{config.HoldCauseAcceptedLoss}, l.restoreToNode().report.HoldCauses)
}

// downgradeLineages removes the fields that the first two releases do not write.
func (l *lineageTest) downgradeLineages(partition int) {
	names, err := l.store.List(l.Context(), fmt.Sprintf("ledger/%05d/epochs/", partition))
	require.NoError(l, err)
	for _, name := range names {
		record := &ledgerpb.Lineage{}
		encoded, err := l.store.Read(l.Context(), name)
		require.NoError(l, errors.Join(err, record.UnmarshalVT(encoded)))
		record.ClusterId, record.FirstUnconfirmedEpoch = "", 0
		require.NoError(l, l.store.Write(l.Context(), name, wire.Marshal(record)))
	}
}

// Each partition has one node. Partition 1 returns with an old disk and halts: alone at first, and with 0
// once its loss is accepted. Partition 2 goes on.
func TestRestoreAfterAHaltKeepsTheArchivedHistory(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{
		NodeCount: 3, PartitionCount: 3, ReplicaCount: 1, ConfigureNode: func(node *config.Node) {
			node.Cluster.PartitionReplicas, node.Cluster.DisableBalancing = [][]group.NodeID{{1}, {2}, {3}}, true
		},
	})
	l.enrollEntities()
	firstBackup := l.createBackup(l.old.GetClusterFilePath())
	node, copyPath := l.old.Nodes[1], filepath.Join(t.TempDir(), "copy")
	node.Kill()
	require.NoError(t, errors.Join(node.CopyData(copyPath), node.Start(), l.old.WaitUntilServing(t.Context())))
	l.submitClaim("in-the-backup")
	l.createBackup(l.old.GetClusterFilePath())
	receipts := []client.Receipt{l.submitClaim("in-the-archive").receipt, l.registerAndArchive(l.old.Client, 1)}

	node.Kill()
	require.NoError(t, errors.Join(node.RollBackData(copyPath), node.Start()))
	l.waitForStatus(l.old.Client, 1, isBehindArchive)
	receipts = append(receipts, l.registerAndArchive(l.old.Client, 0))
	l.requireKept(l.restoreToNode().report, receipts...)
	runCommand(t, 0, "cluster", "recover", "1", "--node", node.Name, "--accept-data-loss", "--cluster", l.old.GetClusterFilePath())
	l.waitForStatus(l.old.Client, 1, func(status client.PartitionStatus) bool {
		_, err := l.store.Read(t.Context(), fmt.Sprintf("ledger/00001/epochs/%016x", status.Epoch))
		return status.HaltReason != "" && err == nil
	})
	receipts = append(receipts, l.registerAndArchive(l.old.Client, 2))
	localcluster.KillNodes(l.old.Nodes...)

	l.requireKept(l.restoreToNode("--name", firstBackup).report, receipts...)
	l.requireKept(l.restoreToNode().report, receipts...)
	l.downgradeLineages(1)
	l.requireKept(l.restoreToNode("--name", firstBackup).report, receipts...)
	restored := l.restoreToNode()
	l.requireKept(restored.report, receipts...)
	require.NoError(t, restored.Start())
	receipts = []client.Receipt{l.registerAndArchive(restored.client, 1), l.registerAndArchive(restored.client, 2)}
	runCommand(t, 0, "audit", "replay", "--cluster", restored.clusterFilePath)
	l.requireKept(l.restoreToNode("--name", firstBackup).report, receipts...)
}

func TestPruneAfterAnAcceptedLossKeepsARestorableBackup(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	l.enrollEntities()
	keptName := l.createBackup(l.old.GetClusterFilePath())
	node, copyPath := l.old.Nodes[0], filepath.Join(t.TempDir(), "copy")
	node.Kill()
	require.NoError(t, errors.Join(node.CopyData(copyPath), node.Start(), l.old.WaitUntilServing(t.Context())))
	l.submitClaim("discarded")
	discardedName := l.createBackup(l.old.GetClusterFilePath())
	l.waitUntilArchived()

	node.Kill()
	require.NoError(t, errors.Join(node.RollBackData(copyPath), node.Start()))
	l.waitForStatus(l.old.Client, 0, isBehindArchive)
	runCommand(t, 0, "cluster", "recover", "0", "--node", node.Name, "--accept-data-loss", "--cluster", l.old.GetClusterFilePath())
	l.registerAndArchive(l.old.Client, 0)
	directory := filepath.Join(t.TempDir(), "restored")
	require.Contains(t, l.runRestore(1, directory, "--dry-run").stderr, backup.ErrDiscardedBackup.Error())
	l.runRestore(0, directory, "--dry-run", "--name", keptName)
	pruned := l.runBackupCommand(0, "prune", "--keep", "1ns")
	require.Empty(t, pruned.stdout)
	require.Contains(t, pruned.stderr, backup.ErrNotInHistory.Error())
	require.Contains(t, l.runBackupCommand(2, "delete", keptName).stderr, "quorate backup prune")
	require.Contains(t, l.runBackupCommand(1, "list").stderr, "discarded the history of the newest backup")
	runCommand(t, 2, "backup", "prune", "--keep", "1ns", "--url", l.location.URL, "--key-file", l.location.KeyFile)
	l.runRestore(0, directory, "--dry-run", "--name", keptName)

	l.createBackup(l.old.GetClusterFilePath())
	require.Equal(t, []string{discardedName, keptName}, strings.Fields(l.runBackupCommand(0, "prune", "--keep", "1ns").stdout))
	l.runRestore(0, directory, "--dry-run")
}

func TestBackupOfAnEpochThatHasArchivedNothingReplacesNoOther(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	l.registerAndArchive(l.old.Client, 0)
	earlierName := l.createBackup(l.old.GetClusterFilePath())
	node := l.old.Nodes[0]
	node.Kill()
	require.NoError(t, errors.Join(node.Start(), l.old.WaitUntilServing(t.Context())))
	l.registerProvider(l.old.Client, 0)
	name := l.createBackup(l.old.GetClusterFilePath())
	epochName := fmt.Sprintf("%016x", l.registerAndArchive(l.old.Client, 0).Epoch)
	node.Kill()

	// Without the epoch's objects, the archive is one that has taken no write since the cold start.
	ledgerPath, hiddenPath := l.location.URL+"/ledger/00000", filepath.Join(t.TempDir(), "hidden")
	require.NoError(t, os.CopyFS(hiddenPath, os.DirFS(ledgerPath)))
	for _, directory := range []string{"", "epochs", "markers"} {
		require.NoError(t, os.RemoveAll(filepath.Join(ledgerPath, directory, epochName)))
	}
	pruned := l.runBackupCommand(0, "prune", "--keep", "1ns")
	require.Empty(t, pruned.stdout)
	require.Contains(t, pruned.stderr, backup.ErrNotArchived.Error())
	require.Regexp(t, name+` .* unchecked\n`, l.runBackupCommand(0, "list").stdout)
	require.NoError(t, errors.Join(os.RemoveAll(ledgerPath), os.Rename(hiddenPath, ledgerPath)))
	require.Equal(t, []string{earlierName}, strings.Fields(l.runBackupCommand(0, "prune", "--keep", "1ns").stdout))
}

func TestNodesWriteABackupRightAfterAnAcceptedLoss(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1, ConfigureNode: func(node *config.Node) {
		node.Backup = config.Backup{BlobStore: config.BlobStore{URL: node.Archive.URL, KeyFile: node.Archive.KeyFile}, Interval: config.Duration(2 * time.Hour)}
	}})
	create := []string{"backup", "create", "--on-nodes", "--full", "--cluster", l.old.GetClusterFilePath()}
	l.registerAndArchive(l.old.Client, 0)
	runCommand(t, 0, create...)
	node, copyPath := l.old.Nodes[0], filepath.Join(t.TempDir(), "copy")
	node.Kill()
	require.NoError(t, errors.Join(node.CopyData(copyPath), node.Start(), l.old.WaitUntilServing(t.Context())))
	l.registerAndArchive(l.old.Client, 0)
	runCommand(t, 0, create...)
	require.NotEmpty(t, l.runBackupCommand(0, "prune", "--keep", "1ns").stdout)
	listManifests := func() []string {
		names, err := l.store.List(t.Context(), export.ManifestPrefix)
		require.NoError(t, err)
		return names
	}
	node.Kill()
	discardedNames := listManifests()

	require.NoError(t, errors.Join(node.RollBackData(copyPath), node.Start()))
	l.waitForStatus(l.old.Client, 0, isBehindArchive)
	runCommand(t, 0, "cluster", "recover", "0", "--node", node.Name, "--accept-data-loss", "--cluster", l.old.GetClusterFilePath())
	l.registerAndArchive(l.old.Client, 0)
	waitUntil(t, func() error {
		if slices.Equal(listManifests(), discardedNames) {
			return errors.New("every backup is discarded, expected a new one")
		}
		return nil
	})
	l.runRestore(0, filepath.Join(t.TempDir(), "restored"), "--dry-run")

	discardedName := strings.TrimPrefix(discardedNames[0], export.ManifestPrefix)
	l.runRestore(1, filepath.Join(t.TempDir(), "restored"), "--dry-run", "--name", discardedName)
	require.Regexp(t, discardedName+` .* discarded\n.* current\n`, l.runBackupCommand(0, "list").stdout)
	require.Contains(t, l.runBackupCommand(1, "verify", discardedName, "--work-dir", t.TempDir()).stderr, backup.ErrNotInHistory.Error())
	location := []string{"--url", l.location.URL, "--key-file", l.location.KeyFile}
	require.Regexp(t, discardedName+` .* unchecked\n`, runCommand(t, 0, append([]string{"backup", "list"}, location...)...).stdout)
	runCommand(t, 2, append([]string{"backup", "verify", discardedName}, location...)...)
}

func TestSecondRestoreKeepsTheCutOfAnUnarchivedFirst(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	firstBackup := l.createBackup(l.old.GetClusterFilePath())
	archived := l.registerAndArchive(l.old.Client, 0)
	l.createBackup(l.old.GetClusterFilePath())
	copyPath := l.copyArchive()
	l.old.Nodes[0].Kill()
	first := l.restoreToNode("--name", firstBackup, "--no-roll-forward")
	require.NoError(t, first.Start())
	waitForLogLine(t, first.Process, "recorded the restore")
	first.Kill()
	l.requireKept(l.restoreToNode().report, archived) // A restore that has not served discards nothing.

	require.NoError(t, first.Start())
	l.registerAndArchive(first.client, 0)
	first.Kill()
	ledgerPath := l.location.URL + "/ledger"
	require.NoError(t, errors.Join(os.RemoveAll(ledgerPath), os.Rename(copyPath+"/ledger", ledgerPath)))
	abandoned := l.restoreToNode("--name", firstBackup)
	require.NoError(t, abandoned.Start())
	waitForLogLine(t, abandoned.Process, "recorded the restore")
	abandoned.Kill()
	require.Equal(t, first.report.Partitions[0].AuditRoot, l.restoreToNode("--name", firstBackup).report.Partitions[0].AuditRoot)
	require.Contains(t, l.runRestore(1, filepath.Join(t.TempDir(), "second"), "--dry-run").stderr, "an earlier backup")
}
