package storage

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/kv"
)

// rowOverheadBytes estimates a write's memory beyond its key and value.
const rowOverheadBytes = 48

// Overlay is a State with the writes of its uncommitted entries. The writes are made in
// place, with undo records, and reach no read of the State, checkpoint or snapshot until CommitEntry.
// Without such an entry, its writes are committed ones. It is used from the State's apply loop.
type Overlay struct {
	state *State
	// entryBytes has the size of each uncommitted entry's writes, oldest first.
	entryBytes []int
}

var _ kv.Store = (*Overlay)(nil)

// GetOverlay returns the State's only Overlay.
func (s *State) GetOverlay() *Overlay { return &s.overlay }

// BeginEntry begins the writes of an uncommitted entry. It requires that IsFull is false.
func (o *Overlay) BeginEntry() {
	o.entryBytes = append(o.entryBytes, 0)
	o.state.rows.BeginEntry()
	o.state.segments.BeginEntry()
}

// EndExecution ends those writes.
func (o *Overlay) EndExecution() { o.state.charge.setUncommittedBytes(o.CountEntryBytes()) }

// IsFull reports whether the node's EntryMemory has no room for another uncommitted entry of this group.
func (o *Overlay) IsFull() bool {
	if isFull := o.state.store.options.IsEntryMemoryFull; isFull != nil {
		return isFull()
	}
	charge := &o.state.charge
	return charge.memory != nil && (charge.memory.isFull.Load() || charge.uncommittedBytes > 0 && charge.memory.isHalfFull.Load())
}

// CountEntryBytes estimates the memory of the uncommitted entries' writes.
func (o *Overlay) CountEntryBytes() (totalBytes int) {
	for _, byteCount := range o.entryBytes {
		totalBytes += byteCount
	}
	return totalBytes
}

// CommitEntry commits the oldest uncommitted entry. The caller then calls State.FinishEntry.
func (o *Overlay) CommitEntry() {
	o.entryBytes, o.state.isInEntry = slices.Delete(o.entryBytes, 0, 1), true
	o.state.rows.CommitEntry()
	o.state.segments.CommitEntry()
}

// CountEntries counts the uncommitted entries.
func (o *Overlay) CountEntries() int { return len(o.entryBytes) }

// RollBack discards the writes of every uncommitted entry.
func (o *Overlay) RollBack() {
	o.entryBytes = o.entryBytes[:0]
	o.state.rows.RollBack()
	o.state.segments.RollBack()
	o.state.charge.setUncommittedBytes(0)
}

// Get implements kv.Store.
func (o *Overlay) Get(key []byte) []byte { return o.state.getValue(key, false) }

// PrefetchKeys implements kv.Store.
func (o *Overlay) PrefetchKeys(keys [][]byte) { o.state.PrefetchKeys(keys) }

// Scan implements kv.Store.
func (o *Overlay) Scan(start, end []byte, visit func(key, value []byte) bool) {
	o.state.scanRange(start, end, false, visit)
}

// Set implements kv.Store.
func (o *Overlay) Set(key, value []byte) {
	o.chargeWrite(len(key) + len(value) + rowOverheadBytes)
	o.state.Set(key, value)
}

// SetShared implements kv.SharingStore.
func (o *Overlay) SetShared(key, value []byte) {
	o.chargeWrite(len(key) + len(value) + rowOverheadBytes)
	o.state.noteWrite()
	o.state.segments.SetShared(key, value)
}

func (o *Overlay) chargeWrite(byteCount int) {
	if o.state.charge.chargeWrite(byteCount); len(o.entryBytes) > 0 {
		o.entryBytes[len(o.entryBytes)-1] += byteCount
	}
}

// Delete implements kv.Store.
func (o *Overlay) Delete(key []byte) { o.Set(key, nil) }

// DeleteRange implements kv.Store.
func (o *Overlay) DeleteRange(start, end []byte) { o.state.DeleteRange(start, end) }

// Err implements kv.Store.
func (o *Overlay) Err() error { return o.state.Err() }

// GetState returns the committed rows.
func (o *Overlay) GetState() *State { return o.state }
