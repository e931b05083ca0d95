package holds

import (
	"cmp"
	"slices"
)

// ListLockingAttempts returns, in order, the undecided attempts that have locked an entity for which isSelected is true.
func (t *Table) ListLockingAttempts(isSelected func(entity string) bool) (ids []AttemptID) {
	for id, held := range t.byAttempt {
		if slices.ContainsFunc(held.LockedEntities, isSelected) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(a, b AttemptID) int { return cmp.Or(cmp.Compare(a.Home, b.Home), cmp.Compare(a.Number, b.Number)) })
	return ids
}
