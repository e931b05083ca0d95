package restore

// The archive cannot show that it is an old copy, and stops no cluster that does not read it. The old nodes can show both, if
// they answer. A restore therefore compares the archive with them, and a restored node waits until none of them answers.

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/predecessor"
)

// listPredecessorURLs returns the URLs of the nodes of the backup, and of the cluster that was restored last.
func listPredecessorURLs(ctx context.Context, archive *ledger.Archive, options *Options) []string {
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
func checkArchiveIsCurrent(ctx context.Context, archive *ledger.Archive, options *Options) error {
	keys, err := blobstore.ReadKeys(options.Archive.KeyFile)
	if err != nil {
		return err
	}
	clusterIDByURL := predecessor.FindRunning(ctx, options.PredecessorURLs, options.Cut.Manifest.Cluster.ID)
	nodeURLs := slices.Sorted(maps.Keys(clusterIDByURL))
	answers, err := fetchAllArchivedEnds(ctx, nodeURLs, keys)
	partitionCount := options.Cut.Manifest.Cluster.Placement.GetPartitionCount()
	for _, ends := range answers {
		partitionCount = max(partitionCount, len(ends))
	}
	for partition := 0; partition < partitionCount && len(nodeURLs) > 0 && err == nil; partition++ {
		err = checkPartitionIsCurrent(ctx, archive, group.ID(partition), answers)
	}
	if err != nil {
		return fmt.Errorf("compare the archive with the running old nodes %v: %w; name that cluster's archive and keys or, "+
			"to accept the loss of what this one lacks, stop the old nodes first", nodeURLs, err)
	}
	return ctx.Err()
}

// fetchAllArchivedEnds asks every node, since one without a leader knows only its own replicas.
func fetchAllArchivedEnds(ctx context.Context, nodeURLs []string, keys []blobstore.Key) ([][]ledger.RequiredEnd, error) {
	answers := make([][]ledger.RequiredEnd, len(nodeURLs))
	var requests errgroup.Group
	for index, nodeURL := range nodeURLs {
		requests.Go(func() (err error) {
			if answers[index], err = predecessor.FetchArchivedEnds(ctx, nodeURL, keys); errors.Is(err, predecessor.ErrTokenRefused) {
				return fmt.Errorf("%s: %w", nodeURL, err)
			} else if err != nil {
				slog.Warn("an old node still runs, and does not say how far it has archived", "url", nodeURL, "error", err)
			}
			return nil
		})
	}
	return answers, requests.Wait()
}

func checkPartitionIsCurrent(ctx context.Context, archive *ledger.Archive, partition group.ID, answers [][]ledger.RequiredEnd) error {
	isChecked := map[ledger.RequiredEnd]bool{}
	for _, ends := range answers {
		if int(partition) >= len(ends) || ends[partition].Index == 0 || isChecked[ends[partition]] {
			continue
		}
		isChecked[ends[partition]] = true
		if err := archive.CheckReached(ctx, partition, ends[partition]); err != nil {
			return err
		}
	}
	if len(isChecked) == 0 {
		slog.Warn("no running old node knows how far a partition has archived; check its lost_after", "partition", partition)
	}
	return nil
}
