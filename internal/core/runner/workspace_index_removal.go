package runner

import (
	"strings"

	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/sdk/limits"
)

// countRemovedEntries precedes the first write to w.key in a run. The write is small, but may remove a thousand
// entries of each index, so those are bounded before it is accepted. Only the last declared entity is sure to be local.
// A row of any other counts as its worst case, so that the result does not depend on placement.
func (w *Workspace) countRemovedEntries(entity *touchedEntity, table []byte) error {
	indexes := w.version.ListIndexes()
	if len(indexes) == 0 || !version.IndexWriteBudgets.AppliesAt(w.runner.metadata.Version) || w.findWrite() >= 0 {
		return nil
	}
	entityType, _, _ := strings.Cut(entity.name, ":")
	for _, index := range indexes {
		switch {
		case index.Table != string(table) || index.EntityType != entityType:
		case !entity.isLast:
			w.removedEntryCount += index.GetMaxEntryCount()
		case !entity.local: // The run ends with errMissingRead, and is repeated on the decider.
		default:
			if stored := w.runner.store.Get(w.key); len(stored) > 0 {
				w.removedEntryCount += index.CountRemovableEntries(&w.indexKeys, stored[1:])
			}
		}
	}
	if w.removedEntryCount > limits.MaxRemovedIndexEntryCount {
		return NewRuleError("handler replaced or deleted rows that count as more than %d index entries", limits.MaxRemovedIndexEntryCount)
	}
	return nil
}
