package daemon

// The archive cannot show that it is an old copy, and stops no cluster that does not read it. The old nodes can show both, if
// they answer. A restore therefore compares the archive with them, and a restored node waits until none of them answers.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/blobstore"
	"github.com/nivara-health/quorate/internal/config"
	"github.com/nivara-health/quorate/internal/delay"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/ledger"
	"github.com/nivara-health/quorate/internal/predecessor"
)

const predecessorPollInterval = time.Second

// restoredFile is the content of the file restoredFileName.
type restoredFile struct {
	ledger.Restore
	PredecessorURLs []string `json:"predecessor_urls"`
}

// listPredecessorURLs returns the URLs of the nodes of the backup, and of the cluster that was restored last.
func listPredecessorURLs(ctx context.Context, archive *ledger.Archive, options *RestoreOptions) []string {
	manifest := options.Cut.Manifest
	nodeURLs := manifest.NodeUrls
	if len(nodeURLs) == 0 {
		nodeURLs = listNodeURLs(manifest.Cluster)
	}
	last, _ := archive.ReadLastRestore(ctx, manifest.Cluster.ID) // BuildCut decides whether the archive may be unreadable.
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(nodeURLs, last.NodeURLs))))
}

func listNodeURLs(cluster *config.Cluster) (nodeURLs []string) {
	for _, peer := range cluster.Nodes {
		nodeURLs = append(nodeURLs, peer.URL)
	}
	return nodeURLs
}

// checkArchiveIsCurrent refuses an archive that lacks what a running predecessor has archived.
func checkArchiveIsCurrent(ctx context.Context, archive *ledger.Archive, options *RestoreOptions) error {
	keys, err := blobstore.ReadKeys(options.Archive.KeyFile)
	if err != nil {
		return err
	}
	clusterIDByURL := predecessor.FindRunning(ctx, options.PredecessorURLs, options.Cut.Manifest.Cluster.ID)
	isComparedByClusterID := map[string]bool{}
	for _, nodeURL := range slices.Sorted(maps.Keys(clusterIDByURL)) {
		if isComparedByClusterID[clusterIDByURL[nodeURL]] {
			continue
		}
		ends, err := predecessor.FetchArchivedEnds(ctx, nodeURL, keys)
		if err != nil && !errors.Is(err, predecessor.ErrTokenRefused) {
			slog.Warn("an old node still runs, and does not say how far it has archived", "url", nodeURL, "error", err)
			continue
		}
		for partition := 0; partition < len(ends) && err == nil; partition++ {
			err = archive.CheckReached(ctx, group.ID(partition), ends[partition])
		}
		if err != nil {
			return fmt.Errorf("compare the archive with the running old node %s: %w; name that cluster's archive and keys or, "+
				"to accept the loss of what this one lacks, stop the old nodes first", nodeURL, err)
		}
		isComparedByClusterID[clusterIDByURL[nodeURL]] = !slices.Contains(ends, ledger.RequiredEnd{})
	}
	return ctx.Err()
}

// listArchivedEnds implements predecessor.EndsHandler.ListEnds.
func listArchivedEnds(ctx context.Context, execute executeFunc, partitionCount int) []ledger.RequiredEnd {
	ends := make([]ledger.RequiredEnd, partitionCount)
	var requests sync.WaitGroup
	for partition := range ends {
		requests.Go(func() {
			status := fetchPartitionStatus(ctx, execute, uint32(partition))
			ends[partition] = ledger.RequiredEnd{EpochID: status.GetArchivedEpoch(), Index: status.GetArchivedIndex()}
		})
	}
	requests.Wait()
	return ends
}

// waitForPredecessors returns once findRunning has named no other cluster for config.PredecessorStopTime.
// That period outlasts the restart of a process.
func (w *successorWatch) waitForPredecessors(ctx context.Context, findRunning func() map[string]string) error {
	deadline := w.getUptime() + config.PredecessorStopTime
	for nextLogTime := deadline; ; {
		clusterIDByURL := findRunning()
		now := w.getUptime()
		maps.DeleteFunc(clusterIDByURL, func(_, clusterID string) bool { return clusterID == w.node.Cluster.ID })
		if len(clusterIDByURL) > 0 {
			if deadline = now + config.PredecessorStopTime; now >= nextLogTime {
				nextLogTime = deadline
				w.logger.Error("the old cluster still runs; this node waits until its nodes are stopped",
					"urls", slices.Sorted(maps.Keys(clusterIDByURL)))
			}
		}
		if now >= deadline || !delay.SleepFor(ctx, min(predecessorPollInterval, deadline-now)) {
			return ctx.Err()
		}
	}
}
