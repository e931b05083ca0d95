package ledger

// A machine that has only its config cannot know which of the nodes there have been removed since. These records,
// which consist of their names, tell it. A restored cluster numbers its nodes anew, so each cluster has its own.

import (
	"context"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
)

func getRemovalPrefix(clusterID string) string { return FounderPrefix + clusterID + ".removed/" }

// ListRemovedNodes returns those that RecordRemovedNodes has recorded.
func (a *Archive) ListRemovedNodes(ctx context.Context, clusterID string) (ids []group.NodeID, _ error) {
	numbers, err := a.listNumbers(ctx, getRemovalPrefix(clusterID), "")
	for _, number := range numbers {
		ids = append(ids, group.NodeID(number))
	}
	return ids, err
}

// RecordRemovedNodes adds those of ids that the archive lacks.
func (a *Archive) RecordRemovedNodes(ctx context.Context, cluster *config.Cluster, ids []group.NodeID) error {
	if len(ids) == 0 {
		return nil
	}
	recordedIDs, err := a.ListRemovedNodes(ctx, cluster.ID)
	for _, id := range ids {
		if err == nil && !slices.Contains(recordedIDs, id) {
			err = a.writeOwned(ctx, cluster, fmt.Sprintf("%s%016x", getRemovalPrefix(cluster.ID), uint64(id)))
		}
	}
	return err
}
