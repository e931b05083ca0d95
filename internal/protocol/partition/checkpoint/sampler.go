package checkpoint

// An entry is stable once the archive holds it and its causes, so that a restore to the latest consistent cut keeps it.
// The causes of a busy partition's last entry are always ahead of the archive, so a leader tests earlier samples.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core"
	"github.com/nivara-health/quorate/internal/library/session"
)

const (
	// maxSampleCount bounds the queue during an outage of the archive. A full queue keeps its oldest samples, which become stable first.
	maxSampleCount = 64
	// sparseSampleInterval separates the samples in the second half of the queue, which therefore spans maxSegmentInterval.
	sparseSampleInterval = maxSegmentInterval / (maxSampleCount / 2)
)

// Sample describes a released entry.
type Sample struct {
	Summary  core.Summary
	Outboxes []*wire.OutboxState
	// firstReleaseTime is the monotonic time of the first release after the previous sample.
	firstReleaseTime time.Duration
	// releaseTime is that of the entry itself.
	releaseTime time.Duration
}

// Sampler finds the stable entries of one leader in one term.
type Sampler struct {
	frontier         *Frontier
	released, stable Sample
	// isUnsampled is true if released is neither stable nor in queue.
	isUnsampled bool
	// queue is oldest first. awaited holds what its first sample still requires, or is nil before that sample's first test.
	queue   []Sample
	awaited []session.Position
}

// NewSampler returns a Sampler that knows no stable entry.
func NewSampler(frontier *Frontier) *Sampler { return &Sampler{frontier: frontier} }

// GetStableSample returns the last entry that is known to be stable, or the zero Sample.
func (s *Sampler) GetStableSample() *Sample { return &s.stable }

// RecordStable takes a released entry that need not wait for the archive.
func (s *Sampler) RecordStable(sample Sample) { s.stable = sample }

// RecordRelease takes a released entry that must wait for the archive.
func (s *Sampler) RecordRelease(sample Sample, now time.Duration) {
	if sample.firstReleaseTime, sample.releaseTime = now, now; s.isUnsampled {
		sample.firstReleaseTime = s.released.firstReleaseTime
	}
	s.released, s.isUnsampled = sample, true
}

// HasUnstableEntry reports whether a released entry is not known to be stable.
func (s *Sampler) HasUnstableEntry() bool { return s.isUnsampled || len(s.queue) > 0 }

// AdvanceSamples samples the last released entry, and reports whether the stable sample has changed. ownIndex is what
// this leader has published. The Frontier cannot replace it: a later epoch there may have lost this leader's entries.
func (s *Sampler) AdvanceSamples(ownIndex uint64) (hasAdvanced bool) {
	if s.acceptsSample() {
		s.SampleRelease()
	}
	for len(s.queue) > 0 {
		oldest := &s.queue[0]
		if s.awaited == nil {
			s.awaited = s.listRequiredPositions(&oldest.Summary)
		}
		if s.awaited = s.frontier.deleteCovered(s.awaited); len(s.awaited) > 0 || oldest.Summary.Position.Index > ownIndex {
			break
		}
		s.stable, s.awaited, hasAdvanced = *oldest, nil, true
		s.queue = slices.Delete(s.queue, 0, 1)
	}
	return hasAdvanced
}

// SampleRelease samples the last released entry, however recent the previous sample is. In a full queue it replaces that one.
func (s *Sampler) SampleRelease() {
	if !s.isUnsampled {
		return
	}
	sample := s.released
	if len(s.queue) == maxSampleCount {
		sample.firstReleaseTime, s.queue = s.queue[maxSampleCount-1].firstReleaseTime, s.queue[:maxSampleCount-1]
	}
	s.queue, s.isUnsampled = append(s.queue, sample), false
}

func (s *Sampler) acceptsSample() bool {
	count := len(s.queue)
	return count < maxSampleCount/2 || count < maxSampleCount && s.released.releaseTime-s.queue[count-1].releaseTime >= sparseSampleInterval
}

// listRequiredPositions returns a position of every other partition that serves. One that summary does not name must have
// published anything, and so its first entry with output commit: earlier releases logged acknowledgements without positions.
func (s *Sampler) listRequiredPositions(summary *core.Summary) []session.Position {
	required := make([]session.Position, s.frontier.servingCount)
	for index := range required {
		required[index] = session.Position{Partition: group.ID(index), Epoch: 1}
	}
	for _, position := range summary.GetPositions() {
		if int(position.Partition) < s.frontier.servingCount {
			required[position.Partition] = position
		} else {
			required = append(required, position)
		}
	}
	return slices.DeleteFunc(required, func(position session.Position) bool { return position.Partition == summary.Position.Partition })
}

// GetLag returns how long the oldest unstable sample has waited, or 0.
func (s *Sampler) GetLag(now time.Duration) time.Duration {
	if len(s.queue) == 0 {
		return 0
	}
	return now - s.queue[0].firstReleaseTime
}

// ListAwaitedPartitions returns those that the oldest unstable sample waits for, in ascending order.
func (s *Sampler) ListAwaitedPartitions(ownIndex uint64) (partitions []uint32) {
	if len(s.queue) == 0 {
		return nil
	}
	oldest := &s.queue[0]
	if oldest.Summary.Position.Index > ownIndex {
		partitions = append(partitions, uint32(oldest.Summary.Position.Partition))
	}
	for _, position := range s.awaited {
		partitions = append(partitions, uint32(position.Partition))
	}
	slices.Sort(partitions)
	return partitions
}
