package kv

// The keys under each of these prefixes form a stream: the next 8 bytes are a big-endian position, they are written in
// nearly ascending order, and the oldest are deleted first. Any other use has the same results, but is slower.
const (
	// DedupPrefix is followed by a command ID, which begins with its time.
	DedupPrefix = 'd'
	// PendingIntentPrefix is followed by a gateway and a NUL byte. Each gateway has its own stream.
	PendingIntentPrefix = 'i'

	// The following come after LedgerPrefix.

	// LedgerChangePrefix is for the blocks of the change feed.
	LedgerChangePrefix = 'c'
	// LedgerEntryPrefix is for the entries that the archive does not have yet.
	LedgerEntryPrefix = 'e'
	// LedgerLeafPrefix is for the leaves of the audit tree.
	LedgerLeafPrefix = 'l'
	// LedgerNodePrefix is for the nodes of the audit tree that are deleted with their leaves.
	LedgerNodePrefix = 'n'
)

// SharingStore is a Store that can keep a value without copying it.
type SharingStore interface {
	// SetShared is Set for a value that nobody ever modifies.
	SetShared(key, value []byte)
}

// SetShared sets key to value, which nobody may ever modify, without a copy if store allows that.
func SetShared(store Store, key, value []byte) {
	if sharing, isSharing := store.(SharingStore); isSharing {
		sharing.SetShared(key, value)
	} else {
		store.Set(key, value)
	}
}
