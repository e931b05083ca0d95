package checkpoint

// The ledger keeps every entry until the archive has it, so a segment in memory is only a copy. A node keeps such copies
// within one budget, and the others are read again when their turn has come. Nothing but a running write holds its part
// for longer than reservationTimeout, so a group that has no majority, is blocked or has closed delays no other.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/core/auditlog"
	"github.com/nivara-health/quorate/internal/library/config"
)

const (
	// maxSegmentMemoryBytes bounds the unwritten segments of a node, except those up to maxUnreservedBytes.
	maxSegmentMemoryBytes = 64 << 20
	maxUnreservedBytes    = 32 << 10
	// reservationTimeout exceeds archiveRetryDelay and the interval of a replica's idle ticks.
	reservationTimeout = 2 * time.Second
)

// segmentMemory grants memory in order of arrival. Its zero value is ready, and it is safe for concurrent use.
type segmentMemory struct {
	mutex        sync.Mutex
	writingBytes int
	queue        []*segmentReservation
}

// segmentReservation is one replica's position in the queue. Its fields belong to segmentMemory.mutex.
type segmentReservation struct {
	byteCount int
	deadline  time.Duration
	// segment is nil unless the memory is granted.
	segment *auditlog.Segment
	// onGranted is nil unless a write waits.
	onGranted func()
}

func countSegmentBytes(segment *auditlog.Segment) int {
	byteCount := int(segment.Mark.ByteCount) + cap(segment.Leaves) - len(segment.Leaves)
	for _, block := range segment.ChangeBlocks {
		byteCount += len(block)
	}
	return byteCount
}

// keepSegment makes segment the subject of r, and keeps it if there is memory.
func (m *segmentMemory) keepSegment(r *segmentReservation, segment *auditlog.Segment, now time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if r.byteCount, r.segment = countSegmentBytes(segment), nil; m.renewReservation(r, now) {
		r.segment = segment
	}
}

// renewReservation reports whether r fits beside the writes and the earlier reservations. It requires the mutex.
func (m *segmentMemory) renewReservation(r *segmentReservation, now time.Duration) (isGranted bool) {
	if r.byteCount <= maxUnreservedBytes {
		return true
	}
	r.deadline = now + reservationTimeout
	m.queue = slices.DeleteFunc(m.queue, func(other *segmentReservation) bool {
		if now > other.deadline {
			other.segment = nil
		}
		return now > other.deadline
	})
	usedBytes := m.writingBytes
	index := slices.Index(m.queue, r)
	if index < 0 {
		index, m.queue = len(m.queue), append(m.queue, r)
	}
	for _, earlier := range m.queue[:index] {
		usedBytes += earlier.byteCount
	}
	return r.fitsBeside(usedBytes)
}

func (r *segmentReservation) fitsBeside(usedBytes int) bool {
	return usedBytes == 0 || usedBytes+r.byteCount <= maxSegmentMemoryBytes
}

// countBudgetBytes is 0 for a small write. Those never wait, so they could keep the budget from ever being empty.
func countBudgetBytes(byteCount int) int {
	if byteCount <= maxUnreservedBytes {
		return 0
	}
	return byteCount
}

// reserveWrite returns the bytes that endWrite must release, or 0 if r has to wait for onGranted, which must not block.
// segment is nil if it must be read again.
func (m *segmentMemory) reserveWrite(r *segmentReservation, now time.Duration, onGranted func()) (segment *auditlog.Segment, byteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if r.segment == nil && !m.renewReservation(r, now) {
		r.onGranted = onGranted
		return nil, 0
	}
	segment, byteCount = r.segment, max(r.byteCount, 1)
	m.removeReservation(r)
	m.writingBytes += countBudgetBytes(byteCount)
	return segment, byteCount
}

func (m *segmentMemory) endWrite(byteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.writingBytes -= countBudgetBytes(byteCount)
	usedBytes := m.writingBytes
	for _, r := range m.queue {
		if r.onGranted != nil && r.fitsBeside(usedBytes) {
			r.onGranted()
			r.onGranted = nil
		}
		usedBytes += r.byteCount
	}
}

// cancelReservation drops the segment of r. A later reserveWrite joins the end of the queue.
func (m *segmentMemory) cancelReservation(r *segmentReservation) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.removeReservation(r)
}

func (m *segmentMemory) removeReservation(r *segmentReservation) {
	r.segment, r.onGranted = nil, nil
	m.queue = slices.DeleteFunc(m.queue, func(other *segmentReservation) bool { return other == r })
}

// writeSegment writes in a task, which then releases reservedBytes and calls done.
func (a *Archive) writeSegment(segment *auditlog.Segment, reservedBytes int, cluster *config.Cluster, done func(error)) {
	a.RunTask(archiveWriteTimeout, func(ctx context.Context) {
		err := a.Client.WriteSegment(ctx, segment, cluster)
		a.memory.endWrite(reservedBytes)
		done(err)
	})
}
