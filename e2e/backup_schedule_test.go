//go:build long

package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/backup"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func TestScheduledBackupsContinueAcrossARestore(t *testing.T) {
	location := blobtest.NewDirectory(t)
	require.NoError(t, os.MkdirAll(location.URL, 0o700))
	l := startLineageTest(t, localcluster.Options{NodeCount: 3, PartitionCount: 2, ConfigureNode: func(node *config.Node) {
		node.Backup = config.Backup{BlobStore: location, Interval: config.Duration(2 * time.Second)}
	}})
	store, locationFlags := blobtest.Open(t, location), []string{"--url", location.URL, "--key-file", location.KeyFile}
	waitForIncrementalBackup := func(isExpected func(*backup.Manifest) bool) (manifest *backup.Manifest) {
		waitUntil(t, func() (err error) {
			if manifest, err = backup.ReadManifest(t.Context(), store, ""); err == nil && (manifest.ParentName == "" || !isExpected(manifest)) {
				err = fmt.Errorf("the newest backup is %s, with the parent %q", manifest.Name, manifest.ParentName)
			}
			return err
		})
		return manifest
	}
	response, err := http.Post(l.old.GetClusterFile().Nodes[0].URL+backup.PeerPath, "", nil)
	require.NoError(t, errors.Join(err, response.Body.Close()))
	require.Equal(t, http.StatusUnauthorized, response.StatusCode)

	l.enrollEntities()
	waitForIncrementalBackup(func(*backup.Manifest) bool { return true })
	kept := l.submitClaim("in-an-increment")
	last := waitForIncrementalBackup(func(manifest *backup.Manifest) bool {
		return manifest.Groups[1+kept.receipt.Partition].Snapshot.Index >= kept.receipt.LogIndex
	})
	manualName := strings.TrimSpace(runCommand(t, 0, "backup", "create", "--on-nodes", "--full", "--cluster", l.old.GetClusterFilePath()).stdout)
	require.Regexp(t, manualName+` .* complete +- +current\n`, l.runBackupCommand(0, append([]string{"list"}, locationFlags...)...).stdout)
	l.waitUntilArchived()
	localcluster.KillNodes(l.old.Nodes...)

	restored := l.restoreToNode(append(locationFlags, "--name", last.Name)...)
	require.NoError(t, restored.Start())
	later := l.registerAndArchive(restored.client, 0)
	continued := waitForIncrementalBackup(func(manifest *backup.Manifest) bool {
		return manifest.Cluster.ID != last.Cluster.ID && manifest.Groups[1].Snapshot.Index >= later.LogIndex
	})
	restored.Kill()
	chain, err := backup.ReadChain(t.Context(), store, continued)
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(chain, func(manifest *backup.Manifest) bool { return manifest.Cluster.ID == last.Cluster.ID }))

	require.Contains(t, l.runBackupCommand(0, append([]string{"prune", "--keep", "1ms"}, locationFlags...)...).stdout, last.Name)
	l.runBackupCommand(0, append([]string{"verify", "--work-dir", t.TempDir()}, locationFlags...)...)
	report := l.restoreToNode(locationFlags...).report
	l.requireKept(report, later)
	require.Empty(t, report.HoldCauses)
}
