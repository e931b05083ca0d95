package localcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestProcessIsPinnedAndMeasured(t *testing.T) {
	var ownCPUs, childCPUs unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &ownCPUs))
	cpu := 0
	for !ownCPUs.IsSet(cpu) {
		cpu++
	}
	process := newShellProcess(t, "while :; do :; done")
	process.cpus = []int{cpu}
	require.NoError(t, process.Start())
	require.NoError(t, unix.SchedGetaffinity(process.GetPID(), &childCPUs))
	require.True(t, childCPUs.IsSet(cpu) && childCPUs.Count() == 1)

	var running Usage
	require.Eventually(t, func() bool {
		running, _ = process.GetUsage()
		return running.CPUTime > 0 && running.ResidentBytes > 0
	}, waitTimeout, pollInterval)
	process.Kill()
	ended, err := process.GetUsage()
	require.NoError(t, err)
	require.GreaterOrEqual(t, ended.CPUTime, running.CPUTime/2)
	require.Zero(t, ended.ResidentBytes)
}
