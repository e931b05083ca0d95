package partition

// Output commit: an intent leaves, and an operator's decision is acknowledged, only once its entry is stable. See checkpoint.Sampler.

import (
	"slices"
	"sort"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
)

// maxStabilityWaiters bounds what retried requests leave behind during an outage of the archive.
const maxStabilityWaiters = 16_384

// stabilityWaiter is a call of waitUntilStable.
type stabilityWaiter struct {
	index uint64
	done  func(isStable bool)
}

// stabilityState is a leader's progress from released to stable entries.
type stabilityState struct {
	sampler *checkpoint.Sampler
	tick    tickTimer
	// waiters is in ascending order of index.
	waiters []stabilityWaiter
	// requestedIndex is the last entry for whose causes segments have been requested.
	requestedIndex uint64
}

// countWaitersUpTo returns the number of waiters whose index is at most lastIndex.
func (s *stabilityState) countWaitersUpTo(lastIndex uint64) int {
	return sort.Search(len(s.waiters), func(offset int) bool { return s.waiters[offset].index > lastIndex })
}

func (s *stabilityState) finishWaiters(waiterCount int, isStable bool) {
	finished := s.waiters[:waiterCount]
	s.waiters = s.waiters[waiterCount:]
	for _, waiter := range finished {
		waiter.done(isStable)
	}
	clear(finished)
}

// GetStableOutbox implements executor.Outbox.
func (l *leader) GetStableOutbox(gateway string) *wire.OutboxState {
	for _, outbox := range l.stability.sampler.GetStableSample().Outboxes {
		if outbox.Gateway == gateway {
			return outbox
		}
	}
	return nil
}

// getStableIndex returns the last entry that is known to be stable, or 0.
func (l *leader) getStableIndex() uint64 {
	return l.stability.sampler.GetStableSample().Summary.Position.Index
}

// waitUntilStable calls done(true) once the executed entry at index is stable, and has the segments for that written at once.
// It calls done(false) if the term ends first, or if maxStabilityWaiters wait for later entries.
func (l *leader) waitUntilStable(index uint64, done func(isStable bool)) {
	if isStable := index <= l.getStableIndex(); isStable || l.isStopped() {
		done(isStable)
		return
	}
	s := &l.stability
	s.waiters = slices.Insert(s.waiters, s.countWaitersUpTo(index), stabilityWaiter{index, done})
	s.finishWaiters(max(len(s.waiters)-maxStabilityWaiters, 0), false)
	if l.hasUnrequestedWaiter() {
		l.loop.Post(l.advanceStability)
	}
}

func (l *leader) hasUnrequestedWaiter() bool {
	s := &l.stability
	return s.countWaitersUpTo(l.released.Position.Index) > s.countWaitersUpTo(s.requestedIndex)
}

// sampleRelease follows each release.
func (l *leader) sampleRelease() {
	s, sample := &l.stability, checkpoint.Sample{Summary: l.released, Outboxes: l.releasedOutboxes}
	l.archiving.Archiver.RecordRelease(l.released.Position, l.released.Archive)
	if l.config.Archive == nil || !l.released.Archive.HasOutputCommit {
		s.sampler.RecordStable(sample)
		s.finishWaiters(s.countWaitersUpTo(l.getStableIndex()), true)
		return
	}
	s.sampler.RecordRelease(sample, l.loop.GetElapsed())
	s.tick.armAtMultiple(nodeTickInterval)
	if l.hasUnrequestedWaiter() {
		l.loop.Post(l.advanceStability)
	}
}

// advanceStability runs in each nodeTickInterval while a released entry is not stable.
func (l *leader) advanceStability() {
	s := &l.stability
	if l.isStopped() {
		return
	}
	if s.sampler.AdvanceSamples(l.archiving.Archiver.GetPublishedIndex()) && l.executor != nil {
		l.executor.Notify()
	}
	if s.sampler.HasUnstableEntry() {
		s.tick.armAtMultiple(nodeTickInterval)
	}
	l.archiving.SetFrontierLag(s.sampler.GetLag(l.loop.GetElapsed()))
	if s.finishWaiters(s.countWaitersUpTo(l.getStableIndex()), true); l.hasUnrequestedWaiter() {
		l.requestSegments()
	}
}

// requestSegments asks the leaders for what the last released entry lacks. A lost request costs one segment interval.
func (l *leader) requestSegments() {
	l.stability.requestedIndex = l.released.Position.Index
	for _, position := range l.released.GetPositions() {
		node := l.config.GetLeader(position.Partition)
		if position.Partition != l.config.ID && node != 0 && !l.config.Frontier.CoversPosition(position) {
			request := &corepb.ArchiveRequest{Epoch: position.Epoch, Index: position.Index}
			l.view.SendPeerMessage(node, position.Partition, &corepb.PeerMessage{ArchiveRequest: request})
		}
	}
	l.archiving.Archiver.RequestSegment(l.released.Position.Index)
	l.archiving.UpdateArchive()
}

func (l *leader) stopSampling() {
	l.archiving.SetFrontierLag(0)
	l.stability.finishWaiters(len(l.stability.waiters), false)
}

func (l *leader) addFrontierToStatus(status *wire.PartitionStatus) {
	status.FrontierLagNanos = int64(l.stability.sampler.GetLag(l.loop.GetElapsed()))
	status.AwaitedPartitions = l.stability.sampler.ListAwaitedPartitions(l.archiving.Archiver.GetPublishedIndex())
}
