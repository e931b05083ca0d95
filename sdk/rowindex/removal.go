package rowindex

import "github.com/nivara-health/quorate/sdk/limits"

// rowBytesPerEntry makes the read of a large row count too.
const rowBytesPerEntry = 1 << 10

// CountRemovableEntries returns what a write that replaces the encoded previousRow adds toward limits.MaxRemovedIndexEntryCount.
func (i *Index) CountRemovableEntries(memory *Keys, previousRow []byte) int {
	keys, _ := i.ListKeys(memory, previousRow) // An oversized row has no entry.
	return len(keys) + len(previousRow)/rowBytesPerEntry
}

// GetMaxEntryCount replaces CountRemovableEntries for a row outside the run's last declared entity, which may be on another partition.
func (i *Index) GetMaxEntryCount() int {
	if len(i.listNumbers) == 0 {
		return 1
	}
	return limits.MaxIndexKeyCount
}
