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
func (a *Archive) ListLostDeployments(ctx context.Context, end End, sinceUnixNanos int64) (deployments []LostDecision, _ error) {
	err := a.usePinned(ctx, func(pinned *Archive) (err error) {
		deployments, err = pinned.searchLostDeployments(ctx, end, sinceUnixNanos)
		return err
	})
	return deployments, err
}

func (a *Archive) searchLostDeployments(ctx context.Context, end End, sinceUnixNanos int64) ([]LostDecision, error) {
	var described, recorded []LostDecision
	endErr, readErr := a.runReadsAtEnd(ctx, end,
		func() (err error) {
			described, err = a.describeForkedDecisions(ctx, end, sinceUnixNanos)
			return err
		},
		func() (err error) {
			recorded, err = a.listRecordedDeployments(ctx, sinceUnixNanos)
			return err
		})
	if endErr != nil {
		return nil, endErr
	}
	if readErr != nil {
		if epochIDs, err := a.listNumbers(ctx, getPartitionPrefix(end.Partition), "/"); err == nil && len(epochIDs) > 0 {
			readErr = fmt.Errorf("%w: %w", ErrUnreadableLoss, readErr)
		}
	}
	return slices.DeleteFunc(append(mergeStagings(described), recorded...), func(decision LostDecision) bool {
		return decision.Action != actionDeploy || decision.Time.UnixNano() < sinceUnixNanos
	}), readErr
}

// describeForkedDecisions calls describeDecisionsAfter for each lineage that leaves the history of end.
func (a *Archive) describeForkedDecisions(ctx context.Context, end End, sinceUnixNanos int64) ([]LostDecision, error) {
	lineages, lineageErr := a.readAllLineages(ctx, end.Partition)
	decisions := make([][]LostDecision, len(lineages))
	err := a.runReads(ctx, len(lineages), func(index int) (err error) {
		if fork := findFork(end.Epochs, lineages[index].Epochs); fork != nil {
			decisions[index], err = a.describeDecisionsAfter(ctx, getEpochPrefix(end.Partition, lineages[index].GetEpochID()), fork, sinceUnixNanos)
		}
		return err
	})
	return slices.Concat(decisions...), cmp.Or(lineageErr, err)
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
