package limits

// Secondary indexes. A key has at most MaxKeyBytes.
const (
	// MaxIndexCount bounds the indexes of one module version.
	MaxIndexCount = 16
	// MaxIndexFieldCount bounds the key fields of an index, and also its filters.
	MaxIndexFieldCount = 8
	// MaxIndexFilterValueCount bounds the values of one filter.
	MaxIndexFilterValueCount = 64
	// MaxIndexKeyCount bounds the list elements that give one row a key in one index.
	MaxIndexKeyCount = 1000
	// MaxRemovedIndexEntryCount bounds the entries that the rows which one run replaces or deletes may have had.
	MaxRemovedIndexEntryCount = 100_000
	// MaxIndexScanCount bounds the scans of one query, each of which asks every partition.
	MaxIndexScanCount = 8
	// MaxIndexPageBytes ends a page with the entry that reaches it, so that a result can hold the whole page.
	MaxIndexPageBytes = 512 << 10
)
