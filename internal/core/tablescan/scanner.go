// Package tablescan reads the rows of some tables, of all entities of a type, in steps of bounded work.
package tablescan

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/core/state"
)

// After maxSkippedRowCount consecutive rows of other tables, a scan seeks to the end of the current table.
const maxSkippedRowCount = 32

// Scanner performs one step.
type Scanner struct {
	// Scan is that of a kv.Store.
	Scan func(start, end []byte, visit func(key, value []byte) bool)
	// These bound the rows that the step reads, those of other tables included.
	MaxVisitCount, MaxVisitBytes int
	// IsFull ends the step before the next row.
	IsFull func() bool

	VisitCount, VisitBytes int
}

// ScanTables visits the rows from startKey on, which may be nil. It returns the key that begins the next step, or nil after the type's last row.
func (s *Scanner) ScanTables(entityType string, tables []string, startKey []byte, visit func(key, value []byte)) (nextKey []byte) {
	seekKey := append([]byte{state.RowPrefix}, entityType+":"...)
	end := kv.GetPrefixEnd(seekKey)
	if bytes.Compare(startKey, seekKey) > 0 {
		seekKey = startKey
	}
	for seekKey != nil && bytes.Compare(seekKey, end) < 0 {
		start, skippedCount := seekKey, 0
		seekKey = nil
		s.Scan(start, end, func(key, value []byte) bool {
			if s.VisitCount >= s.MaxVisitCount || s.VisitBytes >= s.MaxVisitBytes || s.IsFull() {
				nextKey = bytes.Clone(key)
				return false
			}
			s.VisitCount, s.VisitBytes = s.VisitCount+1, s.VisitBytes+len(key)+len(value)
			if table := state.GetRowTable(key); slices.Contains(tables, string(table)) {
				skippedCount = 0
				visit(key, value)
			} else if skippedCount++; skippedCount == maxSkippedRowCount {
				seekKey = kv.GetPrefixEnd(kv.AppendRowKey(nil, state.GetRowEntity(key), string(table), ""))
			}
			return seekKey == nil
		})
	}
	return nextKey
}
