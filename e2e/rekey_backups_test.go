//go:build long

package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func copyKeyFile(t *testing.T, sourcePath, targetPath string) {
	content, err := os.ReadFile(sourcePath)
	require.NoError(t, errors.Join(err, config.WriteFileAtomically(targetPath, content)))
}

func keepFirstKey(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, config.WriteFileAtomically(path, []byte(strings.Fields(string(content))[0])))
}

// A restore writes one key file under both names.
func TestRekeyMovesNoBackupToAKeyThatItsKeyFileLacks(t *testing.T) {
	backupKeyFile := filepath.Join(t.TempDir(), "backup-keys")
	l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1, ConfigureNode: func(node *config.Node) {
		copyKeyFile(t, node.Archive.KeyFile, backupKeyFile)
		node.Backup = config.Backup{BlobStore: config.BlobStore{URL: node.Archive.URL, KeyFile: backupKeyFile}, Interval: config.Duration(2 * time.Hour)}
	}})
	runCommand(t, 0, "backup", "create", "--on-nodes", "--cluster", l.old.GetClusterFilePath())
	l.waitUntilArchived()
	runCommand(t, 0, "archive", "add-key", l.location.KeyFile)
	rekey := []string{"archive", "rekey", "--cluster", l.old.GetClusterFilePath()}
	require.Contains(t, runCommand(t, 1, rekey...).stderr, backupKeyFile)
	require.Contains(t, runCommand(t, 2, "archive", "rekey", "--archive", l.location.URL, "--archive-keys", l.location.KeyFile).stderr, "--backup-keys")
	l.runBackupCommand(0, "verify", "--no-archive", "--key-file", backupKeyFile, "--work-dir", t.TempDir())

	copyKeyFile(t, l.location.KeyFile, backupKeyFile)
	runCommand(t, 0, rekey...)
	keepFirstKey(t, backupKeyFile)
	l.runBackupCommand(0, "verify", "--no-archive", "--key-file", backupKeyFile, "--work-dir", t.TempDir())
}

func TestNoBackupIsWrittenUnderARetiredKey(t *testing.T) {
	for name, isBesideArchive := range map[string]bool{"own location": false, "beside the archive": true} {
		t.Run(name, func(t *testing.T) {
			backups, staleKeyFile := blobtest.NewDirectory(t), filepath.Join(t.TempDir(), "stale-keys")
			require.NoError(t, os.MkdirAll(backups.URL, 0o700))
			copyKeyFile(t, backups.KeyFile, staleKeyFile)
			l := startLineageTest(t, localcluster.Options{NodeCount: 1, PartitionCount: 1, ConfigureNode: func(node *config.Node) {
				if isBesideArchive {
					backups.URL = node.Archive.URL
				}
				node.Backup = config.Backup{BlobStore: config.BlobStore{URL: backups.URL, KeyFile: staleKeyFile}, Interval: config.Duration(2 * time.Hour)}
			}})
			create := []string{"backup", "create", "--cluster", l.old.GetClusterFilePath()}
			runCommand(t, 0, append(create, "--on-nodes")...)
			l.waitUntilArchived()
			identityPath := filepath.Join(backups.URL, "backups", "identity")
			lateContent, err := os.ReadFile(identityPath)
			require.NoError(t, err)
			rekey := []string{"archive", "rekey", "--archive", backups.URL, "--archive-keys", backups.KeyFile}
			runCommand(t, 0, "archive", "add-key", backups.KeyFile)
			runCommand(t, 0, rekey...)
			keepFirstKey(t, backups.KeyFile)

			for _, flags := range [][]string{{"--on-nodes"}, {"--url", backups.URL, "--key-file", staleKeyFile}} {
				require.Contains(t, runCommand(t, 1, append(create, flags...)...).stderr, blobstore.ErrOutdatedKeyFile.Error())
			}
			// A node that may not list still writes under that key.
			require.NoError(t, os.WriteFile(identityPath, lateContent, 0o600))
			runCommand(t, 1, rekey...)
			runCommand(t, 0, append(rekey, "--use-retired-keys")...)

			copyKeyFile(t, backups.KeyFile, staleKeyFile)
			runCommand(t, 0, append(create, "--on-nodes")...)
			l.runBackupCommand(0, "verify", "--no-archive", "--url", backups.URL, "--key-file", backups.KeyFile, "--work-dir", t.TempDir())
		})
	}
}
