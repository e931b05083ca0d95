//go:build long

package e2e

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// archiveFaultTest has a cluster, its archive in a directory, and a backup from before its claims.
type archiveFaultTest struct {
	*archiveFixture
	backups blobstore.Config
}

func newArchiveFaultTest(t *testing.T) *archiveFaultTest {
	location := blobtest.NewDirectory(t)
	f := &archiveFaultTest{backups: blobtest.NewDirectory(t), archiveFixture: &archiveFixture{t: t, location: location}}
	f.cluster = startLocalCluster(t, localcluster.Options{
		NodeCount: 3, PartitionCount: 2,
		ConfigureNode: func(node *config.Node) { node.Archive = config.Archive{BlobStore: location, LocalLeafCount: 8} },
	})
	submitAccepted(t, f.cluster.Client, "claims", "enroll_member", formatEnrollment("r00/M1"))
	submitAccepted(t, f.cluster.Client, "claims", "register_provider", `{"provider_id": "r01/P1", "bank_account": "A1"}`)
	f.submitDuring(f.waitForSegments)
	f.createBackup(0)
	return f
}

func (f *archiveFaultTest) runBackup(expectedExitCode int, arguments ...string) {
	flags := []string{"--url", f.backups.URL, "--key-file", f.backups.KeyFile}
	runCommand(f.t, expectedExitCode, slices.Concat([]string{"backup"}, arguments, flags)...)
}

func (f *archiveFaultTest) createBackup(expectedExitCode int, flags ...string) {
	f.runBackup(expectedExitCode, append([]string{"create", "--cluster", f.cluster.GetClusterFilePath()}, flags...)...)
}

func (f *archiveFaultTest) restoreBackup(expectedExitCode int, flags ...string) {
	f.runBackup(expectedExitCode, append([]string{
		"restore", filepath.Join(f.t.TempDir(), "restored"), "--node-url", "http://127.0.0.1:1", "--new-audit-authority",
		"--archive", f.location.URL, "--archive-keys", f.location.KeyFile,
	}, flags...)...)
}

func (f *archiveFaultTest) requireReadersExitWith(expectedExitCode int) {
	f.t.Helper()
	f.replayArchive(expectedExitCode)
	runCommand(f.t, expectedExitCode, "archive", "rekey", "--cluster", f.cluster.GetClusterFilePath())
	f.restoreBackup(expectedExitCode)
}

// submitDuring submits claims until action returns, and requires that each is accepted.
func (f *archiveFaultTest) submitDuring(action func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	var load errgroup.Group
	load.Go(func() error {
		for ctx.Err() == nil {
			request := formatClaim(fmt.Sprintf("C%d", len(f.receipts)), "r00/M1", "r01/P1", 100)
			result, err := f.cluster.Client.Submit(f.t.Context(),
				client.Command{Module: "claims", Name: "submit_claim", Request: request})
			if err != nil || result.Rejection != nil {
				return errors.Join(err, errors.New("a claim was not accepted"))
			}
			f.receipts = append(f.receipts, result.Receipt)
			time.Sleep(20 * time.Millisecond)
		}
		return nil
	})
	action()
	cancel()
	require.NoError(f.t, load.Wait())
}

func (f *archiveFaultTest) listSegmentPaths(partition int) []string {
	paths, err := filepath.Glob(fmt.Sprintf("%s/ledger/%05d/*/*/*-*[0-9a-f]", f.location.URL, partition))
	require.NoError(f.t, err)
	return paths
}

// waitForSegments returns once each partition has written two more segments, and so has marked one.
func (f *archiveFaultTest) waitForSegments() {
	counts := []int{len(f.listSegmentPaths(0)), len(f.listSegmentPaths(1))}
	waitUntil(f.t, func() error {
		for partition, count := range counts {
			if len(f.listSegmentPaths(partition)) < count+2 {
				return fmt.Errorf("partition %d has not written two segments", partition)
			}
		}
		return nil
	})
}

// hidePath moves path away, and returns the function that discards its replacement and moves it back.
func hidePath(t *testing.T, path string) (restorePath func()) {
	hiddenPath := filepath.Join(t.TempDir(), "hidden")
	require.NoError(t, os.Rename(path, hiddenPath))
	return func() { require.NoError(t, errors.Join(os.RemoveAll(path), os.Rename(hiddenPath, path))) }
}

func TestDroppedArchiveMountLeavesNoGap(t *testing.T) {
	t.Parallel()
	f := newArchiveFaultTest(t)
	f.submitDuring(func() {
		restoreMount := hidePath(t, f.location.URL)
		require.NoError(t, os.MkdirAll(f.location.URL, 0o700))
		time.Sleep(3 * time.Second)
		// A node that starts meanwhile must not take the mount point for a new archive.
		f.cluster.Nodes[0].Kill()
		require.NoError(t, f.cluster.Nodes[0].Start())
		time.Sleep(3 * time.Second)
		entries, err := os.ReadDir(f.location.URL)
		require.NoError(t, err)
		require.Empty(t, entries)
		f.requireReadersExitWith(1)
		f.restoreBackup(1, "--no-roll-forward")
		restoreMount()
		f.waitForSegments()
	})
	f.waitUntilReplayCovers(f.receipts[len(f.receipts)-1])
	f.requireReadersExitWith(0)
	for _, receipt := range f.receipts {
		require.NoError(t, f.cluster.Client.VerifyReceipt(t.Context(), receipt))
	}
}

func (f *archiveFaultTest) waitUntilReplayCovers(receipt client.Receipt) {
	waitUntil(f.t, func() error {
		var logIndex, treeSize uint64
		output := f.replayArchive(0, "--partition", fmt.Sprint(receipt.Partition)).stdout
		_, err := fmt.Sscanf(output, "Partition %d: matches the archive up to log index %d, tree size %d",
			new(int), &logIndex, &treeSize)
		if err != nil || treeSize < receipt.TreeSize {
			return errors.Join(err, fmt.Errorf("the replay ends before tree size %d: %s", receipt.TreeSize, output))
		}
		return nil
	})
}

func TestNoCommandSucceedsOnAnIncompleteArchive(t *testing.T) {
	t.Parallel()
	f := newArchiveFaultTest(t)
	oldCopy := filepath.Join(t.TempDir(), "copy")
	waitUntil(t, func() error {
		return errors.Join(os.RemoveAll(oldCopy), os.CopyFS(oldCopy, os.DirFS(f.location.URL)))
	})
	f.submitDuring(func() {
		f.waitForSegments()
		f.waitForSegments()
	})
	restoreArchive := hidePath(t, f.location.URL)
	require.NoError(t, os.Rename(oldCopy, f.location.URL))
	f.replayArchive(1)
	runCommand(t, 1, "archive", "rekey", "--cluster", f.cluster.GetClusterFilePath())
	restoreArchive()

	restoreBackups := hidePath(t, f.backups.URL)
	require.NoError(t, os.Mkdir(f.backups.URL, 0o700))
	f.runBackup(1, "list")
	f.createBackup(1)
	f.createBackup(0, "--new-location")
	restoreBackups()
	f.cluster.KillAll()

	segmentPaths := f.listSegmentPaths(1)
	lastPath, directory := segmentPaths[len(segmentPaths)-1], filepath.Dir(segmentPaths[0])
	foreignPaths := []string{lastPath + "~", lastPath + ".bak", directory + "/.DS_Store", f.location.URL + "/notes.txt"}
	for _, path := range foreignPaths {
		require.NoError(t, os.WriteFile(path, []byte("foreign"), 0o600))
	}
	require.NoError(t, os.Mkdir(filepath.Join(f.location.URL, "lost+found"), 0))
	runCommand(t, 0, "archive", "add-key", f.location.KeyFile)
	f.requireReadersExitWith(0)
	require.Regexp(t, `Partition 1: checked up to the signed checkpoint of [1-9]\d* leaves`, f.replayArchive(0).stdout)

	// The kill may have preceded the record of the last segment, so the last two are removed.
	restoreLast, restorePrevious := hidePath(t, lastPath), hidePath(t, segmentPaths[len(segmentPaths)-2])
	f.requireReadersExitWith(1)
	restoreLast()
	restorePrevious()

	// A link to itself is unreadable even for the superuser.
	restoreDirectory := hidePath(t, directory)
	f.requireReadersExitWith(1)
	require.NoError(t, os.Symlink(filepath.Base(directory), directory))
	f.requireReadersExitWith(1)
	restoreDirectory()

	parts, err := filepath.Glob(f.backups.URL + "/backups/parts/*/00001")
	require.NoError(t, err)
	restoreParts := hidePath(t, parts[0])
	f.runBackup(1, "list")
	restoreParts()

	f.location.URL = filepath.Join(t.TempDir(), "new")
	f.restoreBackup(1, "--no-roll-forward")
	f.restoreBackup(0, "--no-roll-forward", "--new-archive")
	f.restoreBackup(0, "--no-roll-forward")
}

func TestReplayNeedsNoConfigOfARemovedNode(t *testing.T) {
	t.Parallel()
	f := newArchiveFaultTest(t)
	// This is what 'cluster remove n1' does to the directory.
	path := filepath.Join(f.cluster.Directory, "n1.json")
	require.NoError(t, os.Rename(path, path+".removed"))
	f.replayArchive(0)
}

func TestCommandsFailOnASilentEndpoint(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "key")
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	t.Cleanup(server.Close)
	url, keyFile := "s3://bucket?endpoint="+server.URL, blobtest.NewDirectory(t).KeyFile
	for _, arguments := range [][]string{
		{"backup", "list", "--url", url, "--key-file", keyFile},
		{"audit", "replay", "--archive", url, "--archive-keys", keyFile},
		{"archive", "rekey", "--archive", url, "--archive-keys", keyFile},
	} {
		t.Run(arguments[1], func(t *testing.T) {
			t.Parallel()
			require.Contains(t, runCommand(t, 1, arguments...).stderr, "did not answer")
		})
	}
}

func TestRekeyRecoversASegmentThatArrivesAfterItsKeyIsDeleted(t *testing.T) {
	t.Parallel()
	f := newArchiveFaultTest(t)
	f.cluster.KillAll()
	path := f.listSegmentPaths(0)[0]
	lateContent, err := os.ReadFile(path)
	require.NoError(t, err)
	rekeyArguments := []string{"archive", "rekey", "--archive", f.location.URL, "--archive-keys", f.location.KeyFile}
	runCommand(t, 0, "archive", "add-key", f.location.KeyFile)
	runCommand(t, 0, rekeyArguments...)
	f.deleteOlderKeys()
	require.NoError(t, os.WriteFile(path, lateContent, 0o600))

	require.Contains(t, f.replayArchive(1).stderr, "--use-retired-keys")
	runCommand(t, 1, rekeyArguments...)
	runCommand(t, 0, append(rekeyArguments, "--use-retired-keys")...)
	f.replayArchive(0)
}
