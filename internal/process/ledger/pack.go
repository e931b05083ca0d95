package ledger

// A pack holds the blocks of many segments of one epoch, unchanged and under their own names, so every rule about
// segments also holds for packed ones. Merged segments would be smaller, but would lose the ends that backups and
// fences name. The name of a pack has a digest of its content, so all its copies agree, whoever has written them.
//
// A segment is deleted only after every location has its pack. A reader therefore looks for a segment first, and
// for its pack afterwards. See journal/archive-packs.md.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/ledger/ledgerpb"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

const (
	// The directories of a pack have the same span: their number >> spanLevel. That is all but its last hexadecimal digit.
	spanLevel = 4
	// A chunk takes no further block beyond chunkBytes, which a proof reads for each segment that it needs.
	chunkBytes      = 256 << 10
	packDigestBytes = 16
	packNameFormat  = "%013x-%013x-%x"
)

// packName is what the name of a pack says: the numbers of the first and last directory of its segments.
type packName struct {
	name                          string
	firstDirectory, lastDirectory uint64
}

func getPackPrefix(epochPrefix string) string { return epochPrefix + "packs/" }

// getSpanPackPrefix begins the names of the packs that may have segments of directory.
func getSpanPackPrefix(epochPrefix string, directory uint64) string {
	return fmt.Sprintf("%s%012x", getPackPrefix(epochPrefix), directory>>spanLevel)
}

func parsePackName(name string) (parsed packName, isValid bool) {
	var digest []byte
	_, err := fmt.Sscanf(path.Base(name), packNameFormat, &parsed.firstDirectory, &parsed.lastDirectory, &digest)
	parsed.name = name
	return parsed, err == nil && IsArchiveName(name) &&
		parsed.firstDirectory <= parsed.lastDirectory && parsed.firstDirectory>>spanLevel == parsed.lastDirectory>>spanLevel
}

func (n packName) coversDirectory(directory uint64) bool {
	return n.firstDirectory <= directory && directory <= n.lastDirectory
}

// blockSource is a stored segment, or a pack.
type blockSource interface {
	ReadBlock(ctx context.Context, index int) ([]byte, error)
	CheckLength(ctx context.Context) error
}

// packChunk is read once for all segments that refer to it, and freed with the last of them.
type packChunk struct {
	pack  blockSource
	index int
	// lock guards blocks. It is a channel, so that a wait for it ends with its context.
	lock   chan struct{}
	blocks [][]byte
}

func (c *packChunk) readBlocks(ctx context.Context) ([][]byte, error) {
	select {
	case c.lock <- struct{}{}:
		defer func() { <-c.lock }()
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if c.blocks == nil {
		encoded, err := c.pack.ReadBlock(ctx, c.index)
		chunk := &ledgerpb.PackChunk{}
		if err == nil {
			err = chunk.UnmarshalVTUnsafe(encoded)
		}
		if err != nil {
			return nil, err
		}
		c.blocks = chunk.Blocks
	}
	return c.blocks, nil
}

// packedSegment implements blockSource.
type packedSegment struct {
	packName string
	// chunks and blockIndexes are indexed by the segment's block, and are not empty.
	chunks       []*packChunk
	blockIndexes []uint32
}

func (s *packedSegment) ReadBlock(ctx context.Context, index int) ([]byte, error) {
	if index < 0 || index >= len(s.chunks) {
		return nil, fmt.Errorf("read a segment in %s: block index is %d, expected less than %d", s.packName, index, len(s.chunks))
	}
	blocks, err := s.chunks[index].readBlocks(ctx)
	if err != nil {
		return nil, err
	} else if int(s.blockIndexes[index]) >= len(blocks) {
		return nil, fmt.Errorf("read %s: %w: chunk %d has %d blocks", s.packName, blobstore.ErrDamaged, s.chunks[index].index, len(blocks))
	}
	return blocks[s.blockIndexes[index]], nil
}

func (s *packedSegment) CheckLength(ctx context.Context) error {
	return s.chunks[0].pack.CheckLength(ctx)
}

// readPackIndex returns the segments of a pack.
func readPackIndex(ctx context.Context, pack blockSource, epochPrefix, name string) ([]segmentLocation, error) {
	encoded, err := pack.ReadBlock(ctx, 0)
	if err != nil {
		return nil, err
	}
	index := &ledgerpb.PackIndex{}
	if err := index.UnmarshalVT(encoded); err != nil {
		return nil, fmt.Errorf("decode the index of %s: %w", name, err)
	} else if index.Version != formatVersion {
		return nil, fmt.Errorf("%s has version %d, expected %d", name, index.Version, formatVersion)
	}
	locations, chunks := make([]segmentLocation, len(index.Segments)), map[uint32]*packChunk{}
	for segmentIndex, record := range index.Segments {
		if len(record.ChunkIndexes) == 0 || len(record.ChunkIndexes) != len(record.BlockIndexes) ||
			record.AfterIndex >= record.LastIndex || record.BeginLeaf > record.EndLeaf {
			return nil, fmt.Errorf("read %s: %w: segment %d of its index is malformed", name, blobstore.ErrDamaged, segmentIndex)
		}
		packed := &packedSegment{packName: name, blockIndexes: record.BlockIndexes}
		for _, chunkIndex := range record.ChunkIndexes {
			if chunks[chunkIndex] == nil {
				chunks[chunkIndex] = &packChunk{pack: pack, index: int(chunkIndex), lock: make(chan struct{}, 1)}
			}
			packed.chunks = append(packed.chunks, chunks[chunkIndex])
		}
		locations[segmentIndex] = segmentLocation{
			epochPrefix, segmentRange{record.AfterIndex, record.LastIndex, record.BeginLeaf, record.EndLeaf}, packed,
		}
	}
	return locations, nil
}

// listPacks returns the packs whose names begin with prefix. One that only a minority has had may disappear: none
// of its segments was deleted for it.
func (a *Archive) listPacks(ctx context.Context, prefix string) (packs []packName, _ error) {
	names, err := a.store.ListDirectories(ctx, prefix)
	if _, hasVanished := errors.AsType[*quorumstore.VanishedError](err); err != nil && !hasVanished {
		return nil, err
	}
	for _, name := range names {
		if pack, isValid := parsePackName(name); isValid {
			packs = append(packs, pack)
		}
	}
	return packs, nil
}

// listPackedSegments returns the segments in packs whose directory is from firstDirectory to lastDirectory.
// With an error for which isUnreadable holds, it returns those of the other packs.
func (a *Archive) listPackedSegments(
	ctx context.Context, epochPrefix string, packs []packName, firstDirectory, lastDirectory uint64,
) (locations []segmentLocation, unreadableErr error) {
	for _, pack := range packs {
		if pack.lastDirectory < firstDirectory || pack.firstDirectory > lastDirectory {
			continue
		}
		object, err := a.store.OpenObject(ctx, pack.name)
		var packed []segmentLocation
		if err == nil {
			packed, err = readPackIndex(ctx, object, epochPrefix, pack.name)
		}
		if isUnreadable(err) {
			unreadableErr = err
		} else if err != nil && !errors.Is(err, blobstore.ErrNotFound) { // See listPacks.
			return nil, err
		}
		locations = append(locations, slices.DeleteFunc(packed, func(location segmentLocation) bool {
			return location.getDirectoryNumber() < firstDirectory || location.getDirectoryNumber() > lastDirectory
		})...)
	}
	return locations, unreadableErr
}

// findPackedSegments returns the packed segments of one directory. A segment may be in several packs.
func (a *Archive) findPackedSegments(ctx context.Context, epochPrefix string, directory uint64) ([]segmentLocation, error) {
	packs, err := a.listPacks(ctx, getSpanPackPrefix(epochPrefix, directory))
	if err != nil {
		return nil, err
	}
	return a.listPackedSegments(ctx, epochPrefix, packs, directory, directory)
}

// packBuilder collects segments of one span, in the order of their names. Its zero value is empty.
type packBuilder struct {
	locations []segmentLocation
	records   []*ledgerpb.PackedSegment
	// chunks are encoded. lastChunk follows them, and has lastChunkBytes.
	chunks                    [][]byte
	lastChunk                 ledgerpb.PackChunk
	lastChunkBytes, byteCount int
}

func (b *packBuilder) finishChunk() {
	b.chunks, b.lastChunk.Blocks, b.lastChunkBytes = append(b.chunks, wire.Marshal(&b.lastChunk)), nil, 0
}

func (b *packBuilder) addSegment(location segmentLocation, blocks [][]byte) {
	record := &ledgerpb.PackedSegment{
		AfterIndex: location.afterIndex, LastIndex: location.lastIndex, BeginLeaf: location.beginLeaf, EndLeaf: location.endLeaf,
	}
	for _, block := range blocks {
		if b.lastChunkBytes > 0 && b.lastChunkBytes+len(block) > chunkBytes {
			b.finishChunk()
		}
		record.ChunkIndexes = append(record.ChunkIndexes, uint32(1+len(b.chunks)))
		record.BlockIndexes = append(record.BlockIndexes, uint32(len(b.lastChunk.Blocks)))
		b.lastChunk.Blocks = append(b.lastChunk.Blocks, block)
		b.lastChunkBytes, b.byteCount = b.lastChunkBytes+len(block), b.byteCount+len(block)
	}
	b.locations, b.records = append(b.locations, location), append(b.records, record)
}

// finishPack requires at least one segment.
func (b *packBuilder) finishPack() (name string, blocks [][]byte) {
	b.finishChunk()
	blocks = append([][]byte{wire.Marshal(&ledgerpb.PackIndex{Version: formatVersion, Segments: b.records})}, b.chunks...)
	digest := sha256.New()
	for _, block := range blocks {
		digest.Write(binary.BigEndian.AppendUint32(nil, uint32(len(block))))
		digest.Write(block)
	}
	first, last := b.locations[0], b.locations[len(b.locations)-1]
	return getPackPrefix(first.epochPrefix) +
		fmt.Sprintf(packNameFormat, first.getDirectoryNumber(), last.getDirectoryNumber(), digest.Sum(nil)[:packDigestBytes]), blocks
}
