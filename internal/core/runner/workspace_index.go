package runner

// A run reads no other partition, so a scan ends it unless the query has brought the page. The query's node then
// reads that from all partitions, and repeats the query. An attempt over all partitions would lock nothing
// that a range needs, and would put every page into every log.

import (
	"bytes"
	"errors"
	"strings"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/limits"
	"github.com/nivara-health/quorate/sdk/rowindex"
)

var _ execution.IndexHost = (*Workspace)(nil)

// maxCursorBytes exceeds the length of every valid cursor.
const maxCursorBytes = 4096

// missingScanError ends a run.
type missingScanError struct{ *wire.MissingIndexScan }

func (missingScanError) Error() string { return "the page of an index scan is missing" }

// ScanIndex implements execution.IndexHost.
func (w *Workspace) ScanIndex(name, start, end, cursor []byte, limit int) (rows []execution.Row, nextCursor string, err error) {
	index := w.version.FindIndex(string(name))
	switch {
	case index == nil:
		return nil, "", NewRuleError("index is not in the module's manifest")
	case !w.call.IsQuery():
		return nil, "", NewRuleError("only a query can scan index %s", index.Name)
	case !version.SecondaryIndexes.AppliesAt(w.runner.metadata.Version):
		return nil, "", errLocked // The partition adopts the cluster's version with the entry that repeats the query.
	case w.indexScanCount == limits.MaxIndexScanCount:
		return nil, "", NewRuleError("the query makes more than %d index scans", limits.MaxIndexScanCount)
	}
	scan := &wire.IndexScan{
		IndexId: index.ID, Name: w.version.Manifest.Module + "/" + index.Name, End: end, Limit: uint32(limit), MaxBytes: limits.MaxIndexPageBytes,
	}
	if version.EncryptedCursors.AppliesAt(w.runner.metadata.Version) {
		scan.HasEncryptedCursors, scan.Cursor, cursor = true, cursor[:min(len(cursor), maxCursorBytes)], nil
	}
	var rejection *rowindex.ScanRejection
	if scan.Start, rejection = index.FindStart(&rowindex.Scan{Start: start, End: end, Cursor: cursor, Limit: limit, Tenant: w.call.Caller.GetTenant()}); rejection != nil {
		return nil, "", rejection
	}
	page, err := w.call.findIndexPage(scan, w.indexScanCount, &w.invocation)
	w.indexScanCount++
	if err != nil {
		return nil, "", err
	}
	if scan.HasEncryptedCursors && page.IsCursorInvalid {
		return nil, "", index.RejectCursor()
	}
	rows, byteCount := make([]execution.Row, len(page.Entries)), 0
	for number, entry := range page.Entries {
		rows[number], byteCount = execution.Row{Key: string(entry.Position), Value: entry.Row}, byteCount+entry.CountBytes()
	}
	if scan.HasEncryptedCursors {
		nextCursor = page.NextCursor
	} else if page.HasMore && len(rows) > 0 {
		nextCursor = index.EncodeCursor(page.Entries[len(rows)-1].Position)
	}
	return rows, nextCursor, w.countReadBytes(byteCount)
}

// findIndexPage takes the scan of a run that has made number others. It differs from the last run's if a row or a version has changed.
func (c *Call) findIndexPage(scan *wire.IndexScan, number int, invocation *execution.Invocation) (*wire.IndexPage, error) {
	if inputs := c.IndexInputs; number < min(len(inputs.GetScans()), len(inputs.GetPages())) {
		if read := inputs.Scans[number]; read.IndexId == scan.IndexId && read.Limit == scan.Limit &&
			bytes.Equal(read.Start, scan.Start) && bytes.Equal(read.End, scan.End) &&
			(!scan.HasEncryptedCursors || read.HasEncryptedCursors && bytes.Equal(read.Cursor, scan.Cursor)) {
			return inputs.Pages[number], nil
		}
	}
	return nil, missingScanError{&wire.MissingIndexScan{
		UnixNanos: invocation.UnixNanos, Seed: bytes.Clone(invocation.Seed[:]), ScanNumber: uint32(number), Scan: scan.CloneVT(),
	}}
}

// isLocked ignores the locks that were taken after the cut of a query, if it has one.
func (c *Call) isLocked(table *holds.Table, entity string) bool {
	if c.Cut != nil {
		return table.IsLockedByCommand(entity, c.Cut.Position.LogIndex)
	}
	return table.IsLocked(entity)
}

// getCutFloorUnixSeconds returns the greatest expiry floor of module on the partitions that a query has read at its cut, or 0.
func (c *Call) getCutFloorUnixSeconds(module string) int64 {
	for _, floor := range c.Cut.GetRun().GetExpiryFloors() {
		if floor.Module == module {
			return floor.UnixNanos / state.NanosPerSecond
		}
	}
	return 0
}

// describeScanInterruption reports whether err is that of ScanIndex, and has filled outcome.
func describeScanInterruption(outcome *corepb.Outcome, err error) bool {
	if missing, isMissing := errors.AsType[missingScanError](err); isMissing {
		outcome.MissingIndexScan = missing.MissingIndexScan
		return true
	}
	rejection, isRejected := errors.AsType[*rowindex.ScanRejection](err)
	if isRejected {
		outcome.Rejection = &wire.Rejection{Code: rejection.Code, Message: rejection.Message}
	}
	return isRejected
}

// checkIndexKeys refuses a row that an index of the running version could not hold, and charges the run for its entries.
func (w *Workspace) checkIndexKeys(entity string, table, key, row []byte) error {
	if !version.SecondaryIndexes.AppliesAt(w.runner.metadata.Version) {
		return nil
	}
	entityType, entityID, _ := strings.Cut(entity, ":")
	for _, index := range w.version.ListIndexes() {
		if index.Table != string(table) || index.EntityType != entityType {
			continue
		}
		keys, err := index.ListKeys(&w.indexKeys, row)
		if err != nil {
			return NewRuleError("index %s: %v", index.Name, err)
		}
		w.writtenBytes += rowindex.CountEntryBytes(keys, len(entityID)+len(key)) // The write of the row checks the sum.
	}
	return nil
}
