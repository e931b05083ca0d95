package index

// The key of partition 0 encrypts the cursors of all indexes. It is replicated state, so a cursor outlives
// a restore and a rotation of the nodes' secrets. It comes from the seed of an entry, which no client can read.

import (
	"crypto/sha256"

	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// cursorKeyRecord precedes all entries.
var cursorKeyRecord = []byte{state.IndexEntryPrefix}

// GetCursorKey returns nil unless this partition has a key.
func (t *Table) GetCursorKey() []byte { return t.cursorKey }

func (t *Table) needsCursorKey() bool {
	return t.cursorKey == nil && t.HasIndexes() && version.EncryptedCursors.AppliesAt(t.metadata.Version)
}

func (t *Table) loadCursorKey() {
	if stored := t.store.Get(cursorKeyRecord); stored != nil {
		t.cursorKey = stored[1:]
	}
}

// createCursorKey does nothing unless needsCursorKey.
func (t *Table) createCursorKey() {
	if t.needsCursorKey() {
		key := sha256.Sum256(append([]byte("index cursor key"), t.entry.Seed...))
		t.cursorKey = key[:]
		t.store.Set(cursorKeyRecord, append([]byte{state.RowFormat}, key[:]...))
	}
}
