package ledger

import (
	"context"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/process/ledger/ledgerpb"
)

// A ChangeList takes no further block of the feed once it has changeListBytes. One page of the feed reads one list.
const changeListBytes = 256 << 10

// encodeChangeLists returns the blocks of a segment that follow its entries, and describes them in header.
func encodeChangeLists(changeBlocks [][]byte, header *ledgerpb.SegmentHeader) (lists [][]byte, err error) {
	firstIndex, byteCount := 0, 0
	for index, block := range changeBlocks {
		blockHeader, err := feed.VerifyBlock(block)
		if err != nil {
			return nil, err
		}
		if byteCount += len(block); byteCount >= changeListBytes || index == len(changeBlocks)-1 {
			lists = append(lists, wire.Marshal(&ledgerpb.ChangeList{Blocks: changeBlocks[firstIndex : index+1]}))
			header.ChangeListEnds = append(header.ChangeListEnds, blockHeader.EndLeafIndex)
			firstIndex, byteCount = index+1, 0
		}
	}
	return lists, nil
}

// FetchChanges returns the block of the feed that has leafIndex, and some that follow it, in the history that
// epochs describes.
func (a *Archive) FetchChanges(
	ctx context.Context, partition group.ID, epochs []*corepb.Epoch, leafIndex uint64,
) (blocks [][]byte, _ error) {
	err := a.usePinned(ctx, func(pinned *Archive) (err error) {
		blocks, err = pinned.readChanges(ctx, partition, epochs, leafIndex)
		return err
	})
	return blocks, err
}

func (a *Archive) readChanges(ctx context.Context, partition group.ID, epochs []*corepb.Epoch, leafIndex uint64) ([][]byte, error) {
	finder := &treeFetcher{partition: partition, epochs: epochs}
	finder.segmentFinder = segmentFinder{a, map[string][]segmentRange{}}
	location, err := finder.findSegment(ctx, leafIndex)
	if err != nil {
		return nil, err
	}
	segment, err := openSegment(ctx, a.store.OpenObject, location.epochPrefix, location.segmentRange)
	if err != nil {
		return nil, err
	}
	// What an epoch has archived beyond its successor's ArchivedTreeSize may have been discarded.
	endLeafIndex := location.endLeaf
	for _, epoch := range epochs {
		if epoch.ArchivedTreeSize > leafIndex {
			endLeafIndex = min(endLeafIndex, epoch.ArchivedTreeSize)
		}
	}
	blocks, err := segment.readChangeBlocks(ctx, leafIndex, endLeafIndex)
	if err == nil && (len(blocks) == 0 || feed.GetHeader(blocks[0]).FirstLeafIndex > leafIndex) {
		return nil, fmt.Errorf("%w: %s lacks the changes of leaf %d", ErrGap, segment.name, leafIndex)
	}
	return blocks, err
}

// readChangeBlocks returns the blocks of one ChangeList that end in (leafIndex, endLeafIndex].
func (s *segmentReader) readChangeBlocks(ctx context.Context, leafIndex, endLeafIndex uint64) (blocks [][]byte, _ error) {
	listIndex, _ := slices.BinarySearch(s.header.ChangeListEnds, leafIndex+1)
	if listIndex == len(s.header.ChangeListEnds) {
		return nil, nil
	}
	list, entryListIndex := &ledgerpb.ChangeList{}, s.getBlockIndex(s.endLeaf-1)+1
	if err := s.decodeBlock(ctx, entryListIndex+1+listIndex, list); err != nil {
		return nil, err
	}
	for _, block := range list.Blocks {
		header, err := feed.VerifyBlock(block)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", s.name, err)
		}
		if leafIndex < header.EndLeafIndex && header.EndLeafIndex <= endLeafIndex {
			blocks = append(blocks, block)
		}
	}
	return blocks, nil
}
