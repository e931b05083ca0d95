package jobs

// A row can have several entries in an index, and they move when it is written. A run therefore records each row that it has
// selected, and each that has lost an entry ahead of the cursor: it may now be behind it. Those follow the scan. So a row that has a key
// in the range throughout is selected exactly once. Reading the whole table instead would need neither record, but all its rows.

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/core/tablescan"
	"github.com/nivara-health/quorate/internal/library/placement"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/rowindex"
)

// checkSource returns an error while this partition cannot read the range of specification in the index of job.
func (e *environment) checkSource(job *schema.Job, specification *corepb.JobSpecification) error {
	if job.SourceIndex == nil {
		return nil
	}
	if err := e.Indexes.CheckReadable(job.SourceIndex, specification.Options.GetStartKey(), specification.Options.GetEndKey()); err != nil {
		return fmt.Errorf("index %s: %w", job.Index, err)
	}
	return nil
}

func (r *Run) hasIndex() bool { return r.start.Specification.Declaration.Index != "" }

func (r *Run) isSelected(rowKey []byte) bool {
	return r.base.Store.Get(makeRunKey(selectedKind, r.progress.Directive.Serial, rowKey)) != nil
}

func (r *Run) isInRange(position []byte) bool {
	options := r.start.Specification.Options
	return bytes.Compare(position, options.StartKey) >= 0 && (len(options.EndKey) == 0 || bytes.Compare(position, options.EndKey) < 0)
}

func (r *Run) hasIndexKeyInRange(entityID string, key, row []byte) bool {
	keys, _ := r.job.SourceIndex.ListKeys(&r.indexKeys, row) // A row that exceeds a limit has no entries.
	return slices.ContainsFunc(keys, func(indexKey []byte) bool {
		return r.isInRange(rowindex.AppendPosition(nil, indexKey, []byte(entityID), key))
	})
}

func (r *Run) readIndex(batch *candidateBatch) {
	options := r.start.Specification.Options
	start := slices.MaxFunc([][]byte{options.StartKey, r.progress.Cursor}, bytes.Compare)
	r.Indexes.ScanEntries(r.job.SourceIndex, start, options.EndKey, func(position, rowKey []byte) bool {
		return batch.tryAdd(position, rowKey)
	})
}

func (r *Run) readMovedRows(batch *candidateBatch) {
	prefix := makeRunKey(movedKind, r.progress.Directive.Serial, nil)
	r.base.Store.Scan(slices.Concat(prefix, r.progress.Cursor), kv.GetPrefixEnd(prefix), func(key, _ []byte) bool {
		return batch.tryAdd(key[len(prefix):], key[len(prefix):])
	})
}

// tryAdd reports whether the batch has taken copies of its arguments. It charges for the point reads that check the row.
func (b *candidateBatch) tryAdd(position, rowKey []byte) bool {
	if !b.tryRead(position, keysPerPointRead) {
		return false
	}
	b.candidates = append(b.candidates, candidate{bytes.Clone(position), bytes.Clone(rowKey)})
	return true
}

// maxDeletedMarkerBytes bounds the keys that one entry deletes for a finished run. The next checkpoint reads them all.
const maxDeletedMarkerBytes = 128 << 10

// deleteMarkers takes one step for a finished run, and reports whether none is left.
func (r *Run) deleteMarkers() (isLastStep bool) {
	progress := r.progress
	if !r.hasIndex() || !version.BoundedRangeDeletions.AppliesAt(r.base.Metadata.Version) {
		return true
	}
	if progress.Phase != corepb.JobPhase_JOB_PHASE_SELECTED { // The run is cancelled.
		progress.Phase, progress.Cursor = corepb.JobPhase_JOB_PHASE_SELECTED, nil
	}
	// The cursor is now a store key, which passes both kinds in ascending order.
	byteCount := 0
	scanner := tablescan.Scanner{Scan: r.base.Store.Scan, EndsBefore: func(key, _ []byte) bool {
		byteCount += len(key)
		return byteCount > maxDeletedMarkerBytes
	}}
	for _, kind := range []byte{movedKind, selectedKind} {
		start, end := tablescan.GetRemainingRange(makeRunKey(kind, progress.Directive.Serial, nil), progress.Cursor)
		if scanner.ScanRange(start, end, nil); scanner.NextKey != nil {
			r.base.Store.DeleteRange(start, scanner.NextKey)
			progress.Cursor, r.isChanged = scanner.NextKey, true
			return false
		}
		if byteCount > 0 {
			r.base.Store.DeleteRange(start, end)
		}
	}
	return true
}

// RecordDeletedEntry takes each entry that a write removes from an index.
func (t *Runs) RecordDeletedEntry(index *schema.Index, position []byte) {
	for _, run := range t.list {
		if run.start.Specification.IndexId != index.ID || run.progress.Phase != corepb.JobPhase_JOB_PHASE_SCANNING ||
			bytes.Compare(position, run.progress.Cursor) < 0 || !run.isInRange(position) {
			continue
		}
		entityID, key := index.SplitPosition(position)
		rowKey := kv.AppendRowKey(nil, placement.FormatEntity(index.EntityType, string(entityID)), index.Table, string(key))
		t.base.Store.Set(makeRunKey(movedKind, run.progress.Directive.Serial, rowKey), []byte{state.RowFormat})
	}
}

// RecordActivation restarts the scans of the module's indexes. One may have been dropped and be built again, and no move is recorded meanwhile.
func (t *Runs) RecordActivation(module string) {
	for _, run := range t.list {
		if run.key.Module == module && run.hasIndex() && run.progress.Phase == corepb.JobPhase_JOB_PHASE_SCANNING {
			run.progress.Cursor, run.isChanged = nil, true
		}
	}
}
