package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUptimeClockCountsSuspensionsAndNoSteps(t *testing.T) {
	var elapsed, suspension, step time.Duration
	systemCallCount := 0
	clock := &uptimeClock{
		readClocks: func() (int64, time.Duration) { return int64(time.Hour + elapsed + suspension + step), elapsed },
		readSystemUptime: func() time.Duration {
			systemCallCount++
			return time.Minute + elapsed + suspension
		},
	}
	requireExactUptime := func() { require.Equal(t, time.Minute+elapsed+suspension, clock.getUptime()) }
	for ; elapsed < maxUptimeOffsetAge; elapsed += time.Millisecond {
		requireExactUptime()
	}
	require.Equal(t, 1, systemCallCount)
	requireExactUptime()
	suspension += time.Second
	requireExactUptime()
	step -= time.Second
	requireExactUptime()
	suspension, step, elapsed = suspension+time.Second, step-time.Second, elapsed+maxUptimeOffsetAge
	requireExactUptime()
}

func TestUptimeClockFollowsTheSystem(t *testing.T) {
	clock := newUptimeClock()
	for range 1000 {
		before, uptime, after := readUptime(), clock.getUptime(), readUptime()
		require.Greater(t, uptime, before-2*maxUptimeError)
		require.Less(t, uptime, after+maxUptimeError)
	}
}
