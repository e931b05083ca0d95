package group

// The window of a partition's leader. A replica derives the sizes of its queues from it.
// Only speed depends on these values: a replica also accepts larger entries, and more of them.
const (
	// FullEntryBytes is the size at which an entry takes no further item.
	FullEntryBytes = 1 << 20
	// MaxEntriesInFlight is the number of unreleased entries at which requests wait for a release.
	MaxEntriesInFlight = 4
)
