//go:build long

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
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

// The backups share the archive's location, under a key file of their own.
func TestRestoreAndRekeyTakeTheLocationsOfANodeConfig(t *testing.T) {
	backupKeyFile := blobtest.NewDirectory(t).KeyFile
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1, ConfigureNode: func(node *config.Node) {
		node.Archive.AccessKeyID, node.Archive.SecretAccessKey = "own", "secret"
		node.Backup = config.Backup{BlobStore: config.BlobStore{URL: node.Archive.URL, KeyFile: backupKeyFile}, Interval: config.Duration(2 * time.Hour)}
	}})
	backupFlags := []string{"--url", l.location.URL, "--key-file", backupKeyFile}
	runCommand(t, 0, "backup", "create", "--on-nodes", "--cluster", l.old.GetClusterFilePath())
	l.runBackupCommand(0, append([]string{"create", "--cluster", l.old.GetClusterFilePath()}, backupFlags...)...)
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

	directory := filepath.Join(t.TempDir(), "restored")
	l.runBackupCommand(0, append([]string{
		"restore", directory, "--config", provision.GetConfigPath(l.old.Directory, 1), "--node-url", "http://" + reserveAddress(t), "--new-audit-authority",
	}, backupFlags...)...)
	node, err := config.LoadNode(provision.GetConfigPath(directory, 1))
	require.NoError(t, err)
	require.Equal(t, "own", node.Archive.AccessKeyID)
	require.Equal(t, 2*time.Hour, node.Backup.GetInterval(), "the newest backup has no schedule of its own")
}
