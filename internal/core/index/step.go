package index

// A build reads its table in key order, and a drop deletes its entries, one bounded step in an entry. Neither waits for a lock:
// a locked row is in the store as it was, and the outcome's write changes its entries like any other.

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/tablescan"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/sdk/rowindex"
)

// A step ends at any of these bounds.
const (
	MaxVisitedRowCount   = 1024
	maxVisitedBytes      = 1 << 20
	maxChangedEntryCount = 512
)

var (
	stepBuild = probe.NewStep("core.build_index")
	stepDrop  = probe.NewStep("core.drop_index")
)

func (i *storedIndex) setPhase(phase wire.IndexPhase) { i.Status.Phase, i.Cursor = phase, nil }

func (i *storedIndex) isExpired(unixNanos int64) bool {
	return i.Status.RetiredUnixNanos != 0 && unixNanos-i.Status.RetiredUnixNanos >= RetirementNanos
}

// FindDueStep returns nil if no index has work at unixNanos. Builds come first, since queries wait for them. Those take turns.
func (t *Table) FindDueStep(unixNanos int64) *corepb.Item {
	var due *wire.IndexStatus
	for _, index := range t.indexes {
		status := index.Status
		if status.Phase == wire.IndexPhase_INDEX_PHASE_READY && !index.isExpired(unixNanos) {
			continue
		}
		if due == nil || status.RetiredUnixNanos == 0 && (due.RetiredUnixNanos != 0 || status.VisitedRowCount < due.VisitedRowCount) {
			due = status
		}
	}
	if due == nil && t.needsCursorKey() { // The indexes precede the upgrade.
		due = t.indexes[0].Status
	}
	if due == nil {
		return nil
	}
	return &corepb.Item{Operation: &corepb.Item_IndexStep{IndexStep: &corepb.IndexStep{IndexId: due.IndexId}}}
}

// CountSteps rises with each step that this Table applies.
func (t *Table) CountSteps() uint64 { return t.stepCount }

// ApplyStep continues the work on an index. A step that no longer applies only counts, so that its leader proposes the next.
func (t *Table) ApplyStep(step *corepb.IndexStep) {
	t.stepCount++
	t.createCursorKey()
	if index := t.findIndex(step.IndexId); index != nil {
		t.advanceIndex(index)
	}
}

func (t *Table) advanceIndex(index *storedIndex) {
	status := index.Status
	if index.isExpired(t.metadata.LogUnixNanos) && status.Phase != wire.IndexPhase_INDEX_PHASE_DROPPING {
		index.setPhase(wire.IndexPhase_INDEX_PHASE_DROPPING)
	}
	switch status.Phase {
	case wire.IndexPhase_INDEX_PHASE_BUILDING:
		if index.Cursor = t.addNextEntries(index); index.Cursor == nil {
			index.setPhase(wire.IndexPhase_INDEX_PHASE_READY)
		}
	case wire.IndexPhase_INDEX_PHASE_DROPPING:
		if index.Cursor = t.deleteNextEntries(index); index.Cursor != nil {
			break
		}
		if status.RetiredUnixNanos != 0 {
			t.removeIndex(index)
			return
		}
		// A version has declared it again since its entries ceased to be maintained.
		status.VisitedRowCount, status.OversizedRowCount = 0, 0
		index.setPhase(wire.IndexPhase_INDEX_PHASE_BUILDING)
	}
	t.storeState(index)
}

// addNextEntries returns the next cursor, or nil after the last row.
func (t *Table) addNextEntries(index *storedIndex) (nextKey []byte) {
	stepBuild.Record()
	var entryKeys, oversizedRows [][]byte
	scanner := tablescan.Scanner{
		Scan: t.store.Scan, MaxVisitCount: MaxVisitedRowCount, MaxVisitBytes: maxVisitedBytes, CountsKeyBytes: true,
		EndsBefore: func(_, _ []byte) bool { return len(entryKeys) >= maxChangedEntryCount },
	}
	scanner.ScanTables(index.definition.EntityType, []string{index.definition.Table}, index.Cursor, func(storeKey, stored []byte) {
		entityID, rowKey, _ := index.splitRowKey(storeKey)
		keys, isOversized := index.listKeys(&t.newKeys, stored)
		if isOversized {
			oversizedRows = append(oversizedRows, bytes.Clone(stored))
		}
		for _, key := range keys {
			entryKey := append(make([]byte, 0, len(index.entryPrefix)+len(key)+len(storeKey)), index.entryPrefix...)
			entryKeys = append(entryKeys, rowindex.AppendPosition(entryKey, key, entityID, rowKey))
		}
	})
	index.Status.VisitedRowCount += uint64(scanner.VisitCount)
	for _, stored := range oversizedRows {
		t.countOversizedRow(index, stored, 1)
	}
	for _, entryKey := range entryKeys {
		t.store.Set(entryKey, entryValue)
	}
	return scanner.NextKey
}

// deleteNextEntries returns the next cursor, or nil after the last entry. One range deletion
// would make the next checkpoint read all entries for the state hash, or lose that hash.
func (t *Table) deleteNextEntries(index *storedIndex) (nextKey []byte) {
	stepDrop.Record()
	if status := index.Status; status.PrefixedRowCount > 0 {
		if counts := MakeOversizedCountKey(status.IndexId, nil); t.deleteNextKeys(counts, counts) == nil {
			status.PrefixedRowCount = 0
		}
		return index.entryPrefix
	}
	if len(index.Cursor) > 0 {
		return t.deleteNextKeys(index.entryPrefix, index.Cursor)
	}
	return t.deleteNextKeys(index.entryPrefix, index.entryPrefix)
}

// deleteNextKeys deletes one step's keys with prefix from start on, and returns the next of them, or nil.
func (t *Table) deleteNextKeys(prefix, start []byte) (nextKey []byte) {
	var keys [][]byte
	scanner := tablescan.Scanner{Scan: t.store.Scan, MaxVisitCount: maxChangedEntryCount}
	scanner.ScanRange(start, kv.GetPrefixEnd(prefix), func(key, _ []byte) { keys = append(keys, bytes.Clone(key)) })
	for _, key := range keys {
		t.store.Delete(key)
	}
	return scanner.NextKey
}
