package storage

// The rows in memory and the filters and indexes of the engine's tables share one budget. A byte of either saves about as
// many reads, but a node with many old claims needs more of the second kind, and one with many members more of the first. So
// each is entitled to half, and may use what the other leaves. Both give way if the process is short of memory.

// minIndexDivisor keeps 1/8 of Limits.IndexBytes, so that the tables in use stay loaded during a burst.
const minIndexDivisor = 8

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
	s.engine.LimitIndexBytes(max(sharedBytes-max(s.GetRowBytes()-unwrittenBytes, 0), sharedBytes/2, int64(s.limits.IndexBytes/minIndexDivisor)))
	entitledIndexBytes := min(s.engine.GetReadStatistics().IndexBytes, max(sharedBytes/2, 0))
	s.limitRowCache(limitBytes-entitledIndexBytes, ownBytes-entitledIndexBytes)
}
