package index

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/sdk/limits"
	"github.com/nivara-health/quorate/sdk/rowindex"
)

// ErrBuilding is in the chain of an error that ends by itself.
var ErrBuilding = errors.New("it is still being built")

// CheckReadable returns nil only if the index has all entries in [start, end) of the rows of this partition. An empty end is unbounded.
func (t *Table) CheckReadable(definition *schema.Index, start, end []byte) error {
	return t.checkComplete(t.findIndex(definition.ID), start, end)
}

// checkComplete accepts a nil index.
func (t *Table) checkComplete(index *storedIndex, start, end []byte) error {
	switch {
	case index == nil || index.Status.Phase == wire.IndexPhase_INDEX_PHASE_DROPPING && index.Status.RetiredUnixNanos != 0:
		return errors.New("the active version of its module does not declare it; a deployment may be in progress")
	case index.Status.Phase != wire.IndexPhase_INDEX_PHASE_READY:
		return fmt.Errorf("%w; 'quorate status' shows the progress", ErrBuilding)
	case index.Status.OversizedRowCount > index.Status.PrefixedRowCount:
		return fmt.Errorf("it lacks %d rows that have a key of more than %d bytes, or more than %d keys; change or delete them",
			index.Status.OversizedRowCount, limits.MaxKeyBytes, limits.MaxIndexKeyCount)
	case index.Status.OversizedRowCount > 0 && t.mayLackRow(index, start, end):
		return errOversizedRow
	}
	return nil
}

// FindEntityPrefix returns "type:" for the index's table, or "" if the partition has no index with id.
func (t *Table) FindEntityPrefix(id uint64) string {
	if index := t.findIndex(id); index != nil {
		return index.definition.EntityType + ":"
	}
	return ""
}

// ScanEntries visits the entries whose positions are in [start, end) in order, each with the store key of its row, until
// visit returns false. An empty end is unbounded. The arguments are valid only during the call, and visit must not write.
// It requires that CheckReadable has succeeded.
func (t *Table) ScanEntries(definition *schema.Index, start, end []byte, visit func(position, rowKey []byte) bool) {
	index := t.findIndex(definition.ID)
	prefix, endKey := index.entryPrefix, slices.Concat(index.entryPrefix, end)
	if len(end) == 0 {
		endKey = kv.GetPrefixEnd(prefix)
	}
	startKey, storeKey := slices.Concat(prefix, start), slices.Clone(index.rowPrefix)
	if bytes.Compare(startKey, endKey) >= 0 {
		return
	}
	t.store.Scan(startKey, endKey, func(entryKey, _ []byte) bool {
		position := entryKey[len(prefix):]
		entityID, rowKey := definition.SplitPosition(position)
		storeKey = append(append(storeKey[:len(index.rowPrefix)], entityID...), 0)
		storeKey = append(append(append(storeKey, definition.Table...), 0), rowKey...)
		return visit(position, storeKey)
	})
}

// ReadPage returns this partition's answer to scan. It ignores locks: its caller waits for the outcomes that it needs.
func (t *Table) ReadPage(scan *wire.IndexScan) (*wire.IndexPage, error) {
	return t.ReadEarlierPage(scan, nil)
}

// ReadEarlierPage is ReadPage while the store shows earlier values of the rows with changedKeys, which are sorted.
// The stored entries are those of the current values, so it derives the entries of those rows again.
func (t *Table) ReadEarlierPage(scan *wire.IndexScan, changedKeys []string) (page *wire.IndexPage, err error) {
	index := t.findIndex(scan.IndexId)
	if err := t.checkComplete(index, scan.Start, scan.End); err != nil {
		return nil, err
	}
	derived, err := t.deriveEntries(index, scan, changedKeys)
	if err != nil {
		return nil, err
	}
	page, byteCount := &wire.IndexPage{}, 0
	addEntry := func(position, rowKey []byte) bool {
		if page.HasMore = len(page.Entries) > 0 && scan.IsPageFull(len(page.Entries), byteCount); page.HasMore {
			return false
		}
		stored := t.store.Get(rowKey)
		if len(stored) == 0 {
			err = errors.New("the replica lacks the row of an entry")
			return false
		}
		entry := &wire.IndexEntry{Position: bytes.Clone(position), Row: stored[1:]}
		page.Entries, byteCount = append(page.Entries, entry), byteCount+entry.CountBytes()
		return true
	}
	isContinued := true
	t.ScanEntries(index.definition, scan.Start, scan.End, func(position, rowKey []byte) bool {
		for ; isContinued && len(derived) > 0 && bytes.Compare(derived[0].position, position) < 0; derived = derived[1:] {
			isContinued = addEntry(derived[0].position, derived[0].rowKey)
		}
		if _, isChanged := slices.BinarySearch(changedKeys, string(rowKey)); isContinued && !isChanged {
			isContinued = addEntry(position, rowKey)
		}
		return isContinued
	})
	for ; isContinued && len(derived) > 0; derived = derived[1:] {
		isContinued = addEntry(derived[0].position, derived[0].rowKey)
	}
	return page, err
}

type derivedEntry struct{ position, rowKey []byte }

// deriveEntries returns the first entries in the range of scan that the rows with storeKeys have: one more than a page can hold.
func (t *Table) deriveEntries(index *storedIndex, scan *wire.IndexScan, storeKeys []string) (entries []derivedEntry, err error) {
	keptCount := int(scan.Limit) + 1
	keepFirstEntries := func() {
		slices.SortFunc(entries, func(a, b derivedEntry) int { return bytes.Compare(a.position, b.position) })
		entries = entries[:min(len(entries), keptCount)]
	}
	for _, key := range storeKeys {
		storeKey := []byte(key)
		entityID, rowKey, isInTable := index.splitRowKey(storeKey)
		if !isInTable {
			continue
		}
		stored := t.store.Get(storeKey)
		keys, isOversized := index.listKeys(&t.newKeys, stored)
		if isOversized && index.definition.MayHaveKeyInRange(stored[1:], scan.Start, scan.End) {
			return nil, errOversizedRow
		}
		for _, indexKey := range keys {
			position := rowindex.AppendPosition(nil, indexKey, entityID, rowKey)
			if bytes.Compare(position, scan.Start) >= 0 && (len(scan.End) == 0 || bytes.Compare(position, scan.End) < 0) {
				entries = append(entries, derivedEntry{position, storeKey})
			}
		}
		if len(entries) > 2*keptCount {
			keepFirstEntries()
		}
	}
	keepFirstEntries()
	return entries, nil
}
