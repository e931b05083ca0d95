package yield

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateWork runs for a second in steps of 50 µs, and each yield takes waitTime.
func simulateWork(waitTime time.Duration) (yieldCount int, elapsed time.Duration) {
	const stepTime = 50 * time.Microsecond
	var pacer Pacer
	for range time.Second / stepTime {
		elapsed += stepTime
		pacer.yieldIfDue(func() time.Duration { return elapsed }, func() { yieldCount, elapsed = yieldCount+1, elapsed+waitTime })
	}
	return yieldCount, elapsed
}

func TestWorkYieldsAfterEachSlice(t *testing.T) {
	yieldCount, _ := simulateWork(time.Microsecond)
	require.Equal(t, int(time.Second/workSlice), yieldCount)
}

func TestWorkKeepsItsShareOfABusyProcessor(t *testing.T) {
	const waitTime = 20 * time.Millisecond
	_, elapsed := simulateWork(waitTime)
	require.InDelta(t, (1+maxWaitRatio)*time.Second+maxWaitCredit, elapsed, float64(waitTime))
}

func TestNoWorkYieldsWhileItIsAwaited(t *testing.T) {
	RunWithoutYields(func() {
		yieldCount, _ := simulateWork(time.Microsecond)
		require.Zero(t, yieldCount)
	})
}
