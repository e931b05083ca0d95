package storage

// The rows in memory and the filters and indexes of the engine's tables share one budget. A byte of either saves about as
// many reads, but a node with many old claims needs more of the second kind, and one with many members more of the first. So
// each is entitled to half, and may use what the other leaves. Both give way if the process is short of memory.

import (
	"sync"
	"time"
)

const (
	// minIndexDivisor keeps 1/8 of Limits.IndexBytes, so that the tables in use stay loaded during a burst.
	minIndexDivisor = 8
	// indexLimitPeriod exceeds that of the checkpoints, with which the rows' memory
	// rises and falls. A limit that followed it would make the engine read its filters again each time.
	indexLimitPeriod = 30 * time.Second
)

// recentMinimum is the least sample of the current and the previous indexLimitPeriod. It is safe for concurrent use.
type recentMinimum struct {
	mutex             sync.Mutex
	periodEnd         time.Duration
	previous, current int64
}

func (m *recentMinimum) addSample(now time.Duration, sample int64) (minimum int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.periodEnd == 0 {
		m.current = sample
	}
	if now >= m.periodEnd {
		m.periodEnd, m.previous, m.current = now+indexLimitPeriod, m.current, sample
	}
	m.current = min(m.current, sample)
	return min(m.previous, m.current)
}

// GetCacheBytes returns the memory of the row tables, and of the filters and indexes of the engine's tables.
func (s *Store) GetCacheBytes() int64 {
	return s.GetRowBytes() + s.engine.GetReadStatistics().IndexBytes
}

// LimitCaches shrinks the caches so that GetCacheBytes fits limitBytes, as far as their minimums allow, or restores them.
func (s *Store) LimitCaches(limitBytes int64) {
	s.cacheLimitBytes.Store(limitBytes)
	s.divideCaches()
}

// divideCaches is safe for concurrent use: it only stores limits, and its next call corrects them.
func (s *Store) divideCaches() {
	limitBytes, unwrittenBytes := s.cacheLimitBytes.Load(), s.countUnwrittenBytes()
	ownBytes := int64(s.limits.ReadCacheBytes + s.limits.IndexBytes)
	sharedBytes := min(ownBytes, limitBytes-unwrittenBytes)
	indexLimitBytes := max(sharedBytes-max(s.GetRowBytes()-unwrittenBytes, 0), sharedBytes/2, int64(s.limits.IndexBytes/minIndexDivisor))
	s.engine.LimitIndexBytes(s.indexLimit.addSample(s.fileLoop.GetElapsed(), indexLimitBytes))
	entitledIndexBytes := min(s.engine.GetReadStatistics().IndexBytes, max(sharedBytes/2, 0))
	s.limitRowCache(limitBytes-entitledIndexBytes, ownBytes-entitledIndexBytes)
}
