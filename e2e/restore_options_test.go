//go:build long

package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/provision"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func TestKeptTokensOmitThoseWithdrawnAfterTheBackup(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	idByName := map[string]string{}
	for _, name := range []string{"kept", "revoked", "rotated"} {
		_, created, err := l.old.Client.CreateToken(t.Context(), client.TokenRequest{Name: name, Roles: []string{"read"}})
		require.NoError(t, err)
		idByName[name] = created.ID
	}
	l.createBackup(l.old.GetClusterFilePath())
	_, _, err := l.old.Client.CreateToken(t.Context(), client.TokenRequest{Replaces: idByName["rotated"]})
	require.NoError(t, err)
	runCommand(t, 0, "token", "revoke", idByName["revoked"], "--cluster", l.old.GetClusterFilePath())
	l.waitUntilArchived()
	l.old.Nodes[0].Kill()

	restored := l.restoreToNode("--keep-tokens")
	require.NoError(t, restored.Start())
	var tokens []client.Token
	waitUntil(t, func() (err error) {
		tokens, err = restored.client.ListTokens(t.Context())
		return err
	})
	for name, id := range idByName {
		token := tokens[slices.IndexFunc(tokens, func(token client.Token) bool { return token.ID == id })]
		require.Equal(t, [2]bool{name == "revoked", name == "rotated"}, [2]bool{token.Revoked, !token.ExpiresAt.IsZero()}, name)
	}
}

// The backups share the archive's location, under a key file of their own.
func TestRestoreAndRekeyTakeTheLocationsOfANodeConfig(t *testing.T) {
	backupKeyFile := blobtest.NewDirectory(t).KeyFile
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1, ConfigureNode: func(node *config.Node) {
		node.Archive.AccessKeyID, node.Archive.SecretAccessKey = "own", "secret"
		node.Backup = config.Backup{BlobStore: config.BlobStore{URL: node.Archive.URL, KeyFile: backupKeyFile}, Interval: config.Duration(2 * time.Hour)}
		node.Backup.AccessKeyID, node.Backup.SecretAccessKey = "backups", "secret"
	}})
	runCommand(t, 0, "backup", "create", "--on-nodes", "--cluster", l.old.GetClusterFilePath())
	l.runBackupCommand(0, "create", "--cluster", l.old.GetClusterFilePath(), "--url", l.mountPath, "--key-file", backupKeyFile)
	l.waitUntilArchived()
	l.old.Nodes[0].Kill()
	for _, keyFile := range []string{l.location.KeyFile, backupKeyFile} {
		runCommand(t, 0, "archive", "add-key", keyFile)
		runCommand(t, 0, "archive", "rekey", "--archive", l.location.URL, "--archive-keys", keyFile)
		content, err := os.ReadFile(keyFile)
		require.NoError(t, err)
		var newestKey string
		_, err = fmt.Sscan(string(content), &newestKey)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(keyFile, []byte(newestKey), 0o600))
	}

	// Both URLs name the same backups, but the config has credentials only for one.
	for _, test := range []struct{ url, expectedKeyID string }{{l.mountPath, "backups"}, {l.location.URL, ""}} {
		directory := filepath.Join(t.TempDir(), "restored")
		l.runBackupCommand(0, "restore", directory, "--config", provision.GetConfigPath(l.old.Directory, 1),
			"--node-url", "http://"+reserveAddress(t), "--new-audit-authority", "--url", test.url, "--key-file", backupKeyFile)
		node, err := config.LoadNode(provision.GetConfigPath(directory, 1))
		require.NoError(t, err)
		require.Equal(t, "own", node.Archive.AccessKeyID)
		require.Equal(t, test.expectedKeyID, node.Backup.AccessKeyID, test.url)
		require.Equal(t, 2*time.Hour, node.Backup.GetInterval(), "the newest backup has no schedule of its own")
	}
}

func TestRestoreThatDiscardsABackupNeedsItsRecord(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	firstName := l.createBackup(l.old.GetClusterFilePath())
	l.registerProvider(l.old.Client, 0)
	secondName := l.createBackup(l.old.GetClusterFilePath())
	l.waitUntilArchived()
	l.old.Nodes[0].Kill()
	// A file with the name of the records' directory fails their writes, also for root.
	require.NoError(t, os.WriteFile(filepath.Join(l.location.URL, export.RestorePrefix), nil, 0o600))

	directory := filepath.Join(t.TempDir(), "restored")
	result := l.runRestore(1, directory, "--name", firstName, "--no-roll-forward", "--node-url", "http://"+reserveAddress(t))
	require.Contains(t, result.stderr, "discards the history of backup "+secondName)
	require.NoDirExists(t, directory)
	l.restoreToNode("--name", firstName)
	l.restoreToNode("--name", secondName, "--no-roll-forward")
}

func TestRestoreFromAnotherLocationContinuesTheSchedule(t *testing.T) {
	location := blobtest.NewDirectory(t)
	require.NoError(t, os.MkdirAll(location.URL, 0o700))
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1, ConfigureNode: func(node *config.Node) {
		node.Backup = config.Backup{BlobStore: location}
	}})
	l.createBackup(l.old.GetClusterFilePath())
	l.waitUntilArchived()
	l.old.Nodes[0].Kill()
	directory := filepath.Join(t.TempDir(), "restored")
	l.runRestore(0, directory, "--node-url", "http://"+reserveAddress(t))
	node, err := config.LoadNode(provision.GetConfigPath(directory, 1))
	require.NoError(t, err)
	knownbug.ExpectFailure(t, "restore_ends_backup_schedule", func() error {
		if !node.Backup.IsEnabled() {
			return errors.New("the restored config has no backup section")
		}
		return nil
	})
}

func TestKeptTokensOmitOneRevokedInAnArchiveOutage(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	_, created, err := l.old.Client.CreateToken(t.Context(), client.TokenRequest{Name: "revoked", Roles: []string{"read"}})
	require.NoError(t, err)
	l.createBackup(l.old.GetClusterFilePath())
	l.waitUntilArchived()
	require.NoError(t, os.Remove(l.mountPath))
	runCommand(t, 0, "token", "revoke", created.ID, "--cluster", l.old.GetClusterFilePath())
	l.old.Nodes[0].Kill()

	restored := l.restoreToNode("--keep-tokens")
	require.NoError(t, restored.Start())
	var tokens []client.Token
	waitUntil(t, func() (err error) {
		tokens, err = restored.client.ListTokens(t.Context())
		return err
	})
	knownbug.ExpectFailure(t, "unarchived_revocation_is_revived", func() error {
		if slices.ContainsFunc(tokens, func(token client.Token) bool { return token.ID == created.ID && !token.Revoked }) {
			return errors.New("the revoked token is valid")
		}
		return nil
	})
}
