// Package rowtable holds the rows of one group that are in memory: the hot ones, and those that the engine lacks.
//
// A read or a write is one hash probe, and a write changes the row in place. Each write stamps its row with a sequence
// number, and comparisons with that number replace the layers of a copying design. In descending order, a row is:
//
//   - uncommitted, from the first sequence of the oldest uncommitted entry. An undo record has its previous version.
//   - dirty, from dirty.firstSequence. The next checkpoint writes it.
//   - frozen, from frozen.firstSequence. Another loop reads it for the running checkpoint, so a write moves it first.
//   - clean. It equals the engine's row, and may be evicted.
//
// So a commit, and the start and the end of a checkpoint, visit no row. See journal/row-table.md.
package rowtable

import (
	"github.com/cespare/xxhash/v2"

	"github.com/nivara-health/quorate/internal/contract/kv"
)

// Filter contains the hash of every key, except ledger keys, that has a value in the engine and no row in the Table.
type Filter interface {
	PrefetchHash(hash uint64)
	MayContain(key []byte, hash uint64) bool
	// IsKnownAbsent implies that MayContain is false. It waits for no memory, and may be false for any key.
	IsKnownAbsent(key []byte, hash uint64) bool
	// AddHashes receives the keys that the Table evicts.
	AddHashes(hashes []uint64)
}

// Table is used from one loop. A read with isCommitted omits the writes of the uncommitted entries.
type Table struct {
	index  index
	arena  arena
	filter Filter
	// nextSequence stamps the next write. A row that has a sequence from restampSequence needs no new one.
	nextSequence, restampSequence uint64
	// entries are uncommitted, oldest first.
	entries []*undoLog
	undone  redoLog
	dirty   *writeSet
	// frozen is nil unless a checkpoint is running.
	frozen *writeSet

	// rangeClasses has each class that a range deletion has ever overlapped.
	rangeClasses classSet
	// A row below the floor of its class is stale: a range deletion that the engine has may have covered it.
	classFloors map[byte]uint64
	// emptyEngineRanges may contain rows of frozen, and is therefore dropped with it.
	emptyEngineRanges emptyRanges
	// scanDepth counts the running scans, which refer to the memory of rows.
	scanDepth int
}

// noSequence is the version of a key that had no row.
const noSequence = 0

// New returns an empty Table.
func New(budget *Budget, filter Filter) *Table {
	const firstSequence = noSequence + 2 // One lower is the sequence of loaded rows.
	t := &Table{arena: newArena(budget), filter: filter, nextSequence: firstSequence, restampSequence: firstSequence}
	t.index.initialize()
	t.dirty = &writeSet{arena: &t.arena, firstSequence: firstSequence}
	return t
}

// HashKey returns the hash that a Table and its Filter use.
func HashKey(key []byte) uint64 { return xxhash.Sum64(key) }

// findRow returns the slot and row of key, or else the free slot for it and nil.
func (t *Table) findRow(key []byte, hash uint64) (*slot, *row) {
	slots := t.index.getShard(hash).slots
	for position, mask := uint32(hash), uint32(len(slots)-1); ; position++ {
		found := &slots[position&mask]
		if found.address == noAddress {
			return found, nil
		}
		if found.tag == uint32(hash) {
			if r := t.arena.getRow(found.address); string(r.getKey()) == string(key) {
				return found, r
			}
		}
	}
}

func (t *Table) mayBeInEngine(key []byte, hash uint64) bool {
	return GetKeyClass(key) == kv.LedgerPrefix || t.filter.MayContain(key, hash)
}

// PrefetchSlot starts the load that an access begins with.
func (t *Table) PrefetchSlot(hash uint64) { t.index.prefetchSlot(hash) }

// PrefetchRow waits for PrefetchSlot, and starts to load the row, or else the Filter's part. It reports whether a row is likely.
func (t *Table) PrefetchRow(hash uint64) (isLikelyFound bool) {
	address := t.index.findAddress(hash)
	if address == noAddress {
		t.filter.PrefetchHash(hash)
		return false
	}
	t.arena.getRow(address).prefetchLines()
	return true
}

// Get reports whether memory decides the value of key; otherwise the engine
// has it. The value is nil if key is absent, and is valid until the next call.
func (t *Table) Get(key []byte, hash uint64, isCommitted bool) (value []byte, isDecided bool) {
	if !kv.IsRecordKey(key) {
		t.filter.PrefetchHash(hash) // Most such keys are new.
	}
	sequence := uint64(noSequence)
	if _, r := t.findRow(key, hash); r != nil {
		r.isReferenced = true
		if value, sequence = t.getVersion(r, isCommitted); value == nil && sequence != noSequence {
			return nil, true
		}
	}
	if class := GetKeyClass(key); t.rangeClasses.contains(class) {
		if t.dirty.isDeleted(key, sequence, isCommitted) || t.frozen != nil && t.frozen.isDeleted(key, sequence, true) {
			return nil, true
		}
		if sequence != noSequence && sequence < t.classFloors[class] {
			return nil, false
		}
	}
	return value, sequence != noSequence || !t.mayBeInEngine(key, hash)
}

// Load caches the engine's value of a key that Get has just left undecided, if there is memory for it.
func (t *Table) Load(key []byte, hash uint64, value []byte) {
	if t.EvictRows(); len(key)+len(value) > t.arena.budget.chunkBytes || t.arena.isOldestChunkExpired(hotQueue) {
		return
	}
	found, r := t.findRow(key, hash)
	switch {
	case r == nil:
		r, _ = t.addRow(found, hash, hotQueue, key, value)
	case r.sequence <= t.getCleanSequence():
		r = t.setValue(found, r, value)
	default:
		return
	}
	r.sequence = t.getCleanSequence()
}

// getCleanSequence returns the highest sequence of a clean row. It is at least the floor of every class.
func (t *Table) getCleanSequence() uint64 {
	if t.frozen != nil {
		return t.frozen.firstSequence - 1
	}
	return t.dirty.firstSequence - 1
}

// Set deletes key if value is empty. The write belongs to the last uncommitted entry, if there is one.
func (t *Table) Set(key, value []byte) {
	hash := HashKey(key)
	if len(value) > 0 {
		t.dirty.excludeKey(key, len(t.entries) == 0)
	} else {
		t.dirty.deletionCount++
	}
	found, r := t.findRow(key, hash)
	if r == nil {
		r, address := t.addRow(found, hash, selectQueue(key), key, value)
		origin := uint8(flagInserted)
		if t.filter.IsKnownAbsent(key, hash) && GetKeyClass(key) != kv.LedgerPrefix {
			origin |= flagNew
		}
		t.dirty.addRow(r, address, origin, previousValue{length: unknownLength})
		t.stampRow(r, nil)
		t.noteDeletion(r, hash)
		return
	}
	if r.sequence < t.dirty.firstSequence {
		if r.sequence > t.getCleanSequence() {
			r = t.moveRow(found, r, r.getValue(), max(len(value), int(r.valueLength)))
		}
		var origin uint8
		if r.valueLength == 0 {
			origin = flagNew
		}
		t.dirty.addRow(r, found.address, origin, t.copyPreviousValue(r))
	} else if r.valueLength == 0 {
		t.dirty.classes[GetKeyClass(key)].order.includeRow(r)
	}
	if r.sequence < t.restampSequence {
		t.stampRow(r, r.getValue())
	}
	if moved := t.setValue(found, r, value); moved != r {
		r, t.dirty.byteCount = moved, t.dirty.byteCount+moved.getSize()
	}
	t.noteDeletion(r, hash)
}

func selectQueue(key []byte) queueID {
	if kv.IsRecordKey(key) {
		return hotQueue
	}
	return recentQueue
}

// noteDeletion asks the Filter only about the inserted rows that are deleted, which spares the others a cache miss.
func (t *Table) noteDeletion(r *row, hash uint64) {
	if r.valueLength == 0 && r.flags&(flagInserted|flagNew) == flagInserted && !t.mayBeInEngine(r.getKey(), hash) {
		r.flags |= flagNew
	}
}

// addRow fills free, a result of findRow, and invalidates every slot pointer.
func (t *Table) addRow(free *slot, hash uint64, queue queueID, key, value []byte) (*row, rowAddress) {
	r, address := t.arena.allocateRow(queue, key, value, len(value), t.nextSequence)
	t.index.fillSlot(free, hash, address)
	return r, address
}

// setValue returns r, or its replacement if value does not fit. r must not be frozen.
func (t *Table) setValue(found *slot, r *row, value []byte) *row {
	if r.trySetValue(value) {
		return r
	}
	return t.moveRow(found, r, value, len(value))
}

// moveRow replaces r, which it leaves unchanged, by a row of the same version with value.
func (t *Table) moveRow(found *slot, r *row, value []byte, valueCapacity int) *row {
	moved, address := t.arena.allocateRow(r.getQueue(), r.getKey(), value, valueCapacity, t.nextSequence)
	moved.sequence, moved.dirtyIndex, moved.flags, moved.isReferenced = r.sequence, r.dirtyIndex, r.flags, r.isReferenced
	t.arena.discardRow(r)
	if found.address = address; r.sequence >= t.dirty.firstSequence {
		t.dirty.classes[GetKeyClass(r.getKey())].addresses[r.dirtyIndex] = address
	}
	return moved
}

// CountDirtyBytes returns the memory of the committed writes since the last checkpoint began.
func (t *Table) CountDirtyBytes() int {
	if len(t.entries) > 0 {
		return t.entries[0].priorDirtyBytes
	}
	return t.dirty.byteCount
}

// Close returns the Table's memory to its Budget. A running checkpoint stays readable.
func (t *Table) Close() { t.arena.reportSizes(arenaSizes{}) }
