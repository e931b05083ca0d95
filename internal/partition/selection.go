package partition

// An entry needs only a majority to commit and confirm it. The leader selects the
// followers that have lately confirmed first, and the others get entries in batches.
// It returns to all followers to measure them again, and as soon as an entry is late.
// Only speed depends on this file.

import (
	"cmp"
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/probe"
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
}

// selectAllFollowers also sends the followers that were not selected what they lack.
func (l *leader) selectAllFollowers() {
	if s := &l.selection; s.isActive {
		s.isActive = false
		l.config.Replica.SelectFollowers(l.term, nil)
	}
	l.selection.sampleCount = 0
}

// recordConfirmation samples the proposal at index, which a majority has just confirmed.
func (l *leader) recordConfirmation(index uint64, latency time.Duration) {
	s := &l.selection
	difference := min(latency, busyTickInterval) - s.meanLatency
	s.meanLatency += difference / smoothingDivisor
	s.meanDeviation += (difference.Abs() - s.meanDeviation) / smoothingDivisor
	if s.isActive {
		return
	}
	for _, peer := range l.agreement.peers {
		if peer.confirmedShare -= peer.confirmedShare / smoothingDivisor; peer.agreedIndex >= index {
			peer.confirmedShare += 1.0 / smoothingDivisor
		}
	}
	if s.sampleCount++; s.sampleCount >= sampledEntryCount {
		l.selectFastestFollowers(index)
	}
}

// selectFastestFollowers chooses among the voters that have confirmed the entry before index.
func (l *leader) selectFastestFollowers(index uint64) {
	candidates := slices.DeleteFunc(slices.Clone(l.agreement.peers), func(peer *peerDigests) bool {
		return peer.agreedIndex+1 < index || !slices.Contains(l.status.Voters, peer.node)
	})
	nodes := make([]group.NodeID, len(l.status.Voters)/2)
	if len(nodes) == 0 || len(candidates) < len(nodes) || l.status.ReplacingVoter {
		return
	}
	slices.SortStableFunc(candidates, func(a, b *peerDigests) int { return cmp.Compare(b.confirmedShare, a.confirmedShare) })
	for rank := range nodes {
		nodes[rank] = candidates[rank].node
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
