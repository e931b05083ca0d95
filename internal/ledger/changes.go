package ledger

import (
	"context"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/feed"
	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/ledger/ledgerpb"
	"github.com/nivara-health/quorate/internal/wire"
)

// A ChangeList takes no further block of the feed once it has changeListBytes, which fill one page of the feed.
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
) ([][]byte, error) {
	epochPrefix := getLeafEpochPrefix(partition, epochs, leafIndex)
	blocks, err := a.readFromStream(ctx, epochPrefix, leafIndex)
	// What an epoch has archived beyond its successor's ArchivedTreeSize may have been discarded.
	for _, epoch := range epochs {
		if end := epoch.ArchivedTreeSize; end > leafIndex {
			blocks = slices.DeleteFunc(blocks, func(block []byte) bool {
				return feed.GetHeader(block).EndLeafIndex > end
			})
		}
	}
	if err == nil && len(blocks) == 0 {
		err = newMissingChangesError(epochPrefix, leafIndex)
	}
	return blocks, err
}

func newMissingChangesError(name string, leafIndex uint64) error {
	return fmt.Errorf("%w: %s lacks the changes of leaf %d", ErrGap, name, leafIndex)
}

func (a *Archive) readFromStream(ctx context.Context, epochPrefix string, leafIndex uint64) ([][]byte, error) {
	for {
		stream := a.streams.takeIdleStream(func(s *changeStream) bool {
			return s.epochPrefix == epochPrefix && s.firstLeafIndex <= leafIndex && leafIndex <= s.endLeafIndex
		})
		isNew := stream == nil
		if isNew {
			stream = a.openStream(ctx, epochPrefix, leafIndex)
		}
		blocks, err := stream.readBlocks(ctx, leafIndex)
		// After a timeout, the consumer's retry continues with the reads that are in flight.
		if len(blocks) > 0 || ctx.Err() != nil {
			a.streams.releaseStream(stream)
			return blocks, err
		}
		// The end or the error of an idle stream may be out of date.
		if a.streams.closeStream(stream); isNew {
			return nil, err
		}
	}
}

// changeList locates a ChangeList.
type changeList struct {
	segment    segmentReader
	blockIndex int
}

// scanChanges visits consecutive blocks, at least one at a time, from that of leafIndex on.
func (a *Archive) scanChanges(
	ctx context.Context, epochPrefix string, leafIndex uint64, windowBytes int64, visit func(blocks [][]byte) error,
) error {
	segments := a.openSegmentsAhead(epochPrefix, a.followSegments(epochPrefix, leafIndex), windowBytes)
	// The window holds the lists as they are stored, because a header gives only that size.
	lists := loadAhead(listChangeLists(segments, leafIndex), windowBytes,
		func(list changeList) int64 { return list.segment.object.CountBlockBytes(list.blockIndex) },
		func(ctx context.Context, list changeList) (_ changeList, err error) {
			list.segment.object, err = list.segment.object.PreloadBlock(ctx, list.blockIndex)
			return list, err
		})
	return lists(ctx, func(list changeList) error {
		blocks, err := list.readBlocks(ctx, leafIndex)
		if err != nil || len(blocks) == 0 {
			return err
		}
		leafIndex = feed.GetHeader(blocks[len(blocks)-1]).EndLeafIndex
		return visit(blocks)
	})
}

// followSegments returns the segment of leafIndex, and then each time a segment with the next leaf. It ends where
// neither the last listing nor that leaf's directory has one.
func (a *Archive) followSegments(epochPrefix string, leafIndex uint64) source[segmentRange] {
	return func(ctx context.Context, visit func(segmentRange) error) error {
		finder, nextLeafIndex := newSegmentFinder(a), leafIndex
		hasNextLeaf := func(r segmentRange) bool { return r.hasLeaf(nextLeafIndex) }
		first, err := finder.searchSegments(ctx, epochPrefix, leafIndex, hasNextLeaf)
		for directory := getDirectory(epochPrefix, first.beginLeaf); err == nil; {
			var listing []segmentRange
			listing, err = finder.listOnce(ctx, epochPrefix, directory)
			delete(finder.listings, directory)
			for _, extent := range listing {
				if err == nil && hasNextLeaf(extent) {
					err, nextLeafIndex = visit(extent), extent.endLeaf
				}
			}
			if directory == getDirectory(epochPrefix, nextLeafIndex) {
				break
			}
			directory = getDirectory(epochPrefix, nextLeafIndex)
		}
		return err
	}
}

// listChangeLists omits the lists that end at or before leafIndex.
func listChangeLists(segments source[*segmentReader], leafIndex uint64) source[changeList] {
	return func(ctx context.Context, visit func(changeList) error) error {
		return segments(ctx, func(s *segmentReader) (err error) {
			entryListIndex := s.getBlockIndex(s.endLeaf-1) + 1
			for index, endLeafIndex := range s.header.ChangeListEnds {
				if err == nil && endLeafIndex > leafIndex {
					err = visit(changeList{*s, entryListIndex + 1 + index})
				}
			}
			return err
		})
	}
}

// readBlocks returns the blocks that end after leafIndex. It fails if a leaf from leafIndex on is skipped before the
// first, and omits those that follow a later gap, during which the feed was disabled.
func (l changeList) readBlocks(ctx context.Context, leafIndex uint64) (blocks [][]byte, _ error) {
	list := &ledgerpb.ChangeList{}
	if err := l.segment.decodeBlock(ctx, l.blockIndex, list); err != nil {
		return nil, err
	}
	for _, block := range list.Blocks {
		switch header, err := feed.VerifyBlock(block); {
		case err != nil:
			return nil, fmt.Errorf("%s: %w", l.segment.name, err)
		case header.FirstLeafIndex > leafIndex && len(blocks) == 0:
			return nil, newMissingChangesError(l.segment.name, leafIndex)
		case header.FirstLeafIndex <= leafIndex && leafIndex < header.EndLeafIndex:
			blocks, leafIndex = append(blocks, block), header.EndLeafIndex
		}
	}
	return blocks, nil
}
