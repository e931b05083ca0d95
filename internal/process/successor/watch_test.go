package successor

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/provision"
)

// stallingBackend leaves its first listing unanswered, and then lists a restore.
type stallingBackend struct {
	blobstore.Backend
	hasStalled atomic.Bool
}

func (b *stallingBackend) Pin(context.Context) (blobstore.Backend, error) { return b, nil }

func (b *stallingBackend) Close() error { return nil }

func (b *stallingBackend) List(ctx context.Context, prefix string, _ bool) ([]string, error) {
	if !b.hasStalled.Swap(true) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return []string{prefix + "1"}, nil
}

func newTestWatch(archive *ledger.Archive, node *config.Node, configPath string) *Watch {
	start := time.Now()
	return &Watch{
		archive: archive, node: node, configPath: configPath, logger: slog.Default(),
		getUptime: func() time.Duration { return time.Since(start) },
	}
}

func TestOnlyTheArchiveRenewsTheLease(t *testing.T) {
	created, err := provision.CreateCluster(provision.ClusterOptions{
		Directory: t.TempDir(), NodeURLs: []string{"http://127.0.0.1:7100"}, PartitionCount: 2, ReplicaCount: 1, DedupRetention: time.Hour,
	})
	require.NoError(t, err)
	configPath := created.Nodes[0].ConfigPath
	node, err := config.LoadNode(configPath)
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(node.Archive.URL, 0o700))
	synctest.Test(t, func(t *testing.T) {
		archive := ledger.NewArchiveAt(blobtest.Open(t, node.Archive.BlobStore))
		watch := newTestWatch(archive, node, configPath)
		requireLease := func(expected time.Duration) {
			t.Helper()
			require.NoError(t, watch.check(t.Context()))
			require.Equal(t, expected, max(watch.leaseExpiry.getUptime()-watch.getUptime(), 0))
			time.Sleep(time.Minute)
		}
		requireLease(0) // The mount point is empty.
		node.Archive.AssumeCurrentUntil = time.Now().Add(time.Minute + time.Second)
		require.NoError(t, node.Save(configPath))
		_, err = config.LoadNode(configPath)
		require.ErrorContains(t, err, "assume_current_until is no longer supported")
		requireLease(0)
		require.NoError(t, archive.Initialize(t.Context(), &node.Cluster))
		requireLease(config.ArchiveLeaseDuration)
	})
}

// createRestoredNode returns a node with an empty data directory, and an archive without its cluster's marker.
func createRestoredNode(t *testing.T) (*ledger.Archive, *config.Node) {
	archive := ledger.NewArchiveAt(blobtest.Open(t, blobtest.NewDirectory(t)))
	node := &config.Node{Cluster: config.Cluster{ID: "original", ProtocolVersion: version.Fourth}, DataDirectory: t.TempDir()}
	require.NoError(t, archive.Initialize(t.Context(), &node.Cluster))
	node.Cluster.ID, node.Cluster.IsRestored = config.MakeSuccessorID(node.Cluster.ID, time.Now()), true
	return archive, node
}

// A node may start first, and on an empty data directory: its config names another one, or its restore was deleted.
func TestNodeWithoutRestoredDataLeavesTheMarkerToTheOthers(t *testing.T) {
	archive, node := createRestoredNode(t)
	watch := newTestWatch(archive, node, filepath.Join(t.TempDir(), "n1.json"))
	require.NoError(t, watch.permitStart(t.Context()))

	keptEpochs := [][]ledger.KeptEpoch{{{Epoch: 3, LastLogIndex: 7}}}
	require.NoError(t, archive.RecordRestore(t.Context(), &node.Cluster, ledger.Restore{KeptEpochs: keptEpochs}))
	require.NoError(t, archive.RecordServing(t.Context(), &node.Cluster))
	last, err := archive.ReadLastRestore(t.Context(), node.Cluster.ID)
	require.NoError(t, err)
	require.Equal(t, keptEpochs, last.KeptEpochs)
}

func TestServedClusterWritesItsMissingMarker(t *testing.T) {
	archive, node := createRestoredNode(t)
	watch := newTestWatch(archive, node, filepath.Join(t.TempDir(), "n1.json"))
	require.NoError(t, watch.check(t.Context()))
	require.NoError(t, archive.ConfirmCurrent(t.Context(), &node.Cluster))
	require.Positive(t, watch.GetLeaseExpiry())
}

func TestStalledCheckDoesNotDelayTheStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		archive := ledger.NewArchiveAt(blobstore.NewWithBackend(&stallingBackend{}, nil))
		node := &config.Node{Cluster: config.Cluster{ID: "original"}}
		watch := newTestWatch(archive, node, filepath.Join(t.TempDir(), "n1.json"))
		watch.leaseExpiry.advanceTo(time.Hour)
		ctx, cancel := context.WithTimeout(t.Context(), config.PredecessorStopTime)
		defer cancel()
		var fault error
		watch.poll(ctx, func(err error) { fault = err })
		require.ErrorIs(t, fault, ErrSuperseded)
	})
}

func TestResumedNodeAwaitsACheckButNoSilentArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		archive := ledger.NewArchiveAt(blobstore.NewWithBackend(&stallingBackend{}, nil))
		watch := newTestWatch(archive, &config.Node{Cluster: config.Cluster{ID: "original"}}, filepath.Join(t.TempDir(), "n1.json"))
		time.Sleep(config.PredecessorStopTime)
		go func() { _ = watch.check(t.Context()) }()
		time.Sleep(successorCheckTimeout - time.Millisecond)
		require.True(t, watch.IsAwaitingCheck())
		time.Sleep(2 * time.Millisecond)
		require.False(t, watch.IsAwaitingCheck())

		time.Sleep(config.PredecessorStopTime)
		require.ErrorIs(t, watch.check(t.Context()), ErrSuperseded)
		require.True(t, watch.IsAwaitingCheck())
	})
}
