package ledger

// A packer can delete a segment between any two requests of a reader, which then continues in the segment's pack.

import (
	"context"
	"errors"
	"path"
	"slices"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/quorumstore"
)

type openObjectFunc func(ctx context.Context, name string) (*quorumstore.Object, error)

// movingSegment is a blockSource that moves to a pack when its segment is missing or unreadable. It belongs to one goroutine.
type movingSegment struct {
	archive  *Archive
	location segmentLocation
	// current is nil if the segment could not be opened, and openErr then says why.
	current blockSource
	openErr error
}

func (a *Archive) openSegment(ctx context.Context, openObject openObjectFunc, location segmentLocation) (*segmentReader, error) {
	source := &movingSegment{archive: a, location: location}
	if location.packed != nil {
		source.current = location.packed
	} else if object, err := openObject(ctx, location.formatName(location.epochPrefix)); err == nil {
		source.current = object
	} else {
		source.openErr = err
	}
	return readSegmentHeader(ctx, location, source)
}

func (s *movingSegment) ReadBlock(ctx context.Context, index int) (block []byte, _ error) {
	err := s.useSource(ctx, func(source blockSource) (err error) {
		block, err = source.ReadBlock(ctx, index)
		return err
	})
	return block, err
}

func (s *movingSegment) CheckLength(ctx context.Context) error {
	return s.useSource(ctx, func(source blockSource) error { return source.CheckLength(ctx) })
}

func (s *movingSegment) useSource(ctx context.Context, use func(blockSource) error) error {
	err := s.openErr
	if s.current != nil {
		err = use(s.current)
	}
	if !errors.Is(err, blobstore.ErrNotFound) && !isUnreadable(err) {
		return err
	}
	candidates, listErr := s.archive.findPackedSegments(ctx, s.location.epochPrefix, s.location.getDirectoryNumber())
	if listErr != nil && !isUnreadable(listErr) {
		return listErr
	}
	for _, candidate := range candidates {
		if candidate.segmentRange != s.location.segmentRange {
			continue
		}
		if err = use(candidate.packed); err == nil {
			s.current = candidate.packed
			return nil
		}
	}
	if errors.Is(err, blobstore.ErrNotFound) && listErr != nil {
		return listErr
	}
	return err
}

// IsSegmentPacked reports whether name is that of a segment whose entries can be read from a pack. No repair replaces its loose copies.
func (a *Archive) IsSegmentPacked(ctx context.Context, name string) bool {
	epochPrefix := path.Dir(path.Dir(name)) + "/"
	extent, err := parseSegmentName(epochPrefix, name)
	if err != nil {
		return false
	}
	candidates, _ := a.findPackedSegments(ctx, epochPrefix, extent.getDirectoryNumber()) // One readable pack suffices.
	return slices.ContainsFunc(candidates, func(candidate segmentLocation) bool {
		if candidate.segmentRange != extent {
			return false
		}
		segment, err := readSegmentHeader(ctx, candidate, candidate.packed)
		if err == nil {
			_, err = segment.readEntries(ctx)
		}
		return err == nil
	})
}
