package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGarbageStaysConstantAsHeapGrows(t *testing.T) {
	percent, changeCount := 100, 0
	for liveBytes := uint64(garbageBytes / 4); liveBytes <= 5*garbageBytes; liveBytes += 1 << 20 {
		if next := getGarbagePercent(liveBytes, percent); next != percent {
			percent = next
			changeCount++
		}
		require.InEpsilon(t, garbageBytes, liveBytes*uint64(percent)/100, 0.26)
	}
	require.Less(t, changeCount, 16)
	require.Equal(t, minGarbagePercent, getGarbagePercent(100*garbageBytes, 100))
	require.Equal(t, maxGarbagePercent, getGarbagePercent(0, 100))
}
