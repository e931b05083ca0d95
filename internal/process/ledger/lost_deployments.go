package ledger

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/nivara-health/quorate/internal/core/corepb"
)

// ListLostDeployments returns the activations from sinceUnixNanos on that the history of end may lack. Unlike
// ListLostDecisions, it needs no segment of the last epoch, and so can include one that is kept.
// With ErrUnreadableLoss it returns those that it could read. It fails for a location that lacks end, such as an empty mount point.
func (a *Archive) ListLostDeployments(ctx context.Context, end End, sinceUnixNanos int64) ([]LostDecision, error) {
	if err := a.CheckEnd(ctx, end); err != nil {
		return nil, err
	}
	var decisions []LostDecision
	partition := end.Partition
	lineages, readErr := a.readAllLineages(ctx, partition)
	for _, lineage := range lineages {
		if fork := findFork(end.Epochs, lineage.Epochs); fork != nil {
			described, err := a.describeDecisionsAfter(ctx, getEpochPrefix(partition, lineage.GetEpochID()), fork, sinceUnixNanos)
			decisions, readErr = append(decisions, described...), cmp.Or(readErr, err)
		}
	}
	if readErr != nil {
		if epochIDs, err := a.listNumbers(ctx, getPartitionPrefix(partition), "/"); err == nil && len(epochIDs) > 0 {
			readErr = fmt.Errorf("%w: %w", ErrUnreadableLoss, readErr)
		}
	}
	return slices.DeleteFunc(mergeStagings(decisions), func(decision LostDecision) bool {
		return decision.Action != actionDeploy || decision.Time.UnixNano() < sinceUnixNanos
	}), readErr
}

// describeDecisionsAfter skips an epoch that has ended before sinceUnixNanos. It continues after a segment that it cannot read.
func (a *Archive) describeDecisionsAfter(
	ctx context.Context, epochPrefix string, fork *corepb.Epoch, sinceUnixNanos int64,
) (decisions []LostDecision, readErr error) {
	isFirst := true
	for extent, err := range a.scanSegmentsAfter(ctx, epochPrefix, Position{fork.ArchivedIndex, fork.ArchivedTreeSize}, math.MaxUint64) {
		if err != nil {
			return decisions, err
		}
		if isFirst && a.hasEpochEndedBefore(ctx, epochPrefix, fork, sinceUnixNanos) {
			break
		}
		isFirst = false
		segment, err := a.loadSegment(ctx, extent)
		readErr = cmp.Or(readErr, err)
		for _, entry := range segment.entries {
			described, err := describeDecisions(entry)
			decisions, readErr = append(decisions, described...), cmp.Or(readErr, err)
		}
	}
	return decisions, readErr
}
