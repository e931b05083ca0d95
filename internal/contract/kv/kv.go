// Package kv defines the ordered key-value store that holds a state machine's state.
package kv

// Store is one replica's state. Reads see every earlier write. It is used
// from one loop only.
//
// Writes copy their arguments. Nobody modifies a value that a read returns.
// Values are never empty. Keys that begin with the byte 0xFF are reserved for the replica.
type Store interface {
	// Get returns the value of key, or nil. The value stays valid.
	Get(key []byte) []byte
	// PrefetchKeys hints that keys are about to be read or written. It waits for no I/O and keeps no argument.
	PrefetchKeys(keys [][]byte)
	// Scan visits the keys in [start, end) in order until visit returns false.
	// The arguments are valid only during the call, and visit must not write.
	Scan(start, end []byte, visit func(key, value []byte) bool)
	Set(key, value []byte)
	Delete(key []byte)
	// DeleteRange deletes the keys in [start, end).
	DeleteRange(start, end []byte)
	// Err returns the first fault of the host. After one, reads may have been
	// wrong, so callers check Err before they release anything derived from a
	// read, and no later write reaches the disk.
	Err() error
}

// LedgerPrefix begins the keys of append-only audit records. They are written
// once and rarely read, so a store need not cache them.
const LedgerPrefix = 'L'

// RowPrefix begins the keys of entities' rows, and is followed by the entity. They are written in no order.
const RowPrefix = 'r'

// IsRecordKey reports whether key ends in a NUL byte, as that of an entity's
// single-row table does. Most commands on the entity read such a row, so a
// store caches it as soon as it is written.
func IsRecordKey(key []byte) bool { return len(key) > 0 && key[len(key)-1] == 0 }

// GetPrefixEnd returns the least key above every key that begins with prefix,
// which must contain a byte below 0xFF.
func GetPrefixEnd(prefix []byte) []byte {
	length := len(prefix)
	for prefix[length-1] == 0xFF {
		length--
	}
	end := append([]byte(nil), prefix[:length]...)
	end[length-1]++
	return end
}
