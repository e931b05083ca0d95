package core

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/execution"
	"github.com/nivara-health/quorate/internal/prefetch"
	"github.com/nivara-health/quorate/internal/schema"
)

// An index below minPrefetchedIndexBytes is likely to be in the CPU's cache.
const minPrefetchedIndexBytes = 32 << 10

var _ execution.ReferencePrefetcher = (*workspace)(nil)

// announcedTable is an indexed copy that version may read. Get then needs neither a store key nor the table's checks.
type announcedTable struct {
	*indexedTable
	version *moduleVersion
}

// PrefetchReferenceRows implements execution.ReferencePrefetcher.
func (w *workspace) PrefetchReferenceRows(entity []byte, keys [][]byte) {
	if w.references.isWriter || w.references.isQuery || w.invocation.ReferenceAccess == execution.ReferenceAccessNone ||
		!schema.IsReferenceEntity(w.call.version.Module, entity) {
		return
	}
	w.setReferenceKey(entity, nil)
	table := w.runner.referenceIndexes.findTable(w.key)
	if table == nil || table.index == nil {
		return
	}
	w.references.announced = announcedTable{table, w.call.version}
	if len(table.index.rows) >= minPrefetchedIndexBytes {
		table.index.prefetchKeys(keys)
	}
}

func (w *workspace) isAnnounced(entity, table []byte) bool {
	announced := &w.references.announced
	if announced.version != w.call.version || string(table) != schema.ReferenceTableName {
		return false
	}
	name, isReference := bytes.CutSuffix(entity, []byte(":"+schema.ReferenceEntityID))
	return isReference && bytes.Equal(name, announced.prefix[1:len(announced.prefix)-1])
}

// getAnnouncedRow must have the effects of Get's general path, which a replica without the index takes.
func (w *workspace) getAnnouncedRow(key []byte) ([]byte, bool, error) {
	table := w.references.announced.indexedTable
	w.references.version = w.runner.metadata.References.GetVersion()
	stored := table.index.getValue(key)
	if err := w.countReadBytes(len(table.prefix) + len(key) + len(stored)); err != nil || stored == nil {
		return nil, false, err
	}
	return stored[1:], true, nil
}

// prefetchKeys overlaps the cache misses of keys: first those of the offsets, then those of the buckets.
func (x *referenceIndex) prefetchKeys(keys [][]byte) {
	bucketIndexes := make([]uint64, 0, execution.MaxPrefetchedKeyCount)
	for _, key := range keys {
		index := x.getBucketIndex(key)
		prefetch.LoadLine(&x.bucketOffsets[index])
		bucketIndexes = append(bucketIndexes, index)
	}
	for _, index := range bucketIndexes {
		if start, end := x.bucketOffsets[index], x.bucketOffsets[index+1]; start < end {
			prefetch.LoadLine(&x.rows[start])
			prefetch.LoadLine(&x.rows[end-1])
		}
	}
}
