package dedup

// One range deletion removes the expired dedup records of an interval, whatever their number. Nothing else reads or
// adds a record below the floor. Metadata.dedup_record_count falls when all the records of a period, those stamped
// within one collection interval, have expired. So it may be too high by about two periods, but no old record is read for it.
// Below protocol 4 it is exact, and a collection reads every record that it deletes, over several entries.

import (
	"bytes"
	"encoding/binary"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/core/tablescan"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/version"
)

const (
	// The floor rises by retention/collectionsPerRetention, and at least by
	// minCollectionNanos, between two deletions of dedup records.
	collectionsPerRetention = 1024
	minCollectionNanos      = 1000 * state.NanosPerMillisecond
	// A checkpoint reads the records that it deletes, so version.FrequentCollection gives each only those of its own time.
	maxCollectionNanos = 5000 * state.NanosPerMillisecond
	// More than maxBacklogNanos of expired records, as after a decrease of the retention, are deleted in steps, one in each backlogStepNanos
	// of log time. A step takes what an entry may count, and at least minCollectionNanos, so that the backlog shrinks under any load.
	maxBacklogNanos  = 3 * maxCollectionNanos
	backlogStepNanos = 100 * state.NanosPerMillisecond
	// An entry counts several times the records that a full one adds, so that a collection ends before the next is due.
	maxCountedRecordsPerEntry = 1024
	maxCountedBytesPerEntry   = 4 << 20
)

var stepCollect = probe.NewStep("core.collect_dedup_records")

// GetCollectionIntervalNanos returns the length of a period, and how far the floor of an idle partition rises between two deletions.
func GetCollectionIntervalNanos(retentionNanos int64) int64 {
	return max(retentionNanos/collectionsPerRetention, minCollectionNanos)
}

// HasDedupRecords reports whether a rise of the floor could free storage.
func (d *Table) HasDedupRecords() bool { return d.metadata.DedupRecordCount > 0 }

// IsCollectingDedupRecords reports whether a collection has begun that needs further entries.
func (d *Table) IsCollectingDedupRecords() bool {
	return d.metadata.DedupCollection != nil || d.hasBacklog()
}

func (d *Table) hasBacklog() bool {
	metadata := d.metadata
	return metadata.FloorUnixNanos-metadata.CollectedUnixNanos > maxBacklogNanos && d.HasDedupRecords() &&
		version.BoundedRangeDeletions.AppliesAt(metadata.Version)
}

// findStepEnd returns the time up to which the current entry deletes a backlog.
func (d *Table) findStepEnd() int64 {
	metadata := d.metadata
	_, nextKey := d.countDedupRecords(makeDedupBound(metadata.CollectedUnixNanos), makeDedupBound(metadata.FloorUnixNanos))
	if nextKey == nil {
		return metadata.FloorUnixNanos
	}
	return max(state.GetIDMillis(nextKey[1:])*state.NanosPerMillisecond, metadata.CollectedUnixNanos+minCollectionNanos)
}

func makeDedupBound(unixNanos int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{state.DedupPrefix}, uint64(unixNanos/state.NanosPerMillisecond)<<16)
}

// collectDedupRecords continues the current collection, or begins one that is due.
func (d *Table) collectDedupRecords(elapsedNanos, retentionNanos int64) {
	metadata := d.metadata
	hasPeriods := version.DedupPeriods.AppliesAt(metadata.Version)
	if hasPeriods && metadata.NewestDedupUnixNanos == 0 {
		// The records of earlier protocols belong to the first period.
		metadata.NewestDedupUnixNanos = metadata.LogUnixNanos + state.IDToleranceNanos
	}
	collection := metadata.DedupCollection
	if collection == nil {
		intervalNanos, roundingNanos := GetCollectionIntervalNanos(retentionNanos), int64(1)
		if intervalNanos > maxCollectionNanos && version.FrequentCollection.AppliesAt(metadata.Version) {
			intervalNanos, roundingNanos = maxCollectionNanos, intervalNanos
		}
		if metadata.FloorUnixNanos-metadata.CollectedUnixNanos < intervalNanos {
			return
		}
		if d.hasBacklog() {
			if elapsedNanos > metadata.LogUnixNanos%backlogStepNanos {
				d.collectPeriods(d.findStepEnd(), roundingNanos)
			}
			return
		}
		if hasPeriods {
			d.collectPeriods(metadata.FloorUnixNanos, roundingNanos)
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

func (d *Table) countRecord(id []byte) {
	metadata := d.metadata
	if metadata.DedupRecordCount++; version.DedupPeriods.AppliesAt(metadata.Version) {
		metadata.NewestDedupUnixNanos = max(metadata.NewestDedupUnixNanos, state.GetIDMillis(id)*state.NanosPerMillisecond)
	}
}

func makePeriodKey(unixNanos int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{state.DedupPeriodPrefix}, uint64(unixNanos/state.NanosPerMillisecond))
}

// collectPeriods adds the new records to their period, which ends at a multiple of roundingNanos.
// It deletes the records and the periods below endUnixNanos.
func (d *Table) collectPeriods(endUnixNanos, roundingNanos int64) {
	metadata := d.metadata
	startUnixNanos := metadata.CollectedUnixNanos
	if metadata.CollectedUnixNanos = endUnixNanos; metadata.DedupRecordCount == 0 {
		return
	}
	if addedCount := metadata.DedupRecordCount - metadata.PeriodDedupRecordCount; addedCount > 0 {
		// A period of late IDs only has the key of the one before.
		key := makePeriodKey((metadata.NewestDedupUnixNanos + roundingNanos - 1) / roundingNanos * roundingNanos)
		storedCount, _ := binary.Uvarint(d.store.Get(key))
		d.store.Set(key, binary.AppendUvarint(nil, storedCount+addedCount))
	}
	var expiredKeys [][]byte
	d.store.Scan(makePeriodKey(startUnixNanos), makePeriodKey(endUnixNanos), func(key, value []byte) bool {
		expiredCount, _ := binary.Uvarint(value)
		expiredKeys, metadata.DedupRecordCount = append(expiredKeys, bytes.Clone(key)), metadata.DedupRecordCount-expiredCount
		return true
	})
	for _, key := range expiredKeys {
		d.store.Delete(key)
	}
	metadata.PeriodDedupRecordCount = metadata.DedupRecordCount
	stepCollect.Record()
	d.store.DeleteRange(makeDedupBound(startUnixNanos), makeDedupBound(endUnixNanos))
}

// countDedupRecords counts one entry's share of [start, end). nextKey is that of the first uncounted record, or nil.
func (d *Table) countDedupRecords(start, end []byte) (recordCount uint64, nextKey []byte) {
	scanner := tablescan.Scanner{Scan: d.store.Scan}
	if version.BoundedDedupCount.AppliesAt(d.metadata.Version) {
		scanner.MaxVisitCount, scanner.MaxVisitBytes = maxCountedRecordsPerEntry, maxCountedBytesPerEntry
	}
	scanner.ScanRange(start, end, nil)
	return uint64(scanner.VisitCount), scanner.NextKey
}

// AdoptRetention raises the floor by a decrease of the retention, which AdvanceFloor would never make up for.
func (d *Table) AdoptRetention(entry *corepb.Entry) {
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
