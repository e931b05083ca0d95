package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

var stepDiscardTornFrame = probe.NewStep("storage.discard_torn_frame")

// ReplayFunc receives the concatenated records of one frame, valid only during the call.
type ReplayFunc func(position uint64, records []byte) error

// Open verifies and replays the log. It drops a torn last frame; any other
// damage is disk.ErrCorrupt, and so is an absent log unless mayCreate is set.
func Open(config Config, mayCreate bool, replay ReplayFunc) (*WAL, error) {
	w := &WAL{config: config}
	if err := w.load(mayCreate, replay); err != nil {
		return nil, errors.Join(err, w.closeFiles())
	}
	w.synced.Store(w.end)
	return w, nil
}

func (w *WAL) load(mayCreate bool, replay ReplayFunc) error {
	if err := w.openSegments(); err != nil {
		return err
	}
	if len(w.segments) > 0 {
		return w.replaySegments(replay)
	}
	if !mayCreate {
		return fmt.Errorf("%w: no log segment exists", disk.ErrCorrupt)
	}
	first, err := w.createSegment(1, uint64(w.config.MinSegmentBytes))
	w.segments, w.end = []*segment{first}, segmentHeaderBytes
	return err
}

func (w *WAL) openSegments() error {
	names, err := w.config.Disk.ListFiles()
	if err != nil {
		return err
	}
	if slices.Contains(names, spareName) {
		if err := w.config.Disk.RemoveFile(spareName); err != nil {
			return err
		}
	}
	for _, name := range names {
		sequence, isSegment := parseSegmentName(name)
		if !isSegment {
			continue
		}
		s := &segment{sequence: sequence}
		if count := len(w.segments); count > 0 && w.segments[count-1].sequence+1 != sequence {
			return s.newCorruptionError("its predecessor is missing")
		}
		if s.file, err = w.config.Disk.OpenFile(name); err != nil {
			return err
		}
		w.segments = append(w.segments, s)
	}
	return w.config.Disk.SyncDirectory()
}

// replayer holds the progress of Open.
type replayer struct {
	replay  ReplayFunc
	content []byte
	// last is the last valid frame; its data is a copy.
	last frame
	// digest covers the frames up to last.
	digest uint64
}

func (w *WAL) replaySegments(replay ReplayFunc) error {
	r := replayer{replay: replay}
	for index, s := range w.segments {
		s.start = w.end
		endOffset, err := r.replaySegment(s)
		if err != nil {
			return err
		}
		w.end += endOffset
		if r.last.segment != s || !r.last.endsSegment {
			w.digest = r.digest
			return w.adoptTail(&r, index)
		}
	}
	return r.last.segment.newCorruptionError("its successor is missing")
}

func (r *replayer) readSegment(s *segment) error {
	size, err := s.file.GetSize()
	if err != nil {
		return err
	}
	r.content = slices.Grow(r.content[:0], int(size))[:size]
	if _, err := s.file.ReadAt(r.content, 0); err != nil {
		return err
	}
	return s.decodeHeader(r.content)
}

func (r *replayer) replaySegment(s *segment) (endOffset uint64, err error) {
	if err := r.readSegment(s); err != nil {
		return 0, err
	}
	endOffset = segmentHeaderBytes
	for {
		f, isValid := s.decodeFrame(r.content, endOffset)
		if !isValid {
			break
		}
		if err := r.replay(s.start+endOffset+frameHeaderBytes, f.data[frameHeaderBytes:]); err != nil {
			return 0, err
		}
		endOffset += uint64(len(f.data))
		r.last, r.digest = f, f.extendDigest(r.digest)
	}
	r.last.data = slices.Clone(r.last.data)
	if s.hasFrameAfter(r.content, endOffset) {
		return 0, s.newCorruptionError("the frame at offset %d is invalid and is not the last", endOffset)
	}
	if s.hasFrameHeader(r.content, endOffset) {
		stepDiscardTornFrame.Record()
	}
	return endOffset, nil
}

// adoptTail continues the log in the segment at index, the first that no frame ends.
func (w *WAL) adoptTail(r *replayer, index int) error {
	for _, unused := range w.segments[index+1:] {
		if err := r.readSegment(unused); err != nil {
			return err
		}
		if unused.hasFrameAfter(r.content, 0) {
			return w.segments[index].newCorruptionError("its last frame is missing")
		}
	}
	if first := w.segments[0]; first.sequence > max(r.last.oldestSequence, 1) {
		return first.newCorruptionError("its predecessor is missing")
	}
	if err := w.eraseTornHeader(w.segments[index]); err != nil {
		return err
	}
	if err := w.removeSegmentsAfter(index); err != nil {
		return err
	}
	if r.last.segment == nil {
		return nil
	}
	if len(r.last.data) > frameHeaderBytes {
		w.recordEnd = w.end
	}
	// The last frame may be only in the page cache, even as clean pages after a failed sync.
	if err := r.last.write(); err != nil {
		return err
	}
	return r.last.segment.file.Sync()
}

// eraseTornHeader zeroes the header after the last frame of tail. Otherwise a second torn
// write could complete the dropped frame, which may name a successor that has been removed.
func (w *WAL) eraseTornHeader(tail *segment) error {
	if _, err := tail.file.WriteAt(zeroBlock[:frameHeaderBytes], int64(w.end-tail.start)); err != nil {
		return err
	}
	return tail.file.Sync()
}

// removeSegmentsAfter removes prepared segments that no frame reached. There
// can be several, because appends move on to a segment before it is written.
func (w *WAL) removeSegmentsAfter(index int) error {
	for last := len(w.segments) - 1; last > index; last-- {
		s := w.segments[last]
		w.segments = w.segments[:last]
		if err := errors.Join(s.file.Close(), w.config.Disk.RemoveFile(formatSegmentName(s.sequence))); err != nil {
			return err
		}
		if err := w.config.Disk.SyncDirectory(); err != nil {
			return err
		}
	}
	return nil
}
