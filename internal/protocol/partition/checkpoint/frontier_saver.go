package checkpoint

// Only a partition's replicas publish its position. After a restart of all nodes, a partition without a running replica
// would hold up every effect, even if the archive has all its entries. So each node stores its Frontier. A position
// stays true for as long as the cluster exists, and a restored cluster has new data directories.
//
// A save flushes the node's storage engine. It is therefore made only for a position that has stopped advancing:
// that of a busy partition is behind its peers' vectors in any case.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/session"
)

const (
	// A position has settled if it has not advanced for settleMargin beyond the interval of segments.
	settleMargin    = time.Second
	minSaveInterval = 15 * time.Second
)

// FrontierSaver decides when a node stores its Frontier. It belongs to one loop.
type FrontierSaver struct {
	frontier *Frontier
	save     func(encoded []byte)
	// saved and sampled are indexed by partition. sampled is from sampleTime.
	saved, sampled           []session.Position
	sampleTime, nextSaveTime time.Duration
}

// NewFrontierSaver publishes stored, which is nil or an argument of an earlier save, to frontier.
func NewFrontierSaver(frontier *Frontier, stored []byte, save func(encoded []byte)) *FrontierSaver {
	positions, _ := session.Decode(stored) // A malformed value has none.
	frontier.PublishPositions(positions...)
	saved := frontier.copyPositions()
	return &FrontierSaver{frontier: frontier, save: save, saved: saved, sampled: saved}
}

func (f *Frontier) copyPositions() []session.Position {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	return slices.Clone(f.positions)
}

// SaveIfSettled runs periodically, with the monotonic time.
func (s *FrontierSaver) SaveIfSettled(now time.Duration) {
	if now-s.sampleTime < GetSegmentInterval(s.frontier.countPartitions())+settleMargin {
		return
	}
	current, hasSettled := s.frontier.copyPositions(), false
	for index, position := range current {
		hasSettled = hasSettled || position == s.sampled[index] && position != s.saved[index]
	}
	if s.sampled, s.sampleTime = current, now; hasSettled && now >= s.nextSaveTime {
		s.nextSaveTime = now + minSaveInterval
		s.SaveIfChanged()
	}
}

// SaveIfChanged precedes a shutdown.
func (s *FrontierSaver) SaveIfChanged() {
	if current := s.frontier.copyPositions(); !slices.Equal(current, s.saved) {
		s.saved = current
		s.save(s.frontier.ListPositions(func(group.ID) bool { return true }).Encode())
	}
}
