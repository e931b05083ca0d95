package storage

import (
	"errors"
	"math"
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/rowtable"
	"github.com/nivara-health/quorate/internal/protocol/storage/segment"
)

// checkpoint is the writes of a group between two markers. It reaches the engine as one batch.
type checkpoint struct {
	marker   stateMarker
	rows     *rowtable.Checkpoint
	segments *segment.Checkpoint
	// filter has every key of the engine that had no row. Nothing is evicted, and so added to it, before isCommitted.
	filter      keyCoverage
	isCommitted atomic.Bool
}

// writeBatch returns the successor of the engine's summary. It runs on any one loop. An error is the Store's fault.
func (c *checkpoint) writeBatch(store *Store, id group.ID, next summary) (summary, error) {
	if err := store.Err(); err != nil {
		return next, err
	}
	manifest, err := c.segments.WriteFiles()
	if err != nil {
		return next, store.recordFault(err)
	}
	prefix, limits := newStatePrefix(id, c.marker.generation), &store.limits
	changes := changeCollector{
		store: store, prefix: prefix, checkpoint: c, summary: &next, files: c.segments.CompareWith(next.segments), lastLedgerKeys: map[byte][]byte{},
		redo: next.redo.newWriter(store, prefix, redoTag, math.MaxUint64), undo: next.undo.newWriter(store, prefix, undoTag, uint64(limits.HistoryBytes)),
		transfer: next.transfer.newWriter(store, prefix, transferTag, uint64(limits.HistoryBytes)),
	}
	defer changes.redo.discardBlocks()
	defer changes.undo.discardBlocks()
	defer changes.transfer.discardBlocks()
	if err := changes.collectChanges(); err != nil {
		return next, store.recordFault(err)
	}
	next.marker, next.segments = c.marker, c.segments
	// Changes that outgrow half the state save a backup little. A size that is not known may be negative.
	addRedo := next.redo.addBlocks(&changes.redo, uint64(max(int64(limits.HistoryBytes), int64(next.sum.byteCount)/2)))
	addUndo := next.undo.addBlocks(&changes.undo, uint64(limits.HistoryBytes))
	addTransfer := next.transfer.addBlocks(&changes.transfer, uint64(limits.HistoryBytes))
	if err := errors.Join(changes.redo.commitOverflow(), changes.transfer.commitOverflow(), changes.undo.commitOverflow()); err != nil {
		return next, err
	}

	batch := store.engine.NewSortedBatch(c.rows.CountBytes() + len(manifest.Tail) + changes.redo.bufferedBytes +
		changes.transfer.bufferedBytes + changes.undo.bufferedBytes)
	for start, end := range c.rows.GetDeletedRanges() {
		batch.DeleteRange(prefix.encodeKey(nil, start), prefix.encodeKey(nil, end))
	}
	next.addMarkerToBatch(batch, id, manifest)
	c.addRowsToBatch(batch, prefix)
	addRedo(batch)
	addTransfer(batch)
	addUndo(batch)
	return next, store.commitBatch(batch)
}

// addRowsToBatch marks boundaries, which are the same in every batch. They
// separate the entity types from each other and from the classes before them.
func (c *checkpoint) addRowsToBatch(batch disk.Batch, prefix statePrefix) {
	var engineKey []byte
	var lastEntityInitial byte
	c.rows.VisitRows(func(key, value []byte) {
		engineKey = prefix.encodeKey(engineKey, key)
		if len(key) > 1 && key[0] == kv.RowPrefix && key[1] > lastEntityInitial {
			batch.MarkBoundary(engineKey)
			lastEntityInitial = key[1]
		}
		if value != nil {
			batch.Set(engineKey, value)
		} else {
			batch.Delete(engineKey)
		}
	})
}
