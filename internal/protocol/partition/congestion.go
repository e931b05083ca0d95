package partition

// A leader waits for no follower that its quorum does not need. But once its zone is lost, a receipt needs the digests of
// a majority of the others, and so waits for all that they have not executed. Work that can be done later must therefore
// not outrun them. Only speed depends on this file. See journal/region-loss-in-a-drain.md.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
)

const (
	// maxFollowerLag is what a follower executes while its leader's silence is detected and a successor is elected.
	maxFollowerLag = 500 * time.Millisecond
	// A follower that trails by maxAwaitedLag, although the leader has waited for it, is slow for another reason.
	maxAwaitedLag         = 5 * time.Second
	releaseSampleInterval = 50 * time.Millisecond
)

type releaseSample struct {
	index uint64
	time  time.Duration
}

// releaseHistory holds samples of a leader's released index from the last maxAwaitedLag, oldest first.
type releaseHistory []releaseSample

func (h *releaseHistory) recordSample(index uint64, now time.Duration) {
	for len(*h) > 0 && now-(*h)[0].time > maxAwaitedLag {
		*h = (*h)[1:]
	}
	if len(*h) == 0 || now-(*h)[len(*h)-1].time >= releaseSampleInterval {
		*h = append(*h, releaseSample{index, now})
	}
}

// isLagging reports whether a follower that has executed up to index trails by between maxFollowerLag and maxAwaitedLag.
func (h releaseHistory) isLagging(index uint64, now time.Duration) bool {
	first := slices.IndexFunc(h, func(sample releaseSample) bool { return sample.index > index })
	// The history may begin after a follower has fallen behind.
	return first > 0 && now-h[first].time > maxFollowerLag
}

// isCongested implements executor.Outbox.IsCongested.
func (l *leader) isCongested() bool {
	if l.isStopped() {
		return false
	}
	now := l.loop.GetElapsed()
	l.releaseHistory.recordSample(l.released.Position.Index, now)
	return l.requests.Flow.IsDelayingRequests(now) || l.isSurvivingMajorityLagging(now)
}

// isSurvivingMajorityLagging takes the near voters for the leader's zone, unless all are near.
func (l *leader) isSurvivingMajorityLagging(now time.Duration) bool {
	hasDistantVoter := l.view.GetFarthestRoundTrip() > 0
	survivors := slices.DeleteFunc(slices.Clone(l.status.CurrentNodes), func(node group.NodeID) bool {
		return node == l.config.NodeID || hasDistantVoter && l.view.RoundTrips.GetRoundTrip(node) == 0
	})
	majority := len(l.status.Voters)/2 + 1
	if len(survivors) < majority {
		return false
	}
	indexes := make([]uint64, len(survivors))
	for position, node := range survivors {
		indexes[position] = l.digests.Tracker.GetAgreedIndex(node)
	}
	slices.Sort(indexes)
	return l.releaseHistory.isLagging(indexes[len(indexes)-majority], now)
}
