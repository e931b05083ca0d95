package runner

// A handler reads a reference table with one host call for each key, so the cache misses in a large index would
// follow each other. Many keys in one run usually come from a list in the request, such as a claim's lines.
// Their rows are therefore prefetched together before the run. That changes no result (journal/command-cost.md).

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/prefetch"
)

const (
	// An index below minPrefetchedIndexBytes is likely to be in the CPU's cache.
	minPrefetchedIndexBytes = 32 << 10
	// These bound the cost for a handler that reads none of the rows.
	maxPrefetchedKeyCount   = 16
	maxPrefetchedTableCount = 2
)

// prefetchRows prefetches the rows whose keys are strings in the lists of request.
func (c *referenceIndexCache) prefetchRows(fields []*wire.Field, request []byte) {
	tableCount := 0
	for _, table := range c.listTables() {
		if table.index == nil || len(table.index.rows) < minPrefetchedIndexBytes {
			continue
		}
		table.index.prefetchKeys(appendListedStrings(make([][]byte, 0, maxPrefetchedKeyCount), fields, request, false))
		if tableCount++; tableCount == maxPrefetchedTableCount {
			return
		}
	}
}

// appendListedStrings appends the strings within the lists of a canonical struct. It stops
// when keys has no spare capacity, and at a field number above 15, whose tag has several bytes.
func appendListedStrings(keys [][]byte, fields []*wire.Field, encoded []byte, isInList bool) [][]byte {
	for len(encoded) > 0 && encoded[0] < 0x80 && len(fields) > 0 && len(keys) < cap(keys) {
		field, wireType := fields[0], protowire.Type(encoded[0]&7)
		if field.Number != uint32(encoded[0]>>3) {
			fields = fields[1:]
			continue
		}
		value, length := binary.Uvarint(encoded[1:])
		if wireType == protowire.Fixed64Type {
			length = min(8, len(encoded)-1)
		}
		if encoded = encoded[1+max(length, 0):]; wireType != protowire.BytesType {
			continue
		}
		content := encoded[:min(value, uint64(len(encoded)))]
		switch isListed := isInList || field.Repeated; {
		case field.Kind == wire.FieldKind_FIELD_KIND_STRUCT:
			keys = appendListedStrings(keys, field.Fields, content, isListed)
		case field.Kind == wire.FieldKind_FIELD_KIND_STRING && isListed:
			keys = append(keys, content)
		}
		encoded = encoded[len(content):]
	}
	return keys
}

// prefetchKeys overlaps the cache misses of keys: first those of the offsets, then those of the buckets.
func (x *referenceIndex) prefetchKeys(keys [][]byte) {
	bucketIndexes := make([]uint64, 0, maxPrefetchedKeyCount)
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
