package execution

// ReferenceAccess tells a module with reference tables whether to ask its Host for their rows.
// The values are part of the guest ABI.
type ReferenceAccess uint8

const (
	// ReferenceAccessNone is for protocol version 1: the guest finds no row, and refuses to write one.
	ReferenceAccessNone ReferenceAccess = iota
	// ReferenceAccessEmpty means that no reference table has a row.
	ReferenceAccessEmpty
	// ReferenceAccessFull means that the Host answers reads.
	ReferenceAccessFull
)

// MaxPrefetchedKeyCount bounds the keys of one PrefetchReferenceRows.
const MaxPrefetchedKeyCount = 16

// ReferencePrefetcher is a Host that can overlap the cache misses of several reads.
type ReferencePrefetcher interface {
	// PrefetchReferenceRows announces a Get of each of keys in the reference table entity. It changes no result.
	PrefetchReferenceRows(entity []byte, keys [][]byte)
}
