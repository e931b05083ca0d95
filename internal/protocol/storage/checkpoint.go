package storage

import (
	"sync/atomic"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
	"github.com/nivara-health/quorate/internal/protocol/storage/rowtable"
	"github.com/nivara-health/quorate/internal/protocol/storage/segment"
)

// checkpoint is the writes of a group between two markers. It reaches the engine as one batch.
type checkpoint struct {
	marker      stateMarker
	rows        *rowtable.Checkpoint
	segments    *segment.Checkpoint
	isCommitted atomic.Bool
}

// writeBatch runs on any one loop. An error is the Store's fault.
func (c *checkpoint) writeBatch(store *Store, id group.ID) error {
	if err := store.Err(); err != nil {
		return err
	}
	manifest, err := c.segments.WriteFiles()
	if err != nil {
		return store.recordFault(err)
	}
	batch, prefix := store.engine.NewSortedBatch(c.rows.CountBytes()+len(manifest.Tail)), newStatePrefix(id, c.marker.generation)
	for start, end := range c.rows.GetDeletedRanges() {
		batch.DeleteRange(prefix.encodeKey(nil, start), prefix.encodeKey(nil, end))
	}
	c.marker.addToBatch(batch, id, manifest)
	c.addRowsToBatch(batch, prefix)
	return store.commitBatch(batch)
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
