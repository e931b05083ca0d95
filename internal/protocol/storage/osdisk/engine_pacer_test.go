package osdisk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCompactionPauseEndsAsBacklogGrows(t *testing.T) {
	require.Equal(t, maxPauseRatio*time.Millisecond, getPause(time.Millisecond, 0))
	require.Equal(t, maxPause, getPause(time.Minute, 0))
	for count := compactionSublevels; count < 2*compactionSublevels; count++ {
		require.Less(t, getPause(time.Millisecond, count+1), getPause(time.Millisecond, count))
	}
	require.Zero(t, getPause(time.Minute, 2*compactionSublevels))
	require.Zero(t, getPause(time.Minute, 100))
}
