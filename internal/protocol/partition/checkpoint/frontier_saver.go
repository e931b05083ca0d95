package checkpoint

// Only a partition's replicas publish its position. After a restart of all nodes, a partition without a running replica
// would hold up every effect, even if the archive has all its entries. So each node stores its Frontier. A position
// stays true for as long as the cluster exists, and a restored cluster has new data directories.
//
// A save flushes the node's storage engine. It is therefore made only for a position that has stopped advancing:
// that of a busy partition is behind its peers' vectors in any case. The restart marker costs nothing, and gets every position.
// A restart of all nodes without their markers is a cold start, which needs replicas of every partition anyway.

import (
	"slices"
	"time"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/session"
	"github.com/nivara-health/quorate/internal/protocol/restartmarker"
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
	marker   *restartmarker.Marker
	// These are indexed by partition. marked is in the marker, and sampled is from sampleTime.
	saved, marked, sampled   []session.Position
	sampleTime, nextSaveTime time.Duration
}

// NewFrontierSaver publishes stored, which is nil or an argument of an earlier save, and the positions in marker, which may be nil.
func NewFrontierSaver(frontier *Frontier, stored []byte, marker *restartmarker.Marker, save func(encoded []byte)) *FrontierSaver {
	positions, _ := session.Decode(stored) // A malformed value has none.
	frontier.PublishPositions(positions...)
	saved := frontier.copyPositions()
	for index := 0; index*restartmarker.PartitionsPerFrontierRecord < config.MaxTotalPartitionCount; index++ {
		positions, _ = session.Decode(marker.LoadFrontier(index))
		frontier.PublishPositions(positions...)
	}
	return &FrontierSaver{frontier: frontier, save: save, marker: marker, saved: saved, marked: saved, sampled: saved}
}

// UpdateMarker runs periodically.
func (s *FrontierSaver) UpdateMarker() {
	current := s.frontier.copyPositions()
	for first := 0; first < len(current); first += restartmarker.PartitionsPerFrontierRecord {
		end := min(first+restartmarker.PartitionsPerFrontierRecord, len(current))
		if !slices.Equal(current[first:end], s.marked[min(first, len(s.marked)):min(end, len(s.marked))]) {
			known := slices.DeleteFunc(slices.Clone(current[first:end]), func(position session.Position) bool { return position.Epoch == 0 })
			s.marker.StoreFrontier(first/restartmarker.PartitionsPerFrontierRecord, session.Vector(known).Encode())
		}
	}
	s.marked = current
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
		hasSettled = hasSettled || position == getPosition(s.sampled, group.ID(index)) && position != getPosition(s.saved, group.ID(index))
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
