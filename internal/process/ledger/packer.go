package ledger

// The packer keeps no state of its own. A crash leaves a pack in some locations, or a pack everywhere beside some of its
// segments, and so does the rollback of a location. The next run finds those segments, completes their pack, and deletes them.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/process/blobstore"
)

const (
	// A pack takes no further segment once it has maxPackBytes before compression, or maxPackSegmentCount.
	maxPackBytes        = 64 << 20
	maxPackSegmentCount = 8192
	// minPackSegmentCount is the least that is packed of a span that still grows. It bounds the number of packs,
	// however often the packer runs.
	minPackSegmentCount = 4096
	// maxParallelPackCount bounds the partitions that are packed at once. Each holds a few copies of one pack.
	maxParallelPackCount = 4
)

// ErrEarlierProtocol means that a node that cannot read packs may still use the archive.
var ErrEarlierProtocol = fmt.Errorf("no partition has archived an entry of protocol %d, and earlier releases cannot read packs", version.Packs)

// PackOptions is the argument of Pack.
type PackOptions struct {
	// IncludesNewest packs all but the last segment of each epoch. Otherwise its last directory stays, which the repair follows.
	IncludesNewest bool
	// AllowsEarlierProtocol omits the check for ErrEarlierProtocol.
	AllowsEarlierProtocol bool
	// MinPackAge is how long a pack must have existed, by GetTime, before its segments are deleted. At 0, GetTime may be nil.
	MinPackAge time.Duration
	GetTime    func() time.Time
	// OnPack, if set, receives the totals after each pack, one call at a time.
	OnPack func(PackReport)
}

// PackReport counts the packs that every location has been verified to hold, and the segments deleted for them.
// DeferredPackCount counts the new packs whose segments a later run deletes.
type PackReport struct{ PackCount, SegmentCount, DeferredPackCount int }

// packer performs one Pack.
type packer struct {
	PackOptions
	archive *Archive

	mutex  sync.Mutex
	report PackReport
	// skipErr is that of the first object that was skipped as unreadable.
	skipErr error
}

// Pack replaces old segments by packs. It needs every location, and the right to delete. Any number may run at once.
// A segment that is damaged or in cold storage stays, and its error is returned after the others are packed.
func (a *Archive) Pack(ctx context.Context, options PackOptions) (PackReport, error) {
	if err := a.store.RequireAllMembers(ctx); err != nil {
		return PackReport{}, err
	}
	partitions, err := a.listPartitions(ctx)
	if err != nil {
		return PackReport{}, err
	} else if len(partitions) == 0 {
		return PackReport{}, fmt.Errorf("%w of any partition", ErrEmpty)
	}
	if !options.AllowsEarlierProtocol {
		if err := a.checkReadersKnowPacks(ctx, partitions); err != nil {
			return PackReport{}, err
		}
	}
	p := &packer{PackOptions: options, archive: a}
	err = a.store.RunTasks(ctx, len(partitions), maxParallelPackCount, func(ctx context.Context, index int) error {
		return p.packPartition(ctx, partitions[index])
	})
	return p.report, cmp.Or(err, p.skipErr)
}

// checkReadersKnowPacks requires a current history that ends in a protocol which no earlier release can run.
func (a *Archive) checkReadersKnowPacks(ctx context.Context, partitions []group.ID) error {
	var unreadableErr error
	for _, partition := range partitions {
		lineage, err := a.ReadLineage(ctx, partition, 0)
		if errors.Is(err, ErrEmpty) {
			continue
		} else if err != nil {
			return err
		}
		segment, err := a.loadLastSegment(ctx, getEpochPrefix(partition, lineage.GetEpochID()))
		if isUnreadable(err) {
			unreadableErr = err
		} else if err != nil {
			return err
		}
		for _, entry := range segment.entries {
			if decoded := (&corepb.Entry{}); decoded.UnmarshalVTUnsafe(entry.Data) == nil && version.Packs.AppliesAt(decoded.Version) {
				return nil
			}
		}
	}
	return cmp.Or(unreadableErr, ErrEarlierProtocol)
}

func (p *packer) packPartition(ctx context.Context, partition group.ID) error {
	epochIDs, err := p.archive.listNumbers(ctx, getPartitionPrefix(partition), "/")
	for index := 0; index < len(epochIDs) && err == nil; index++ {
		err = p.packEpoch(ctx, getEpochPrefix(partition, epochIDs[index]), index+1 < len(epochIDs))
	}
	return err
}

func (p *packer) packEpoch(ctx context.Context, epochPrefix string, hasEnded bool) error {
	last, err := p.archive.findLastSegment(ctx, epochPrefix)
	if err != nil || last.lastIndex == 0 {
		return err
	}
	units, err := p.archive.listUnits(ctx, epochPrefix)
	var directories []uint64
	for _, unit := range units {
		if unit.packs == nil && (unit.first < last.getDirectoryNumber() || unit.first == last.getDirectoryNumber() && p.IncludesNewest) {
			directories = append(directories, unit.first)
		}
	}
	for len(directories) > 0 && err == nil {
		span := directories[0] >> spanLevel
		count, _ := slices.BinarySearch(directories, (span+1)<<spanLevel)
		minCount := minPackSegmentCount
		if hasEnded || p.IncludesNewest || span < last.getDirectoryNumber()>>spanLevel {
			minCount = 1
		}
		err, directories = p.packSpan(ctx, last, directories[:count], minCount), directories[count:]
	}
	return err
}

// packSpan packs the segments in directories that end before last, if at least minCount are in no pack.
func (p *packer) packSpan(ctx context.Context, last segmentLocation, directories []uint64, minCount int) error {
	var segments []segmentLocation
	for _, directory := range directories {
		loose, _, err := p.archive.listLooseSegments(ctx, last.epochPrefix, directory)
		if err != nil {
			return err
		}
		segments = append(segments, slices.DeleteFunc(loose, func(location segmentLocation) bool { return location.lastIndex >= last.lastIndex })...)
	}
	packs, err := p.archive.listPacks(ctx, getSpanPackPrefix(last.epochPrefix, directories[0]))
	for index := 0; index < len(packs) && len(segments) > 0 && err == nil; index++ {
		segments, err = p.resumePack(ctx, packs[index], segments)
	}
	if err == nil && len(segments) >= minCount {
		err = p.packSegments(ctx, segments)
	}
	for index := 0; index < len(directories) && err == nil; index++ {
		err = p.archive.store.RemoveEmptyDirectory(ctx, getDirectory(last.epochPrefix, directories[index]<<directoryLevel))
	}
	return err
}

// skipUnreadable returns nil, and records err, if that is the fault of one object.
func (p *packer) skipUnreadable(err error) error {
	if !isUnreadable(err) {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.skipErr = cmp.Or(p.skipErr, fmt.Errorf("skipped an unreadable object: %w", err))
	return nil
}

// resumePack deletes those of segments that pack has, and returns the others. An unreadable pack has none.
func (p *packer) resumePack(ctx context.Context, pack packName, segments []segmentLocation) ([]segmentLocation, error) {
	packed, err := p.archive.listPackedSegments(ctx, segments[0].epochPrefix, []packName{pack}, pack.firstDirectory, pack.lastDirectory)
	isPacked := makeSegmentSet(packed)
	var replaced, others []segmentLocation
	for _, location := range segments {
		if isPacked[location.segmentRange] {
			replaced = append(replaced, location)
		} else {
			others = append(others, location)
		}
	}
	if len(replaced) > 0 {
		err = p.replaceSegments(ctx, pack.name, replaced, func() ([]byte, error) { return p.archive.store.ReadEncoded(ctx, pack.name) })
	}
	if err != nil {
		return segments, p.skipUnreadable(err)
	}
	return others, nil
}

// segmentBlocks is a segment as it was written. err is that of reading it.
type segmentBlocks struct {
	location segmentLocation
	blocks   [][]byte
	err      error
}

func (p *packer) packSegments(ctx context.Context, segments []segmentLocation) error {
	reader := readAhead[segmentLocation, segmentBlocks]{
		limits: p.archive.limits, initialCount: maxWindowCount, maxCount: maxWindowCount,
		estimateBytes: func(location segmentLocation) int { return location.countLeaves() * minLeafBytes },
		load: func(ctx context.Context, location segmentLocation) (segmentBlocks, error) {
			object, err := p.archive.store.LoadObject(ctx, location.formatName(location.epochPrefix))
			var blocks [][]byte
			for err == nil && len(blocks) < object.CountBlocks() {
				var block []byte
				block, err = object.ReadBlock(ctx, len(blocks))
				blocks = append(blocks, block)
			}
			return segmentBlocks{location, blocks, err}, nil
		},
	}
	builder := &packBuilder{}
	for segment, err := range reader.loadInOrder(ctx, iterateValues(segments)) {
		switch {
		case err != nil, errors.Is(segment.err, blobstore.ErrNotFound): // Another packer has taken it.
		case segment.err != nil:
			err = p.skipUnreadable(segment.err)
		default:
			builder.addSegment(segment.location, segment.blocks)
		}
		if err == nil && (builder.byteCount >= maxPackBytes || len(builder.locations) == maxPackSegmentCount) {
			err, builder = p.writePack(ctx, builder), &packBuilder{}
		}
		if err != nil {
			return err
		}
	}
	if len(builder.locations) == 0 {
		return nil
	}
	return p.writePack(ctx, builder)
}

func (p *packer) writePack(ctx context.Context, builder *packBuilder) error {
	name, blocks := builder.finishPack()
	return p.replaceSegments(ctx, name, builder.locations, func() ([]byte, error) {
		return p.archive.store.GetLocations()[0].Store.Encode(name, blocks...)
	})
}

// replaceSegments first reads each of segments from the encoded pack, as a restore would.
func (p *packer) replaceSegments(ctx context.Context, name string, segments []segmentLocation, readContent func() ([]byte, error)) error {
	if isDeferred, err := p.deferDeletion(ctx, name, readContent); isDeferred || err != nil {
		return err
	}
	content, err := readContent()
	if err != nil {
		return err
	}
	object, err := p.archive.store.GetLocations()[0].Store.VerifyEncoded(name, content)
	if err != nil {
		return err
	}
	packed, err := readPackIndex(ctx, object, segments[0].epochPrefix, name)
	if err != nil {
		return err
	}
	isReplaced := makeSegmentSet(segments)
	var replacedNames []string
	for index, location := range packed {
		if packed[index] = (segmentLocation{}); !isReplaced[location.segmentRange] {
			continue
		}
		segment, err := readSegmentHeader(ctx, location, location.packed)
		if err == nil {
			_, err = segment.readEntries(ctx)
		}
		if err != nil {
			return fmt.Errorf("verify %s: %w", name, err)
		}
		replacedNames = append(replacedNames, segment.name)
	}
	report := PackReport{PackCount: 1, SegmentCount: len(replacedNames)}
	if p.GetTime != nil { // An earlier run may have had a greater MinPackAge.
		replacedNames = append(replacedNames, getPackTimeName(name))
	}
	if err = p.archive.store.ReplaceObjects(ctx, replacedNames, name, content); err == nil {
		p.addToReport(report)
	}
	return err
}

func (p *packer) addToReport(added PackReport) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.report.PackCount += added.PackCount
	p.report.SegmentCount += added.SegmentCount
	if p.report.DeferredPackCount += added.DeferredPackCount; p.OnPack != nil {
		p.OnPack(p.report)
	}
}
