package daemon

// The archive cannot show that it is an old copy, and stops no cluster that does not read it. The old nodes can show both, if
// they answer. A restore therefore compares the archive with them, and a restored node waits until none of them answers.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/delay"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
	"github.com/nivara-health/quorate/internal/process/predecessor"
)

const predecessorPollInterval = time.Second

// restoredFile is the content of the file restoredFileName.
type restoredFile struct {
	ledger.Restore
	PredecessorURLs []string `json:"predecessor_urls"`
	restoreFence
}

// restoreFence is what a first start verifies. An older release has written neither field.
type restoreFence struct {
	// Nonce tells apart two restores that have chosen the same cluster ID.
	Nonce       string              `json:"nonce"`
	Observation *ledger.Observation `json:"observation"`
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
	nodeURLs := slices.Sorted(maps.Keys(clusterIDByURL))
	answers, err := fetchAllArchivedEnds(ctx, nodeURLs, keys)
	partitionCount := options.Cut.Manifest.Cluster.Placement.PartitionCount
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

// listArchivedEnds implements predecessor.EndsHandler.ListEnds.
func (i *instance) listArchivedEnds(ctx context.Context, execute executeFunc) []ledger.RequiredEnd {
	ends := make([]ledger.RequiredEnd, i.config.Cluster.Placement.PartitionCount)
	var requests sync.WaitGroup
	for partition := range ends {
		requests.Go(func() { ends[partition] = i.findArchivedEnd(ctx, execute, group.ID(partition)) })
	}
	requests.Wait()
	return ends
}

// findArchivedEnd asks the leader, or else the node's replica and its archive: a restarted replica has applied only part of its log.
func (i *instance) findArchivedEnd(ctx context.Context, execute executeFunc, partition group.ID) ledger.RequiredEnd {
	fetchEnd := func(isLocal bool) ledger.RequiredEnd {
		status := fetchPartitionStatus(ctx, execute, uint32(partition), &wire.PartitionStatusRequest{Local: isLocal})
		return ledger.RequiredEnd{EpochID: status.GetArchivedEpoch(), Index: status.GetArchivedIndex()}
	}
	localEnd := fetchEnd(true)
	if leaderEnd := fetchEnd(false); leaderEnd.Index > 0 {
		return leaderEnd
	}
	lineage, err := i.ledgerArchive.ReadLineage(ctx, partition, 0)
	if err == nil && cmp.Or(cmp.Compare(lineage.GetEpochID(), localEnd.EpochID), cmp.Compare(lineage.LastIndex, localEnd.Index)) > 0 {
		return ledger.RequiredEnd{EpochID: lineage.GetEpochID(), Index: lineage.LastIndex}
	}
	return localEnd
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
