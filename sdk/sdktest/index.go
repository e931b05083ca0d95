package sdktest

// The harness stores no entries. Each scan derives them from the rows, which is what a cluster's index always equals.

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/nivara-health/quorate/sdk/internal/codec"
	"github.com/nivara-health/quorate/sdk/internal/guest"
	"github.com/nivara-health/quorate/sdk/limits"
	"github.com/nivara-health/quorate/sdk/rowindex"
)

type indexEntry struct {
	position []byte
	row      string
}

func listIndexFields(plan *codec.Plan) (fields []rowindex.Field) {
	if plan == nil {
		return nil
	}
	for _, field := range plan.Fields {
		fields = append(fields, rowindex.Field{
			Name: field.Name, Number: uint32(field.Number), Kind: uint8(field.Kind), IsList: field.Repeated, Fields: listIndexFields(field.Struct),
		})
	}
	return fields
}

func compileIndexes(program *guest.Program) (indexes []*rowindex.Index, err error) {
	if len(program.Indexes) > limits.MaxIndexCount {
		return nil, fmt.Errorf("it has %d indexes, limit is %d", len(program.Indexes), limits.MaxIndexCount)
	}
	for _, declared := range program.Indexes {
		declaration := rowindex.Declaration{
			Module: program.Name, Name: declared.Name, EntityType: declared.EntityType, Table: declared.Table, KeyFields: declared.KeyFields,
			Row: listIndexFields(program.FindTable(declared.EntityType, declared.Table).Row), TenantField: declared.TenantField,
		}
		for _, filter := range declared.Filters {
			declaration.Filters = append(declaration.Filters, rowindex.Filter(filter))
		}
		index, err := rowindex.Compile(&declaration)
		if err != nil {
			return nil, fmt.Errorf("index %q: %w", declared.Name, err)
		}
		indexes = append(indexes, index)
	}
	return indexes, nil
}

// findIndex returns nil if the module has no such index.
func (h *Harness) findIndex(name string) *rowindex.Index {
	if found := slices.IndexFunc(h.indexes, func(index *rowindex.Index) bool { return index.Name == name }); found >= 0 {
		return h.indexes[found]
	}
	return nil
}

// findIndexedEntity returns the entity's ID if index is one of the row's table.
func (a rowAddress) findIndexedEntity(index *rowindex.Index) (entityID string, isIndexed bool) {
	entityID, isIndexed = strings.CutPrefix(a.entity, index.EntityType+":")
	return entityID, isIndexed && a.table == index.Table
}

// listIndexEntries returns the entries in [start, end) in order. It fails the test where a cluster would refuse the scan.
func (h *Harness) listIndexEntries(index *rowindex.Index, start []byte, end string) (entries []indexEntry) {
	var memory rowindex.Keys
	for address, row := range h.rows {
		entityID, isIndexed := address.findIndexedEntity(index)
		if !isIndexed {
			continue
		}
		keys, err := index.ListKeys(&memory, []byte(row))
		if err != nil && index.MayHaveKeyInRange([]byte(row), start, []byte(end)) {
			h.t.Fatalf("sdktest: index %q cannot be scanned while it lacks row %v: %v", index.Name, address, err)
		}
		for _, key := range keys {
			position := rowindex.AppendPosition(nil, key, entityID, address.key)
			if bytes.Compare(position, start) >= 0 && (end == "" || string(position) < end) {
				entries = append(entries, indexEntry{position, row})
			}
		}
	}
	slices.SortFunc(entries, func(a, b indexEntry) int { return bytes.Compare(a.position, b.position) })
	return entries
}

// checkIndexKeys precedes a write of row.
func (t *transaction) checkIndexKeys(address rowAddress, row string) {
	for _, index := range t.harness.indexes {
		if entityID, isIndexed := address.findIndexedEntity(index); isIndexed {
			keys, err := index.ListKeys(&rowindex.Keys{}, []byte(row))
			t.enforceRule(err == nil, "index %s: %v", index.Name, err)
			t.writtenBytes += rowindex.CountEntryBytes(keys, len(entityID)+len(address.key))
		}
	}
}

func (t *transaction) ScanIndex(name, start, end, cursor string, limit int, buffer []byte) int {
	index := t.harness.findIndex(name)
	t.enforceRule(index != nil, "index %q is not part of the module", name)
	t.enforceRule(t.mayScanIndexes, "only a query can scan index %s", name)
	t.indexScanCount++
	t.enforceRule(t.indexScanCount <= limits.MaxIndexScanCount, "the query makes more than %d index scans", limits.MaxIndexScanCount)
	scan := rowindex.Scan{Start: []byte(start), End: []byte(end), Cursor: []byte(cursor), Limit: limit}
	if t.caller != nil {
		scan.Tenant = []byte(t.caller.Tenant)
	}
	startPosition, rejection := index.FindStart(&scan)
	if rejection != nil && t.violation == "" {
		t.violationCode = rejection.Code
	}
	t.enforceRule(rejection == nil, "%v", rejection)

	var rows []byte
	nextCursor, byteCount, entries := "", 0, t.harness.listIndexEntries(index, startPosition, end)
	for count, entry := range entries {
		if count == limit || byteCount >= limits.MaxIndexPageBytes {
			nextCursor = index.EncodeCursor(entries[count-1].position)
			break
		}
		rows, byteCount = appendScannedRow(rows, string(entry.position), entry.row), byteCount+len(entry.position)+len(entry.row)
	}
	t.countReadBytes(byteCount)
	return t.sendAnswer(string(appendScannedRow(nil, nextCursor, ""))+string(rows), buffer)
}

func (r *recordingHost) ScanIndex(name, start, end, cursor string, limit int, buffer []byte) int {
	length := r.transaction.ScanIndex(name, start, end, cursor, limit, buffer)
	r.addCall("ScanIndex", r.splitRows(buffer, length), name, start, end, cursor, strconv.Itoa(limit))
	return length
}
