// Package index keeps the secondary indexes of a partition equal to its tables.
//
// The invariant, after every write: an index that is not being dropped has exactly the entries of the rows before its
// cursor, and of all rows once it is ready. It is kept where rows reach the store, from the declared fields, so it
// holds whichever version, declared update or expiry has made the write. Entries that a handler writes beside its
// rows would be missing for each of those. They are ordinary keys, so undo, snapshots and backups include them.
package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/modules"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/limits"
	"github.com/nivara-health/quorate/sdk/rowindex"
)

// RetirementNanos is for how long an index is still maintained once the active version no longer declares it.
// The previous version's queries thus work during a rollout, and at once after a rollback.
const RetirementNanos = 3600 * state.NanosPerSecond

// storedIndex is the state of one index with its definition.
type storedIndex struct {
	*corepb.IndexState
	definition *schema.Index
	// rowPrefix begins the store keys of the rows of the entity type, and entryPrefix those of the entries.
	rowPrefix, entryPrefix []byte
}

// Table holds the indexes of a partition. Each is a stored record, from which Load builds it again.
type Table struct {
	// OnEntryDeleted, unless it is nil, precedes the deletion of an entry by the write of its row. It may write other keys.
	OnEntryDeleted func(definition *schema.Index, position []byte)
	// indexes is sorted by ID.
	indexes []*storedIndex
	// cursorKey is a stored record too.
	cursorKey []byte
	// stepCount is not replicated.
	stepCount uint64
	// These are the memory of one write.
	oldKeys, newKeys rowindex.Keys
	entryKey         []byte

	metadata *corepb.Metadata
	store    *state.Store
	entry    *state.Entry
	modules  *modules.Table
}

// NewTable returns a Table that has not read the store. It must not move after Load.
func NewTable(base state.Base, versions *modules.Table) Table {
	return Table{metadata: base.Metadata, store: base.Store, entry: base.Entry, modules: versions}
}

func makeKey(prefix byte, id uint64) []byte { return binary.BigEndian.AppendUint64([]byte{prefix}, id) }

// Load follows that of the modules.
func (t *Table) Load() {
	t.loadCursorKey()
	for _, stored := range state.ReadAll[corepb.IndexState](t.store, state.IndexStatePrefix) {
		var definition *schema.Index
		if declaring := t.modules.GetVersion(stored.CodeHash); declaring != nil {
			definition = declaring.FindIndex(stored.GetStatus().GetName())
		}
		if definition == nil {
			t.store.RecordFault(fmt.Errorf("version %x lacks the definition of a stored index", stored.CodeHash))
			return
		}
		t.addIndex(stored, definition)
	}
}

func (t *Table) searchIndex(id uint64) (int, bool) {
	return slices.BinarySearchFunc(t.indexes, id, func(index *storedIndex, id uint64) int { return cmp.Compare(index.definition.ID, id) })
}

// findIndex returns nil if the partition has none with id.
func (t *Table) findIndex(id uint64) *storedIndex {
	if number, isFound := t.searchIndex(id); isFound {
		return t.indexes[number]
	}
	return nil
}

func (t *Table) addIndex(stored *corepb.IndexState, definition *schema.Index) *storedIndex {
	added := &storedIndex{
		IndexState: stored, definition: definition, entryPrefix: makeKey(state.IndexEntryPrefix, definition.ID),
		rowPrefix: append([]byte{state.RowPrefix}, definition.EntityType+":"...),
	}
	number, _ := t.searchIndex(definition.ID)
	t.indexes, t.store.BeforeRowWrite = slices.Insert(t.indexes, number, added), t.updateEntries
	return added
}

func (t *Table) removeIndex(removed *storedIndex) {
	t.store.Delete(makeKey(state.IndexStatePrefix, removed.definition.ID))
	if t.indexes = slices.DeleteFunc(t.indexes, func(index *storedIndex) bool { return index == removed }); len(t.indexes) == 0 {
		t.store.BeforeRowWrite = nil
	}
}

func (t *Table) storeState(index *storedIndex) {
	t.store.WriteRecord(makeKey(state.IndexStatePrefix, index.definition.ID), index.IndexState)
}

// RecordActivation begins the builds of the indexes that active adds, and retires those of its module that it lacks.
func (t *Table) RecordActivation(active *modules.Version) {
	if !version.SecondaryIndexes.AppliesAt(t.metadata.Version) {
		return
	}
	t.retireIndexes(active)
	for _, definition := range active.ListIndexes() {
		switch index := t.findIndex(definition.ID); {
		case index == nil:
			status := &wire.IndexStatus{Module: active.Manifest.Module, Name: definition.Name, IndexId: definition.ID}
			// One step suffices for a new module, whose queries thus never find a build.
			t.advanceIndex(t.addIndex(&corepb.IndexState{Status: status, CodeHash: bytes.Clone(active.CodeHash[:])}, definition))
		case index.Status.RetiredUnixNanos != 0:
			index.Status.RetiredUnixNanos = 0
			t.storeState(index)
		}
	}
	t.createCursorKey()
}

// retireIndexes keeps at most as many retired indexes of the module as one version can declare, and drops the oldest others.
func (t *Table) retireIndexes(active *modules.Version) {
	var retired []*storedIndex
	for _, index := range t.indexes {
		status := index.Status
		if declared := active.FindIndex(status.Name); status.Module != active.Manifest.Module || declared != nil && declared.ID == status.IndexId {
			continue
		}
		if status.RetiredUnixNanos == 0 {
			status.RetiredUnixNanos = max(t.metadata.LogUnixNanos, 1)
			t.storeState(index)
		}
		if status.Phase != wire.IndexPhase_INDEX_PHASE_DROPPING {
			retired = append(retired, index)
		}
	}
	slices.SortStableFunc(retired, func(a, b *storedIndex) int { return cmp.Compare(a.Status.RetiredUnixNanos, b.Status.RetiredUnixNanos) })
	for _, index := range retired[:max(len(retired)-limits.MaxIndexCount, 0)] {
		index.setPhase(wire.IndexPhase_INDEX_PHASE_DROPPING)
		t.storeState(index)
	}
}

// RecordUpgrade follows the first entry with version.SecondaryIndexes. The control group may have adopted that
// version, and activated a module with an index, before this partition's leader had heard of it.
func (t *Table) RecordUpgrade() {
	for _, active := range state.ReadAll[wire.ActivateModule](t.store, state.ActivePrefix) {
		if activeVersion := t.modules.GetVersion(active.CodeHash); activeVersion != nil {
			t.RecordActivation(activeVersion)
		}
	}
}

// ListStatuses returns copies without the cursors, which name entities.
func (t *Table) ListStatuses() (statuses []*wire.IndexStatus) {
	for _, index := range t.indexes {
		statuses = append(statuses, index.Status.CloneVT())
	}
	return statuses
}

// HasIndexes reports whether the partition stores any.
func (t *Table) HasIndexes() bool { return len(t.indexes) > 0 }
