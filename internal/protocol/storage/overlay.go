package storage

import (
	"slices"
	"sync"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/library/prefetch"
)

const (
	mergeBatchRows = 16
	// Past maxPrefetchedLayerBytes, the processor's own prefetcher follows a layer's rows.
	maxPrefetchedLayerBytes = 2 << 10
)

// hashedRow names a row of a layer, and holds what a merge needs before it reads that row.
type hashedRow struct {
	hash        uint64
	address     arenaAddress
	isLedgerRow bool
}

// Overlay is a State with the writes of uncommitted entries on top, one layer for each entry.
// Those writes reach no cache, flush or snapshot until MergeOldestLayer. Without a layer, it
// reads and writes the State itself. It is used from the State's apply loop.
//
// Undo records would save the second copy of each write, but need the rows of every deleted range.
type Overlay struct {
	state *State
	// layers is oldest first. Writes go to the last.
	layers []*writeBuffer
}

// spareLayers are empty. All groups share them, since a processor's last layer is likely to be in its cache.
var spareLayers = sync.Pool{New: func() any {
	layer := newWriteBuffer()
	layer.isLayer = true
	return layer
}}

var _ kv.Store = (*Overlay)(nil)

// GetOverlay returns the State's only Overlay.
func (s *State) GetOverlay() *Overlay { return &s.overlay }

// AddLayer begins the writes of an uncommitted entry. It requires that IsFull is false.
func (o *Overlay) AddLayer() {
	o.state.charge.writtenBytes = o.countLayerBytes()
	o.layers = append(o.layers, spareLayers.Get().(*writeBuffer))
	for _, store := range o.state.classes.stores {
		store.BeginEntry()
	}
}

// FinishLayer ends those writes.
func (o *Overlay) FinishLayer() { o.state.charge.releasePermit(o.countLayerBytes()) }

// IsFull reports whether the layers are charged to the node's EntryMemory. That ends once all are merged or dropped.
// It is also true while the charges of all groups are at their limit.
func (o *Overlay) IsFull() bool {
	charge := &o.state.charge
	return charge.uncommittedBytes > 0 || charge.memory != nil && charge.memory.isFull.Load()
}

func (o *Overlay) countLayerBytes() (byteCount int) {
	for _, layer := range o.layers {
		byteCount += layer.size
	}
	return byteCount + o.state.segments.GetUncommittedBytes()
}

// MergeOldestLayer writes that layer to the State. The caller then calls State.FinishEntry.
func (o *Overlay) MergeOldestLayer() {
	layer := o.layers[0]
	o.layers = slices.Delete(o.layers, 0, 1)
	for _, store := range o.state.classes.stores {
		store.CommitEntry()
	}
	for _, deleted := range layer.ranges {
		o.state.deleteCommittedRows(deleted.start, deleted.end)
	}
	if len(layer.hashedRows) > 0 {
		// Other groups have run since the layer was written, perhaps on another processor.
		firstChunk := layer.arena.chunks[0]
		for offset := 0; offset < min(layer.size, maxPrefetchedLayerBytes); offset += cacheLineBytes {
			prefetch.LoadLine(&firstChunk[offset])
		}
	}
	for rows := range slices.Chunk(layer.hashedRows, mergeBatchRows) {
		o.mergeRows(layer, rows)
	}
	layer.reset()
	spareLayers.Put(layer)
}

// mergeRows overlaps the cache misses of rows: first those of the indexes, then those of the rows that they name.
func (o *Overlay) mergeRows(layer *writeBuffer, rows []hashedRow) {
	for _, hashed := range rows {
		if hashed.isLedgerRow {
			prefetch.LoadLine(o.state.dirty.getFirstSlot(hashed.hash))
		} else {
			o.state.prefetchIndexes(hashed.hash)
		}
	}
	for _, hashed := range rows {
		if !hashed.isLedgerRow {
			o.state.cache.prefetchRow(hashed.hash)
			o.state.dirty.prefetchRow(hashed.hash)
		}
	}
	for _, hashed := range rows {
		row := layer.getRow(hashed.address)
		o.state.writeHashedRow(row.getKey(), hashed.hash, layer.getRowValue(row))
	}
}

// CountLayers counts the uncommitted entries.
func (o *Overlay) CountLayers() int { return len(o.layers) }

// DropLayers discards the writes of every uncommitted entry.
func (o *Overlay) DropLayers() {
	o.layers = nil
	for _, store := range o.state.classes.stores {
		store.RollBack()
	}
	o.state.charge.releaseAll()
}

// Get implements kv.Store.
func (o *Overlay) Get(key []byte) []byte { return o.state.getValue(key, false) }

func readLayers(state *State, layers []*writeBuffer, key []byte) []byte {
	hash := hashKey(key)
	for _, layer := range slices.Backward(layers) {
		if value, isDecided := layer.getValue(key, hash); isDecided {
			return state.copyValue(value)
		}
	}
	return state.readValue(key, hash)
}

// PrefetchKeys implements kv.Store.
func (o *Overlay) PrefetchKeys(keys [][]byte) { o.state.PrefetchKeys(keys) }

// Scan implements kv.Store.
func (o *Overlay) Scan(start, end []byte, visit func(key, value []byte) bool) {
	o.state.scanRange(start, end, false, visit)
}

func scanLayers(layers []*writeBuffer, start, end []byte, visit visitFunc, scanBase func(start, end []byte, visit visitFunc)) {
	if len(layers) == 0 {
		scanBase(start, end, visit)
		return
	}
	last := len(layers) - 1
	// scanBase reports its own errors.
	_ = layers[last].scanOver(start, end, visit, func(start, end []byte, visit visitFunc) error {
		scanLayers(layers[:last], start, end, visit, scanBase)
		return nil
	})
}

// Set implements kv.Store.
func (o *Overlay) Set(key, value []byte) {
	o.state.charge.chargeWrite(len(key) + len(value) + dirtyRowOverheadBytes)
	o.state.setValue(key, value)
}

// Delete implements kv.Store.
func (o *Overlay) Delete(key []byte) { o.Set(key, nil) }

// DeleteRange implements kv.Store.
func (o *Overlay) DeleteRange(start, end []byte) { o.state.DeleteRange(start, end) }

// Err implements kv.Store.
func (o *Overlay) Err() error { return o.state.Err() }

// GetState returns the committed rows.
func (o *Overlay) GetState() *State { return o.state }
