package storage

// This file has the reads and writes of a State. The methods that name rows bypass the segment store.

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/protocol/storage/rowtable"
	"github.com/nivara-health/quorate/internal/protocol/storage/segment"
)

type visitFunc = func(key, value []byte) bool

// PrefetchKeys implements kv.Store. It overlaps the cache misses of the index, then those of the rows and the filter, and then the reads of the disk.
func (s *State) PrefetchKeys(keys [][]byte) {
	const batchKeyCount = 32
	var hashes [batchKeyCount]uint64
	var isInMemory [batchKeyCount]bool
	s.uncachedIndexes = s.uncachedIndexes[:0]
	for firstIndex := 0; firstIndex < len(keys); firstIndex += batchKeyCount {
		batch := keys[firstIndex:min(firstIndex+batchKeyCount, len(keys))]
		for index, key := range batch {
			if isInMemory[index] = segment.MayOwnKey(key); !isInMemory[index] {
				hashes[index] = rowtable.HashKey(key)
				s.rows.PrefetchSlot(hashes[index])
			}
		}
		for index := range batch {
			isInMemory[index] = isInMemory[index] || s.rows.PrefetchRow(hashes[index])
		}
		for index, key := range batch {
			if !isInMemory[index] && s.filter.MayContain(key, hashes[index]) {
				s.uncachedIndexes = append(s.uncachedIndexes, firstIndex+index)
			}
		}
	}
	s.beginParallelReads(keys, s.uncachedIndexes)
}

// Get implements kv.Store.
func (s *State) Get(key []byte) []byte { return s.getValue(key, true) }

func (s *State) getValue(key []byte, isCommitted bool) []byte {
	if segment.MayOwnKey(key) {
		return s.copyValue(s.segments.Get(key, isCommitted))
	}
	return s.readRow(key, isCommitted)
}

func (s *State) readRow(key []byte, isCommitted bool) []byte {
	hash := rowtable.HashKey(key)
	if value, isDecided := s.rows.Get(key, hash, isCommitted); isDecided {
		return s.copyValue(value)
	}
	return s.readEngineRow(key, hash)
}

// copyValue returns a copy that later writes leave alone, or nil if value is empty.
func (s *State) copyValue(value []byte) []byte {
	const chunkBytes = 4 << 10
	switch {
	case len(value) == 0:
		return nil
	case len(value) > chunkBytes/8:
		return bytes.Clone(value)
	case len(value) > len(s.valueChunk):
		s.valueChunk = make([]byte, chunkBytes)
	}
	length := copy(s.valueChunk, value)
	value, s.valueChunk = s.valueChunk[:length:length], s.valueChunk[length:]
	return value
}

// readEngineRow keeps a record in memory at once, and any other row on its second miss.
func (s *State) readEngineRow(key []byte, hash uint64) []byte {
	value, isFound := s.parallelReads.getValue(key, hash)
	if !isFound {
		s.engineKey = s.prefix.encodeKey(s.engineKey, key)
		value = s.store.recordRead(s.store.engine.Get(s.engineKey))
	}
	if isLedgerKey(key) || s.Err() != nil {
		return value
	}
	if value != nil && kv.IsRecordKey(key) || s.store.missHistory.recordMiss(hash) {
		s.rows.Load(key, hash, value)
	}
	if len(value) <= maxRecentValueBytes {
		s.recentReads.addRead(s.copyValue(key), hash, s.copyValue(value))
	}
	return value
}

// Scan implements kv.Store.
func (s *State) Scan(start, end []byte, visit func(key, value []byte) bool) {
	s.scanRange(start, end, true, visit)
}

func (s *State) scanRange(start, end []byte, isCommitted bool, visit visitFunc) {
	if bytes.Compare(start, end) < 0 {
		_ = s.store.recordFault(s.segments.Scan(start, end, isCommitted, visit))
	}
}

func (s *State) scanRows(start, end []byte, isCommitted bool, visit visitFunc) error {
	return s.rows.Scan(start, end, isCommitted, visit, s.scanEngine)
}

func (s *State) scanEngine(start, end []byte, skippedCount *int, visit visitFunc) error {
	return s.store.engine.ScanCounting(s.prefix.encodeKey(nil, start), s.prefix.encodeKey(nil, end), skippedCount,
		func(key, value []byte) bool { return visit(key[statePrefixBytes:], value) })
}

// Set implements kv.Store. Like every write, it belongs to the last uncommitted entry, if there is one.
func (s *State) Set(key, value []byte) {
	if s.noteWrite(); segment.MayOwnKey(key) {
		s.segments.Set(key, value)
	} else {
		s.recentReads.prepareWrite(s.rows, key, value)
		s.rows.Set(key, value)
	}
}

// Delete implements kv.Store.
func (s *State) Delete(key []byte) { s.Set(key, nil) }

// DeleteRange implements kv.Store.
func (s *State) DeleteRange(start, end []byte) {
	if bytes.Compare(start, end) < 0 {
		s.noteWrite()
		s.segments.DeleteRange(start, end)
	}
}

func (s *State) noteWrite() { s.isInEntry = s.isInEntry || s.overlay.CountEntries() == 0 }
