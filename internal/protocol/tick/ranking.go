package tick

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/roundtrip"
)

const (
	// shareDivisor is the inverse weight of a sample in the moving average of a follower's share.
	shareDivisor = 16
	// successorBonus is the share by which a follower must beat one of the leader's successors to replace it.
	// It is below the half that each of two equally near followers has, so a distant successor loses to them.
	successorBonus = 0.25
	// roundTripPerShare of distance costs a follower a whole share.
	roundTripPerShare = 10 * time.Millisecond
)

// Ranking orders a node's followers by how often they were in the majority that confirmed an entry first. All the
// node's leaders share it, so that they select the same followers and a tick needs frames to no others.
//
// Among equally fast followers, those that succeed the leader in the ring of node IDs come first. Each node
// then acknowledges to the nodes that trail it, and their batches need no frames of their own.
//
// Its zero value is ready, and it is safe for concurrent use.
type Ranking struct {
	// RoundTrips may be nil. It lets a near follower replace a distant one as soon as it returns.
	RoundTrips *roundtrip.Table

	mutex  sync.Mutex
	shares map[group.NodeID]float64
	// sampleCount counts the calls of RecordEntry.
	sampleCount int
}

// RecordEntry samples an entry that went to all followers, at the moment at which a majority has confirmed it.
// It reports whether the ranking has enough samples for a selection.
func (r *Ranking) RecordEntry(followers []group.NodeID, hasConfirmed func(group.NodeID) bool) (isSettled bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.shares == nil {
		r.shares = map[group.NodeID]float64{}
	}
	for _, node := range followers {
		if r.shares[node] -= r.shares[node] / shareDivisor; hasConfirmed(node) {
			r.shares[node] += 1.0 / shareDivisor
		}
	}
	r.sampleCount++
	return r.sampleCount >= shareDivisor
}

// SortFollowers returns the voters other than leader, the best first. voters are in ascending order.
func (r *Ranking) SortFollowers(leader group.NodeID, voters []group.NodeID) []group.NodeID {
	index, _ := slices.BinarySearch(voters, leader)
	ring := slices.DeleteFunc(slices.Concat(voters[index:], voters[:index]), func(node group.NodeID) bool { return node == leader })
	r.mutex.Lock()
	defer r.mutex.Unlock()
	getScore := func(node group.NodeID) float64 {
		score := r.shares[node] - float64(r.RoundTrips.GetRoundTrip(node))/float64(roundTripPerShare)
		if slices.Index(ring, node) < len(voters)/2 {
			return score + successorBonus
		}
		return score
	}
	return slices.SortedStableFunc(slices.Values(ring), func(a, b group.NodeID) int { return cmp.Compare(getScore(b), getScore(a)) })
}
