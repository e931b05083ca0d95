package ledger

import (
	"bytes"
	"context"
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/transparency-dev/merkle/compact"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/core/lineage"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/process/ledger/ledgerpb"
)

// A segment's blocks are its header, its leaves and its entries.
const (
	// A block of leaves ends at a multiple of 1<<blockLevel, so a node below
	// that level needs one block, and the header holds the others.
	blockLevel = 8
	// A segment's directory is its first leaf's index >> directoryLevel, so a short listing finds a leaf.
	directoryLevel = 12

	rangeFormat = "%016x-%016x-%016x-%016x"
)

// segmentRange is what a segment's name says: it has the entries in (afterIndex, lastIndex] and the leaves in [beginLeaf, endLeaf).
type segmentRange struct {
	afterIndex, lastIndex, beginLeaf, endLeaf uint64
}

// segmentLocation identifies a stored segment.
type segmentLocation struct {
	epochPrefix string
	segmentRange
	// packed is nil for a segment that was listed as an object of its own.
	packed *packedSegment
}

func (r segmentRange) getDirectoryNumber() uint64 { return r.beginLeaf >> directoryLevel }

func (r segmentRange) countLeaves() int { return int(r.endLeaf - r.beginLeaf) }

func getEpochPrefix(partition group.ID, epochID uint64) string {
	return fmt.Sprintf("%s%016x/", getPartitionPrefix(partition), epochID)
}

func getDirectory(epochPrefix string, leafIndex uint64) string {
	return fmt.Sprintf("%s%013x/", epochPrefix, leafIndex>>directoryLevel)
}

func parseDirectoryName(epochPrefix, name string) (directory uint64, isValid bool) {
	directory, err := strconv.ParseUint(path.Base(name), 16, 64)
	return directory, err == nil && getDirectory(epochPrefix, directory<<directoryLevel) == name
}

func (r segmentRange) formatName(epochPrefix string) string {
	return getDirectory(epochPrefix, r.beginLeaf) + fmt.Sprintf(rangeFormat, r.afterIndex, r.lastIndex, r.beginLeaf, r.endLeaf)
}

func parseSegmentName(epochPrefix, name string) (r segmentRange, _ error) {
	remaining := path.Base(name)
	for _, number := range []*uint64{&r.afterIndex, &r.lastIndex, &r.beginLeaf, &r.endLeaf} {
		var digits string
		digits, remaining, _ = strings.Cut(remaining, "-")
		*number, _ = strconv.ParseUint(digits, 16, 64) // The name is then formatted differently.
	}
	if r.formatName(epochPrefix) != name || r.afterIndex >= r.lastIndex || r.beginLeaf > r.endLeaf {
		return r, fmt.Errorf("object %s is not named as a segment", name)
	}
	return r, nil
}

// getBlockRange returns the leaves that share a block with leafIndex.
func (r segmentRange) getBlockRange(leafIndex uint64) (begin, end uint64) {
	aligned := leafIndex >> blockLevel << blockLevel
	return max(aligned, r.beginLeaf), min(aligned+1<<blockLevel, r.endLeaf)
}

func (r segmentRange) getBlockIndex(leafIndex uint64) int {
	return 1 + int(leafIndex>>blockLevel-r.beginLeaf>>blockLevel)
}

// encodeSegment returns the blocks of segment. It refuses leaves that do not lead to the segment's root.
func encodeSegment(segment *auditlog.Segment, extent segmentRange) ([][]byte, error) {
	mark := segment.Mark
	leaves, err := audit.SplitRun(segment.Leaves)
	if err != nil {
		return nil, err
	}
	header := &ledgerpb.SegmentHeader{Version: formatVersion, Frontier: segment.Frontier, WriterUsesMarkers: true}
	header.AuditRoot, err = audit.HashLeaves(extent.beginLeaf, segment.Frontier, leaves, func(id compact.NodeID, hash []byte) {
		if id.Level >= blockLevel {
			header.Nodes = append(header.Nodes, &ledgerpb.Node{Level: uint32(id.Level), Index: id.Index, Hash: hash})
		}
	})
	if err != nil || !bytes.Equal(header.AuditRoot, mark.AuditRoot) {
		return nil, fmt.Errorf("the stored leaves in [%d, %d) do not lead to root %x",
			extent.beginLeaf, extent.endLeaf, mark.AuditRoot)
	}

	changeLists, err := encodeChangeLists(segment.ChangeBlocks, header)
	if err != nil {
		return nil, err
	}
	blocks, remaining := [][]byte{wire.Marshal(header)}, segment.Leaves
	for begin := extent.beginLeaf; begin < extent.endLeaf; {
		_, end := extent.getBlockRange(begin)
		byteCount := 0
		for _, leaf := range leaves[begin-extent.beginLeaf : end-extent.beginLeaf] {
			byteCount += audit.CountRunBytes(leaf)
		}
		blocks, remaining, begin = append(blocks, remaining[:byteCount]), remaining[byteCount:], end
	}
	list := &ledgerpb.EntryList{}
	for _, entry := range segment.Entries {
		list.Entries = append(list.Entries, &ledgerpb.Entry{Index: entry.Index, Data: entry.Data, Epoch: lineage.EncodeEpoch(entry.Epoch)})
	}
	return append(append(blocks, wire.Marshal(list)), changeLists...), nil
}

// segmentReader reads one stored segment.
type segmentReader struct {
	segmentRange
	name   string
	object blockSource
	header *ledgerpb.SegmentHeader
}

func readSegmentHeader(ctx context.Context, location segmentLocation, object blockSource) (*segmentReader, error) {
	s := &segmentReader{location.segmentRange, location.formatName(location.epochPrefix), object, &ledgerpb.SegmentHeader{}}
	if err := s.decodeBlock(ctx, 0, s.header); err != nil {
		return nil, err
	}
	if s.header.Version != formatVersion {
		return nil, fmt.Errorf("%s has version %d, expected %d", s.name, s.header.Version, formatVersion)
	}
	return s, nil
}

func (s *segmentReader) decodeBlock(ctx context.Context, index int, message interface{ UnmarshalVTUnsafe([]byte) error }) error {
	block, err := s.object.ReadBlock(ctx, index)
	if err != nil {
		return err
	}
	if err := message.UnmarshalVTUnsafe(block); err != nil {
		return fmt.Errorf("decode block %d of %s: %w", index, s.name, err)
	}
	return nil
}

// readLeafBlock returns the leaves in getBlockRange(leafIndex).
func (s *segmentReader) readLeafBlock(ctx context.Context, leafIndex uint64) ([][]byte, error) {
	block, err := s.object.ReadBlock(ctx, s.getBlockIndex(leafIndex))
	if err != nil {
		return nil, err
	}
	leaves, err := audit.SplitRun(block)
	if begin, end := s.getBlockRange(leafIndex); err != nil || uint64(len(leaves)) != end-begin {
		return nil, fmt.Errorf("%s does not hold the leaves in [%d, %d)", s.name, begin, end)
	}
	return leaves, nil
}
