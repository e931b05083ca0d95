package ledger

import (
	"context"
	"errors"
	"slices"

	"github.com/nivara-health/quorate/internal/audit"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/group"
)

// FindCommandHome returns the home of the logged command that match records, or "". It reads backwards
// from the leaf, in the history that epochs describes, which is archived up to archivedIndex and archivedTreeSize.
func (a *Archive) FindCommandHome(
	ctx context.Context, partition group.ID, epochs []*corepb.Epoch, match audit.SearchMatch,
	archivedIndex, archivedTreeSize uint64,
) (string, error) {
	finder := segmentFinder{a, map[string][]segmentRange{}}
	index, leafIndex := min(match.Leaf.LogIndex, archivedIndex), min(match.LeafIndex, archivedTreeSize)
	for index >= max(match.FirstLogIndex, 1) {
		location, err := finder.searchSegments(ctx, findEpochPrefix(partition, epochs, index), leafIndex,
			func(r segmentRange) bool { return r.afterIndex < index && index <= r.lastIndex })
		if errors.Is(err, ErrGap) {
			// The command is lost for good if an operator has accepted the gap.
			if gapEnds, _ := a.listNumbers(ctx, getGapPrefix(partition), ""); slices.Max(append(gapEnds, 0)) >= index {
				return "", nil
			}
		}
		if err != nil {
			return "", err
		}
		segment, err := openSegment(ctx, a.store.LoadObject, location.epochPrefix, location.segmentRange)
		if err != nil {
			return "", err
		}
		entries, err := segment.readEntries(ctx)
		if err != nil {
			return "", err
		}
		for _, entry := range entries {
			if home, err := core.FindCommandHome(entry.Data, match.Leaf); home != "" || err != nil {
				return home, err
			}
		}
		index, leafIndex = location.afterIndex, location.beginLeaf
	}
	return "", nil
}
