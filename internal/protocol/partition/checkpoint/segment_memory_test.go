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

func TestSmallWritesDoNotStarveASegmentAboveTheBudget(t *testing.T) {
	var memory segmentMemory
	_, mediumBytes := memory.reserveWrite(&segmentReservation{byteCount: maxUnreservedBytes + 1}, 0, nil)
	memory.reserveWrite(&segmentReservation{byteCount: maxUnreservedBytes}, 0, nil)
	large, isGranted := &segmentReservation{byteCount: 2 * maxSegmentMemoryBytes}, false
	_, byteCount := memory.reserveWrite(large, 0, func() { isGranted = true })
	require.Zero(t, byteCount)

	memory.endWrite(mediumBytes)
	_, byteCount = memory.reserveWrite(large, 0, nil)
	require.Equal(t, large.byteCount, byteCount)
	require.True(t, isGranted)
}
