// Package wal is a segmented, checksummed write-ahead log of opaque records,
// with one sync for all the records that wait.
//
// A position is a byte offset in the concatenation of the segments. Positions
// are assigned in Append, and are valid until the WAL is closed.
package wal

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

const (
	// maxUnsyncedBytes bounds the memory that a stuck disk can consume.
	maxUnsyncedBytes = 1 << 30
	// maxReusedBufferBytes and maxFreeFrames bound the buffers kept between writes.
	maxReusedBufferBytes = 4 << 20
	maxFreeFrames        = 2
	// Writers that aim at one instant differ by up to dueTimeTolerance, and share a timer.
	dueTimeTolerance = 50 * time.Microsecond
)

// Config is the argument of Open.
type Config struct {
	Disk disk.Disk
	// WriteLoop writes and syncs frames. FileLoop creates and removes segments.
	WriteLoop, FileLoop loop.Loop
	// Segments grow from MinSegmentBytes to MaxSegmentBytes.
	MinSegmentBytes, MaxSegmentBytes int
	// RunInline, if not nil, is loop.Runtime.RunInline. It surrounds the calls of a frame's onSynced.
	RunInline func(post func())
	// OnFault receives each I/O error. After one, nothing more is reported as synced.
	OnFault func(error)
	// OnDigest, if not nil, receives the values that GetDigest can have after a crash from then on.
	// It runs before each frame is written, and again before that frame is reported as synced.
	OnDigest func(syncedDigest, nextDigest uint64)
}

// pendingFrame is a frame that is not yet durable.
type pendingFrame struct {
	frame
	queuedAt time.Duration
	// dueTime is when the frame is written, once it is the oldest.
	dueTime time.Duration
	// isWriting means that data must no longer change.
	isWriting bool
	waiters   []func()
}

func (f *pendingFrame) notifyWaiters() {
	for _, waiter := range f.waiters {
		waiter()
	}
}

// Statistics are counted since Open.
type Statistics struct {
	SyncCount, RecordCount, WrittenBytes uint64
	SyncDuration                         time.Duration
}

// WAL is safe for concurrent use.
type WAL struct {
	config   Config
	synced   atomic.Uint64
	isFailed atomic.Bool
	// hasSpareFile is true while spareName waits to be recycled. FileLoop owns it.
	hasSpareFile bool
	// digest covers the synced frames. WriteLoop owns it.
	digest uint64

	// mutex is never held during I/O.
	mutex sync.Mutex
	// segments is never empty; the last one receives the appends.
	segments []*segment
	// next is the prepared successor of the last segment, or nil.
	next            *segment
	isNextRequested bool
	// obsolete segments wait for their removal.
	obsolete []*segment
	// end is the position after the last appended byte.
	end        uint64
	pending    []*pendingFrame
	freeFrames []*pendingFrame
	// recordEnd is the position after the last record, and idleEnd is end at the last ConfirmTail.
	recordEnd, idleEnd uint64
	statistics         Statistics
}

// Append adds a record of size bytes and returns its position. encode must
// fill the record; it runs under the WAL's mutex. The write begins within syncDelay, or
// after the one in progress. onSynced, if not nil, runs on WriteLoop once the record is durable.
func (w *WAL) Append(size int, encode func(record []byte), syncDelay time.Duration, onSynced func()) uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.rotateIfFull(size)
	f := w.getOpenFrame()
	w.scheduleWrite(syncDelay)
	position, length := w.end, len(f.data)
	f.data = slices.Grow(f.data, size)[:length+size]
	encode(f.data[length:])
	w.end += uint64(size)
	w.recordEnd = w.end
	w.statistics.RecordCount++
	if onSynced != nil {
		f.waiters = append(f.waiters, onSynced)
	}
	if unsyncedBytes := w.end - w.synced.Load(); unsyncedBytes > maxUnsyncedBytes {
		w.reportFault(fmt.Errorf("%d bytes wait for a sync, above the limit of %d", unsyncedBytes, maxUnsyncedBytes))
	}
	return position
}

// getOpenFrame returns the frame that accepts appends, and queues one if there is none.
func (w *WAL) getOpenFrame() *pendingFrame {
	current := w.segments[len(w.segments)-1]
	if count := len(w.pending); count > 0 && !w.pending[count-1].isWriting && !w.pending[count-1].endsSegment {
		return w.pending[count-1]
	}
	var f *pendingFrame
	if count := len(w.freeFrames); count > 0 {
		f, w.freeFrames = w.freeFrames[count-1], w.freeFrames[:count-1]
	} else {
		f = &pendingFrame{frame: frame{data: make([]byte, frameHeaderBytes)}}
	}
	f.segment, f.offset, f.oldestSequence = current, w.end-current.start, w.segments[0].sequence
	f.queuedAt, f.dueTime = w.config.WriteLoop.GetElapsed(), math.MaxInt64
	w.end += frameHeaderBytes
	w.pending = append(w.pending, f)
	return f
}

// scheduleWrite makes the pending frames due within delay.
func (w *WAL) scheduleWrite(delay time.Duration) {
	dueTime := w.config.WriteLoop.GetElapsed() + delay
	for index, f := range w.pending {
		if !f.isWriting && dueTime+dueTimeTolerance < f.dueTime {
			if f.dueTime = dueTime; index == 0 {
				w.postWrite(delay)
			}
		}
	}
}

func (w *WAL) postWrite(delay time.Duration) {
	if delay > 0 {
		w.config.WriteLoop.PostAfter(delay, w.writeFrame)
	} else {
		w.config.WriteLoop.Post(w.writeFrame)
	}
}

// writeFrame does nothing if the frame for which it was posted has become due earlier.
func (w *WAL) writeFrame() {
	startedAt := w.config.WriteLoop.GetElapsed()
	w.mutex.Lock()
	if len(w.pending) == 0 || w.pending[0].isWriting || w.pending[0].dueTime > startedAt || w.isFailed.Load() {
		w.mutex.Unlock()
		return
	}
	f := w.pending[0]
	f.isWriting = true
	w.mutex.Unlock()
	if err := w.writeNextFrame(f); err != nil {
		w.reportFault(err)
		return
	}
	w.config.Disk.RunSync(w.config.WriteLoop, func() {
		if err := f.segment.file.Sync(); err != nil {
			w.reportFault(err)
			return
		}
		w.finishFrame(f, w.config.WriteLoop.GetElapsed()-startedAt)
	})
}

func (w *WAL) finishFrame(f *pendingFrame, duration time.Duration) {
	w.advanceDigest(f)
	w.synced.Store(f.getEnd())
	if w.config.RunInline == nil {
		f.notifyWaiters()
	} else {
		w.config.RunInline(f.notifyWaiters)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.statistics.SyncCount++
	w.statistics.SyncDuration += duration
	w.statistics.WrittenBytes += uint64(len(f.data))
	w.pending = slices.Delete(w.pending, 0, 1)
	if len(w.pending) > 0 {
		w.postWrite(w.pending[0].dueTime - w.config.WriteLoop.GetElapsed())
	}
	if cap(f.data) <= maxReusedBufferBytes && len(w.freeFrames) < maxFreeFrames {
		clear(f.waiters)
		*f = pendingFrame{frame: frame{data: f.data[:frameHeaderBytes]}, waiters: f.waiters[:0]}
		w.freeFrames = append(w.freeFrames, f)
	}
}

func (w *WAL) reportFault(err error) {
	w.isFailed.Store(true)
	w.config.OnFault(fmt.Errorf("write log: %w", err))
}

// ConfirmTail appends an empty frame if the last one holds records and the log
// has been idle since the previous call. Damage to the last frame looks like a
// torn write; with a frame after it, it is known to be corruption.
func (w *WAL) ConfirmTail() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isIdle := w.end == w.idleEnd && len(w.pending) == 0; isIdle && w.end == w.recordEnd {
		w.getOpenFrame()
		w.scheduleWrite(0)
	}
	w.idleEnd = w.end
}

// GetSyncedEnd returns the position below which everything is durable.
func (w *WAL) GetSyncedEnd() uint64 { return w.synced.Load() }

// CountUnsyncedBytes returns how much of the log exists only in memory.
func (w *WAL) CountUnsyncedBytes() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.end - min(w.synced.Load(), w.end)
}

// GetWriteDelay returns how long the oldest unsynced frame has waited.
func (w *WAL) GetWriteDelay() time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.pending) == 0 {
		return 0
	}
	return w.config.WriteLoop.GetElapsed() - w.pending[0].queuedAt
}

// GetStatistics returns the counters.
func (w *WAL) GetStatistics() Statistics {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.statistics
}

// ReadAt fills buffer from position, which must lie in a synced record of a retained segment.
func (w *WAL) ReadAt(buffer []byte, position uint64) error {
	w.mutex.Lock()
	s := w.segments[sort.Search(len(w.segments), func(i int) bool { return w.segments[i].start > position })-1]
	w.mutex.Unlock()
	if _, err := s.file.ReadAt(buffer, int64(position-s.start)); err != nil {
		return fmt.Errorf("read log segment %s at offset %d: %w", formatSegmentName(s.sequence), position-s.start, err)
	}
	return nil
}

// Close syncs what is pending and closes the files. The loops must have stopped.
func (w *WAL) Close() error {
	var err error
	if !w.isFailed.Load() {
		err = w.writePendingFrames()
	}
	return errors.Join(err, w.closeFiles())
}

func (w *WAL) writePendingFrames() error {
	if w.end == w.recordEnd {
		for _, f := range w.pending {
			f.isWriting = true
		}
		w.getOpenFrame()
	}
	for _, f := range w.pending {
		if err := w.writeNextFrame(f); err != nil {
			return err
		}
		if err := f.segment.file.Sync(); err != nil {
			return err
		}
		w.advanceDigest(f)
	}
	return nil
}

func (w *WAL) closeFiles() error {
	var err error
	for _, s := range slices.Concat(w.obsolete, w.segments, []*segment{w.next}) {
		if s != nil {
			err = errors.Join(err, s.file.Close())
		}
	}
	return err
}
