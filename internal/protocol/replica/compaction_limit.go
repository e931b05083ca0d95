package replica

// A group confirms a checkpoint about a second after a voter has fallen behind, and not at all if it loses its majority
// first. Until then that voter must be able to catch up from any replica's log, since no snapshot might be confirmed.
// So the log keeps what was applied in the last compactionDelayTicks in which the group had a leader.

const compactionDelayTicks = 25

// compactionLimit belongs to the raft loop. Its zero value allows no compaction.
type compactionLimit struct {
	// appliedIndexes is a ring, whose oldest element is at nextSlot.
	appliedIndexes [compactionDelayTicks]uint64
	nextSlot       int
}

// observeLeaderTick returns the index up to which the log may be compacted.
func (l *compactionLimit) observeLeaderTick(appliedIndex uint64) uint64 {
	oldest := l.appliedIndexes[l.nextSlot]
	l.appliedIndexes[l.nextSlot], l.nextSlot = appliedIndex, (l.nextSlot+1)%compactionDelayTicks
	return min(oldest, appliedIndex)
}
