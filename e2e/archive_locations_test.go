//go:build long

package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

// locationTest has three nodes that keep one leaf of each partition, so that proofs need the archive.
type locationTest struct {
	*outputCommitTest
	archive config.Archive
	claims  []acknowledgedCommand
}

// startLocationTest uses directories, unless otherLocations replace the second and the third.
func startLocationTest(t *testing.T, locationCount int, otherLocations ...config.ArchiveLocation) *locationTest {
	backups := blobtest.NewDirectory(t)
	b := &backupTest{T: t, location: backups, store: blobtest.Open(t, backups)}
	b.old = startLocalCluster(t, localcluster.Options{
		NodeCount: 3, PartitionCount: 2, ArchiveLocationCount: locationCount,
		ConfigureNode: func(node *config.Node) {
			if node.Archive.LocalLeafCount = 1; len(otherLocations) > 0 {
				node.Archive.OtherLocations = otherLocations
			}
		},
	})
	t.Cleanup(func() { localcluster.KillNodes(b.old.Nodes...) })
	archive, err := b.old.LoadArchive()
	require.NoError(t, err)
	l := &locationTest{outputCommitTest: &outputCommitTest{lineageTest: &lineageTest{backupTest: b}}, archive: archive}
	l.enrollEntities()
	l.payClaim()
	return l
}

func (l *locationTest) payClaim() {
	l.claims = append(l.claims, l.submitClaim(fmt.Sprint("claim", len(l.claims))))
	l.waitForPayouts(len(l.claims))
}

func (l *locationTest) requireProofs(target *client.Client) {
	for _, claim := range l.claims {
		waitUntil(l.T, func() error { return target.VerifyReceipt(l.Context(), claim.receipt) })
	}
}

func (l *locationTest) waitForState(target *client.Client, index int, expected string) {
	waitUntil(l.T, func() error {
		status, err := target.GetStatus(l.Context())
		if err == nil && (index >= len(status.ArchiveLocations) || status.ArchiveLocations[index].State != expected) {
			err = fmt.Errorf("the locations are %+v, expected %s at index %d", status.ArchiveLocations, expected, index)
		}
		return err
	})
}

func (l *locationTest) replaceAndWaitForRepair(directory, replacement string) {
	require.NoError(l, localcluster.ReplaceLocation(directory, replacement))
	start := time.Now()
	l.payClaim()
	l.requireProofs(l.old.Client)
	waitUntil(l.T, func() error { return localcluster.CheckRepairedSince(directory, start) })
	require.NoError(l, l.old.WaitUntilArchiveIsCurrent(l.Context()))
}

func TestPayoutsAndProofsContinueWithEachLocationLostInTurn(t *testing.T) {
	t.Parallel()
	l := startLocationTest(t, 3)
	directories, clusterFlags := l.archive.ListURLs(), []string{"--cluster", l.old.GetClusterFilePath()}
	oldCopy := filepath.Join(t.TempDir(), "copy")
	require.NoError(t, localcluster.CopyLocation(directories[2], oldCopy))

	detached := directories[0] + ".detached"
	require.NoError(t, os.Rename(directories[0], detached))
	l.payClaim()
	l.requireProofs(l.old.Client)
	require.Contains(t, runCommand(t, 0, append([]string{"audit", "replay"}, clusterFlags...)...).stderr, "was not used: "+directories[0])
	require.Contains(t, runCommand(t, 1, append([]string{"archive", "rekey"}, clusterFlags...)...).stderr, "expected every location")
	waitUntil(t, func() error {
		metrics := sendHTTP(t, http.MethodGet, l.old.Nodes[0].URL+"/metrics", "", "Authorization", "Bearer "+l.old.GetClusterFile().Token)
		return checkContains(string(metrics.body), `quorate_archive_location_up{location="1"} 0`)
	})
	require.Contains(t, runCommand(t, 0, append([]string{"status", "--node", "n1"}, clusterFlags...)...).stdout, directories[0]+", is unreachable")
	l.replaceAndWaitForRepair(directories[0], detached)
	l.replaceAndWaitForRepair(directories[1], t.TempDir())
	l.replaceAndWaitForRepair(directories[2], oldCopy)

	runCommand(t, 0, "archive", "add-key", l.archive.KeyFile)
	runCommand(t, 0, append([]string{"archive", "rekey"}, clusterFlags...)...)
	runCommand(t, 0, append([]string{"archive", "repair"}, clusterFlags...)...)
	// Without its records, each location is read as an archive of its own.
	localcluster.KillNodes(l.old.Nodes...)
	for _, directory := range directories {
		flags := []string{"audit", "replay", "--archive", directory, "--archive-keys", l.archive.KeyFile}
		require.Contains(t, runCommand(t, 1, flags...).stderr, "the archive has 3 locations, of which 1 are given")
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "locations")))
		runCommand(t, 0, flags...)
	}
}

// One bucket falls silent at the moment at which the other returns, before any node has probed that.
func TestPayoutsAndProofsContinueWhileABucketIsSilent(t *testing.T) {
	t.Parallel()
	bucket := blobtest.NewS3(t)
	bucketURL, serverAddress, _ := strings.Cut(bucket.URL, "?endpoint=http://")
	var proxies []localcluster.Proxy
	var locations []config.ArchiveLocation
	for index := range 2 {
		proxy, err := localcluster.StartProxy(serverAddress)
		require.NoError(t, err)
		t.Cleanup(proxy.Close)
		proxies, locations = append(proxies, proxy), append(locations, config.ArchiveLocation{
			URL: fmt.Sprintf("%s/%d?endpoint=http://%s", bucketURL, index, proxy.GetAddress()), AccessKeyID: bucket.AccessKeyID, SecretAccessKey: bucket.SecretAccessKey,
		})
	}
	l := startLocationTest(t, 3, locations...)
	for index, proxy := range proxies {
		proxy.SetState(localcluster.LinkStalled)
		for range 2 {
			start := time.Now()
			l.payClaim()
			payoutDelay := time.Since(start)
			l.requireProofs(l.old.Client)
			t.Logf("location %d is silent: the payout took %s, and the proofs %s more", index+2, payoutDelay, time.Since(start)-payoutDelay)
		}
		l.waitForState(l.old.Client, index+1, "unreachable")
		proxy.SetState(localcluster.LinkOpen)
	}
	require.NoError(t, l.old.WaitUntilArchiveIsCurrent(t.Context()))
}

// The last payout is in the second and third location only, and the first, which has missed it, is back for the restore.
func TestArchiveGrowsWhileItRunsAndIsRestoredFromTwoLocations(t *testing.T) {
	t.Parallel()
	l := startLocationTest(t, 1)
	l.createBackup(l.old.GetClusterFilePath())
	directories := []string{l.archive.URL, t.TempDir(), t.TempDir()}
	for _, node := range l.old.Nodes {
		nodeConfig, err := config.ReadNode(node.ConfigPath)
		require.NoError(t, err)
		nodeConfig.Archive.OtherLocations = config.MakeArchive(directories, "").OtherLocations
		node.Stop()
		require.NoError(t, errors.Join(nodeConfig.Save(node.ConfigPath), node.Start(), l.old.WaitUntilServing(t.Context())))
		l.payClaim()
	}
	require.NoError(t, l.old.WaitUntilArchiveIsCurrent(t.Context()))
	require.NoError(t, os.Rename(directories[0], directories[0]+".detached"))
	l.payClaim()
	localcluster.KillNodes(l.old.Nodes...)
	require.NoError(t, errors.Join(os.Rename(directories[0]+".detached", directories[0]), localcluster.ReplaceLocation(directories[1], "")))

	flags := []string{"--archive-keys", l.archive.KeyFile, "--archive", directories[0]}
	refusal := l.runRestore(1, filepath.Join(t.TempDir(), "refused"), append(flags, "--dry-run")...)
	require.Contains(t, refusal.stderr, "the archive has 3 locations, of which 1 are given")
	restored := l.restoreToNode(append(flags, "--archive", directories[2])...)
	require.Empty(t, restored.report.HoldCauses)
	require.NoError(t, restored.Start())
	l.waitForState(restored.client, 2, "unconfigured")
	l.waitForStatus(restored.client, 1, func(status client.PartitionStatus) bool { return status.Serving })
	for _, claim := range l.claims {
		result, err := restored.client.Submit(t.Context(), claim.Command)
		require.NoError(t, err)
		require.Equal(t, claim.receipt, result.Receipt)
	}
	l.requireProofs(restored.client)
	l.old.Client = restored.client
	l.payClaim()
	require.NoError(t, l.old.Nodes[0].Start())
	waitForLogLine(t, l.old.Nodes[0].Process, "a restored cluster has replaced this one")
}
