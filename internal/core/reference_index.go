package core

// Through the store, the copies of a reference table compete with entities for the row cache, and most reads of a large
// one miss it. Commands therefore read an index in memory. Each Machine builds it from its own store, so it is never
// state and changes no result. The Machines of a process then share equal indexes, which keeps them in the CPU's cache.

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/cespare/xxhash/v2"

	"github.com/nivara-health/quorate/internal/kv"
)

const (
	// maxIndexedBytes bounds the rows of one index, and so the time to build it. A larger table has none.
	maxIndexedBytes = 2 << 20
	// An indexed row is the length of its key in 2 bytes and of its value in 4, the key and the value.
	indexedRowHeaderBytes = 6
)

// referenceIndex is an immutable hash table of one version of one reference table.
type referenceIndex struct {
	rows []byte
	// slots holds 1 plus an offset in rows, or 0. Its length is a power of 2, and under half of it is used.
	slots []uint32
}

// buildReferenceIndex returns nil if the rows under prefix exceed maxIndexedBytes.
func buildReferenceIndex(store kv.Store, prefix []byte) *referenceIndex {
	var rows []byte
	var offsets []uint32
	store.Scan(prefix, kv.GetPrefixEnd(prefix), func(key, value []byte) bool {
		offsets, key = append(offsets, uint32(len(rows))), key[len(prefix):]
		rows = binary.LittleEndian.AppendUint16(rows, uint16(len(key)))
		rows = binary.LittleEndian.AppendUint32(rows, uint32(len(value)))
		rows = append(append(rows, key...), value...)
		return len(rows) <= maxIndexedBytes
	})
	if len(rows) > maxIndexedBytes {
		return nil
	}
	index := &referenceIndex{rows: rows, slots: make([]uint32, 2<<bits.Len(uint(len(offsets))))}
	for _, offset := range offsets {
		key, _ := index.readRow(offset)
		slot, _ := index.findSlot(key)
		*slot = offset + 1
	}
	return index
}

func (x *referenceIndex) readRow(offset uint32) (key, value []byte) {
	row := x.rows[offset:]
	keyEnd := indexedRowHeaderBytes + uint32(binary.LittleEndian.Uint16(row))
	valueEnd := keyEnd + binary.LittleEndian.Uint32(row[2:])
	return row[indexedRowHeaderBytes:keyEnd], row[keyEnd:valueEnd:valueEnd]
}

// findSlot returns the slot and the stored value of key, or an empty slot for it and nil.
func (x *referenceIndex) findSlot(key []byte) (slot *uint32, value []byte) {
	for hash := xxhash.Sum64(key); ; hash++ {
		if slot = &x.slots[hash&uint64(len(x.slots)-1)]; *slot == 0 {
			return slot, nil
		}
		if candidate, value := x.readRow(*slot - 1); bytes.Equal(candidate, key) {
			return slot, value
		}
	}
}

// sharedIndexes lists the indexes that any Machine of the process uses.
var sharedIndexes struct {
	mutex    sync.Mutex
	pointers []weak.Pointer[referenceIndex]
}

// shareIndex returns an index that equals built, byte for byte.
func shareIndex(built *referenceIndex) *referenceIndex {
	sharedIndexes.mutex.Lock()
	defer sharedIndexes.mutex.Unlock()
	for _, pointer := range slices.Backward(sharedIndexes.pointers) {
		shared := pointer.Value()
		if shared != nil && bytes.Equal(shared.rows, built.rows) && slices.Equal(shared.slots, built.slots) {
			return shared
		}
	}
	isCollected := func(pointer weak.Pointer[referenceIndex]) bool { return pointer.Value() == nil }
	sharedIndexes.pointers = append(slices.DeleteFunc(sharedIndexes.pointers, isCollected), weak.Make(built))
	return built
}

// indexedTable has the key prefix of a table's copy, and its index, which is nil if the table is too large.
type indexedTable struct {
	prefix []byte
	index  *referenceIndex
}

// referenceIndexCache holds the indexes of a Machine's active version. Workers use it concurrently.
type referenceIndexCache struct {
	// tables points to a slice that is never modified.
	tables atomic.Pointer[[]indexedTable]

	store kv.Store
	// storeMutex serializes the workers' reads of store.
	storeMutex *sync.Mutex
}

func (c *referenceIndexCache) listTables() []indexedTable {
	if tables := c.tables.Load(); tables != nil {
		return *tables
	}
	return nil
}

// findTable returns the element for the row of a copy with key, or nil.
func (c *referenceIndexCache) findTable(key []byte) *indexedTable {
	tables := c.listTables()
	for index := range tables {
		if bytes.HasPrefix(key, tables[index].prefix) {
			return &tables[index]
		}
	}
	return nil
}

// getValue returns the stored value of key, or nil, if its table has an index.
func (c *referenceIndexCache) getValue(key []byte) (value []byte, isIndexed bool) {
	table := c.findTable(key)
	if table == nil {
		table = c.addTable(key)
	}
	if table.index != nil {
		_, value = table.index.findSlot(key[len(table.prefix):])
	}
	return value, table.index != nil
}

func (c *referenceIndexCache) addTable(key []byte) *indexedTable {
	c.storeMutex.Lock()
	defer c.storeMutex.Unlock()
	if table := c.findTable(key); table != nil {
		return table
	}
	table := indexedTable{prefix: bytes.Clone(key[:bytes.IndexByte(key, 0)+1])}
	if built := buildReferenceIndex(c.store, table.prefix); built != nil {
		table.index = shareIndex(built)
	}
	c.tables.Store(new(append(slices.Clone(c.listTables()), table)))
	return &table
}

// discardTable must accompany each write of key in a copy. No worker may be running.
func (c *referenceIndexCache) discardTable(key []byte) {
	if c.findTable(key) != nil {
		hasKey := func(table indexedTable) bool { return bytes.HasPrefix(key, table.prefix) }
		c.tables.Store(new(slices.DeleteFunc(slices.Clone(c.listTables()), hasKey)))
	}
}
