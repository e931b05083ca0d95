package daemon

import (
	"math"
	"runtime"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBusyShareIsTheGreaterOfTheCPUsAndTheQuota(t *testing.T) {
	first := cpuSample{time: time.Unix(0, 0), cpuCount: 8}
	last := cpuSample{time: time.Unix(2, 0), cpuCount: 8, idleSeconds: 8, processSeconds: 3}
	require.InDelta(t, 0.5, computeCPUUsage(first, last, 8).BusyShare, 1e-9)
	require.InDelta(t, 0.75, computeCPUUsage(first, last, 2).BusyShare, 1e-9)
	require.InDelta(t, 1, computeCPUUsage(first, last, 1.5).BusyShare, 1e-9)
	require.Equal(t, runtime.NumCPU(), readCPUSample().cpuCount)
}

func TestAvailableCoresExcludeStolenTimeAndOtherPrograms(t *testing.T) {
	for name, scenario := range map[string]struct{ idleCores, stolenCores, processCores, quota, expected float64 }{
		"the kernel's work for the process": {2, 0, 4, 8, 8},
		"stolen time":                       {1, 4, 2, 8, 4},
		"another program":                   {3, 0, 1, 8, 5},
		"a program that fills the machine":  {0, 0, 0.5, 8, 4},
		"a quota on a shared machine":       {1, 1, 1, 1.5, 1.5},
	} {
		first := cpuSample{time: time.Unix(0, 0), cpuCount: 8, idleSeconds: 1}
		last := cpuSample{
			time: time.Unix(1, 0), cpuCount: 8,
			idleSeconds: 1 + scenario.idleCores, stolenSeconds: scenario.stolenCores, processSeconds: scenario.processCores,
		}
		require.InDelta(t, scenario.expected, computeCPUUsage(first, last, scenario.quota).AvailableCores, 1e-9, name)
	}
}

func TestCPUQuotaIsTheLeastOfAGroupAndItsAncestors(t *testing.T) {
	cgroups := fstest.MapFS{
		"pod/cpu.max":               {Data: []byte("50000 100000\n")},
		"pod/node/cpu.max":          {Data: []byte("max 100000\n")},
		"cpu/cpu.cfs_quota_us":      {Data: []byte("-1\n")},
		"cpu/cpu.cfs_period_us":     {Data: []byte("100000\n")},
		"cpu/old/cpu.cfs_quota_us":  {Data: []byte("150000\n")},
		"cpu/old/cpu.cfs_period_us": {Data: []byte("100000\n")},
	}
	require.Equal(t, 0.5, readCPUQuota(cgroups, "/pod/node"))
	require.Equal(t, 1.5, readCPUQuota(cgroups, "/old"))
	require.Equal(t, math.Inf(1), readCPUQuota(cgroups, ""))
}
