package core

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/feed"
	"github.com/nivara-health/quorate/internal/kv"
	"github.com/nivara-health/quorate/internal/wire"
)

const (
	// maxExportVisitCount bounds the rows that one page visits, those of other tables included.
	maxExportVisitCount = 32 << 10
	// After maxSkippedRowCount consecutive rows of other tables, a scan seeks to the end of the current table.
	maxSkippedRowCount = 32
)

// ResolveTables returns the requested tables with the code hashes of the active versions that declare them,
// in the order that ReadExportPage requires. If it fails, the Result is the refusal. Check Err afterwards.
func (t *ModuleTable) ResolveTables(requested []*wire.ExportedTable) ([]*wire.ExportedTable, Result) {
	var tables []*wire.ExportedTable
	modules := slices.Sorted(maps.Keys(t.active))
	for _, table := range requested {
		index := slices.IndexFunc(modules, func(module string) bool {
			version := t.getVersion(t.active[module].CodeHash)
			return version != nil && version.GetTables(table.EntityType)[table.Name] != nil
		})
		if index < 0 {
			return nil, newRefusal(wire.Code_CODE_NOT_FOUND,
				"no active module version has the table %s/%s", table.EntityType, table.Name)
		}
		tables = append(tables, &wire.ExportedTable{
			EntityType: table.EntityType, Name: table.Name, CodeHash: t.active[modules[index]].CodeHash,
		})
	}
	slices.SortStableFunc(tables, func(a, b *wire.ExportedTable) int {
		return strings.Compare(a.EntityType+":", b.EntityType+":")
	})
	return tables, Result{}
}

// RowScanner is a snapshot of a partition's store.
type RowScanner interface {
	// Scan is kv.Store's, and returns a fault of the host.
	Scan(start, end []byte, visit func(key, value []byte) bool) error
}

// ExportPage is a part of the rows of some tables, in key order.
type ExportPage struct {
	// Rows is in the form that feed.DecodeRows reads.
	Rows []byte
	// NextKey begins the next page, or is nil after the last.
	NextKey []byte
}

type exportPageReader struct {
	ExportPage
	snapshot             RowScanner
	checksums            checksumStore
	maxBytes, visitCount int
}

// ReadExportPage returns about maxBytes of the rows of tables from startKey on, which is nil for the first page.
// It uses no Machine, so it may run off the apply loop. The error is ErrCorruptValue, or that of snapshot.
func ReadExportPage(snapshot RowScanner, tables []*wire.ExportedTable, startKey []byte, maxBytes int) (ExportPage, error) {
	r := &exportPageReader{snapshot: snapshot, maxBytes: maxBytes}
	for len(tables) > 0 && r.NextKey == nil {
		entityType, names := tables[0].EntityType, map[string]bool{}
		for ; len(tables) > 0 && tables[0].EntityType == entityType; tables = tables[1:] {
			names[tables[0].Name] = true
		}
		start := append([]byte{rowPrefix}, entityType+":"...)
		end := kv.GetPrefixEnd(start)
		if bytes.Compare(startKey, start) > 0 {
			start = startKey
		}
		for start != nil && bytes.Compare(start, end) < 0 {
			var err error
			if start, err = r.scanRows(start, end, names); err != nil {
				return ExportPage{}, err
			}
		}
	}
	if r.checksums.corruptCount > 0 {
		return ExportPage{}, ErrCorruptValue
	}
	return r.ExportPage, nil
}

// scanRows returns the key to seek to, or nil at end and when the page is full.
func (r *exportPageReader) scanRows(start, end []byte, tableNames map[string]bool) (seekKey []byte, err error) {
	skippedCount := 0
	err = r.snapshot.Scan(start, end, func(key, stored []byte) bool {
		if len(r.Rows) >= r.maxBytes || r.visitCount == maxExportVisitCount {
			r.NextKey = bytes.Clone(key)
			return false
		}
		r.visitCount++
		if table := getRowTable(key); tableNames[string(table)] {
			r.Rows, skippedCount = feed.AppendRow(r.Rows, key[1:], r.checksums.verifyValue(key, stored)[1:]), 0
		} else if skippedCount++; skippedCount == maxSkippedRowCount {
			seekKey = kv.GetPrefixEnd(appendRowKey(nil, getRowEntity(key), string(table), ""))
		}
		return seekKey == nil
	})
	return seekKey, err
}
