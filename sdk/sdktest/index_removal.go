package sdktest

import (
	"github.com/nivara-health/quorate/sdk/limits"
	"github.com/nivara-health/quorate/sdk/rowindex"
)

// countRemovedEntries precedes a write to address.
func (t *transaction) countRemovedEntries(address rowAddress) {
	if _, isWritten := t.writes[address]; isWritten {
		return
	}
	for _, index := range t.harness.indexes {
		if _, isIndexed := address.findIndexedEntity(index); !isIndexed {
			continue
		}
		if !t.isLastEntity(address.entity) {
			t.removedEntryCount += index.GetMaxEntryCount()
		} else if previous, isFound := t.readRow(address); isFound {
			t.removedEntryCount += index.CountRemovableEntries(&rowindex.Keys{}, []byte(previous))
		}
	}
	t.enforceRule(t.removedEntryCount <= limits.MaxRemovedIndexEntryCount,
		"the handler replaces or deletes rows that count as more than %d index entries", limits.MaxRemovedIndexEntryCount)
}
