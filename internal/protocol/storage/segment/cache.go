package segment

import (
	"container/list"
	"sync"
)

// cacheEntryOverheadBytes estimates a cached value's memory beyond its bytes.
const cacheEntryOverheadBytes = 192

// cacheKey has the digest, because bytes to which no marker refers may be overwritten.
type cacheKey struct{ fileNumber, offset, digest uint64 }

type cacheEntry struct {
	key   cacheKey
	value []byte
}

// metadataCache evicts the least recently used value. It is safe for concurrent use.
type metadataCache struct {
	limitBytes int

	mutex     sync.Mutex
	usedBytes int
	elements  map[cacheKey]*list.Element
	// byRecency holds cacheEntry values, the most recent first.
	byRecency list.List
}

// getValue returns nil if key is not cached.
func (c *metadataCache) getValue(key cacheKey) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[key]
	if element == nil {
		return nil
	}
	c.byRecency.MoveToFront(element)
	return element.Value.(cacheEntry).value
}

func (c *metadataCache) addValue(key cacheKey, value []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.elements[key] != nil {
		return
	}
	c.elements[key] = c.byRecency.PushFront(cacheEntry{key, value})
	for c.usedBytes += len(value) + cacheEntryOverheadBytes; c.usedBytes > c.limitBytes; {
		evicted := c.byRecency.Remove(c.byRecency.Back()).(cacheEntry)
		delete(c.elements, evicted.key)
		c.usedBytes -= len(evicted.value) + cacheEntryOverheadBytes
	}
}
