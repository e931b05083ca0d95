package ledger

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/process/ledger/ledgerpb"
)

const (
	// A ChangeList takes no further block of the feed once it has changeListBytes, and a page then takes no further list.
	changeListBytes = 256 << 10
	// maxPageLeafCount bounds the leaves whose segments one page reads. More would rarely fit in changeListBytes.
	maxPageLeafCount = 1024
)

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
// epochs describes. It reads no segment that begins at endLeafIndex or later, but for that of leafIndex.
func (a *Archive) FetchChanges(
	ctx context.Context, partition group.ID, epochs []*corepb.Epoch, leafIndex, endLeafIndex uint64,
) (blocks [][]byte, _ error) {
	err := a.usePinned(ctx, func(pinned *Archive) (err error) {
		fetcher := &treeFetcher{segmentFinder: pinned.newSegmentFinder(), partition: partition, epochs: epochs}
		blocks, err = fetcher.readChanges(ctx, leafIndex, endLeafIndex)
		return err
	})
	return blocks, err
}

// changeRange is the part of a segment's leaves that a page of the feed needs.
type changeRange struct {
	location                segmentLocation
	leafIndex, endLeafIndex uint64
}

// loadedChanges is a prefix of the blocks of a changeRange.
type loadedChanges struct {
	blocks     [][]byte
	isComplete bool
}

// readChanges reads the segments of a page concurrently. The error of a later one only ends the page before it.
func (f *treeFetcher) readChanges(ctx context.Context, leafIndex, endLeafIndex uint64) (blocks [][]byte, _ error) {
	reader := readAhead[changeRange, loadedChanges]{
		limits: f.archive.limits, load: f.archive.loadChanges, initialCount: maxWindowCount, maxCount: maxWindowCount,
	}
	byteCount := 0
	for changes, err := range reader.loadInOrder(ctx, f.findChangeRanges(ctx, leafIndex, endLeafIndex)) {
		if err != nil && len(blocks) == 0 {
			return nil, err
		}
		for _, block := range changes.blocks {
			blocks, byteCount = append(blocks, block), byteCount+len(block)
		}
		if !changes.isComplete || byteCount >= changeListBytes {
			break
		}
	}
	return blocks, nil
}

// findChangeRanges yields consecutive ranges from leafIndex on: at least one, and at most one window.
func (f *treeFetcher) findChangeRanges(ctx context.Context, leafIndex, endLeafIndex uint64) iter.Seq2[changeRange, error] {
	endLeafIndex = min(endLeafIndex, leafIndex+maxPageLeafCount)
	return func(yield func(changeRange, error) bool) {
		for range maxWindowCount {
			location, err := f.findSegment(ctx, leafIndex)
			next := changeRange{location, leafIndex, location.endLeaf}
			// What an epoch has archived beyond its successor's ArchivedTreeSize may have been discarded.
			for _, epoch := range f.epochs {
				if epoch.ArchivedTreeSize > leafIndex {
					next.endLeafIndex = min(next.endLeafIndex, epoch.ArchivedTreeSize)
				}
			}
			if leafIndex = next.endLeafIndex; !yield(next, err) || err != nil || leafIndex >= endLeafIndex {
				return
			}
		}
	}
}

func (a *Archive) loadChanges(ctx context.Context, extent changeRange) (loadedChanges, error) {
	segment, err := a.openSegment(ctx, a.store.OpenObject, extent.location)
	if err != nil {
		return loadedChanges{}, err
	}
	blocks, err := segment.readChangeBlocks(ctx, extent.leafIndex, extent.endLeafIndex)
	if err != nil {
		return loadedChanges{}, err
	} else if len(blocks) == 0 || feed.GetHeader(blocks[0]).FirstLeafIndex > extent.leafIndex {
		return loadedChanges{}, fmt.Errorf("%w: %s lacks the changes of leaf %d", ErrGap, segment.name, extent.leafIndex)
	}
	return loadedChanges{blocks, feed.GetHeader(blocks[len(blocks)-1]).EndLeafIndex == extent.endLeafIndex}, nil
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
