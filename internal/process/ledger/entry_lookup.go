package ledger

import (
	"context"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

// FetchEntry returns the data of the entry at position.Index, which added the leaf at index position.TreeSize.
func (a *Archive) FetchEntry(ctx context.Context, partition group.ID, epochs []*corepb.Epoch, position Position) ([]byte, error) {
	entries, _, err := a.readSegmentAround(ctx, partition, epochs, position)
	for _, entry := range entries {
		if entry.Index == position.Index {
			return entry.Data, err
		}
	}
	return nil, err
}

// readSegmentAround returns the entries and the start of a segment that has the entry at position.Index.
func (a *Archive) readSegmentAround(
	ctx context.Context, partition group.ID, epochs []*corepb.Epoch, position Position,
) (entries []*Entry, start Position, _ error) {
	finder, index := a.newSegmentFinder(), position.Index
	location, err := finder.searchSegments(ctx, findEpochPrefix(partition, epochs, index), position.TreeSize,
		func(r segmentLocation) bool { return r.afterIndex < index && index <= r.lastIndex })
	if err != nil {
		return nil, start, err
	}
	segment, err := a.loadSegment(ctx, location)
	return segment.entries, Position{location.afterIndex, location.beginLeaf}, err
}
