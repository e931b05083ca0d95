package storage

import (
	"slices"

	"github.com/nivara-health/quorate/internal/contract/kv"
)

// rowOverheadBytes estimates a write's memory beyond its key and value.
const rowOverheadBytes = 48

// Overlay is a State with the writes of its uncommitted entries, each of which is a layer. The writes are made in
// place, with undo records, and reach no read of the State, checkpoint or snapshot until MergeOldestLayer.
// Without a layer, its writes are committed ones. It is used from the State's apply loop.
type Overlay struct {
	state *State
	// layerBytes has the size of each layer's writes, oldest first.
	layerBytes []int
}

var _ kv.Store = (*Overlay)(nil)

// GetOverlay returns the State's only Overlay.
func (s *State) GetOverlay() *Overlay { return &s.overlay }

// AddLayer begins the writes of an uncommitted entry. It requires that IsFull is false.
func (o *Overlay) AddLayer() {
	o.state.charge.writtenBytes = o.countLayerBytes()
	o.layerBytes = append(o.layerBytes, 0)
	o.state.rows.BeginEntry()
	o.state.segments.BeginEntry()
}

// FinishLayer ends those writes.
func (o *Overlay) FinishLayer() { o.state.charge.releasePermit(o.countLayerBytes()) }

// IsFull reports whether the layers are charged to the node's EntryMemory. That ends once all are merged or dropped.
// It is also true while the charges of all groups are at their limit.
func (o *Overlay) IsFull() bool {
	charge := &o.state.charge
	return charge.uncommittedBytes > 0 || charge.memory != nil && charge.memory.isFull.Load()
}

func (o *Overlay) countLayerBytes() (totalBytes int) {
	for _, byteCount := range o.layerBytes {
		totalBytes += byteCount
	}
	return totalBytes
}

// MergeOldestLayer commits that layer. The caller then calls State.FinishEntry.
func (o *Overlay) MergeOldestLayer() {
	o.layerBytes, o.state.isInEntry = slices.Delete(o.layerBytes, 0, 1), true
	o.state.rows.CommitEntry()
	o.state.segments.CommitEntry()
}

// CountLayers counts the uncommitted entries.
func (o *Overlay) CountLayers() int { return len(o.layerBytes) }

// DropLayers discards the writes of every uncommitted entry.
func (o *Overlay) DropLayers() {
	o.layerBytes = o.layerBytes[:0]
	o.state.rows.RollBack()
	o.state.segments.RollBack()
	o.state.charge.releaseAll()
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
	if o.state.charge.chargeWrite(byteCount); len(o.layerBytes) > 0 {
		o.layerBytes[len(o.layerBytes)-1] += byteCount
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
