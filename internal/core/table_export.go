package core

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/library/schema"
)

const (
	// These bound the rows that one page visits, those of other tables included.
	maxExportVisitCount = 32 << 10
	maxExportVisitBytes = 8 << 20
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

// RowFields holds the fields of tables by "ENTITY_TYPE/TABLE".
type RowFields map[string][]*wire.Field

// GetRowFields takes a result of ResolveTables. Check Err afterwards.
func (t *ModuleTable) GetRowFields(tables []*wire.ExportedTable) RowFields {
	fields := RowFields{}
	for _, table := range tables {
		if version := t.getVersion(table.CodeHash); version != nil {
			fields[table.EntityType+"/"+table.Name] = version.GetTables(table.EntityType)[table.Name].Row
		}
	}
	return fields
}

// LimitJSONBytes leaves the rows after feed.MaxPageJSONBytes to the next page.
// Zero values are not stored, so the stored size of a row does not bound its JSON.
func (p *ExportPage) LimitJSONBytes(fields RowFields) {
	var rowKey, converted []byte
	keptRows, jsonBytes := make([]byte, 0, len(p.Rows)), 0
	for row, err := range feed.DecodeRows(p.Rows) {
		if rowKey = appendRowKey(rowKey[:0], string(row.Entity), string(row.Table), string(row.Key)); jsonBytes >= feed.MaxPageJSONBytes {
			p.Rows, p.NextKey = keptRows, rowKey
			return
		}
		keptRows = feed.AppendRow(keptRows, rowKey[1:], row.Row)
		entityType, _, _ := bytes.Cut(row.Entity, []byte{':'})
		if err == nil {
			converted, err = schema.AppendJSON(converted[:0], fields[string(entityType)+"/"+string(row.Table)], row.Row)
		}
		if jsonBytes += len(converted); err != nil {
			jsonBytes = feed.MaxPageJSONBytes // The JSON of this row alone may be above every limit.
		}
	}
}

type exportPageReader struct {
	ExportPage
	snapshot                         RowScanner
	checksums                        checksumStore
	maxBytes, visitCount, visitBytes int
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
		if len(r.Rows) >= r.maxBytes || r.visitCount == maxExportVisitCount || r.visitBytes >= maxExportVisitBytes {
			r.NextKey = bytes.Clone(key)
			return false
		}
		r.visitCount, r.visitBytes = r.visitCount+1, r.visitBytes+len(key)+len(stored)
		if table := getRowTable(key); tableNames[string(table)] {
			r.Rows, skippedCount = feed.AppendRow(r.Rows, key[1:], r.checksums.verifyValue(key, stored)[1:]), 0
		} else if skippedCount++; skippedCount == maxSkippedRowCount {
			seekKey = kv.GetPrefixEnd(appendRowKey(nil, getRowEntity(key), string(table), ""))
		}
		return seekKey == nil
	})
	return seekKey, err
}
