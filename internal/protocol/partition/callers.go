package partition

// An entry holds each distinct caller once, and its items refer to them by number. A table that lasted
// beyond one entry would save more with many tenants, but no entry could then be read without its predecessors.

import (
	"bytes"
	"hash/maphash"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/protocol/partition/flow"
)

// callerSeed changes the slots of a callerIndex, but no number.
var callerSeed = maphash.MakeSeed()

// callerIndex is a hash table, with linear probing, of the numbers of one entry's callers. It is at most half full.
type callerIndex [2 * flow.MaxEntryItems]uint16

// internCaller returns Item.caller_number for a request of entry.
func (x *callerIndex) internCaller(entry *corepb.Entry, caller []byte) uint32 {
	if len(caller) == 0 {
		return 0
	}
	slot := maphash.Bytes(callerSeed, caller) % uint64(len(x))
	for ; x[slot] != 0; slot = (slot + 1) % uint64(len(x)) {
		if bytes.Equal(entry.Callers[x[slot]-1], caller) {
			return uint32(x[slot])
		}
	}
	entry.Callers = append(entry.Callers, caller)
	x[slot] = uint16(len(entry.Callers))
	return uint32(x[slot])
}
