package effects

// Output commit: an intent leaves, and an operator's decision is acknowledged, only once its entry is stable. See checkpoint.Sampler.

import (
	"slices"
	"sort"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/protocol/partition/checkpoint"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

// maxStabilityWaiters bounds what retried requests leave behind during an outage of the archive.
const maxStabilityWaiters = 16_384

// stabilityWaiter is a call of WaitUntilStable.
type stabilityWaiter struct {
	index uint64
	done  func(isStable bool)
}

// stabilityState is a leader's progress from released to stable entries.
type stabilityState struct {
	sampler *checkpoint.Sampler
	tick    view.TickTimer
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
func (d *Driver) GetStableOutbox(gateway string) *wire.OutboxState {
	for _, outbox := range d.stability.sampler.GetStableSample().Outboxes {
		if outbox.Gateway == gateway {
			return outbox
		}
	}
	return nil
}

// GetStableIndex returns the last entry that is known to be stable, or 0.
func (d *Driver) GetStableIndex() uint64 {
	return d.stability.sampler.GetStableSample().Summary.Position.Index
}

// WaitUntilStable calls done(true) once the executed entry at index is stable, and has the segments for that written at once.
// It calls done(false) if the term ends first, or if maxStabilityWaiters wait for later entries.
func (d *Driver) WaitUntilStable(index uint64, done func(isStable bool)) {
	if isStable := index <= d.GetStableIndex(); isStable || d.isStopped() {
		done(isStable)
		return
	}
	s := &d.stability
	s.waiters = slices.Insert(s.waiters, s.countWaitersUpTo(index), stabilityWaiter{index, done})
	s.finishWaiters(max(len(s.waiters)-maxStabilityWaiters, 0), false)
	if d.hasUnrequestedWaiter() {
		d.Loop.Post(d.advanceStability)
	}
}

func (d *Driver) hasUnrequestedWaiter() bool {
	s := &d.stability
	return s.countWaitersUpTo(d.Released.Position.Index) > s.countWaitersUpTo(s.requestedIndex)
}

// sampleRelease follows each release.
func (d *Driver) sampleRelease() {
	s, sample := &d.stability, checkpoint.Sample{Summary: *d.Released, Outboxes: d.releasedOutboxes}
	d.Archiving.Archiver.RecordRelease(d.Released.Position, d.Released.Archive)
	if d.Archive == nil || !d.Released.Archive.HasOutputCommit {
		s.sampler.RecordStable(sample)
		s.finishWaiters(s.countWaitersUpTo(d.GetStableIndex()), true)
		return
	}
	s.sampler.RecordRelease(sample, d.Loop.GetElapsed())
	s.tick.ArmAtMultiple(view.NodeTickInterval)
	if d.hasUnrequestedWaiter() {
		d.Loop.Post(d.advanceStability)
	}
}

// advanceStability runs in each view.NodeTickInterval while a released entry is not stable.
func (d *Driver) advanceStability() {
	s := &d.stability
	if d.isStopped() {
		return
	}
	if s.sampler.AdvanceSamples(d.Archiving.Archiver.GetPublishedIndex()) && d.executor != nil {
		d.executor.Notify()
	}
	if s.sampler.HasUnstableEntry() {
		s.tick.ArmAtMultiple(view.NodeTickInterval)
	}
	d.Archiving.SetFrontierLag(s.sampler.GetLag(d.Loop.GetElapsed()))
	if s.finishWaiters(s.countWaitersUpTo(d.GetStableIndex()), true); d.hasUnrequestedWaiter() {
		d.requestSegments()
	}
}

// requestSegments asks the leaders for what the last released entry lacks. A lost request costs one segment interval.
func (d *Driver) requestSegments() {
	d.stability.requestedIndex = d.Released.Position.Index
	d.stability.sampler.SampleRelease() // A later sample would require segments that are still deferred.
	for _, position := range d.Released.GetPositions() {
		node := d.GetLeader(position.Partition)
		if position.Partition != d.ID && node != 0 && !d.Frontier.CoversPosition(position) {
			request := &corepb.ArchiveRequest{Epoch: position.Epoch, Index: position.Index}
			d.SendPeerMessage(node, position.Partition, &corepb.PeerMessage{ArchiveRequest: request})
		}
	}
	d.Archiving.Archiver.RequestSegment(d.Released.Position.Index)
	d.Archiving.UpdateArchive()
}

func (d *Driver) stopSampling() {
	d.Archiving.SetFrontierLag(0)
	d.stability.finishWaiters(len(d.stability.waiters), false)
}

func (d *Driver) addFrontierToStatus(status *wire.PartitionStatus) {
	status.FrontierLagNanos = int64(d.stability.sampler.GetLag(d.Loop.GetElapsed()))
	status.AwaitedPartitions = d.stability.sampler.ListAwaitedPartitions(d.Archiving.Archiver.GetPublishedIndex())
}
