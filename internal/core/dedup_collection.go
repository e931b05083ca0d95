package core

// One range deletion removes the expired dedup records of an interval, whatever their number. Only
// Metadata.dedup_record_count needs them read, so from protocol 2 each entry reads a bounded part, and
// the entry that reads the last one deletes them all. Nothing else reads or adds a record below the floor.

import (
	"bytes"
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// The floor rises by retention/collectionsPerRetention, and at least by
	// minCollectionNanos, between two deletions of dedup records.
	collectionsPerRetention = 1024
	minCollectionNanos      = 1000 * state.NanosPerMillisecond
	// An entry counts several times the records that a full one adds, so that a collection ends before the next is due.
	maxCountedRecordsPerEntry = 1024
	maxCountedBytesPerEntry   = 4 << 20
)

var stepCollect = probe.NewStep("core.collect_dedup_records")

// GetCollectionIntervalNanos returns how far the floor rises between two deletions.
func GetCollectionIntervalNanos(retentionNanos int64) int64 {
	return max(retentionNanos/collectionsPerRetention, minCollectionNanos)
}

// HasDedupRecords reports whether a rise of the floor could free storage.
func (d *DedupTable) HasDedupRecords() bool { return d.metadata.DedupRecordCount > 0 }

// IsCollectingDedupRecords reports whether a collection has begun that needs further entries.
func (d *DedupTable) IsCollectingDedupRecords() bool { return d.metadata.DedupCollection != nil }

func makeDedupBound(unixNanos int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{state.DedupPrefix}, uint64(unixNanos/state.NanosPerMillisecond)<<16)
}

// collectDedupRecords continues the current collection, or begins one that is due.
func (d *DedupTable) collectDedupRecords(retentionNanos int64) {
	metadata := d.metadata
	collection := metadata.DedupCollection
	if collection == nil {
		if metadata.FloorUnixNanos-metadata.CollectedUnixNanos < GetCollectionIntervalNanos(retentionNanos) {
			return
		}
		collection = &corepb.DedupCollection{
			StartUnixNanos: metadata.CollectedUnixNanos, Cursor: makeDedupBound(metadata.CollectedUnixNanos),
		}
		metadata.CollectedUnixNanos = metadata.FloorUnixNanos
	}
	end := makeDedupBound(metadata.CollectedUnixNanos)
	recordCount, nextKey := d.countDedupRecords(collection.Cursor, end)
	metadata.DedupRecordCount -= recordCount
	if collection.Cursor, metadata.DedupCollection = nextKey, collection; nextKey != nil {
		return
	}
	if metadata.DedupCollection = nil; recordCount > 0 {
		stepCollect.Record()
		d.store.DeleteRange(makeDedupBound(collection.StartUnixNanos), end)
	}
}

// countDedupRecords counts one entry's share of [start, end). nextKey is that of the first uncounted record, or nil.
func (d *DedupTable) countDedupRecords(start, end []byte) (recordCount uint64, nextKey []byte) {
	isBounded, byteCount := version.BoundedDedupCount.AppliesAt(d.metadata.Version), 0
	d.store.Scan(start, end, func(key, value []byte) bool {
		if isBounded && (recordCount == maxCountedRecordsPerEntry || byteCount >= maxCountedBytesPerEntry) {
			nextKey = bytes.Clone(key)
			return false
		}
		recordCount, byteCount = recordCount+1, byteCount+len(value)
		return true
	})
	return recordCount, nextKey
}

// adoptRetention raises the floor by a decrease of the retention, which advanceFloor would never make up for.
func (d *DedupTable) adoptRetention(entry *corepb.Entry) {
	metadata := d.metadata
	if !version.RetentionDecrease.AppliesAt(metadata.Version) {
		return
	}
	if decreaseNanos := metadata.DedupRetentionNanos - entry.DedupRetentionNanos; decreaseNanos > 0 {
		raised := min(metadata.FloorUnixNanos+decreaseNanos, entry.UnixNanos-entry.DedupRetentionNanos)
		metadata.FloorUnixNanos = max(metadata.FloorUnixNanos, raised)
	}
	metadata.DedupRetentionNanos = entry.DedupRetentionNanos
}
