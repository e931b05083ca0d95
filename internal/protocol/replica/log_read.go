package replica

import (
	"math"

	"github.com/nivara-health/quorate/internal/contract/group"
)

// ReadLog calls done on the apply loop with the entries from firstIndex to lastIndex,
// which need not be committed, or with nil if the log lacks one. It needs no leader and no vote.
func (r *Replica) ReadLog(firstIndex, lastIndex uint64, done func([]group.Entry)) {
	r.tasks.post(func() {
		entries := r.readEntries(firstIndex, lastIndex)
		r.config.ApplyLoop.Post(func() { done(entries) })
	})
}

func (r *Replica) readEntries(firstIndex, lastIndex uint64) (entries []group.Entry) {
	if lastIndex > r.config.Log.GetLastPosition().Index {
		return nil
	}
	stored, _ := raftStorage{r.config.Log, r}.Entries(firstIndex, lastIndex+1, math.MaxUint64) // Empty if the first is compacted.
	for _, entry := range stored {
		converted, err := convertEntry(entry)
		if err != nil {
			return nil
		}
		entries = append(entries, converted)
	}
	return entries
}
