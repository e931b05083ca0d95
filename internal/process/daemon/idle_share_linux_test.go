package daemon

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleShareIsTheLesserOfTheCPUsAndTheQuota(t *testing.T) {
	first := cpuSample{time: time.Unix(0, 0), cpuCount: 8}
	last := cpuSample{time: time.Unix(2, 0), cpuCount: 8, idleSeconds: 8, processSeconds: 3}
	require.InDelta(t, 0.5, getIdleShare(first, last, 8), 1e-9)
	require.InDelta(t, 0.25, getIdleShare(first, last, 2), 1e-9)
	require.Equal(t, runtime.NumCPU(), readCPUSample().cpuCount)
}
