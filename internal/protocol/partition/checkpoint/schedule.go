package checkpoint

// Each segment costs several requests, so a lightly loaded cluster of many partitions writes them less often. A busy
// partition's intents wait for every partition that it depends on, however idle that is. So the load that counts is the
// cluster's, which the Frontier shows without another message. Objects that hold the segments of several partitions
// were rejected: no name would then say where a leaf is. See journal/archive-requests.md.

import "time"

const (
	// SegmentBytes is the backlog at which a segment is written at once. It is well below storage's
	// DirtyBytes, so that most entries of a busy partition are deleted before they would be written to its engine.
	SegmentBytes = 1 << 20
	// A smaller backlog waits for at least minSegmentInterval after the last segment, and at most GetSegmentInterval.
	minSegmentInterval, maxSegmentInterval = 2 * time.Second, 12 * time.Second
	// partitionInterval is the time between the segments of a lightly loaded cluster, as far as those bounds allow.
	partitionInterval = maxSegmentInterval / 64
	// busyEntryCount is the number of entries, of a partition or of the average one, that justifies a segment.
	busyEntryCount = 128
	// A cluster whose average partition logs busyEntryRate entries a second defers no segment. Ticks put many commands
	// into an entry, so busyEntryCount alone would take several seconds at any load, and the whole interval when the load ends.
	busyEntryRate = 16
)

// GetSegmentInterval returns the longest time for which a leader defers a segment.
func GetSegmentInterval(partitionCount int) time.Duration {
	return min(max(time.Duration(partitionCount)*partitionInterval, minSegmentInterval), maxSegmentInterval)
}

// segmentSchedule decides when a leader's backlog below SegmentBytes becomes a segment.
type segmentSchedule struct {
	frontier *Frontier
	// The monotonic time of the last segment, and Frontier.countPublishedEntries then.
	lastTime       time.Duration
	lastEntryCount uint64
	// suspensionCounts are the Frontier's at the last two segments, oldest first. The first
	// segment after a suspension can precede the sample that it is for, so neither is deferred.
	suspensionCounts [2]uint64
	// areIntervalsBusy describes the times between the last three segments. One alone can fall between the others' publications.
	areIntervalsBusy [2]bool
}

func (s *segmentSchedule) recordSegment(now time.Duration) {
	entryCount := s.frontier.countPublishedEntries()
	isBusy := float64(entryCount-s.lastEntryCount) >= busyEntryRate*float64(s.frontier.countPartitions())*max(now-s.lastTime, minSegmentInterval).Seconds()
	s.areIntervalsBusy = [2]bool{s.areIntervalsBusy[1], isBusy}
	s.lastTime, s.lastEntryCount = now, entryCount
	s.suspensionCounts = [2]uint64{s.suspensionCounts[1], s.frontier.suspensionCount.Load()}
}

// isDue takes the number of entries in the backlog. Without mayDefer, the load does not count.
func (s *segmentSchedule) isDue(now time.Duration, backlogEntryCount uint64, mayDefer bool) bool {
	elapsed, partitionCount := now-s.lastTime, s.frontier.countPartitions()
	if elapsed < minSegmentInterval {
		return false
	}
	mayDefer = mayDefer && s.areIntervalsBusy == [2]bool{} && s.suspensionCounts[0] == s.frontier.suspensionCount.Load()
	return !mayDefer || elapsed >= GetSegmentInterval(partitionCount) || backlogEntryCount >= busyEntryCount ||
		s.frontier.countPublishedEntries()-s.lastEntryCount >= uint64(partitionCount)*busyEntryCount
}
