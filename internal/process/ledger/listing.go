package ledger

// This file finds segments by their names. A segment is loose, packed, or both; see pack.go for the order of listings.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

const (
	// maxSearchedDirectories bounds the search for the segment of a leaf. One entry would need 256,000 leaves to exceed it.
	maxSearchedDirectories = 64
	// maxListingWindowCount bounds the directories that a scan lists ahead. A busy partition has few segments in each.
	maxListingWindowCount = 8
)

// listLooseSegments returns the segments that are objects of their own in a directory. It ignores other files.
// vanished is not nil if an earlier listing has shown others.
func (a *Archive) listLooseSegments(
	ctx context.Context, epochPrefix string, directory uint64,
) (locations []segmentLocation, vanished *quorumstore.VanishedError, _ error) {
	names, err := a.store.ListDirectories(ctx, getDirectory(epochPrefix, directory<<directoryLevel))
	vanished, hasVanished := errors.AsType[*quorumstore.VanishedError](err)
	if err != nil && !hasVanished {
		return nil, nil, err
	}
	for _, name := range names {
		if extent, err := parseSegmentName(epochPrefix, name); err == nil {
			locations = append(locations, segmentLocation{epochPrefix: epochPrefix, segmentRange: extent})
		}
	}
	return locations, vanished, nil
}

// listSegments returns the loose and the packed segments of a directory, in order of afterIndex. If isUnreadable holds for
// its error, it returns all but those of that pack. They include an epoch's last: writers and cold starts need no more.
func (a *Archive) listSegments(ctx context.Context, epochPrefix string, directory uint64) ([]segmentLocation, error) {
	loose, vanished, err := a.listLooseSegments(ctx, epochPrefix, directory)
	if err != nil {
		return nil, err
	}
	packed, packErr := a.findPackedSegments(ctx, epochPrefix, directory)
	if packErr != nil && !isUnreadable(packErr) {
		return nil, packErr
	}
	if vanished != nil {
		isPacked := makeSegmentSet(packed)
		for _, name := range vanished.Names {
			if extent, err := parseSegmentName(epochPrefix, name); err == nil && !isPacked[extent] {
				return nil, &quorumstore.VanishedError{Names: []string{name}}
			}
		}
	}
	return mergeSegments(append(loose, packed...)), packErr
}

func makeSegmentSet(locations []segmentLocation) map[segmentRange]bool {
	set := map[segmentRange]bool{}
	for _, location := range locations {
		set[location.segmentRange] = true
	}
	return set
}

// mergeSegments sorts locations by name, and keeps the first of each name.
func mergeSegments(locations []segmentLocation) []segmentLocation {
	slices.SortStableFunc(locations, func(a, b segmentLocation) int {
		return cmp.Or(cmp.Compare(a.getDirectoryNumber(), b.getDirectoryNumber()), cmp.Compare(a.afterIndex, b.afterIndex),
			cmp.Compare(a.lastIndex, b.lastIndex), cmp.Compare(a.beginLeaf, b.beginLeaf), cmp.Compare(a.endLeaf, b.endLeaf))
	})
	return slices.CompactFunc(locations, func(a, b segmentLocation) bool { return a.segmentRange == b.segmentRange })
}

// listingUnit is one directory that may have loose segments, or else consecutive ones of a span that have only packs.
type listingUnit struct {
	first, last uint64
	packs       []packName
}

// listUnits returns the units of an epoch, in ascending order.
func (a *Archive) listUnits(ctx context.Context, epochPrefix string) (units []listingUnit, _ error) {
	names, err := a.store.ListDirectories(ctx, epochPrefix)
	vanished, hasVanished := errors.AsType[*quorumstore.VanishedError](err)
	if hasVanished {
		names = append(names, vanished.Names...) // The listing of each decides.
	} else if err != nil {
		return nil, err
	}
	packs, err := a.listPacks(ctx, getPackPrefix(epochPrefix))
	if err != nil {
		return nil, err
	}
	isLoose, packsBySpan := map[uint64]bool{}, map[uint64][]packName{}
	for _, pack := range packs {
		packsBySpan[pack.firstDirectory>>spanLevel] = append(packsBySpan[pack.firstDirectory>>spanLevel], pack)
		for directory := pack.firstDirectory; directory <= pack.lastDirectory; directory++ {
			isLoose[directory] = false
		}
	}
	for _, name := range names {
		directory, isValid := parseDirectoryName(epochPrefix, name)
		if _, isKnown := isLoose[directory]; isValid && !isKnown && hasVanished && slices.Contains(vanished.Names, name) {
			return nil, &quorumstore.VanishedError{Names: []string{name}}
		} else if isValid {
			isLoose[directory] = true
		}
	}
	for _, directory := range slices.Sorted(maps.Keys(isLoose)) {
		switch previous := len(units) - 1; {
		case isLoose[directory]:
			units = append(units, listingUnit{first: directory, last: directory})
		case previous >= 0 && units[previous].packs != nil && units[previous].first>>spanLevel == directory>>spanLevel:
			units[previous].last = directory
		default:
			units = append(units, listingUnit{directory, directory, packsBySpan[directory>>spanLevel]})
		}
	}
	return units, nil
}

func (a *Archive) listUnitSegments(ctx context.Context, epochPrefix string, unit listingUnit) ([]segmentLocation, error) {
	if unit.packs == nil {
		return a.listSegments(ctx, epochPrefix, unit.first)
	}
	packed, err := a.listPackedSegments(ctx, epochPrefix, unit.packs, unit.first, unit.last)
	return mergeSegments(packed), err
}

// unitListing lacks the segments of a pack if packErr is set.
type unitListing struct {
	segments []segmentLocation
	packErr  error
}

// takeSegments yields the segments and forgets each, so that the listing keeps no chunk that has been read.
func (l unitListing) takeSegments(yield func(segmentLocation) bool) {
	for index, location := range l.segments {
		if l.segments[index] = (segmentLocation{}); !yield(location) {
			return
		}
	}
}

// scanUnits yields the listings of an epoch from the directory of leafIndex on, and then at most one error.
func (a *Archive) scanUnits(ctx context.Context, epochPrefix string, leafIndex uint64) iter.Seq2[unitListing, error] {
	return func(yield func(unitListing, error) bool) {
		units, err := a.listUnits(ctx, epochPrefix)
		if err != nil {
			yield(unitListing{}, err)
			return
		}
		units = slices.DeleteFunc(units, func(unit listingUnit) bool { return unit.last < leafIndex>>directoryLevel })
		readAhead[listingUnit, unitListing]{
			limits: a.limits, initialCount: 1, maxCount: maxListingWindowCount,
			load: func(ctx context.Context, unit listingUnit) (unitListing, error) {
				unit.first = max(unit.first, leafIndex>>directoryLevel)
				segments, err := a.listUnitSegments(ctx, epochPrefix, unit)
				if isUnreadable(err) {
					return unitListing{segments, err}, nil
				}
				return unitListing{segments: segments}, err
			},
		}.loadInOrder(ctx, iterateValues(units))(yield)
	}
}

// scanSegments yields all of an epoch's segments from the directory of leafIndex on, and then at most one error.
func (a *Archive) scanSegments(ctx context.Context, epochPrefix string, leafIndex uint64) iter.Seq2[segmentLocation, error] {
	return func(yield func(segmentLocation, error) bool) {
		for listing, err := range a.scanUnits(ctx, epochPrefix, leafIndex) {
			if err = cmp.Or(err, listing.packErr); err != nil {
				yield(segmentLocation{}, err)
				return
			}
			for location := range listing.takeSegments {
				if !yield(location, nil) {
					return
				}
			}
		}
	}
}

// findLastSegment returns the segment that reaches furthest, or the zero segmentLocation if the epoch has none.
// Segments can overlap, so that one need not have the last name, nor be in the last directory.
func (a *Archive) findLastSegment(ctx context.Context, epochPrefix string) (last segmentLocation, _ error) {
	units, err := a.listUnits(ctx, epochPrefix)
	if err != nil {
		return last, err
	}
	for _, unit := range slices.Backward(units) {
		firstDirectory := getFirstOverlappingLeaf(last.endLeaf) >> directoryLevel
		if unit.last < firstDirectory {
			break
		}
		unit.first = max(unit.first, firstDirectory)
		segments, err := a.listUnitSegments(ctx, epochPrefix, unit)
		if err != nil && !isUnreadable(err) {
			return segmentLocation{}, err
		}
		for _, location := range segments {
			if location.lastIndex > last.lastIndex {
				last = location
			}
		}
		// The packer leaves the last segment loose, so a pack has it only if that copy is lost.
		if last.lastIndex == 0 && err != nil {
			return last, err
		}
	}
	return last, nil
}

// loadLastSegment returns no entries if the epoch has no segment.
func (a *Archive) loadLastSegment(ctx context.Context, epochPrefix string) (loadedSegment, error) {
	location, err := a.findLastSegment(ctx, epochPrefix)
	if err != nil || location.lastIndex == 0 {
		return loadedSegment{}, err
	}
	return a.loadSegment(ctx, location)
}

// ListSegmentNames returns the names of all segments of partition, as if none were packed.
func (a *Archive) ListSegmentNames(ctx context.Context, partition group.ID) (names []string, _ error) {
	epochIDs, err := a.listNumbers(ctx, getPartitionPrefix(partition), "/")
	for _, epochID := range epochIDs {
		for location, err := range a.scanSegments(ctx, getEpochPrefix(partition, epochID), 0) {
			if err != nil {
				return nil, err
			}
			names = append(names, location.formatName(location.epochPrefix))
		}
	}
	return names, err
}

// segmentFinder lists each directory at most once.
type segmentFinder struct {
	archive  *Archive
	listings map[string][]segmentLocation
}

func (a *Archive) newSegmentFinder() segmentFinder {
	return segmentFinder{a, map[string][]segmentLocation{}}
}

// searchSegments returns a matching segment from the directory of leafIndex or an earlier one.
func (f segmentFinder) searchSegments(
	ctx context.Context, epochPrefix string, leafIndex uint64, isMatch func(segmentLocation) bool,
) (segmentLocation, error) {
	var packErr error
	for distance := range min(leafIndex>>directoryLevel+1, maxSearchedDirectories) {
		if packErr != nil && leafIndex>>directoryLevel-distance < getFirstOverlappingLeaf(leafIndex)>>directoryLevel {
			break
		}
		directory := getDirectory(epochPrefix, leafIndex-distance<<directoryLevel)
		segments, isListed := f.listings[directory]
		var err error
		if !isListed {
			if segments, err = f.archive.listSegments(ctx, epochPrefix, leafIndex>>directoryLevel-distance); err == nil {
				f.listings[directory] = segments
			}
		}
		if index := slices.IndexFunc(segments, isMatch); index >= 0 {
			return segments[index], nil
		} else if isUnreadable(err) {
			packErr = err
		} else if err != nil {
			return segmentLocation{}, err
		}
	}
	return segmentLocation{}, cmp.Or(packErr, fmt.Errorf("%w: no segment under %s has leaf %d", ErrGap, epochPrefix, leafIndex))
}
