package partition

// An entry needs only a majority to commit and confirm it. The leader selects the
// followers that have lately confirmed first, and the others get entries in batches.
// It returns to all followers to measure them again, and as soon as an entry is late.
// Only speed depends on this file.

import (
	"cmp"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/protocol/partition/view"
)

const (
	// sampledEntryCount entries go to all followers before each selection.
	sampledEntryCount = 3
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
	// confirmedShares holds the moving average of whether a follower was in the confirming majority of a sampled entry.
	confirmedShares map[group.NodeID]float64
}

// selectAllFollowers also sends the followers that were not selected what they lack.
func (l *leader) selectAllFollowers() {
	if s := &l.selection; s.isActive {
		s.isActive = false
		l.config.Replica.SelectFollowers(l.term, nil)
	}
	l.selection.sampleCount = 0
}

// updateFollowers sends every follower the entries and the commit index that it lacks.
func (l *leader) updateFollowers() {
	l.selectAllFollowers()
	l.config.Replica.AnnounceCommit()
}

// recordConfirmation samples the proposal at index, which a majority has just confirmed.
func (l *leader) recordConfirmation(index uint64, latency time.Duration) {
	s := &l.selection
	difference := min(latency, view.BusyTickInterval) - s.meanLatency
	s.meanLatency += difference / smoothingDivisor
	s.meanDeviation += (difference.Abs() - s.meanDeviation) / smoothingDivisor
	if s.isActive {
		return
	}
	if s.confirmedShares == nil {
		s.confirmedShares = map[group.NodeID]float64{}
	}
	for _, node := range l.status.Voters {
		if s.confirmedShares[node] -= s.confirmedShares[node] / smoothingDivisor; l.digests.tracker.GetAgreedIndex(node) >= index {
			s.confirmedShares[node] += 1.0 / smoothingDivisor
		}
	}
	if s.sampleCount++; s.sampleCount >= sampledEntryCount {
		l.selectFastestFollowers(index)
	}
}

// selectFastestFollowers chooses among the voters that have confirmed the entry before index.
func (l *leader) selectFastestFollowers(index uint64) {
	candidates := slices.DeleteFunc(slices.Clone(l.status.Voters), func(node group.NodeID) bool {
		return node == l.config.NodeID || l.digests.tracker.GetAgreedIndex(node)+1 < index
	})
	nodes := make([]group.NodeID, len(l.status.Voters)/2)
	if len(nodes) == 0 || len(candidates) < len(nodes) || l.status.ReplacingVoter {
		return
	}
	slices.SortStableFunc(candidates, func(a, b group.NodeID) int {
		return cmp.Compare(l.selection.confirmedShares[b], l.selection.confirmedShares[a])
	})
	for rank := range nodes {
		nodes[rank] = candidates[rank]
	}
	l.selection.isActive = true
	l.config.Replica.SelectFollowers(l.term, nodes)
}

// detectLateEntry runs after each proposal, and again when the oldest unconfirmed one would be late.
func (l *leader) detectLateEntry() {
	s := &l.selection
	if !s.isActive || s.isTimerArmed || l.isStopped() || len(l.proposals) == 0 {
		return
	}
	remaining := l.proposals[0].proposeTime + s.meanLatency + max(deviationFactor*s.meanDeviation, minLateMargin) - l.loop.GetElapsed()
	if remaining <= 0 {
		stepLateEntry.Record()
		l.selectAllFollowers()
		return
	}
	s.isTimerArmed = true
	l.loop.PostAfter(remaining, func() {
		s.isTimerArmed = false
		l.detectLateEntry()
	})
}
