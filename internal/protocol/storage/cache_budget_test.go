package storage

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

// greedyEngine has more filters than any limit holds.
type greedyEngine struct {
	disk.Engine
	limitBytes int64
}

func (e *greedyEngine) LimitIndexBytes(limitBytes int64) { e.limitBytes = limitBytes }

func (e *greedyEngine) GetReadStatistics() disk.ReadStatistics {
	return disk.ReadStatistics{IndexBytes: e.limitBytes}
}

func TestScaleBeyondARowTableGoesToTheIndexes(t *testing.T) {
	limits := Limits{}.ScaleCaches(100)
	require.Equal(t, []int{24 << 30, 100*928<<20 - 24<<30, 256 << 20}, []int{limits.ReadCacheBytes, limits.IndexBytes, limits.FilterBytes})
}

func TestRowsAndIndexesShareOneBudget(t *testing.T) {
	const rowBytes, indexBytes, sharedBytes = 768 << 10, 160 << 10, 928 << 10
	f := newSimulatedFixture(t, 1)
	f.limits = Limits{ReadCacheBytes: rowBytes, IndexBytes: indexBytes, DirtyBytes: 16 << 10, NodeDirtyBytes: 32 << 10}
	f.openStore()
	engine := &greedyEngine{Engine: f.store.engine}
	f.store.engine = engine
	_, state := f.openGroup(0)
	f.scheduler.RunFor(maintenanceInterval)
	require.EqualValues(t, sharedBytes, engine.limitBytes, "no row uses its half")

	for index, key := range makeRowKeys(20_000) {
		state.Set(append(key, 0), make([]byte, 100))
		if state.FinishEntry(Position{uint64(index + 1), 1}); index%100 == 0 {
			f.scheduler.RunFor(maintenanceInterval)
		}
	}
	require.InEpsilon(t, sharedBytes/2, engine.limitBytes, 0.2)
	require.InEpsilon(t, sharedBytes, f.store.GetCacheBytes(), 0.1)

	f.store.LimitCaches(sharedBytes / 2)
	require.LessOrEqual(t, engine.limitBytes, int64(sharedBytes/4))
	require.LessOrEqual(t, f.store.rowBudget.GetLimitBytes(), int64(sharedBytes/4))
	f.store.LimitCaches(math.MaxInt64)
	f.scheduler.RunFor(indexLimitPeriod / 2)
	require.LessOrEqual(t, engine.limitBytes, int64(sharedBytes/4), "the limit does not follow each rise")
	f.scheduler.RunFor(2 * indexLimitPeriod)
	require.GreaterOrEqual(t, engine.limitBytes, int64(sharedBytes/2))
	require.EqualValues(t, sharedBytes/2, f.store.rowBudget.GetLimitBytes())
}
