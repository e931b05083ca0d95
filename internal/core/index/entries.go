package index

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/rowindex"
)

// entryValue is the value of every entry. A scan reads the row itself, so a write that changes no key changes no entry.
var entryValue = []byte{state.RowFormat}

// splitRowKey returns the parts of a row's store key, if the row is in the index's table.
func (i *storedIndex) splitRowKey(storeKey []byte) (entityID, rowKey []byte, isInTable bool) {
	rest, hasType := bytes.CutPrefix(storeKey, i.rowPrefix)
	if !hasType {
		return nil, nil, false
	}
	idBytes, table := bytes.IndexByte(rest, 0), i.definition.Table
	tableEnd := idBytes + 1 + len(table)
	if tableEnd >= len(rest) || rest[tableEnd] != 0 || string(rest[idBytes+1:tableEnd]) != table {
		return nil, nil, false
	}
	return rest[:idBytes], rest[tableEnd+1:], true
}

// coversRow is false for a row that the build has yet to read.
func (i *storedIndex) coversRow(storeKey []byte) bool {
	return i.Status.Phase == wire.IndexPhase_INDEX_PHASE_READY ||
		i.Status.Phase == wire.IndexPhase_INDEX_PHASE_BUILDING && bytes.Compare(storeKey, i.Cursor) < 0
}

// listKeys takes the stored form of a row, which is empty if there is none.
func (i *storedIndex) listKeys(memory *rowindex.Keys, stored []byte) (keys [][]byte, isOversized bool) {
	if len(stored) == 0 {
		return nil, false
	}
	keys, err := i.definition.ListKeys(memory, stored[1:])
	return keys, err != nil
}

// updateEntries precedes the write of stored under storeKey. An empty value deletes the row.
func (t *Table) updateEntries(storeKey, stored []byte) {
	var previous []byte
	hasReadPrevious := false
	for _, index := range t.indexes {
		entityID, rowKey, isInTable := index.splitRowKey(storeKey)
		if !isInTable || !index.coversRow(storeKey) {
			continue
		}
		if !hasReadPrevious {
			previous, hasReadPrevious = t.store.Get(storeKey), true
		}
		oldKeys, wasOversized := index.listKeys(&t.oldKeys, previous)
		newKeys, isOversized := index.listKeys(&t.newKeys, stored)
		t.replaceEntries(index, oldKeys, newKeys, entityID, rowKey)
		if wasOversized {
			t.countOversizedRow(index, previous, -1)
		}
		if isOversized {
			t.countOversizedRow(index, stored, 1)
		}
		if isOversized != wasOversized || isOversized && version.OversizedKeyPrefixes.AppliesAt(t.metadata.Version) {
			t.storeState(index)
		}
	}
}

// replaceEntries writes only the difference between two sorted lists of one row's keys.
func (t *Table) replaceEntries(index *storedIndex, oldKeys, newKeys [][]byte, entityID, rowKey []byte) {
	entryCount, byteCount := 0, 0
	defer func() { t.chargeEntries(index, entryCount, byteCount) }()
	buildEntryKey := func(key []byte) []byte {
		t.entryKey = rowindex.AppendPosition(append(t.entryKey[:0], index.entryPrefix...), key, entityID, rowKey)
		entryCount, byteCount = entryCount+1, byteCount+len(t.entryKey)
		return t.entryKey
	}
	for len(oldKeys) > 0 || len(newKeys) > 0 {
		switch {
		case len(newKeys) == 0 || len(oldKeys) > 0 && bytes.Compare(oldKeys[0], newKeys[0]) < 0:
			entryKey := buildEntryKey(oldKeys[0])
			if t.OnEntryDeleted != nil {
				t.OnEntryDeleted(index.definition, entryKey[len(index.entryPrefix):])
			}
			t.store.Delete(entryKey)
			oldKeys = oldKeys[1:]
		case len(oldKeys) == 0 || !bytes.Equal(oldKeys[0], newKeys[0]):
			t.store.Set(buildEntryKey(newKeys[0]), entryValue)
			newKeys = newKeys[1:]
		default:
			oldKeys, newKeys = oldKeys[1:], newKeys[1:]
		}
	}
}
