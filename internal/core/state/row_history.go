package state

// A query that reads all partitions needs each as it was at one cut, and takes no lock. From the query's first request on, the
// leader therefore keeps the value that each write replaces. That is not replicated, and no entry's result depends on it.

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

const (
	// MaxRowHistoryBytes bounds a RowHistory. Beyond it the oldest entries are dropped, and their queries take another cut.
	MaxRowHistoryBytes = 16 << 20
	// historyOverheadBytes is charged for each entry and each write, beside its key and value.
	historyOverheadBytes = 96
)

// replacedRow is a row before one write. stored has its checksum, and is nil if the row did not exist.
type replacedRow struct {
	key, stored []byte
	// isDecided marks the write of a transaction, whose decision is the leaf at deciderLeafIndex of decider.
	isDecided        bool
	decider          uint32
	deciderLeafIndex uint64
}

type historyEntry struct {
	position  *wire.CutPosition
	rows      []replacedRow
	byteCount int
	// expiryNanos is 0 unless a query has been given position.
	expiryNanos int64
}

// RowHistory is empty, and costs a write one comparison, unless a query needs it.
type RowHistory struct {
	// entries is in log order. The rows of the first are never read.
	entries   []historyEntry
	current   historyEntry
	byteCount int
}

// IsRecording reports whether writes are kept.
func (h *RowHistory) IsRecording() bool { return len(h.entries) > 0 }

// RetainPosition keeps the state at position, which is that of the last entry, readable until expiryNanos.
func (h *RowHistory) RetainPosition(position *wire.CutPosition, expiryNanos int64) {
	if !h.IsRecording() {
		h.entries = []historyEntry{{position: position}}
	}
	h.entries[len(h.entries)-1].expiryNanos = expiryNanos
}

// DropExpired drops the entries before the first position that is still retained at nowNanos.
func (h *RowHistory) DropExpired(nowNanos int64) {
	for h.IsRecording() && h.entries[0].expiryNanos <= nowNanos {
		h.dropOldestEntry()
	}
}

func (h *RowHistory) dropOldestEntry() {
	h.byteCount -= h.entries[0].byteCount
	h.entries[0] = historyEntry{}
	if h.entries = h.entries[1:]; len(h.entries) == 0 {
		*h = RowHistory{}
	}
}

// recordWrite precedes the write of key in store, which has the checksums. Verifying one here would change the entry's digest.
func (h *RowHistory) recordWrite(store kv.Store, key []byte) {
	row := replacedRow{key: bytes.Clone(key), stored: bytes.Clone(store.Get(key))}
	byteCount := len(row.key) + len(row.stored) + historyOverheadBytes
	h.current.rows, h.current.byteCount = append(h.current.rows, row), h.current.byteCount+byteCount
	h.chargeBytes(byteCount)
}

func (h *RowHistory) chargeBytes(byteCount int) {
	for h.byteCount += byteCount; h.byteCount > MaxRowHistoryBytes; {
		h.dropOldestEntry()
	}
}

// RecordDecision follows the writes of outcome. It accepts nil.
func (h *RowHistory) RecordDecision(outcome *corepb.Outcome) {
	if !h.IsRecording() || len(outcome.GetDeciderLeafHash()) == 0 {
		return
	}
	for index := len(h.current.rows) - len(outcome.Writes); index < len(h.current.rows); index++ {
		row := &h.current.rows[index]
		row.isDecided, row.decider, row.deciderLeafIndex = true, outcome.Decider, outcome.DeciderLeafIndex
	}
}

// FinishEntry requires IsRecording.
func (h *RowHistory) FinishEntry(position *wire.CutPosition) {
	if position.Epoch != h.entries[0].position.Epoch {
		*h = RowHistory{}
		return
	}
	h.current.position, h.current.byteCount = position, h.current.byteCount+historyOverheadBytes
	h.entries, h.current = append(h.entries, h.current), historyEntry{}
	h.chargeBytes(historyOverheadBytes)
}

// findEntry returns the number of the last entry that is not after position, or -1.
func (h *RowHistory) findEntry(position *wire.CutPosition) int {
	if !h.IsRecording() || h.entries[0].position.Epoch != position.Epoch {
		return -1
	}
	number, _ := slices.BinarySearchFunc(h.entries, position.LogIndex+1, func(entry historyEntry, logIndex uint64) int {
		return cmp.Compare(entry.position.LogIndex, logIndex)
	})
	return number - 1
}

// FindPosition completes the epoch and log index of an executed entry. It returns nil if the history does not reach back to that.
func (h *RowHistory) FindPosition(position *wire.CutPosition) *wire.CutPosition {
	if number := h.findEntry(position); number >= 0 {
		return h.entries[number].position
	}
	return nil
}

// ReadAtCut calls read while s shows the rows at cut, whose position FindPosition must have found. It passes the sorted keys of
// the rows that have changed since. A transaction's writes count from its decision, so those that s has logged later may be included.
// Its entities were locked in between. Likewise, the reference tables have the version of cut, if s has activated that by now.
func (s *Store) ReadAtCut(cut *wire.CutRead, read func(changedKeys []string)) {
	view := &cutView{Store: s.Checksums.Store, storedByKey: map[string][]byte{}}
	for _, entry := range s.History.entries[s.History.findEntry(cut.Position)+1:] {
		for _, row := range entry.rows {
			if _, isFound := view.storedByKey[string(row.key)]; !isFound && row.isUndone(entry.position, cut) {
				view.storedByKey[string(row.key)] = row.stored
			}
		}
	}
	view.keys, s.Checksums.Store = slices.Sorted(maps.Keys(view.storedByKey)), view
	read(view.keys)
	s.Checksums.Store = view.Store
}

// isUndone reports whether a read at cut omits the write of r, whose entry has position and follows the cut.
func (r *replacedRow) isUndone(position *wire.CutPosition, cut *wire.CutRead) bool {
	if r.key[0] == ReferencePrefix { // While another partition can be ahead, an entry activates at most one version.
		return position.ReferenceVersion > cut.ReferenceVersion
	}
	isInCut := r.isDecided && int(r.decider) < len(cut.TreeSizes) && r.deciderLeafIndex < cut.TreeSizes[r.decider]
	return r.key[0] == RowPrefix && !isInCut
}

// cutView replaces the rows that have changed, for reading.
type cutView struct {
	kv.Store
	storedByKey map[string][]byte
	// keys are those of storedByKey, in order.
	keys []string
}

func (v *cutView) Get(key []byte) []byte {
	if stored, isChanged := v.storedByKey[string(key)]; isChanged {
		return stored
	}
	return v.Store.Get(key)
}

func (v *cutView) Scan(start, end []byte, visit func(key, value []byte) bool) {
	first, _ := slices.BinarySearch(v.keys, string(start))
	remaining, isContinued := v.keys[first:], true
	visitChangedBefore := func(bound []byte) {
		for ; isContinued && len(remaining) > 0 && remaining[0] < string(bound); remaining = remaining[1:] {
			if stored := v.storedByKey[remaining[0]]; stored != nil {
				isContinued = visit([]byte(remaining[0]), stored)
			}
		}
	}
	v.Store.Scan(start, end, func(key, value []byte) bool {
		visitChangedBefore(key)
		if _, isChanged := v.storedByKey[string(key)]; isContinued && !isChanged {
			isContinued = visit(key, value)
		}
		return isContinued
	})
	visitChangedBefore(end)
}
