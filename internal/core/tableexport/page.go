// Package tableexport reads the rows of tables from a snapshot of a partition, a page at a time.
package tableexport

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/core/tablescan"
	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/library/schema"
)

const (
	// These bound the rows that one page visits, those of other tables included.
	maxExportVisitCount = 32 << 10
	maxExportVisitBytes = 8 << 20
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

// ReadPage returns about maxBytes of the rows of tables from startKey on, which is nil for the first page.
// It uses no Machine, so it may run off the apply loop. The error is ErrCorruptValue, or that of snapshot.
func ReadPage(snapshot RowScanner, tables []*wire.ExportedTable, startKey []byte, maxBytes int) (page Page, err error) {
	var checksums state.ChecksumStore
	scanner := tablescan.Scanner{
		MaxVisitCount: maxExportVisitCount, MaxVisitBytes: maxExportVisitBytes, CountsKeyBytes: true,
		EndsBefore: func(_, _ []byte) bool { return len(page.Rows) >= maxBytes },
		Scan: func(start, end []byte, visit func(key, value []byte) bool) {
			if err == nil {
				err = snapshot.Scan(start, end, visit)
			}
		},
	}
	for len(tables) > 0 && err == nil {
		entityType, names := tables[0].EntityType, []string{}
		for ; len(tables) > 0 && tables[0].EntityType == entityType; tables = tables[1:] {
			names = append(names, tables[0].Name)
		}
		scanner.ScanTables(entityType, names, startKey, func(key, stored []byte) {
			page.Rows = feed.AppendRow(page.Rows, key[1:], checksums.VerifyValue(key, stored)[1:])
		})
	}
	if err == nil && checksums.CorruptCount > 0 {
		err = state.ErrCorruptValue
	}
	if err != nil {
		return Page{}, err
	}
	page.NextKey = scanner.NextKey
	return page, nil
}
