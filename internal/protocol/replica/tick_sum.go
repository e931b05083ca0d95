package replica

import (
	"sync"
	"time"
)

// TickSum adds up a quantity that the replicas of a node report at their ticks. It is safe for concurrent use.
type TickSum struct {
	mutex sync.Mutex
	// sum is what the replicas have reported in the tick period at periodIndex, and previousSum in the one before.
	periodIndex      int64
	sum, previousSum int
}

// addShare takes a replica's share once in each tick, or 0, and returns the node's sum. A nil s returns share.
func (s *TickSum) addShare(share int, now time.Duration) int {
	if s == nil {
		return share
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if periodIndex := int64(now / tickPeriod); periodIndex > s.periodIndex {
		if s.previousSum = s.sum; periodIndex > s.periodIndex+1 {
			s.previousSum = 0
		}
		s.periodIndex, s.sum = periodIndex, 0
	}
	s.sum += share
	return max(s.sum, s.previousSum)
}
