package storage

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"
)

// cachedRowOverheadBytes estimates a row's memory beyond its key and value.
const cachedRowOverheadBytes = 64

// cacheBudget divides time into periods, in each of which all the caches of a
// node together admit half of limitBytes. A cache keeps the rows used in the
// last two periods, so busy groups get more memory without a shared lock.
type cacheBudget struct {
	limitBytes    int64
	admittedBytes atomic.Int64
}

// cachedRow is one allocation without pointers: the version of the key's class
// (4), the key's length (4), the key, and the value, which is empty if the key is absent.
type cachedRow []byte

const cachedRowHeaderBytes = 8

// readCache maps key hashes to rows. Colliding keys replace each other.
type readCache struct {
	budget            *cacheBudget
	period            int64
	current, previous map[uint64]cachedRow
	// unreportedBytes were admitted since the last settleBudget.
	unreportedBytes int
	// A row with an older version of its class may have been covered by a DeleteRange.
	classVersions [256]uint32
}

func (c *readCache) getRowHeader(key []byte) uint64 {
	return uint64(c.classVersions[getKeyClass(key)]) | uint64(len(key))<<32
}

// getValue reports whether key is cached. The value is nil if the key is known to be absent.
func (c *readCache) getValue(key []byte, hash uint64) (value []byte, isCached bool) {
	row, isCurrent := c.current[hash]
	if !isCurrent {
		row = c.previous[hash]
	}
	valueOffset := cachedRowHeaderBytes + len(key)
	if row == nil || binary.LittleEndian.Uint64(row) != c.getRowHeader(key) || !bytes.Equal(row[cachedRowHeaderBytes:valueOffset], key) {
		return nil, false
	}
	if !isCurrent {
		c.admitRow(hash, row)
	}
	if len(row) == valueOffset {
		return nil, true
	}
	return row[valueOffset:], true
}

func (c *readCache) encodeRow(key, value []byte) cachedRow {
	row := binary.LittleEndian.AppendUint64(make([]byte, 0, cachedRowHeaderBytes+len(key)+len(value)), c.getRowHeader(key))
	return append(append(row, key...), value...)
}

func (c *readCache) addRow(key []byte, hash uint64, value []byte) {
	c.admitRow(hash, c.encodeRow(key, value))
}

func (c *readCache) admitRow(hash uint64, row cachedRow) {
	if c.current == nil {
		c.current = map[uint64]cachedRow{}
	}
	c.current[hash] = row
	c.unreportedBytes += len(row) + cachedRowOverheadBytes
}

// updateRow changes the value of key if it is cached, and reports whether it was.
func (c *readCache) updateRow(key []byte, hash uint64, value []byte) bool {
	oldValue, isCached := c.getValue(key, hash)
	if isCached {
		c.unreportedBytes += len(value) - len(oldValue)
		c.current[hash] = c.encodeRow(key, value)
	}
	return isCached
}

// invalidateRange drops at least the rows in [start, end), in constant time.
func (c *readCache) invalidateRange(start, end []byte) {
	for class, lastClass := getClassRange(start, end); class <= lastClass; class++ {
		c.classVersions[class]++
	}
}

// settleBudget reports the admitted bytes and drops the rows of expired periods.
func (c *readCache) settleBudget() {
	totalBytes := c.budget.admittedBytes.Load()
	if c.unreportedBytes > 0 {
		totalBytes, c.unreportedBytes = c.budget.admittedBytes.Add(int64(c.unreportedBytes)), 0
	}
	period := totalBytes / max(c.budget.limitBytes/2, 1)
	switch period - c.period {
	case 0:
	case 1:
		c.current, c.previous = nil, c.current
	default:
		c.dropRows()
	}
	c.period = period
}

func (c *readCache) dropRows() { c.current, c.previous = nil, nil }
