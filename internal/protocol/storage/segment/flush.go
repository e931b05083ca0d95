package segment

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/library/probe"
)

var stepFlushFullMemtable = probe.NewStep("segment.flush_full_memtable")

const (
	// A write of a committed row undoes and repeats all uncommitted entries, of which a distant quorum keeps dozens.
	// Late writes therefore wait for commitsPerUndoneEntry times as many commits, which bounds that cost for each entry.
	commitsPerUndoneEntry = 4
	// Reads search a stream's ranges linearly, so only rangesPerMaintenance may wait for maintenance.
	rangesPerMaintenance = 8
)

// FinishEntry follows each committed entry. It may write to the Rows.
func (s *Store) FinishEntry() {
	if s.uncheckedBytes >= s.directory.limits.MaintenanceBytes {
		s.maintainStreams()
	}
}

// ReleaseMemory drops the memtables that have been flushed. An idle group needs it.
func (s *Store) ReleaseMemory() {
	if !s.isAdopted && s.lastVersion.isWritten.Load() {
		s.finishFlush()
		s.reportSize()
	}
}

// reportSize returns the size of all the node's memtables.
func (s *Store) reportSize() int {
	size := 0
	for _, owner := range s.streams {
		size += owner.getSize()
	}
	addedBytes := size - s.reportedBytes
	s.reportedBytes = size
	return int(s.directory.memtableBytes.Add(int64(addedBytes)))
}

// maintainStreams frees deleted records, and flushes the full memtables. While
// a flush is running they may grow to twice their limit, and then wait for it.
func (s *Store) maintainStreams() {
	s.uncheckedBytes = 0
	s.ReleaseMemory()
	limits := &s.directory.limits
	isDrainDue := s.committedEntry-s.drainedEntry >= commitsPerUndoneEntry*(s.lastEntry-s.committedEntry)
	if isDrainDue {
		s.drainedEntry = s.committedEntry
	}
	for _, owner := range s.streams {
		hasManyRanges := len(owner.ranges) >= rangesPerMaintenance && owner.ranges[rangesPerMaintenance-1].entry <= s.committedEntry
		if isDrainDue || hasManyRanges || owner.late.size >= limits.MaxMemtableBytes {
			owner.drainLateWrites(s.committedEntry)
		}
		owner.recent.releaseDeletedPrefix(s.committedEntry)
	}
	limitBytes := limits.MaxMemtableBytes
	if s.reportSize() >= limits.NodeMemtableBytes {
		limitBytes = min(limitBytes, max(limits.MinFlushBytes, limits.NodeMemtableBytes/(4*int(s.directory.storeCount.Load()))))
	}
	for _, owner := range s.streams {
		switch size := owner.recent.size; {
		case owner.kind == kindDedup && !owner.canSeal() && size >= limits.MinFlushBytes:
			// These records will all reach the Rows, and small steps delay no entry.
			owner.drainRecent(s.committedEntry, false, retainNothing)
		case size >= 2*limitBytes || size >= limitBytes && s.isAdopted:
			stepFlushFullMemtable.Record()
			if s.finishFlush() {
				owner.drainRecent(s.committedEntry, owner.canSeal(), retainNothing)
				s.beginFlush()
			}
		}
	}
}

// finishFlush writes the last version unless the background has, and reports whether that has succeeded.
func (s *Store) finishFlush() bool {
	if !s.isAdopted && s.lastVersion.writeFiles() == nil {
		for index, owner := range s.streams[:fixedStreamCount] {
			owner.adoptFlush(s.lastVersion.streams[index].GetFiles())
		}
		s.isAdopted = true
	}
	return s.isAdopted
}

// beginFlush starts to write the frozen memtables and the floors, if they differ from the last version, which must be adopted.
func (s *Store) beginFlush() {
	var inputs [fixedStreamCount]flushInput
	isChanged := false
	for index, owner := range s.streams[:fixedStreamCount] {
		inputs[index] = flushInput{files: owner.files, floor: owner.floor, frozen: owner.frozen, entry: owner.frozenEntry}
		isChanged = isChanged || owner.frozen != nil || len(owner.files) > 0 && !bytes.Equal(owner.floor, s.lastVersion.streams[index].Floor)
	}
	if isChanged {
		created := &version{set: &s.versions, inputs: &inputs}
		s.lastVersion, s.isAdopted = created, false
		s.directory.postTask(func() { _ = created.writeFiles() }) // It reports its error as the node's fault.
	}
}

// ShrinkMemtables is the maintenance of FinishEntry for a group that may be idle, and like that may undo the uncommitted entries of the Rows.
func (s *Store) ShrinkMemtables() {
	if s.reportedBytes >= s.directory.limits.MinFlushBytes {
		s.maintainStreams()
		s.reportSize()
	}
}

// IsAboveHalfOfBudget reports whether the node's memtables have half of their budget.
func (d *Directory) IsAboveHalfOfBudget() bool {
	return d.memtableBytes.Load() > int64(d.limits.NodeMemtableBytes/2)
}

// IsFarAboveBudget reports whether the node's memtables have twice their budget. Store.ReleaseMemory may then free some.
func (d *Directory) IsFarAboveBudget() bool {
	return d.memtableBytes.Load() > 2*int64(d.limits.NodeMemtableBytes)
}
