package partition

// An entry needs only a majority to commit and confirm it. The leader selects the
// followers that tick.Ranking puts first, and the others get entries in batches.
// It returns to all followers to measure them again, and as soon as an entry is late.
// With a distant quorum it selects none, because a late entry shows only after a round trip, and then takes another.
// Only speed depends on this file. See journal/spare-followers.md.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

const (
	// sampledEntryCount entries go to all followers before each selection.
	sampledEntryCount = 3
	// minSampleDistance entries for each replica of the node separate two samples, since its leaders share their results.
	minSampleDistance = 32
	// An entry is late once its latency exceeds the mean by deviationFactor mean deviations and by minLateMargin.
	deviationFactor = 3
	minLateMargin   = time.Millisecond
	// smoothingDivisor is the inverse weight of a sample in each moving average.
	smoothingDivisor = 8
)

var stepLateEntry = probe.NewStep("partition.late_entry")

// followerSelection holds times on the monotonic clock.
type followerSelection struct {
	// isActive is false while entries go to all followers; sampleCount counts those entries.
	isActive    bool
	sampleCount int
	// meanLatency is the time from a proposal to its confirmation.
	meanLatency, meanDeviation time.Duration
	isTimerArmed               bool
	// nextSampleIndex is the log index from which the next sample is due.
	nextSampleIndex uint64
	// isReplacing is true while entries go to all followers because one was late, or a follower has asked. Those entries
	// show only who is current now: in the ranking, one stall would count once for each of the node's leaders.
	isReplacing bool
}

// selectAllFollowers also sends the followers that were not selected what they lack.
func (l *leader) selectAllFollowers() {
	if s := &l.selection; s.isActive {
		s.isActive, s.isReplacing = false, true
		l.config.Replica.SelectFollowers(l.term, nil)
	}
	l.selection.sampleCount = 0
}

// sampleFollowersIfDue runs at each idle tick.
func (l *leader) sampleFollowersIfDue() {
	if s := &l.selection; s.isActive && l.released.Position.Index >= s.nextSampleIndex {
		l.selectAllFollowers()
		s.isReplacing = false
	}
}

// updateFollowers sends every follower the entries and the commit index that it lacks.
func (l *leader) updateFollowers() {
	l.selectAllFollowers()
	l.config.Replica.AnnounceCommit()
}

// recordConfirmation samples the proposal at index, which a majority has just confirmed.
func (l *leader) recordConfirmation(index uint64, latency time.Duration) {
	s := &l.selection
	l.view.ConfirmedRoundTrip = l.findConfirmedRoundTrip(index)
	// A stall counts for little, but a long round trip is learned.
	difference := min(latency, max(view.BusyTickInterval, 2*s.meanLatency)) - s.meanLatency
	s.meanLatency += difference / smoothingDivisor
	s.meanDeviation += (difference.Abs() - s.meanDeviation) / smoothingDivisor
	if l.view.GetQuorumRoundTrip() > 0 {
		l.selectAllFollowers()
		return
	}
	if s.isActive {
		return
	}
	hasConfirmed := func(node group.NodeID) bool { return l.digests.Tracker.GetAgreedIndex(node) >= index }
	ranked := l.config.Ranking.SortFollowers(l.config.NodeID, l.status.Voters)
	isSettled := s.isReplacing || l.config.Ranking.RecordEntry(ranked, hasConfirmed)
	// The stall has ended once the best followers confirm again.
	hasRecovered := s.isReplacing && !slices.ContainsFunc(ranked[:len(l.status.Voters)/2], func(node group.NodeID) bool { return !hasConfirmed(node) })
	if s.sampleCount++; hasRecovered || isSettled && s.sampleCount >= sampledEntryCount {
		l.selectFastestFollowers(index)
	}
}

// findConfirmedRoundTrip returns the round trip to the nearest majority that has confirmed the entry at index.
func (l *leader) findConfirmedRoundTrip(index uint64) time.Duration {
	if !l.view.RoundTrips.HasDistantPeer() {
		return 0
	}
	nodes := make([]group.NodeID, 0, 8)
	for _, node := range l.status.Voters {
		if node == l.config.NodeID || l.digests.Tracker.GetAgreedIndex(node) >= index {
			nodes = append(nodes, node)
		}
	}
	return l.view.RoundTrips.SelectRoundTrip(nodes, len(l.status.Voters)/2)
}

// selectFastestFollowers chooses among the voters that have confirmed the entry before index.
func (l *leader) selectFastestFollowers(index uint64) {
	s, ranked := &l.selection, l.config.Ranking.SortFollowers(l.config.NodeID, l.status.Voters)
	nodes := slices.DeleteFunc(slices.Clone(ranked), func(node group.NodeID) bool { return l.digests.Tracker.GetAgreedIndex(node)+1 < index })
	count := len(l.status.Voters) / 2
	if count == 0 || len(nodes) < count || l.status.ReplacingVoter {
		return
	}
	nodes, s.isActive = nodes[:count], true
	if !slices.Equal(nodes, ranked[:count]) {
		s.nextSampleIndex = 0 // The other leaders of the node may have selected others.
	} else if !s.isReplacing {
		s.nextSampleIndex = index + minSampleDistance*uint64(l.config.CountReplicas())
	}
	l.config.Replica.SelectFollowers(l.term, nodes)
}

// detectLateEntry runs after each proposal, and again at the first tick at which the oldest unconfirmed one would be late.
func (l *leader) detectLateEntry() {
	s := &l.selection
	if !s.isActive || s.isTimerArmed || l.isStopped() || l.outcomes.CountProposals() == 0 {
		return
	}
	now, lateTime := l.loop.GetElapsed(), l.outcomes.GetOldestProposal().ProposeTime+s.meanLatency+max(deviationFactor*s.meanDeviation, minLateMargin)
	if now >= lateTime {
		stepLateEntry.Record()
		l.selectAllFollowers()
		return
	}
	s.isTimerArmed = true
	l.loop.PostAfter(l.config.Ticker.GetNextTickTime(lateTime)-now, func() {
		s.isTimerArmed = false
		l.detectLateEntry()
	})
}
