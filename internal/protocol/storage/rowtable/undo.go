package rowtable

import (
	"slices"
	"sync"
)

// maxPooledUndoBytes is the size of the largest undoLog that is reused.
const maxPooledUndoBytes = 1 << 20

// undoRecord is the version of a row before a stamp. The row is dirty, so its class and dirtyIndex name it wherever it moves.
type undoRecord struct {
	sequence uint64
	// The value ends at valueEnd of the undoLog's values, and begins where the previous record's ends.
	valueEnd   int
	dirtyIndex uint32
	class      byte
}

// undoLog belongs to one uncommitted entry. The stamp firstSequence+i has records[i].
type undoLog struct {
	firstSequence uint64
	records       []undoRecord
	values        []byte
	// rangeCount counts the entry's range deletions, and priorDirtyBytes the dirty bytes before it.
	rangeCount, priorDirtyBytes int
}

// All groups share undoLogPool, since a processor's last log is likely to be in its cache.
var undoLogPool = sync.Pool{New: func() any { return new(undoLog) }}

func (l *undoLog) releaseLog() {
	if max(cap(l.values), rowHeaderBytes*cap(l.records)) <= maxPooledUndoBytes {
		undoLogPool.Put(l)
	}
}

// getValue returns nil for an absent key.
func (l *undoLog) getValue(recordIndex int) []byte {
	start, end := 0, l.records[recordIndex].valueEnd
	if recordIndex > 0 {
		start = l.records[recordIndex-1].valueEnd
	}
	if start == end {
		return nil
	}
	return l.values[start:end:end]
}

// BeginEntry adds an uncommitted entry, to which the next writes belong.
func (t *Table) BeginEntry() {
	log := undoLogPool.Get().(*undoLog)
	*log = undoLog{firstSequence: t.nextSequence, records: log.records[:0], values: log.values[:0], priorDirtyBytes: t.dirty.byteCount}
	t.entries, t.restampSequence = append(t.entries, log), t.nextSequence
}

// getFirstUncommitted returns the lowest sequence of an uncommitted write.
func (t *Table) getFirstUncommitted() uint64 {
	if len(t.entries) == 0 {
		return t.nextSequence
	}
	return t.entries[0].firstSequence
}

// stampRow gives a dirty row the next sequence.
func (t *Table) stampRow(r *row, previousValue []byte) {
	if last := len(t.entries) - 1; last >= 0 {
		log := t.entries[last]
		log.values = append(log.values, previousValue...)
		log.records = append(log.records, undoRecord{r.sequence, len(log.values), r.dirtyIndex, GetKeyClass(r.getKey())})
	}
	r.sequence = t.nextSequence
	t.nextSequence++
}

// getVersion ignores range deletions. The sequence is noSequence if the key had no row at the last commit.
func (t *Table) getVersion(r *row, isCommitted bool) (value []byte, sequence uint64) {
	value, sequence = r.getValue(), r.sequence
	if isCommitted {
		for _, log := range slices.Backward(t.entries) {
			for sequence >= log.firstSequence {
				recordIndex := int(sequence - log.firstSequence)
				value, sequence = log.getValue(recordIndex), log.records[recordIndex].sequence
			}
		}
	}
	return value, sequence
}

// CommitEntry commits the oldest uncommitted entry.
func (t *Table) CommitEntry() {
	log := t.entries[0]
	t.entries = slices.Delete(t.entries, 0, 1)
	t.dirty.commitRanges(log.rangeCount)
	if empty := &t.dirty.emptyCommittedRanges; empty.ranges != nil {
		for _, record := range log.records {
			if empty.classes.contains(record.class) {
				empty.excludeKey(t.dirty.getRow(record.class, record.dirtyIndex).getKey())
			}
		}
	}
	log.releaseLog()
}

// RollBack discards every uncommitted entry.
func (t *Table) RollBack() { t.undoEntries(func(redoKind, []byte, []byte) {}) }

type redoKind uint8

const (
	redoBeginEntry redoKind = iota
	redoSet
	redoDeleteRange
)

// redoStep has two arguments, which end the redoLog's bytes once the later steps are removed.
type redoStep struct {
	kind                      redoKind
	firstLength, secondLength int
}

// redoLog holds the undone entries, from their last step.
type redoLog struct {
	steps []redoStep
	bytes []byte
}

// UndoEntries hides the uncommitted entries until RedoEntries, so that the writes between them are committed ones.
// It takes time in proportion to those entries, and does nothing if they are hidden.
func (t *Table) UndoEntries() {
	t.undoEntries(func(kind redoKind, first, second []byte) {
		t.undone.steps = append(t.undone.steps, redoStep{kind, len(first), len(second)})
		t.undone.bytes = append(append(t.undone.bytes, second...), first...)
	})
}

// RedoEntries repeats the writes that UndoEntries has hidden, if any.
func (t *Table) RedoEntries() {
	if t.undone.steps == nil {
		return
	}
	remaining := t.undone.bytes
	for _, step := range slices.Backward(t.undone.steps) {
		arguments := remaining[len(remaining)-step.firstLength-step.secondLength:]
		remaining = remaining[:len(remaining)-len(arguments)]
		switch first, second := arguments[step.secondLength:], arguments[:step.secondLength]; step.kind {
		case redoBeginEntry:
			t.BeginEntry()
		case redoSet:
			t.Set(first, second)
		case redoDeleteRange:
			t.DeleteRange(first, second)
		}
	}
	t.undone = redoLog{}
}

// undoEntries visits the steps that it undoes, from the last. Their arguments are valid only during the call.
func (t *Table) undoEntries(visit func(kind redoKind, first, second []byte)) {
	dirty := t.dirty
	for _, log := range slices.Backward(t.entries) {
		for recordCount := len(log.records); recordCount > 0 || log.rangeCount > 0; {
			if last := len(dirty.ranges) - 1; log.rangeCount > 0 && dirty.ranges[last].sequence == log.firstSequence+uint64(recordCount) {
				visit(redoDeleteRange, dirty.ranges[last].start, dirty.ranges[last].end)
				dirty.ranges = dirty.ranges[:last]
				log.rangeCount--
				continue
			}
			recordCount--
			record := log.records[recordCount]
			r := dirty.getRow(record.class, record.dirtyIndex)
			visit(redoSet, r.getKey(), r.getValue())
			t.restoreRow(r, record, log.getValue(recordCount))
		}
		visit(redoBeginEntry, nil, nil)
		dirty.emptyRanges, t.restampSequence = emptyRanges{}, t.nextSequence
		log.releaseLog()
	}
	t.entries = slices.Delete(t.entries, 0, len(t.entries))
}

func (t *Table) restoreRow(r *row, record undoRecord, value []byte) {
	hash := HashKey(r.getKey())
	found, position := t.index.findSlot(hash, t.dirty.classes[record.class].addresses[record.dirtyIndex])
	if record.sequence < t.dirty.firstSequence {
		t.dirty.removeLastRow(record.class)
	}
	if r.sequence = record.sequence; record.sequence == noSequence {
		t.index.removeSlot(hash, position)
		t.arena.discardRow(r)
	} else {
		t.setValue(found, r, value)
	}
}
