package rowtable

import "iter"

// prefetchDistance is how many rows ahead a loop starts to load memory.
const prefetchDistance = 16

// Checkpoint is the committed writes since the previous one. Any one loop may read it, until Table.FinishCheckpoint.
type Checkpoint struct {
	set *writeSet
	// arena has the chunks as of the start, since the Table's loop may append to its own list.
	arena arena
}

// BeginCheckpoint freezes the committed writes, and redoes the uncommitted
// entries on top of them. The previous checkpoint must have finished.
func (t *Table) BeginCheckpoint() *Checkpoint {
	t.UndoEntries()
	t.EvictRows()
	// The unused sequence is that of the rows that are loaded after this checkpoint.
	t.nextSequence++
	t.frozen, t.dirty = t.dirty, &writeSet{arena: &t.arena, firstSequence: t.nextSequence}
	t.restampSequence = t.nextSequence
	for classIndex, class := range t.frozen.classes {
		if class != nil && len(class.addresses) > 0 {
			t.dirty.classes[classIndex] = &dirtyClass{order: class.order.makeSuccessor()}
		}
	}
	t.RedoEntries()
	t.reportSizes()
	return &Checkpoint{set: t.frozen, arena: arena{chunks: t.arena.chunks}}
}

// FinishCheckpoint requires that the engine has the checkpoint's writes.
func (t *Table) FinishCheckpoint() {
	for _, deleted := range t.frozen.ranges {
		if t.classFloors == nil {
			t.classFloors = map[byte]uint64{}
		}
		for class, lastClass := GetClassRange(deleted.start, deleted.end); class <= lastClass; class++ {
			t.classFloors[byte(class)] = deleted.sequence
		}
	}
	t.frozen.releasePreviousValues()
	t.frozen, t.emptyEngineRanges, t.arena.isEvictionDue = nil, emptyRanges{}, true
}

// CountBytes returns the memory of the writes.
func (c *Checkpoint) CountBytes() int { return c.set.byteCount }

// GetDeletedRanges yields the start and end of disjoint ranges in ascending order. They precede the rows.
func (c *Checkpoint) GetDeletedRanges() iter.Seq2[[]byte, []byte] {
	return func(yield func(start, end []byte) bool) {
		for _, deleted := range mergeRanges(c.set.ranges, nil) {
			if !yield(deleted.start, deleted.end) {
				return
			}
		}
	}
}

// VisitRows visits the rows in ascending order. A nil value is a deletion.
func (c *Checkpoint) VisitRows(visit func(key, value []byte)) {
	sorter := rowSorterPool.Get().(*rowSorter)
	defer rowSorterPool.Put(sorter)
	rangeClasses := c.set.getRangeClasses()
	for classIndex, class := range c.set.classes {
		if class == nil {
			continue
		}
		hasRanges := rangeClasses.contains(byte(classIndex))
		items := sorter.sortRows(&c.arena, class.addresses, func(r *row) bool {
			if r.valueLength == 0 {
				return r.flags&flagNew == 0 && (!hasRanges || !c.set.isDeleted(r.getKey(), noSequence, true))
			}
			return !hasRanges || !c.set.isDeleted(r.getKey(), r.sequence, true)
		})
		for index, item := range items {
			c.arena.getRow(items[min(index+prefetchDistance, len(items)-1)].address).prefetchLines()
			r := c.arena.getRow(item.address)
			visit(r.getKey(), r.getValue())
			sorter.pacer.RecordStep()
		}
	}
}
