package rowtable

// A checkpoint reports the value that each of its rows replaces. The first write of a row after a checkpoint
// copies that value, which is in the processor's cache then. Reading it from the engine would take 15 µs.

import (
	"math"
	"slices"
	"sync"
)

// unknownLength marks a previousValue that only the engine has.
const unknownLength = math.MaxUint32

// maxCopiedValueBytes bounds a copied value. Copies are outside the Budget, and a larger row costs more to write than to read again.
const maxCopiedValueBytes = 1 << 10

// readBatchRowCount is about the queue depth at which a device reaches its rate.
const readBatchRowCount = 32

// previousValue locates, in writeSet.previousValues, the value that the engine has once all earlier checkpoints are written.
type previousValue struct{ offset, length uint32 }

var previousValuesPool = sync.Pool{New: func() any { return new([]byte) }}

// copyPreviousValue precedes the first write of r, a clean or frozen row, in the dirty set.
func (t *Table) copyPreviousValue(r *row) previousValue {
	if r.valueLength == 0 {
		return previousValue{}
	}
	if r.valueLength > maxCopiedValueBytes {
		return previousValue{length: unknownLength}
	}
	if class := GetKeyClass(r.getKey()); t.rangeClasses.contains(class) &&
		(r.sequence < t.classFloors[class] || t.frozen != nil && t.frozen.isDeleted(r.getKey(), r.sequence, true)) {
		return previousValue{length: unknownLength}
	}
	if t.dirty.previousValues == nil {
		t.dirty.previousValues = previousValuesPool.Get().(*[]byte)
	}
	values := t.dirty.previousValues
	*values = append(*values, r.getValue()...)
	return previousValue{uint32(len(*values)) - r.valueLength, r.valueLength}
}

// LoadPreviousValue precedes a Set of valueBytes to key, which can then copy previous. That is what the engine had when Get
// left key undecided, since the last BeginCheckpoint. It becomes a clean row, so it outlasts UndoEntries.
func (t *Table) LoadPreviousValue(key []byte, hash uint64, previous []byte, valueBytes int) {
	if free, r := t.findRow(key, hash); r == nil && len(previous) <= maxCopiedValueBytes {
		r, address := t.arena.allocateRow(selectQueue(key), key, previous, max(len(previous), valueBytes), t.nextSequence)
		r.sequence = t.getCleanSequence()
		t.index.fillSlot(free, hash, address)
	}
}

func (s *writeSet) releasePreviousValues() {
	if values := s.previousValues; values != nil {
		*values, s.previousValues = (*values)[:0], nil
		previousValuesPool.Put(values)
	}
}

// EngineReader has the previous values that a Table has not kept.
type EngineReader interface {
	// PrefetchHashes precedes the calls of MayHaveRow with isInserted for the keys that have hashes.
	PrefetchHashes(hashes []uint64)
	// MayHaveRow takes isInserted if the Filter had key in case the engine has it.
	MayHaveRow(key []byte, isInserted bool) bool
	// BeginReads overlaps the reads of keys. They ascend, also across calls, so that neighbours share the read of a block.
	BeginReads(keys [][]byte) (finishRead func(index int) []byte)
}

// prefetchBatch prepares the first prefetchDistance of addresses, and starts to load the rows of the next as many.
func (c *Checkpoint) prefetchBatch(addresses []rowAddress, engine EngineReader, hashes []uint64) {
	batchLength := min(prefetchDistance, len(addresses))
	for _, address := range addresses[:batchLength] {
		if r := c.arena.getRow(address); r.flags&(flagInserted|flagNew) == flagInserted {
			hashes = append(hashes, HashKey(r.getKey()))
		}
	}
	engine.PrefetchHashes(hashes)
	for _, address := range addresses[batchLength:min(2*prefetchDistance, len(addresses))] {
		c.arena.getRow(address).prefetchLines()
	}
}

// VisitChanges visits the rows in no order. previous is the value that remains of key in the engine after the deleted
// ranges, and value replaces it. Either may be nil.
func (c *Checkpoint) VisitChanges(engine EngineReader, visit func(key, previous, value []byte)) {
	rangeClasses, hashBuffer := c.set.getRangeClasses(), make([]uint64, 0, prefetchDistance)
	var unreadAddresses []rowAddress
	for classIndex, class := range c.set.classes {
		if class == nil {
			continue
		}
		hasRanges := rangeClasses.contains(byte(classIndex))
		for index, address := range class.addresses {
			if index%prefetchDistance == 0 {
				c.prefetchBatch(class.addresses[index:], engine, hashBuffer)
			}
			r := c.arena.getRow(address)
			key, value, previous := r.getKey(), r.getValue(), []byte(nil)
			switch kept := class.previous[index]; {
			case hasRanges && c.set.isDeleted(key, noSequence, true):
				if c.set.isDeleted(key, r.sequence, true) {
					continue
				}
			case kept.length == 0 || r.flags&flagNew != 0:
			case kept.length != unknownLength:
				previous = (*c.set.previousValues)[kept.offset:][:kept.length]
			case engine.MayHaveRow(key, r.flags&flagInserted != 0):
				unreadAddresses = append(unreadAddresses, address)
				continue
			}
			if string(previous) != string(value) {
				visit(key, previous, value)
			}
		}
	}
	c.visitUnreadChanges(unreadAddresses, engine, visit)
}

func (c *Checkpoint) visitUnreadChanges(addresses []rowAddress, engine EngineReader, visit func(key, previous, value []byte)) {
	sorter := rowSorterPool.Get().(*rowSorter)
	defer rowSorterPool.Put(sorter)
	keys := make([][]byte, 0, min(len(addresses), readBatchRowCount))
	for items := range slices.Chunk(sorter.sortRows(&c.arena, addresses, func(*row) bool { return true }), readBatchRowCount) {
		keys = keys[:0]
		for _, item := range items {
			keys = append(keys, c.arena.getRow(item.address).getKey())
		}
		finishRead := engine.BeginReads(keys)
		for index, item := range items {
			if r, previous := c.arena.getRow(item.address), finishRead(index); string(previous) != string(r.getValue()) {
				visit(r.getKey(), previous, r.getValue())
			}
		}
	}
}
