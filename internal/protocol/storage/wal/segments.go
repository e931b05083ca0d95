package wal

import (
	"errors"

	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/yield"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

const (
	segmentGrowthFactor = 4
	// zeroFillSyncBytes is synced at a time, so that frames never wait behind a whole segment.
	zeroFillSyncBytes = 1 << 20
)

var (
	stepRotateSegment  = probe.NewStep("storage.rotate_segment")
	stepRecycleSegment = probe.NewStep("storage.recycle_segment")

	zeroBlock [64 << 10]byte
)

// rotateIfFull moves to the next segment if a record of size bytes does not
// fit. It never waits: if the next segment is not ready, the current file grows.
func (w *WAL) rotateIfFull(size int) {
	current := w.segments[len(w.segments)-1]
	requiredBytes := w.end - current.start + uint64(size) + 3*frameHeaderBytes
	switch {
	case w.next != nil && requiredBytes > current.size:
		stepRotateSegment.Record()
		w.getOpenFrame().endsSegment = true
		w.next.start = w.end
		w.end += segmentHeaderBytes
		w.segments = append(w.segments, w.next)
		w.next, w.isNextRequested = nil, false
	case w.next == nil && !w.isNextRequested && requiredBytes > current.size/2:
		w.isNextRequested = true
		nextSize := min(current.size*segmentGrowthFactor, uint64(w.config.MaxSegmentBytes))
		w.runFileOperation(func() error { return w.prepareNext(current.sequence+1, nextSize) })
	}
}

func (w *WAL) runFileOperation(operation func() error) {
	w.config.FileLoop.Post(func() {
		w.config.Disk.RunSync(w.config.FileLoop, func() {
			if w.isFailed.Load() {
				return
			}
			if err := operation(); err != nil {
				w.reportFault(err)
			}
		})
	})
}

func (w *WAL) prepareNext(sequence, size uint64) error {
	next, err := w.createSegment(sequence, size)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.next = next
	return err
}

// createSegment makes the segment durable before it has its name, so a crash never leaves part of one.
func (w *WAL) createSegment(sequence, size uint64) (*segment, error) {
	file, err := w.config.Disk.OpenFile(spareName)
	if err != nil {
		return nil, err
	}
	w.hasSpareFile = false
	s := &segment{file: file, sequence: sequence, salt: w.config.FileLoop.GetRandom().Uint64(), size: size}
	if err := w.initializeSegment(s); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return s, nil
}

func (w *WAL) initializeSegment(s *segment) error {
	if err := extendWithZeros(s.file, int64(s.size)); err != nil {
		return err
	}
	if _, err := s.file.WriteAt(s.encodeHeader(), 0); err != nil {
		return err
	}
	if err := s.file.Sync(); err != nil {
		return err
	}
	if err := w.config.Disk.RenameFile(spareName, formatSegmentName(s.sequence)); err != nil {
		return err
	}
	return w.config.Disk.SyncDirectory()
}

// extendWithZeros allocates the file's blocks, so that later syncs write no file system metadata.
func extendWithZeros(file disk.File, size int64) error {
	offset, err := file.GetSize()
	var pacer yield.Pacer
	for err == nil && offset < size {
		pacer.YieldIfDue()
		var count int
		count, err = file.WriteAt(zeroBlock[:min(size-offset, int64(len(zeroBlock)))], offset)
		offset += int64(count)
		if err == nil && offset%zeroFillSyncBytes == 0 {
			err = file.Sync()
		}
	}
	return err
}

// GetExtent returns the log's size in bytes, and the position at which its
// oldest segment ends, or 0 if that segment is still being written.
func (w *WAL) GetExtent() (size, oldestEnd uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.segments) > 1 && w.segments[1].start <= w.synced.Load() {
		oldestEnd = w.segments[1].start
	}
	return w.end - w.segments[0].start, oldestEnd
}

// RemoveOldestSegment removes that segment once everything appended so far is
// durable. GetExtent must have returned its end.
func (w *WAL) RemoveOldestSegment() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.obsolete = append(w.obsolete, w.segments[0])
	w.segments = w.segments[1:]
	f := w.getOpenFrame()
	w.scheduleWrite(0)
	f.oldestSequence = w.segments[0].sequence
	f.waiters = append(f.waiters, func() { w.runFileOperation(w.removeObsoleteFile) })
}

// removeObsoleteFile syncs the directory for each file, so that a crash leaves no gap.
func (w *WAL) removeObsoleteFile() error {
	w.mutex.Lock()
	s := w.obsolete[0]
	w.obsolete = w.obsolete[1:]
	w.mutex.Unlock()
	if err := s.file.Close(); err != nil {
		return err
	}
	var err error
	if name := formatSegmentName(s.sequence); w.hasSpareFile {
		err = w.config.Disk.RemoveFile(name)
	} else {
		stepRecycleSegment.Record()
		w.hasSpareFile = true
		err = w.config.Disk.RenameFile(name, spareName)
	}
	if err != nil {
		return err
	}
	return w.config.Disk.SyncDirectory()
}
