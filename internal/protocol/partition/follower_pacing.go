package partition

// In overload, a leader proposes as fast as a majority executes. A slower follower then falls behind for as long as the
// overload lasts: it is not ready after a restart, and the next failure stops the partition for its whole backlog. So while
// such a follower catches up, the leader keeps one entry in flight, and pauses after each. A pause is no longer than that
// entry took, so no follower costs more than half of the throughput. Only speed depends on this file.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
)

const (
	// A follower is awaited from minPacedLag beyond its round trip, until it has caught up.
	minPacedLag = time.Second
	// One that has executed no entry for maxProgressInterval is stuck or down, and no pause helps it.
	maxProgressInterval = 2 * time.Second
	// An overload has ended once no entry has spent its budget for overloadEndInterval.
	overloadEndInterval = time.Second
	// maxPause keeps the requests that wait meanwhile far from their timeout.
	maxPause = 250 * time.Millisecond
	// maxPacedEntryCount entries span minPacedLag unless each takes under 4 ms.
	maxPacedEntryCount = 256
)

type followerProgress struct {
	index uint64
	// progressDeadline is maxProgressInterval after index was last seen to rise, or 0.
	progressDeadline time.Duration
	isAwaited        bool
}

// followerPacing belongs to one term of leadership. Its times are monotonic.
type followerPacing struct {
	// spentEntries are the last confirmed entries that have spent their budget, oldest first.
	spentEntries []releaseSample
	followers    map[group.NodeID]followerProgress
	// isActive is true if a follower was awaited at the last confirmation. isPaused prevents every proposal.
	isActive, isPaused bool
}

// findLag returns the age at endTime of the first of spentEntries after index, and whether there was one by then.
func (p *followerPacing) findLag(index uint64, endTime time.Duration) (lag time.Duration, isBehind bool) {
	first := slices.IndexFunc(p.spentEntries, func(entry releaseSample) bool { return entry.index > index })
	if first < 0 {
		return 0, false
	}
	lag = endTime - p.spentEntries[first].time
	return lag, lag >= 0
}

// pauseForFollowers follows the confirmation of the proposal at index, which has taken latency.
func (l *leader) pauseForFollowers(index uint64, latency time.Duration) {
	p, now := &l.followerPacing, l.loop.GetElapsed()
	if l.machine.IsEntryBudgetSpent() {
		p.spentEntries = append(p.spentEntries[max(len(p.spentEntries)+1-maxPacedEntryCount, 0):], releaseSample{index, now})
	}
	isOverloaded := len(p.spentEntries) > 0 && now-p.spentEntries[len(p.spentEntries)-1].time < overloadEndInterval
	if p.isActive = isOverloaded && l.updateAwaitedFollowers(); !p.isActive || p.isPaused {
		return
	}
	p.isPaused = true
	l.updateFollowers()
	l.loop.PostAfter(min(latency, maxPause), func() {
		if p.isPaused = false; !l.isStopped() {
			p.isActive = l.updateAwaitedFollowers()
			l.triggerPropose()
		}
	})
}

// updateAwaitedFollowers reports whether any follower is awaited.
func (l *leader) updateAwaitedFollowers() (isAwaiting bool) {
	p, now := &l.followerPacing, l.loop.GetElapsed()
	if p.followers == nil {
		p.followers = map[group.NodeID]followerProgress{}
	}
	for _, node := range l.status.Voters {
		if node == l.config.NodeID {
			continue
		}
		follower, isKnown := p.followers[node]
		index := l.digests.Tracker.GetAgreedIndex(node)
		if isKnown && index > follower.index {
			follower.progressDeadline = now + maxProgressInterval
		}
		lag, isBehind := p.findLag(index, now-l.view.RoundTrips.GetRoundTrip(node))
		follower.index, follower.isAwaited = index, now < follower.progressDeadline && isBehind && (follower.isAwaited || lag > minPacedLag)
		p.followers[node], isAwaiting = follower, isAwaiting || follower.isAwaited
	}
	return isAwaiting
}
