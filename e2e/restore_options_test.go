//go:build long

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup/export"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/provision"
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

func TestSecondRestoreRevivesNoTokenThatTheFirstHasOmitted(t *testing.T) {
	t.Parallel()
	for name, keepsEarlierTokens := range map[string]bool{"without the flag": false, "from an earlier backup": true} {
		t.Run(name, func(t *testing.T) {
			l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
			earlierName := l.createBackup(l.old.GetClusterFilePath())
			_, _, err := l.old.Client.CreateToken(t.Context(), client.TokenRequest{Name: "omitted", Roles: []string{"read"}})
			require.NoError(t, err)
			l.createBackup(l.old.GetClusterFilePath())
			l.waitUntilArchived()
			l.old.Nodes[0].Kill()

			var flags []string
			if keepsEarlierTokens {
				flags = []string{"--name", earlierName, "--keep-tokens"}
			}
			restored := l.restoreToNode(flags...)
			require.NoError(t, restored.Start())
			l.registerAndArchive(restored.client, 0)
			refusal := l.runRestore(1, filepath.Join(t.TempDir(), "second"), "--node-url", "http://"+reserveAddress(t), "--keep-tokens")
			require.Contains(t, refusal.stderr, "omit --keep-tokens")
			l.restoreToNode(flags...)
			l.createBackup(restored.clusterFilePath)
			l.restoreToNode("--keep-tokens")
		})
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

func TestRestoreThatDiscardsABackupRefusesOneWhoseDeletionHasBegun(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	firstName := l.createBackup(l.old.GetClusterFilePath())
	l.registerProvider(l.old.Client, 0)
	l.createBackup(l.old.GetClusterFilePath())
	l.waitUntilArchived()
	l.old.Nodes[0].Kill()
	marker := export.DeletionPrefix + firstName + "-KILLED"
	store := blobtest.Open(t, l.location)
	require.NoError(t, store.Write(t.Context(), marker, nil))

	result := l.runRestore(1, filepath.Join(t.TempDir(), "restored"), "--name", firstName, "--no-roll-forward", "--node-url", "http://"+reserveAddress(t))
	require.Contains(t, result.stderr, "another command has begun to delete it")
	l.restoreToNode("--name", firstName)
	require.NoError(t, store.Delete(t.Context(), marker))
	l.restoreToNode("--name", firstName, "--no-roll-forward")
}

func TestRestoreFromAnotherLocationOrOntoANewArchiveContinuesTheSchedule(t *testing.T) {
	location, newArchivePath := blobtest.NewDirectory(t), t.TempDir()
	require.NoError(t, os.MkdirAll(location.URL, 0o700))
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1, ConfigureNode: func(node *config.Node) {
		node.Backup = config.Backup{BlobStore: location}
	}})
	l.createBackup(l.old.GetClusterFilePath())
	l.waitUntilArchived()
	l.old.Nodes[0].Kill()
	for _, flags := range [][]string{nil, {"--no-roll-forward", "--new-archive", "--archive", newArchivePath}} {
		restored := l.restoreToNode(flags...)
		node, err := config.LoadNode(provision.GetConfigPath(filepath.Dir(restored.clusterFilePath), 1))
		require.NoError(t, err)
		require.True(t, node.Backup.IsEnabled())
		require.Equal(t, flags != nil, node.Backup.URL == newArchivePath)
		require.NoError(t, restored.Start())
		if flags != nil {
			acknowledgeLostArchive(t, restored.clusterFilePath)
		}
		l.registerAndArchive(restored.client, 0)
		name := strings.TrimSpace(runCommand(t, 0, "backup", "create", "--on-nodes", "--cluster", restored.clusterFilePath).stdout)
		runCommand(t, 0, "backup", "verify", name, "--no-archive", "--url", node.Backup.URL, "--key-file", node.Backup.KeyFile)
		restored.Kill()
	}
}

func TestWithdrawalOfATokenSucceedsOnlyOnceARestoreWouldKeepIt(t *testing.T) {
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1})
	_, revoked, err := l.old.Client.CreateToken(t.Context(), client.TokenRequest{Name: "revoked", Roles: []string{"read"}})
	require.NoError(t, err)
	_, rotated, err := l.old.Client.CreateToken(t.Context(), client.TokenRequest{Name: "rotated", Roles: []string{"read"}})
	require.NoError(t, err)
	l.createBackup(l.old.GetClusterFilePath())
	l.waitUntilArchived()
	requireRevoked := func(connection *client.Client) {
		var tokens []client.Token
		waitUntil(t, func() (err error) {
			tokens, err = connection.ListTokens(t.Context())
			return err
		})
		require.True(t, slices.ContainsFunc(tokens, func(token client.Token) bool { return token.ID == revoked.ID && token.Revoked }))
	}

	require.NoError(t, os.Remove(l.mountPath))
	revocation := []string{"token", "revoke", revoked.ID, "--cluster", l.old.GetClusterFilePath()}
	require.Contains(t, runCommand(t, 1, revocation...).stderr, "the archive has not recorded that")
	requireRevoked(l.old.Client)
	rotation := runCommand(t, 1, "token", "rotate", rotated.ID, "--grace", "1h", "--timeout", "5s", "--cluster", l.old.GetClusterFilePath())
	require.Contains(t, rotation.stderr, "the archive has not recorded it")
	require.NoError(t, os.Symlink(l.location.URL, l.mountPath))
	runCommand(t, 0, revocation...)
	l.waitUntilArchived()
	l.old.Nodes[0].Kill()

	refusal := l.runRestore(1, filepath.Join(t.TempDir(), "restored"), "--node-url", "http://"+reserveAddress(t),
		"--keep-tokens", "--no-roll-forward", "--new-archive", "--archive", t.TempDir())
	require.Contains(t, refusal.stderr, "omit --keep-tokens")
	restored := l.restoreToNode("--keep-tokens")
	require.NoError(t, restored.Start())
	requireRevoked(restored.client)
}

func TestRestoreKeepsOnlyAnIssuerThatItsOperatorNames(t *testing.T) {
	issuer := "https://" + reserveAddress(t)
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1, ConfigureNode: func(node *config.Node) {
		node.Cluster.OIDC = config.OIDC{Issuer: issuer, Audience: "quorate"}
	}})
	l.createBackup(l.old.GetClusterFilePath())
	l.waitUntilArchived()
	l.old.Nodes[0].Kill()
	for expected, flags := range map[string][]string{"": {"--keep-tokens"}, issuer: {"--keep-tokens", "--keep-issuer", issuer}} {
		restored := l.restoreToNode(flags...)
		node, err := config.LoadNode(provision.GetConfigPath(filepath.Dir(restored.clusterFilePath), 1))
		require.NoError(t, err)
		require.Equal(t, expected, node.Cluster.OIDC.Issuer)
	}
}
