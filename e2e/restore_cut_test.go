//go:build long

package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/command/modulebuild"
	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// enrollEntities creates the member and the provider of submitClaim.
func (l *lineageTest) enrollEntities() {
	submitAccepted(l.T, l.old.Client, "claims", "enroll_member", `{"member_id": "r00/M", "deductible_cents": 0,
		"coinsurance_percent": 0, "out_of_pocket_max_cents": 0, "coverage_start": "2027-01-01", "coverage_end": "2027-12-31"}`)
	submitAccepted(l.T, l.old.Client, "claims", "register_provider", `{"provider_id": "r01/P", "bank_account": "A"}`)
}

// copyArchive pauses the original's one node meanwhile.
func (l *lineageTest) copyArchive() (copyPath string) {
	node, copyPath := l.old.Nodes[0], filepath.Join(l.TempDir(), "copy")
	require.NoError(l, node.Pause())
	waitUntil(l.T, func() error {
		return errors.Join(os.RemoveAll(copyPath), os.CopyFS(copyPath, os.DirFS(l.location.URL)))
	})
	require.NoError(l, node.Resume())
	return copyPath
}

func TestRestoreNoticesALostChangeOfTheGatewayURL(t *testing.T) {
	l := startSingleNodeLineage(t)
	original := l.old.Nodes[0]
	original.Stop()
	node, err := config.ReadNode(original.ConfigPath)
	require.NoError(t, err)
	node.Cluster.Gateways[0].URL += "?account=second"
	require.NoError(t, errors.Join(node.Save(original.ConfigPath), original.Start()))
	l.payClaim()
	original.Kill()

	// The second restore loses nothing, but continues the hold of the first.
	for _, flags := range [][]string{{"--no-roll-forward"}, nil} {
		restored := l.restoreToNode(flags...)
		require.NoError(t, restored.Start())
		l.waitForHoldThatNeedsAStatement(restored)
		l.registerAndArchive(restored.client, 0)
		restored.Kill()
	}
}

func TestRestoreRefusesAnUntilInsideTheBackup(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	until := time.Now()
	l.registerAndArchive(l.old.Client, 0)
	// A backup stamps its time first, and may take its snapshots much later.
	manifest, err := backup.ReadManifest(t.Context(), l.store, l.createBackup(l.old.GetClusterFilePath()))
	require.NoError(t, err)
	manifest.CutUnixNanos = until.UnixNano() - 1
	require.NoError(t, l.store.Write(t.Context(), "backups/manifests/"+manifest.Name, wire.Marshal(manifest.Manifest)))
	result := l.runRestore(1, filepath.Join(t.TempDir(), "restored"), "--dry-run", "--until", until.Format(time.RFC3339Nano))
	require.Contains(t, result.stderr, "or an earlier backup")
}

func TestReportListsATransactionThatOnlyItsHomeHasArchived(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 2})
	l.enrollEntities()
	l.createBackup(l.old.GetClusterFilePath())
	l.waitUntilArchived()
	copyPath := l.copyArchive()
	lost := l.submitClaim("lost")
	l.waitUntilArchived()
	l.old.Nodes[0].Kill()
	deciderPath := l.location.URL + "/ledger/00001"
	require.NoError(t, errors.Join(os.RemoveAll(deciderPath), os.Rename(copyPath+"/ledger/00001", deciderPath)))
	partitions := l.restoreToNode().report.Partitions
	require.Less(t, partitions[lost.receipt.Partition].LogIndex, lost.receipt.LogIndex)
	require.Contains(t, fmt.Sprint(partitions[0].DiscardedCommandIDs), lost.ID.String())
}

func TestRestoreFromAnOldCopyOfTheArchive(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	l.createBackup(l.old.GetClusterFilePath())
	l.registerAndArchive(l.old.Client, 0)
	copyPath, copyTime := l.copyArchive(), time.Now()
	archived := l.registerAndArchive(l.old.Client, 0)
	l.old.Nodes[0].Kill()
	report := l.restoreToNode("--archive", copyPath).report
	require.True(t, report.LostAfter.Before(copyTime), "the report must show where the copy ends")
	knownbug.ExpectLimit(t, "K5", func() error {
		if report.Partitions[0].LogIndex < archived.LogIndex {
			return errors.New("the restore succeeded without a command that the real archive holds")
		}
		return nil
	})
}

func TestReplayComparesANamedArchiveWithTheCluster(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	l.waitUntilArchived()
	copyPath := l.copyArchive()
	l.registerAndArchive(l.old.Client, 0)
	for archivePath, expectedExitCode := range map[string]int{l.location.URL: 0, copyPath: 1} {
		runCommand(t, expectedExitCode, "audit", "replay", "--cluster", l.old.GetClusterFilePath(), "--archive", archivePath)
	}
}

func TestRestoreKeepsTheOrderOfLaterDeployments(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	l.createBackup(l.old.GetClusterFilePath())
	first, err := modulebuild.Build(t.Context(), "../examples/starter")
	require.NoError(t, err)
	second := first.CloneVT()
	second.FuelLimit--
	if a, b := execution.ComputeCodeHash(first), execution.ComputeCodeHash(second); bytes.Compare(a[:], b[:]) < 0 {
		first, second = second, first
	}
	for _, artifact := range []*wire.Artifact{first, second} {
		_, err := l.old.Client.Deploy(t.Context(), execution.CompressArtifact(artifact))
		require.NoError(t, err)
	}
	listCodeHashes := func(target *client.Client) (codeHashes []client.Hash) {
		l.registerAndArchive(target, 0)
		modules, err := target.ListModules(t.Context())
		require.NoError(t, err)
		for _, module := range modules {
			for _, version := range module.Versions {
				codeHashes = append(codeHashes, version.CodeHash)
			}
		}
		return codeHashes
	}
	expected := listCodeHashes(l.old.Client)
	l.old.Nodes[0].Kill()
	restored := l.restoreToNode()
	require.NoError(t, restored.Start())
	require.Equal(t, expected, listCodeHashes(restored.client))
}

func TestUndecryptableScopeRecordBlocksNeitherRestoreNorRekey(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	l.waitUntilArchived()
	l.createBackup(l.old.GetClusterFilePath())
	other := blobtest.Open(t, config.BlobStore{URL: l.location.URL, KeyFile: blobtest.NewDirectory(t).KeyFile})
	require.NoError(t, other.Write(t.Context(), fmt.Sprintf("ledger/scopes/%016x-%020x", time.Now().UnixNano(), 1), []byte("{}")))
	l.restoreToNode()
	runCommand(t, 0, "archive", "rekey", "--cluster", l.old.GetClusterFilePath(), "--backup-keys", l.location.KeyFile)
}

func TestRestartInAnArchiveOutageDoesNotRenewTheHoldOfAnEarlierColdStart(t *testing.T) {
	n := startNightlyTest(t, false)
	localcluster.KillNodes(n.old.Nodes...)
	require.NoError(t, errors.Join(localcluster.StartNodes(n.old.Nodes...), n.old.WaitUntilServing(t.Context())))
	n.supplyStatement()
	n.runTransfer("2027-01-01")
	n.requirePaid(8000)
	restoreArchive := hidePath(t, filepath.Join(n.directory, "archive"))
	n.run(0, "cluster", "restart")
	n.addClaim("C", 500)
	n.runTransfer("2027-01-02")
	restoreArchive()
	n.requirePaid(8500)
}

func TestNewArchiveRefusesAnotherClustersWithoutAnIdentity(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	l.waitUntilArchived()
	require.NoError(t, l.store.Write(t.Context(), "ledger/identity", nil))
	other := startLocalCluster(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	manifest, err := backup.ReadManifest(t.Context(), l.store, l.createBackup(other.GetClusterFilePath()))
	require.NoError(t, err)
	// The ID becomes that of a restored cluster.
	id := manifest.Cluster.ID
	manifest.ClusterConfig = bytes.Replace(manifest.ClusterConfig, []byte(id+`"`), []byte(id+`-1"`), 1)
	require.NoError(t, l.store.Write(t.Context(), "backups/manifests/"+manifest.Name, wire.Marshal(manifest.Manifest)))
	result := l.runRestore(1, filepath.Join(t.TempDir(), "restored"), "--no-roll-forward", "--new-archive",
		"--node-url", "http://127.0.0.1:1", "--audit-authority-key", provision.GetAuditAuthorityKeyPath(other.Directory))
	require.Contains(t, result.stderr, "archive of another cluster")
}

func TestRestoreUntilADistantTimeKeepsTheWholeArchive(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	l.createBackup(l.old.GetClusterFilePath())
	archived := l.registerAndArchive(l.old.Client, 0)
	l.requireKept(l.restoreToNode("--until", "9999-12-31T23:59:59Z").report, archived)
}

func TestReplayAndRekeyRefuseACopyFromBeforeARestore(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	l.waitUntilArchived()
	l.createBackup(l.old.GetClusterFilePath())
	for range 100 {
		l.registerProvider(l.old.Client, 0)
	}
	discarded := l.registerAndArchive(l.old.Client, 0)
	copyPath := l.copyArchive()
	l.old.Nodes[0].Kill()
	restored := l.restoreToNode("--no-roll-forward")
	require.NoError(t, restored.Start())
	waitUntil(t, func() error {
		if status, err := restored.client.GetStatus(t.Context()); err != nil || !status.Ready {
			return errors.Join(errors.New("the restored node is not ready"), err)
		}
		return nil
	})
	require.Less(t, l.registerAndArchive(restored.client, 0).LogIndex, discarded.LogIndex)
	for _, command := range [][]string{{"audit", "replay"}, {"archive", "rekey", "--backup-keys", l.location.KeyFile}} {
		command = append(command, "--cluster", restored.clusterFilePath, "--archive")
		runCommand(t, 0, append(command, l.location.URL)...)
		result := runCommand(t, 1, append(command, copyPath)...)
		require.Contains(t, result.stdout+result.stderr, "lacks epoch")
	}
}
