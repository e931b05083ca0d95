package memorybudget

import (
	"math"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/simdisk"
)

func TestGarbageGivesWayBeforeTheRowCache(t *testing.T) {
	usage := memoryUsage{liveBytes: 1100 << 20, cacheBytes: 768 << 20, runtimeBytes: 100 << 20, foreignBytes: 200 << 20}
	runtimeLimitBytes, cacheLimitBytes := usage.divideBudget(baseBudgetBytes)
	require.EqualValues(t, baseBudgetBytes-budgetMarginBytes, runtimeLimitBytes+usage.foreignBytes)
	require.Greater(t, cacheLimitBytes, usage.cacheBytes)

	usage.liveBytes += 300 << 20
	runtimeLimitBytes, cacheLimitBytes = usage.divideBudget(baseBudgetBytes)
	require.Equal(t, usage.liveBytes+usage.runtimeBytes+minGarbageBytes, runtimeLimitBytes)
	require.Less(t, cacheLimitBytes, usage.cacheBytes)

	usage.liveBytes, usage.cacheBytes = usage.liveBytes-usage.cacheBytes+cacheLimitBytes, cacheLimitBytes
	runtimeLimitBytes, _ = usage.divideBudget(baseBudgetBytes)
	require.EqualValues(t, baseBudgetBytes-budgetMarginBytes, runtimeLimitBytes+usage.foreignBytes, "after the evictions")
}

func TestEnforcementSetsTheRuntimeLimitUntilItStops(t *testing.T) {
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	scheduler := simloop.NewScheduler(1)
	store, err := storage.Open(storage.Options{Disk: simdisk.New(scheduler), Runtime: scheduler.NewProcess()})
	require.NoError(t, err)
	stop := StartEnforcement(store, 1)
	require.Eventually(t, func() bool { return debug.SetMemoryLimit(-1) < baseBudgetBytes }, time.Minute, time.Millisecond)
	stop()
	require.EqualValues(t, math.MaxInt64, debug.SetMemoryLimit(-1))
}
