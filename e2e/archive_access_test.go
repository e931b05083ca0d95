//go:build long

package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

func TestSoleLocationThatTakesNoWriteSurvivesNoZone(t *testing.T) {
	t.Parallel()
	bucket := blobtest.NewS3(t)
	bucketURL, serverAddress, _ := strings.Cut(bucket.URL, "?endpoint=http://")
	var isReadOnly atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: serverAddress})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && isReadOnly.Load() {
			w.WriteHeader(http.StatusForbidden)
		} else {
			proxy.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	bucket.URL, bucket.Zone = bucketURL+"?endpoint="+server.URL, "external"
	cluster := startLocalCluster(t, localcluster.Options{
		NodeCount: 3, ZoneCount: 3, PartitionCount: 1, ConfigureNode: func(node *config.Node) { node.Archive.BlobStore = bucket },
	})
	for _, expected := range []client.ArchiveSurvival{client.ArchiveSurvives, client.ArchiveStops, client.ArchiveSurvives} {
		isReadOnly.Store(expected == client.ArchiveStops)
		waitUntil(t, func() error {
			status, err := cluster.Client.GetStatus(t.Context())
			if err == nil && (len(status.Zones) == 0 || status.Zones[0].Archive != expected) {
				err = fmt.Errorf("the zones are %+v, expected the archive's survival %q", status.Zones, expected)
			}
			return err
		})
	}
}

func TestLocationThatTheControlLeaderLacksJoinsAgain(t *testing.T) {
	t.Parallel()
	second, third, mounts := t.TempDir(), t.TempDir(), t.TempDir()
	cluster := startLocalCluster(t, localcluster.Options{NodeCount: 3, PartitionCount: 1, ArchiveLocationCount: 3, ConfigureNode: func(node *config.Node) {
		mountPath := filepath.Join(mounts, node.ID.String())
		require.NoError(t, os.Symlink(third, mountPath))
		node.Archive.OtherLocations = []config.ArchiveLocation{{URL: second}, {URL: mountPath}}
	}})
	require.NoError(t, cluster.WaitUntilArchiveIsCurrent(t.Context()))
	status, err := cluster.Client.GetStatus(t.Context())
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.Remove(filepath.Join(mounts, status.Control.Leader)), localcluster.ReplaceLocation(third, t.TempDir())))

	other := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node *localcluster.Node) bool { return node.Name != status.Control.Leader })]
	waitUntil(t, func() error {
		_, statErr := os.Stat(filepath.Join(third, "ledger", "identity"))
		local, err := cluster.Client.GetLocalStatus(t.Context(), other.URL)
		if err = errors.Join(statErr, err); err != nil {
			return err
		}
		return localcluster.CheckArchiveIsCurrent(local)
	})
}

// The nodes record the first location as a member before they copy it, and propose the others only afterwards.
func TestRekeyRefusesOneLocationOfAGrowingArchive(t *testing.T) {
	t.Parallel()
	l := startLocationTest(t, 3)
	require.NoError(t, l.old.WaitUntilArchiveIsCurrent(t.Context()))
	localcluster.KillNodes(l.old.Nodes...)
	laterRecords, err := filepath.Glob(filepath.Join(l.archive.URL, "locations", "*-set-00000001-*"))
	require.NoError(t, err)
	require.NotEmpty(t, laterRecords)
	for _, path := range laterRecords {
		require.NoError(t, os.Remove(path))
	}
	runCommand(t, 0, "archive", "add-key", l.archive.KeyFile)
	rekey := []string{"archive", "rekey", "--archive", l.archive.URL, "--archive-keys", l.archive.KeyFile}
	require.Contains(t, runCommand(t, 1, rekey...).stderr, "the archive is growing")
	require.NoError(t, os.RemoveAll(filepath.Join(l.archive.URL, "locations")))
	runCommand(t, 0, rekey...)
}
