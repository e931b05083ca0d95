//go:build long

package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

func startFirstRelease(t *testing.T, directory string) (*devCluster, *client.Client) {
	return startDevBinary(t, buildReleasedCommit(t), directory,
		"--nodes", "3", "--replicas", "3", "--partitions", "1", "--base-port", strconv.Itoa(reserveBasePort(t)))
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
	cluster, _ := startFirstRelease(t, directory)
	cluster.stopWithSignal(syscall.SIGTERM)
	require.NoError(t, os.Remove(ledgerPath))
	_, connection := startDevBinary(t, executable, directory)
	submitAccepted(t, connection, "claims", "enroll_member", formatEnrollment("r00/M"))

	require.Eventually(t, func() bool { return countSegments(directory) > 0 }, time.Minute, 100*time.Millisecond)
	require.FileExists(t, filepath.Join(ledgerPath, "identity"))
}

func TestUpgradeWithoutTheMountCreatesNoSecondArchive(t *testing.T) {
	directory := t.TempDir()
	cluster, connection := startFirstRelease(t, directory)
	// A second segment shows that the log has recorded the first.
	for memberCount := 0; countSegments(directory) < 2; memberCount++ {
		require.Less(t, memberCount, 600)
		submitAccepted(t, connection, "claims", "enroll_member", formatEnrollment("r00/M"+strconv.Itoa(memberCount)))
		time.Sleep(100 * time.Millisecond)
	}
	cluster.stopWithSignal(syscall.SIGTERM)
	archivePath := filepath.Join(directory, "archive")
	require.NoError(t, os.Rename(archivePath, archivePath+".unmounted"))
	require.NoError(t, os.Mkdir(archivePath, 0o700))
	startInBackground(t, newCommand(t, "dev", "--data-dir", directory))
	waitUntil(t, func() error {
		status, err := connection.GetStatus(t.Context())
		if err != nil || status.Partitions[0].Leader == "" {
			return errors.Join(err, errors.New("the partition has no leader"))
		}
		return nil
	})

	require.Never(t, func() bool {
		entries, _ := os.ReadDir(archivePath)
		return len(entries) > 0
	}, 4*time.Second, 100*time.Millisecond)
}
