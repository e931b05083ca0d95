package replica

import "github.com/nivara-health/quorate/internal/protocol/replica/health"

const (
	// shutdownSearchTicks bounds a stopping leader's wait for a successor.
	shutdownSearchTicks = health.ResponsiveTicks + 1
	// shutdownTicks bounds the whole handover: a lease each for the search, the transfer and the election.
	shutdownTicks = 3 * health.LeaseTicks
)

// shutdown is the state of Replica.HandOver.
type shutdown struct {
	isRequested bool
	wasLeading  bool
	requestTick int
	callbacks   []func()
}

// addRequest and finishIfDue take the replica's member, which may be nil.
func (s *shutdown) addRequest(m *member, tick int, done func()) {
	s.isRequested, s.requestTick, s.wasLeading = true, tick, m != nil && m.leadership != nil
	s.callbacks = append(s.callbacks, done)
	s.finishIfDue(m, tick)
}

// finishIfDue calls the callbacks once waiting longer is of no use.
func (s *shutdown) finishIfDue(m *member, tick int) {
	if elapsedTicks := tick - s.requestTick; s.wasLeading && m != nil && elapsedTicks < shutdownTicks {
		l := m.leadership
		isSearching := l != nil && len(l.peers) > 0 && elapsedTicks < shutdownSearchTicks
		if m.leaderID == 0 || isSearching || l != nil && l.handover != nil {
			return
		}
	}
	callbacks := s.callbacks
	s.callbacks = nil
	for _, done := range callbacks {
		done()
	}
}
