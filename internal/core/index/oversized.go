package index

// A row whose keys exceed a limit has no entries. The index instead counts such rows by the prefix that all their keys have,
// and refuses only the ranges that overlap a counted prefix. Rows from before version.OversizedKeyPrefixes
// are not counted, so no count is too high. They are exact once their sum is the number of oversized rows, which a new build achieves.

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/limits"
)

var errOversizedRow = fmt.Errorf("the range may contain a row that has a key of more than %d bytes, or more than %d keys; change or delete that row",
	limits.MaxKeyBytes, limits.MaxIndexKeyCount)

// MakeOversizedCountKey returns the store key of the count for keyPrefix. The counts lie among the entries, under the complement of the index's ID.
func MakeOversizedCountKey(indexID uint64, keyPrefix []byte) []byte {
	return append(makeKey(state.IndexEntryPrefix, ^indexID), keyPrefix...)
}

// countOversizedRow adds change, which is 1 or -1, for the stored form of a row. The caller stores the state of index.
func (t *Table) countOversizedRow(index *storedIndex, stored []byte, change int) {
	status := index.Status
	if status.OversizedRowCount += uint64(change); !version.OversizedKeyPrefixes.AppliesAt(t.metadata.Version) {
		return
	}
	key := MakeOversizedCountKey(status.IndexId, index.definition.FindKeyPrefix(stored[1:]))
	rowCount, _ := binary.Uvarint(bytes.TrimPrefix(t.store.Get(key), entryValue))
	if rowCount == 0 && change < 0 {
		return
	}
	status.PrefixedRowCount += uint64(change)
	if rowCount += uint64(change); rowCount == 0 {
		t.store.Delete(key)
	} else {
		t.store.Set(key, binary.AppendUvarint(slices.Clone(entryValue), rowCount))
	}
}

// RebuildUncountedIndexes begins to drop each index whose counts are not exact, after which it is built again unless it is retired.
// No scan can succeed on it anyway. It returns their modules, whose jobs must restart their scans.
func (t *Table) RebuildUncountedIndexes() (moduleNames []string) {
	for _, index := range t.indexes {
		if status := index.Status; status.OversizedRowCount > status.PrefixedRowCount && status.Phase != wire.IndexPhase_INDEX_PHASE_DROPPING {
			index.setPhase(wire.IndexPhase_INDEX_PHASE_DROPPING)
			t.storeState(index)
			moduleNames = append(moduleNames, status.Module)
		}
	}
	return moduleNames
}

// mayLackRow reports whether a counted row may have a position in [start, end).
func (t *Table) mayLackRow(index *storedIndex, start, end []byte) (isFound bool) {
	status := index.Status
	for length := range min(len(start), limits.MaxKeyBytes) + 1 { // A prefix is empty, ends a field, or has the greatest length.
		if (length == 0 || start[length-1] == 0 || length == limits.MaxKeyBytes) && t.store.Get(MakeOversizedCountKey(status.IndexId, start[:length])) != nil {
			return true
		}
	}
	allCounts := MakeOversizedCountKey(status.IndexId, nil)
	t.store.Scan(slices.Concat(allCounts, start), kv.GetPrefixEnd(allCounts), func(key, _ []byte) bool {
		isFound = len(end) == 0 || bytes.Compare(key[len(allCounts):], end) < 0
		return false
	})
	return isFound
}
