package storage

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/protocol/storage/rowtable"
)

func TestGroupsShareTheFilterBudgetByTheirKeys(t *testing.T) {
	const groupCount, filterBytes, probeCount = 8, 32 << 10, 1000
	f := newSimulatedFixture(t, 1)
	f.limits = Limits{MinFilterBytes: 64, FilterBytes: filterBytes, DirtyBytes: 1, ReadCacheBytes: 1}
	var states [groupCount]*State
	openAll := func() {
		f.openStore()
		for id := range group.ID(groupCount) {
			_, states[id] = f.openGroup(id)
		}
	}
	requireUsableFilters := func() {
		f.scheduler.RunFor(time.Minute)
		require.LessOrEqual(t, f.store.GetStatistics().FilterBytes, uint64(filterBytes*4/3))
		for id, state := range states {
			falsePositiveCount := 0
			for index := range probeCount {
				if state.filter.current.mayContain(rowtable.HashKey(fmt.Append(nil, "absent", index))) {
					falsePositiveCount++
				}
			}
			require.Less(t, falsePositiveCount, probeCount/20, "group %d", id)
			state.Scan([]byte("r"), []byte("s"), func(key, _ []byte) bool {
				require.True(t, state.filter.current.mayContain(rowtable.HashKey(key)))
				return true
			})
		}
	}

	// The groups grow one after the other, until the budget has 16 bits for each key.
	openAll()
	for _, state := range states {
		for range 20 {
			addNewKeys(state, 100)
			f.scheduler.RunFor(time.Second)
		}
	}
	requireUsableFilters()
	f.closeStore()
	openAll()
	requireUsableFilters()
}
