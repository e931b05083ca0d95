package storage

// A checkpoint needs the value that each write replaces. A row that was just read from the engine is usually not kept in
// memory, so the checkpoint would read it again, on the one loop that all groups share. See journal/background-tail.md.

import (
	"bytes"
	"slices"

	"github.com/nivara-health/quorate/internal/protocol/storage/rowtable"
)

const (
	// maxRecentReadCount covers the reads of one run of most handlers.
	maxRecentReadCount  = 16
	maxRecentValueBytes = 1 << 10
)

// recentReads holds a group's last reads of the engine, oldest first. They are valid for as long as parallelReads are.
type recentReads struct {
	reads []recentRead
}

type recentRead struct {
	hash       uint64
	key, value []byte
}

// addRead retains both arguments. value is nil for an absent key.
func (r *recentReads) addRead(key []byte, hash uint64, value []byte) {
	if len(r.reads) == maxRecentReadCount {
		r.reads = slices.Delete(r.reads, 0, 1)
	}
	r.reads = append(r.reads, recentRead{hash, key, value})
}

// prepareWrite precedes the write of value to key.
func (r *recentReads) prepareWrite(rows *rowtable.Table, key, value []byte) {
	for index, read := range r.reads {
		if bytes.Equal(read.key, key) {
			rows.LoadPreviousValue(key, read.hash, read.value, len(value))
			r.reads = slices.Delete(r.reads, index, index+1)
			return
		}
	}
}

func (r *recentReads) clearReads() { r.reads = slices.Delete(r.reads, 0, len(r.reads)) }
