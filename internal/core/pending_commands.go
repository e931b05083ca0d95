package core

import (
	"bytes"
	"slices"
)

// ListPendingCommandIDs returns the IDs of the clients' undecided commands whose home is this partition, in order.
func (t *HoldTable) ListPendingCommandIDs() (ids [][]byte) {
	for key, hold := range t.byDedupKey {
		if hold.Attempt.Send == nil {
			ids = append(ids, key.id[:])
		}
	}
	slices.SortFunc(ids, bytes.Compare)
	return ids
}
