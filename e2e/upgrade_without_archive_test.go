//go:build long

package e2e

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

// startFirstRelease returns a cluster of the first release, and a function that upgrades it.
func startFirstRelease(t *testing.T, directory string) (connection *client.Client, upgradeCluster func()) {
	installedPath := filepath.Join(t.TempDir(), "quorate")
	installBinary(t, buildReleasedCommit(t), installedPath)
	cluster, connection := startDevBinary(t, installedPath, directory,
		"--nodes", "3", "--replicas", "3", "--partitions", "1", "--base-port", strconv.Itoa(reserveBasePort(t)))
	return connection, func() {
		upgradeToThirdRelease(t, cluster, installedPath)
		installBinary(t, executable, installedPath)
		cluster.runClientCommand(t, 0, "cluster", "restart")
	}
}

func countSegments(directory string) int {
	paths, _ := filepath.Glob(filepath.Join(directory, "archive", "ledger", "00000", "*", "*", "*-*[0-9a-f]")) // The pattern is valid.
	return len(paths)
}

func TestUpgradeBeforeTheFirstSegmentCreatesTheArchive(t *testing.T) {
	directory := t.TempDir()
	// A file in the directory's place keeps the released binary from archiving.
	ledgerPath := filepath.Join(directory, "archive", "ledger")
	require.NoError(t, os.Mkdir(filepath.Dir(ledgerPath), 0o700))
	require.NoError(t, os.WriteFile(ledgerPath, nil, 0o600))
	connection, upgradeCluster := startFirstRelease(t, directory)
	upgradeCluster()
	require.NoError(t, os.Remove(ledgerPath))
	submitAccepted(t, connection, "claims", "enroll_member", formatEnrollment("r00/M"))

	require.Eventually(t, func() bool { return countSegments(directory) > 0 }, time.Minute, 100*time.Millisecond)
	require.FileExists(t, filepath.Join(ledgerPath, "identity"))
}

func TestUpgradeWithoutTheMountCreatesNoSecondArchive(t *testing.T) {
	directory := t.TempDir()
	connection, upgradeCluster := startFirstRelease(t, directory)
	// A second segment shows that the log has recorded the first.
	for memberCount := 0; countSegments(directory) < 2; memberCount++ {
		require.Less(t, memberCount, 600)
		submitAccepted(t, connection, "claims", "enroll_member", formatEnrollment("r00/M"+strconv.Itoa(memberCount)))
		time.Sleep(100 * time.Millisecond)
	}
	// The released binary would write to an empty mount point, but not to a file.
	archivePath := filepath.Join(directory, "archive")
	require.NoError(t, replaceWithFile(archivePath))
	upgradeCluster()
	require.NoError(t, os.Remove(archivePath))
	require.NoError(t, os.Mkdir(archivePath, 0o700))
	submitAccepted(t, connection, "claims", "enroll_member", formatEnrollment("r00/M"))

	require.Never(t, func() bool {
		entries, _ := os.ReadDir(archivePath)
		return len(entries) > 0
	}, 4*time.Second, 100*time.Millisecond)
}

// replaceWithFile moves the directory at path away. It repeats that if a writer has created it again.
func replaceWithFile(path string) error {
	for attempt := 0; ; attempt++ {
		if err := os.Rename(path, path+"."+strconv.Itoa(attempt)); err != nil {
			return err
		}
		if os.WriteFile(path, nil, 0o600) == nil {
			return nil
		}
	}
}
