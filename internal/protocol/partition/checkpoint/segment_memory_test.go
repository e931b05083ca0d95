package checkpoint

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlySmallSegmentsAreWrittenBesideOneAboveTheBudget(t *testing.T) {
	var memory segmentMemory
	isGranted := false
	reserveWrite := func(r *segmentReservation) (byteCount int) {
		_, byteCount = memory.reserveWrite(r, 0, func() { isGranted = true })
		return byteCount
	}
	require.Equal(t, 2*maxSegmentMemoryBytes, reserveWrite(&segmentReservation{byteCount: 2 * maxSegmentMemoryBytes}))
	waiting := &segmentReservation{byteCount: maxUnreservedBytes + 1}
	require.Zero(t, reserveWrite(waiting))
	require.Equal(t, maxUnreservedBytes, reserveWrite(&segmentReservation{byteCount: maxUnreservedBytes}))
	memory.endWrite(maxUnreservedBytes)
	require.False(t, isGranted)

	memory.endWrite(2 * maxSegmentMemoryBytes)
	require.True(t, isGranted)
	require.Equal(t, waiting.byteCount, reserveWrite(waiting))
}
