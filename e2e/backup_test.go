//go:build long

package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/process/successor"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// backupTest is a cluster whose archive and backups share one location.
type backupTest struct {
	*testing.T
	location blobstore.Config
	store    *blobstore.Store
	old      *localcluster.Cluster
}

type acknowledgedCommand struct {
	client.Command
	receipt client.Receipt
}

func (b *backupTest) submitClaim(claimID string) acknowledgedCommand {
	command := client.Command{ID: b.old.Client.NewCommandID(), Module: "claims", Name: "submit_claim", Request: fmt.Sprintf(
		`{"claim_id": %q, "member_id": "r00/M", "provider_id": "r01/P", "service_date": "2027-01-01", "lines": [{"procedure_code": "TEST", "billed_cents": 100}]}`, claimID)}
	result := submitCommand(b.T, b.old, command)
	require.Nil(b, result.Rejection)
	return acknowledgedCommand{command, result.Receipt}
}

func (b *backupTest) runBackupCommand(expectedExitCode int, arguments ...string) commandResult {
	b.Helper()
	arguments = addDefaultFlags(arguments, "--url", b.location.URL, "--key-file", b.location.KeyFile)
	if slices.Contains([]string{"prune", "list", "verify"}, arguments[0]) && !slices.Contains(arguments, "--no-archive") {
		arguments = addDefaultFlags(arguments, "--archive", b.location.URL, "--archive-keys", b.location.KeyFile)
	}
	return runCommand(b.T, expectedExitCode, append([]string{"backup"}, arguments...)...)
}

// addDefaultFlags appends each pair of flag and value whose flag arguments lacks, since a repeated flag is refused.
func addDefaultFlags(arguments []string, defaults ...string) []string {
	for pair := range slices.Chunk(defaults, 2) {
		if !slices.Contains(arguments, pair[0]) {
			arguments = slices.Concat(arguments, pair)
		}
	}
	return arguments
}

func (b *backupTest) runRestore(expectedExitCode int, directory string, flags ...string) commandResult {
	b.Helper()
	flags = addDefaultFlags(flags, "--archive", b.location.URL, "--archive-keys", b.location.KeyFile,
		"--audit-authority-key", provision.GetAuditAuthorityKeyPath(b.old.Directory))
	return b.runBackupCommand(expectedExitCode, append([]string{"restore", directory}, flags...)...)
}

// waitUntilArchived returns once the archive has everything that the partitions have applied.
func (b *backupTest) waitUntilArchived() {
	var status *client.Status
	waitUntil(b.T, func() (err error) {
		status, err = b.old.Client.GetStatus(b.Context())
		if err == nil && slices.ContainsFunc(status.Partitions, func(partition client.PartitionStatus) bool { return partition.Error != "" }) {
			return errors.New("a partition has not answered, so its indexes are zero")
		}
		return err
	})
	for _, partition := range status.Partitions {
		waitUntil(b.T, func() error {
			for entry, err := range ledger.NewArchiveAt(b.store).ReadEntries(b.Context(), group.ID(partition.ID), 0, ledger.Position{}) {
				// The tree size would not do: the home of a transaction appends no leaf.
				if err != nil || entry.Index >= partition.LastArchivableIndex && entry.TreeSize >= partition.TreeSize {
					return err
				}
			}
			return errors.New("the archive is behind")
		})
	}
}

// waitUntilIdle also waits for the entries that follow a command by seconds: its payout's result, and the signed checkpoints.
func (b *backupTest) waitUntilIdle() {
	waitUntil(b.T, func() error {
		status, err := b.old.Client.GetStatus(b.Context())
		if err != nil {
			return err
		}
		output, err := newCommand(b.T, "audit", "replay", "--cluster", b.old.GetClusterFilePath(), "--trust-root", b.old.GetClusterFile().TrustRoot).Output()
		for _, partition := range status.Partitions {
			isPending := func(outbox client.Outbox) bool { return outbox.PendingCount+outbox.CallbackPendingCount > 0 }
			if partition.Error != "" || slices.ContainsFunc(partition.Outboxes, isPending) {
				return fmt.Errorf("the status is %+v", partition)
			}
			err = errors.Join(err, checkContains(string(output), fmt.Sprintf("Partition %d: a majority has signed the first %d leaves", partition.ID, partition.TreeSize)))
		}
		return err
	})
	b.waitUntilArchived()
}

func TestBackupAndRestore(t *testing.T) {
	blobtest.ForEachBackend(t, func(t *testing.T, location blobstore.Config) {
		// The commands use the default credential chain, which must end at these variables.
		exportCredentials(t, location)
		b := &backupTest{T: t, location: location, store: blobtest.Open(t, location)}
		b.old = startLocalCluster(t, localcluster.Options{NodeCount: 3, PartitionCount: 2, ConfigureNode: func(node *config.Node) {
			node.Archive.BlobStore, node.Archive.LocalLeafCount = location, 1
		}})
		b.testBackupAndRestore()
	})
}

func (b *backupTest) testBackupAndRestore() {
	clusterFlag := "--cluster=" + b.old.GetClusterFilePath()
	runCommand(b.T, 0, "submit", clusterFlag, "claims", "register_provider", `{"provider_id": "r01/P", "bank_account": "secret-account"}`)
	runCommand(b.T, 0, "submit", clusterFlag, "claims", "enroll_member", `{"member_id": "r00/M", "deductible_cents": 0, "coinsurance_percent": 0,
		"out_of_pocket_max_cents": 0, "coverage_start": "2027-01-01", "coverage_end": "2027-12-31"}`)
	oldToken := strings.TrimSpace(runCommand(b.T, 0, "token", "create", "reader", "--role", "read", clusterFlag).stdout)
	backedUp := b.submitClaim("in-the-backup")
	b.old.Nodes[0].Kill()
	name := strings.TrimSpace(b.runBackupCommand(0, "create", clusterFlag, "--new-key").stdout)
	require.NoError(b, errors.Join(b.old.Nodes[0].Start(), b.old.WaitUntilServing(b.Context())))
	require.Regexp(b, name+` .* complete`, b.runBackupCommand(0, "list").stdout)
	b.waitUntilArchived()
	archived := b.submitClaim("in-the-archive")
	b.waitUntilArchived()
	untilTime := time.Now()
	runCommand(b.T, 0, "module", "deploy", clusterFlag, "../internal/testmodules/family")
	runCommand(b.T, 0, "submit", clusterFlag, "family", "create_family", `{"family_id": "r01/F", "deductible_cents": 7}`)
	last := b.submitClaim("last")
	b.waitUntilArchived()

	b.verifyDamageIsRefused(name)
	b.verifyRestoreUntil(untilTime, archived, last)
	require.NoError(b, b.old.CheckProcesses(), "a restore that is not started must not affect the cluster")

	// Two nodes and the stub are lost, and one node goes on running. Another segment from it would make the restore stale.
	b.waitUntilIdle()
	survivor := b.old.Nodes[0]
	localcluster.KillNodes(b.old.Nodes[1:]...)
	b.old.Gateway.Kill()
	directory := filepath.Join(b.TempDir(), "restored")
	b.runRestore(0, directory, "--dev-gateway-dir", filepath.Join(b.old.Directory, "gateway"), "--nodes", "4", "--replicas", "3",
		"--base-port", strconv.Itoa(reserveBasePort(b.T)))
	restored := startDevCluster(b.T, directory)
	waitUntil(b.T, func() error {
		if survivor.IsRunning() {
			return errors.New("the old node still runs")
		}
		return nil
	})
	require.Contains(b, survivor.ReadLogTail(), successor.ErrSuperseded.Error())
	survivor.Kill()

	b.verifyRestoredCluster(restored, oldToken, backedUp, archived, last)
	require.Zero(b, restored.stopWithSignal(syscall.SIGTERM))
	require.NoError(b, errors.Join(os.RemoveAll(restored.Nodes[0].DataDirectory), survivor.CopyData(restored.Nodes[0].DataDirectory)))
	require.Contains(b, runCommand(b.T, 1, restored.Nodes[0].Command[1:]...).stderr, "belongs to node n1 of cluster")

	require.Contains(b, b.runBackupCommand(2, "delete", name).stderr, "--cluster-is-gone")
	b.runBackupCommand(0, "delete", name, "--cluster-is-gone")
	require.NotContains(b, b.runBackupCommand(0, "list").stdout, name)
}

func (b *backupTest) verifyDamageIsRefused(name string) {
	listObjects := func(prefix string) []string {
		names, err := b.store.List(b.Context(), prefix)
		require.NoError(b, err)
		require.NotEmpty(b, names)
		return names
	}
	requireRefusal := func(expectedError string, flags ...string) {
		b.Helper()
		parent := b.TempDir()
		result := b.runRestore(1, filepath.Join(parent, "restored"), append(flags, "--name", name, "--node-url", "http://127.0.0.1:1")...)
		require.Contains(b, result.stderr, expectedError)
		entries, err := os.ReadDir(parent)
		require.NoError(b, err)
		require.Empty(b, entries)
	}
	parts := listObjects("backups/parts/")
	for _, test := range []struct{ object, replacement, expectedError string }{
		{parts[0], "", "does not exist"},
		{parts[len(parts)-1], "", "does not exist"},
		{parts[1], "another part", "has SHA-256"},
		{listObjects("backups/manifests/")[0], "", "is incomplete"},
	} {
		content, err := b.store.Read(b.Context(), test.object)
		require.NoError(b, errors.Join(err, b.store.Delete(b.Context(), test.object)))
		if test.replacement != "" {
			require.NoError(b, b.store.Write(b.Context(), test.object, []byte(test.replacement)))
		}
		requireRefusal(test.expectedError)
		require.NoError(b, b.store.Write(b.Context(), test.object, content))
	}
	otherLocation := blobtest.NewDirectory(b)
	requireRefusal("key", "--key-file", otherLocation.KeyFile)
	otherKeyPath := filepath.Join(b.TempDir(), "key")
	require.NoError(b, os.WriteFile(otherKeyPath, []byte(audit.GenerateAuthorityKey("other")), 0o600))
	requireRefusal("is not that of cluster", "--audit-authority-key", otherKeyPath)
	requireRefusal("cannot roll forward", "--archive", otherLocation.URL)
	if b.location.IsS3() {
		return
	}
	segments := slices.DeleteFunc(listObjects("ledger/00000/"), func(name string) bool { return !strings.Contains(name, "-") })
	for _, object := range []string{parts[0], segments[len(segments)-1]} {
		path := filepath.Join(b.location.URL, object)
		content, err := os.ReadFile(path)
		require.NoError(b, err)
		require.NotContains(b, string(content), "secret-account")
		flipped := slices.Clone(content)
		flipped[len(flipped)-1] ^= 1
		for _, damaged := range [][]byte{flipped, content[:len(content)/2]} {
			require.NoError(b, os.WriteFile(path, damaged, 0o600))
			requireRefusal("damaged")
		}
		require.NoError(b, os.WriteFile(path, content, 0o600))
	}
}

func (b *backupTest) verifyRestoreUntil(until time.Time, kept, discarded acknowledgedCommand) {
	directory := filepath.Join(b.TempDir(), "restored")
	b.runRestore(0, directory, "--dry-run")
	require.NoDirExists(b, directory)
	b.runRestore(0, directory, "--until", until.Format(time.RFC3339Nano), "--node-url", "http://127.0.0.1:1")
	report, err := backup.ReadReport(directory)
	require.NoError(b, err)
	home, decider := report.Partitions[0], report.Partitions[kept.receipt.Partition]
	require.LessOrEqual(b, kept.receipt.LogIndex, decider.LogIndex)
	require.Less(b, decider.LogIndex, discarded.receipt.LogIndex)
	require.Contains(b, fmt.Sprint(home.DiscardedCommandIDs), discarded.ID.String())
	require.Contains(b, b.runRestore(1, directory, "--node-url", "http://127.0.0.1:1").stderr, "expected a new directory")
}

func (b *backupTest) verifyRestoredCluster(restored *devCluster, oldToken string, kept ...acknowledgedCommand) {
	connect := func(token string) *client.Client {
		clientConfig := restored.GetConfig()
		clientConfig.Token = token
		connected, err := client.New(clientConfig)
		require.NoError(b, err)
		b.Cleanup(connected.Close)
		return connected
	}
	for _, token := range []string{oldToken, b.old.GetClusterFile().Token} {
		_, err := connect(token).GetStatus(b.Context())
		require.Equal(b, client.CodeUnauthenticated, client.GetCode(err))
	}
	restoredClient := connect(restored.Token)
	var receipts []client.Receipt
	for _, command := range kept {
		result, err := restoredClient.Submit(b.Context(), command.Command)
		require.NoError(b, err)
		require.Equal(b, command.receipt, result.Receipt)
		receipts = append(receipts, result.Receipt)
	}
	// The module was deployed after the backup.
	result, err := restoredClient.Submit(b.Context(), client.Command{Module: "family", Name: "enroll_member", Request: `{"family_id": "r01/F", "member_id": "r00/N"}`})
	require.NoError(b, err)
	require.Nil(b, result.Rejection)
	require.Greater(b, result.Receipt.Epoch, receipts[0].Epoch)
	for _, receipt := range append(receipts, result.Receipt) {
		proof, err := restoredClient.GetProof(b.Context(), receipt)
		require.NoError(b, err)
		path := filepath.Join(b.TempDir(), "proof.json")
		require.NoError(b, config.WriteJSONFile(path, proof))
		runCommand(b.T, 0, "audit", "verify", "--trust-root", b.old.GetClusterFile().TrustRoot, path)
	}
}

// exportCredentials gives the processes that the test starts access to location.
func exportCredentials(t *testing.T, location config.BlobStore) {
	t.Setenv("AWS_ACCESS_KEY_ID", location.AccessKeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", location.SecretAccessKey)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
}
