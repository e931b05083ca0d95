package storage

import "sync/atomic"

// cachedRowOverheadBytes estimates a row's memory beyond its key and value.
const cachedRowOverheadBytes = 96

// cacheBudget divides time into periods, in each of which all the caches of a
// node together admit half of limitBytes. A cache keeps the rows used in the
// last two periods, so busy groups get more memory without a shared lock.
type cacheBudget struct {
	limitBytes    int64
	admittedBytes atomic.Int64
}

type cachedRow struct {
	key string
	// value is nil if the key is absent.
	value []byte
	// classVersion must match the cache's, or a DeleteRange may have covered the row.
	classVersion uint32
}

// readCache maps key hashes to rows. Colliding keys replace each other.
type readCache struct {
	budget            *cacheBudget
	period            int64
	current, previous map[uint64]*cachedRow
	// unreportedBytes were admitted since the last settleBudget.
	unreportedBytes int
	classVersions   [256]uint32
}

func (c *readCache) findRow(key []byte, hash uint64) *cachedRow {
	row, isCurrent := c.current[hash]
	if !isCurrent {
		row = c.previous[hash]
	}
	if row == nil || row.key != string(key) || row.classVersion != c.classVersions[getKeyClass(key)] {
		return nil
	}
	if !isCurrent {
		c.admitRow(hash, row)
	}
	return row
}

func (c *readCache) addRow(key []byte, hash uint64, value []byte) {
	c.admitRow(hash, &cachedRow{key: string(key), value: value, classVersion: c.classVersions[getKeyClass(key)]})
}

func (c *readCache) admitRow(hash uint64, row *cachedRow) {
	if c.current == nil {
		c.current = map[uint64]*cachedRow{}
	}
	c.current[hash] = row
	c.unreportedBytes += len(row.key) + len(row.value) + cachedRowOverheadBytes
}

// updateRow changes the value of key if it is cached. Rows that are only written stay out.
func (c *readCache) updateRow(key []byte, hash uint64, value []byte) {
	if row := c.findRow(key, hash); row != nil {
		c.unreportedBytes += len(value) - len(row.value)
		row.value = value
	}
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
