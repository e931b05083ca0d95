// Package tableexport reads the rows of tables from a snapshot of a partition, a page at a time.
package tableexport

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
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

// RowScanner is a snapshot of a partition's store.
type RowScanner interface {
	// Scan is kv.Store's, and returns a fault of the host.
	Scan(start, end []byte, visit func(key, value []byte) bool) error
}

// Page is a part of the rows of some tables, in key order.
type Page struct {
	// Rows is in the form that feed.DecodeRows reads.
	Rows []byte
	// NextKey begins the next page, or is nil after the last.
	NextKey []byte
}

// LimitJSONBytes leaves the rows after feed.MaxPageJSONBytes to the next page.
// Zero values are not stored, so the stored size of a row does not bound its JSON.
func (p *Page) LimitJSONBytes(fields modules.RowFields) {
	var rowKey, converted []byte
	keptRows, jsonBytes := make([]byte, 0, len(p.Rows)), 0
	for row, err := range feed.DecodeRows(p.Rows) {
		if rowKey = kv.AppendRowKey(rowKey[:0], string(row.Entity), string(row.Table), string(row.Key)); jsonBytes >= feed.MaxPageJSONBytes {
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

type pageReader struct {
	Page
	snapshot                         RowScanner
	checksums                        state.ChecksumStore
	maxBytes, visitCount, visitBytes int
}

// ReadPage returns about maxBytes of the rows of tables from startKey on, which is nil for the first page.
// It uses no Machine, so it may run off the apply loop. The error is ErrCorruptValue, or that of snapshot.
func ReadPage(snapshot RowScanner, tables []*wire.ExportedTable, startKey []byte, maxBytes int) (Page, error) {
	r := &pageReader{snapshot: snapshot, maxBytes: maxBytes}
	for len(tables) > 0 && r.NextKey == nil {
		entityType, names := tables[0].EntityType, map[string]bool{}
		for ; len(tables) > 0 && tables[0].EntityType == entityType; tables = tables[1:] {
			names[tables[0].Name] = true
		}
		start := append([]byte{state.RowPrefix}, entityType+":"...)
		end := kv.GetPrefixEnd(start)
		if bytes.Compare(startKey, start) > 0 {
			start = startKey
		}
		for start != nil && bytes.Compare(start, end) < 0 {
			var err error
			if start, err = r.scanRows(start, end, names); err != nil {
				return Page{}, err
			}
		}
	}
	if r.checksums.CorruptCount > 0 {
		return Page{}, state.ErrCorruptValue
	}
	return r.Page, nil
}

// scanRows returns the key to seek to, or nil at end and when the page is full.
func (r *pageReader) scanRows(start, end []byte, tableNames map[string]bool) (seekKey []byte, err error) {
	skippedCount := 0
	err = r.snapshot.Scan(start, end, func(key, stored []byte) bool {
		if len(r.Rows) >= r.maxBytes || r.visitCount == maxExportVisitCount || r.visitBytes >= maxExportVisitBytes {
			r.NextKey = bytes.Clone(key)
			return false
		}
		r.visitCount, r.visitBytes = r.visitCount+1, r.visitBytes+len(key)+len(stored)
		if table := state.GetRowTable(key); tableNames[string(table)] {
			r.Rows, skippedCount = feed.AppendRow(r.Rows, key[1:], r.checksums.VerifyValue(key, stored)[1:]), 0
		} else if skippedCount++; skippedCount == maxSkippedRowCount {
			seekKey = kv.GetPrefixEnd(kv.AppendRowKey(nil, state.GetRowEntity(key), string(table), ""))
		}
		return seekKey == nil
	})
	return seekKey, err
}
