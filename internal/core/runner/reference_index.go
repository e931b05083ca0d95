package runner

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
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/kv"
)

const (
	// MaxIndexedBytes bounds the rows of one index, and so the time to build it. A larger table has none.
	MaxIndexedBytes = 2 << 20
	// meanBucketBytes keeps most buckets of small rows within one cache line.
	meanBucketBytes = 32
	// A changed table is read from the store rebuildReadCount times before it gets an index again.
	// One that changes more often than that would cost each replica a whole scan for a few reads.
	rebuildReadCount = 1024
)

// referenceIndex is an immutable hash table of one version of one reference table. The rows of a bucket are
// adjacent, and bucketOffsets is small enough to stay in the CPU's cache, so a look-up has about one cache miss.
type referenceIndex struct {
	// A row is its key and its value, each after its length as a varint.
	rows []byte
	// Bucket i is rows[bucketOffsets[i]:bucketOffsets[i+1]].
	bucketOffsets []uint32
}

// buildReferenceIndex returns nil if the rows under prefix exceed MaxIndexedBytes.
func buildReferenceIndex(store kv.Store, prefix []byte) *referenceIndex {
	var rows []byte
	rowCount := 0
	store.Scan(prefix, kv.GetPrefixEnd(prefix), func(key, value []byte) bool {
		rows = protowire.AppendBytes(protowire.AppendBytes(rows, key[len(prefix):]), value)
		rowCount++
		return len(rows) <= MaxIndexedBytes
	})
	if len(rows) > MaxIndexedBytes {
		return nil
	}
	bucketCount := 1 + min(len(rows)/meanBucketBytes, 2*rowCount)
	index := &referenceIndex{rows: make([]byte, len(rows)), bucketOffsets: make([]uint32, bucketCount+1)}
	index.sortByBucket(rows)
	return index
}

// sortByBucket is a counting sort of rows into x.rows. Each offset moves from the end of its bucket to the start.
func (x *referenceIndex) sortByBucket(rows []byte) {
	visitRows := func(visit func(offset *uint32, row []byte)) {
		for unvisited := rows; len(unvisited) > 0; {
			key, _, remaining := cutIndexedRow(unvisited)
			visit(&x.bucketOffsets[x.getBucketIndex(key)], unvisited[:len(unvisited)-len(remaining)])
			unvisited = remaining
		}
	}
	visitRows(func(offset *uint32, row []byte) { *offset += uint32(len(row)) })
	for index := 1; index < len(x.bucketOffsets); index++ {
		x.bucketOffsets[index] += x.bucketOffsets[index-1]
	}
	visitRows(func(offset *uint32, row []byte) {
		*offset -= uint32(len(row))
		copy(x.rows[*offset:], row)
	})
}

func (x *referenceIndex) getBucketIndex(key []byte) uint64 {
	index, _ := bits.Mul64(xxhash.Sum64(key), uint64(len(x.bucketOffsets)-1))
	return index
}

func cutIndexedRow(rows []byte) (key, value, remaining []byte) {
	length, offset := binary.Uvarint(rows)
	key, rows = rows[offset:][:length], rows[offset:][length:]
	length, offset = binary.Uvarint(rows)
	return key, rows[offset:][:length:length], rows[offset:][length:]
}

// getValue returns the stored value of key, or nil.
func (x *referenceIndex) getValue(key []byte) []byte {
	index := x.getBucketIndex(key)
	for bucket := x.rows[x.bucketOffsets[index]:x.bucketOffsets[index+1]]; len(bucket) > 0; {
		candidate, value, remaining := cutIndexedRow(bucket)
		if bytes.Equal(candidate, key) {
			return value
		}
		bucket = remaining
	}
	return nil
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
		if shared != nil && bytes.Equal(shared.rows, built.rows) &&
			slices.Equal(shared.bucketOffsets, built.bucketOffsets) {
			return shared
		}
	}
	isCollected := func(pointer weak.Pointer[referenceIndex]) bool { return pointer.Value() == nil }
	sharedIndexes.pointers = append(slices.DeleteFunc(sharedIndexes.pointers, isCollected), weak.Make(built))
	return built
}

// indexedTable has the key prefix of a table's copy, and its index, which is nil if the table is too large or has changed.
type indexedTable struct {
	prefix []byte
	index  *referenceIndex
	// readCount is nil unless the table has changed. It counts the reads since then.
	readCount *atomic.Int32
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
	if table == nil || table.readCount != nil && table.readCount.Add(1) > rebuildReadCount {
		table = c.addTable(key)
	}
	if table.index != nil {
		value = table.index.getValue(key[len(table.prefix):])
	}
	return value, table.index != nil
}

func (c *referenceIndexCache) addTable(key []byte) *indexedTable {
	c.storeMutex.Lock()
	defer c.storeMutex.Unlock()
	if table := c.findTable(key); table != nil && table.readCount == nil {
		return table
	}
	table := indexedTable{prefix: bytes.Clone(key[:bytes.IndexByte(key, 0)+1])}
	if built := buildReferenceIndex(c.store, table.prefix); built != nil {
		table.index = shareIndex(built)
	}
	c.replaceTable(table)
	return &table
}

func (c *referenceIndexCache) replaceTable(table indexedTable) {
	hasPrefix := func(other indexedTable) bool { return bytes.Equal(other.prefix, table.prefix) }
	c.tables.Store(new(append(slices.DeleteFunc(slices.Clone(c.listTables()), hasPrefix), table)))
}

// discardTable must accompany each write of key in a copy. No worker may be running.
func (c *referenceIndexCache) discardTable(key []byte) {
	switch table := c.findTable(key); {
	case table == nil:
	case table.readCount != nil:
		table.readCount.Store(0)
	default:
		c.replaceTable(indexedTable{prefix: table.prefix, readCount: new(atomic.Int32)})
	}
}
