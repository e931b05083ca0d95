package ledger

// This file finds segments by their names.

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
)

const (
	// maxSearchedDirectories bounds the search for the segment of a leaf. One entry would need 256,000 leaves to exceed it.
	maxSearchedDirectories = 64
	// maxListingWindowCount bounds the directories that a scan lists ahead. A busy partition has few segments in each.
	maxListingWindowCount = 8
)

// listSegments returns the segments in a directory, in order of afterIndex. It ignores other files.
func (a *Archive) listSegments(ctx context.Context, epochPrefix, directory string) (locations []segmentLocation, err error) {
	names, err := a.store.ListDirectories(ctx, directory)
	for _, name := range names {
		if extent, err := parseSegmentName(epochPrefix, name); err == nil {
			locations = append(locations, segmentLocation{epochPrefix: epochPrefix, segmentRange: extent})
		}
	}
	return locations, err
}

// listSegmentDirectories returns those of an epoch, in ascending order.
func (a *Archive) listSegmentDirectories(ctx context.Context, epochPrefix string) ([]string, error) {
	names, err := a.store.ListDirectories(ctx, epochPrefix)
	return slices.DeleteFunc(names, func(name string) bool { return !IsArchiveName(name) }), err
}

// scanSegments yields an epoch's segments from the directory of leafIndex on, and then at most one error.
func (a *Archive) scanSegments(ctx context.Context, epochPrefix string, leafIndex uint64) iter.Seq2[segmentLocation, error] {
	return func(yield func(segmentLocation, error) bool) {
		directories, err := a.listSegmentDirectories(ctx, epochPrefix)
		if err != nil {
			yield(segmentLocation{}, err)
			return
		}
		firstIndex, _ := slices.BinarySearch(directories, getDirectory(epochPrefix, leafIndex))
		lister := readAhead[string, []segmentLocation]{
			limits: a.limits, initialCount: 1, maxCount: maxListingWindowCount,
			load: func(ctx context.Context, directory string) ([]segmentLocation, error) {
				return a.listSegments(ctx, epochPrefix, directory)
			},
		}
		for locations, err := range lister.loadInOrder(ctx, iterateValues(directories[firstIndex:])) {
			if err != nil {
				yield(segmentLocation{}, err)
				return
			}
			for _, location := range locations {
				if !yield(location, nil) {
					return
				}
			}
		}
	}
}

// findLastSegment returns the zero segmentLocation if the epoch has no segment.
func (a *Archive) findLastSegment(ctx context.Context, epochPrefix string) (segmentLocation, error) {
	directories, err := a.listSegmentDirectories(ctx, epochPrefix)
	if err != nil {
		return segmentLocation{}, err
	}
	for _, directory := range slices.Backward(directories) {
		segments, err := a.listSegments(ctx, epochPrefix, directory)
		if err != nil {
			return segmentLocation{}, err
		}
		if len(segments) > 0 {
			// Segments can overlap, so the last name need not reach furthest.
			return slices.MaxFunc(segments, func(a, b segmentLocation) int { return cmp.Compare(a.lastIndex, b.lastIndex) }), nil
		}
	}
	return segmentLocation{}, nil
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
	for distance := range min(leafIndex>>directoryLevel+1, maxSearchedDirectories) {
		directory := getDirectory(epochPrefix, leafIndex-distance<<directoryLevel)
		segments, isListed := f.listings[directory]
		if !isListed {
			var err error
			if segments, err = f.archive.listSegments(ctx, epochPrefix, directory); err != nil {
				return segmentLocation{}, err
			}
			f.listings[directory] = segments
		}
		if index := slices.IndexFunc(segments, isMatch); index >= 0 {
			return segments[index], nil
		}
	}
	return segmentLocation{}, fmt.Errorf("%w: no segment under %s has leaf %d", ErrGap, epochPrefix, leafIndex)
}
