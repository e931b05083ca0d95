package storage

// A key class is the first byte of a key. A class whose records have their own lifetime may have its own store. The
// State routes to it, and drives its entries and checkpoints, so a group's logical rows are the same with or without it.

import (
	"bytes"

	"github.com/nivara-health/quorate/internal/protocol/storage/storagepb"
)

type (
	visitFunc = func(key, value []byte) bool
	scanFunc  = func(start, end []byte, visit visitFunc) error
)

// classStore holds some key classes of one group. It belongs to the apply loop. A read with isCommitted
// omits the writes of the uncommitted entries. A range that it receives lies within one of its classes.
// It may leave keys to the State's readRow, scanRows, writeRow and deleteRows, which do not route.
type classStore interface {
	// Get returns nil or a value that is valid until the next call. It reports its errors as the Store's fault.
	Get(key []byte, isCommitted bool) []byte
	// Scan visits the keys in order. visit may read, but not write.
	Scan(start, end []byte, isCommitted bool, visit visitFunc) error
	// Set deletes key if value is empty. It and DeleteRange belong to the last uncommitted entry, if there is one.
	Set(key, value []byte)
	DeleteRange(start, end []byte)
	// BeginEntry adds an uncommitted entry, CommitEntry commits the oldest, and RollBack discards all.
	BeginEntry()
	CommitEntry()
	RollBack()
	// BeginCheckpoint captures the committed records, between two committed entries.
	// The previous checkpoint has been written, unless the Store has a fault.
	BeginCheckpoint() classCheckpoint
	// NewSnapshot captures the committed records, between two committed entries.
	NewSnapshot() classSnapshot
}

// classCheckpoint is used from any one loop.
type classCheckpoint interface {
	// WriteFiles makes the captured records durable, and returns what the applied marker must list.
	WriteFiles() ([]*storagepb.SegmentStream, error)
	// MarkDurable follows once that marker, or a later one, survives a crash.
	MarkDurable()
}

// classSnapshot is used from any one loop.
type classSnapshot interface {
	// Scan visits a range within one class. scanRows visits the keys that were left to the State.
	Scan(start, end []byte, scanRows scanFunc, visit visitFunc) error
	Close()
}

// classRouter maps key classes to their stores.
type classRouter struct {
	stores []classStore
	// storeNumbers holds, for each class, 0 or one more than the index of its store.
	storeNumbers [256]uint8
}

// addStore routes classes to store. The group must have no uncommitted entry.
func (r *classRouter) addStore(store classStore, classes ...byte) {
	r.stores = append(r.stores, store)
	for _, class := range classes {
		r.storeNumbers[class] = uint8(len(r.stores))
	}
}

// findStore returns nil if the State itself holds key.
func (r *classRouter) findStore(key []byte) classStore {
	if number := r.storeNumbers[getKeyClass(key)]; number != 0 {
		return r.stores[number-1]
	}
	return nil
}

// splitRange visits the parts of [start, end) in order, until visit returns false.
// A part is one routed class with the index of its store, or consecutive other classes with -1.
func (r *classRouter) splitRange(start, end []byte, visit func(storeIndex int, start, end []byte) bool) {
	for bytes.Compare(start, end) < 0 {
		class, lastClass := getClassRange(start, end)
		number, partEnd := r.storeNumbers[class], end
		for class++; number == 0 && class <= lastClass && r.storeNumbers[class] == 0; class++ {
		}
		if class <= lastClass {
			partEnd = []byte{byte(class)}
		}
		if !visit(int(number)-1, start, partEnd) {
			return
		}
		start = partEnd
	}
}

// scanParts visits [start, end) by calling scanPart for each part of splitRange.
func (r *classRouter) scanParts(start, end []byte, visit visitFunc, scanPart func(storeIndex int, start, end []byte, visit visitFunc) error) (err error) {
	shouldContinue := true
	visitRow := func(key, value []byte) bool {
		shouldContinue = visit(key, value)
		return shouldContinue
	}
	r.splitRange(start, end, func(storeIndex int, start, end []byte) bool {
		err = scanPart(storeIndex, start, end, visitRow)
		return err == nil && shouldContinue
	})
	return err
}
