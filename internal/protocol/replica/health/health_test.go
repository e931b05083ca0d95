package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyRepeatedStallsMakeAProcessStalling(t *testing.T) {
	detector, now := NewProcessDetector(0), time.Minute
	require.Equal(t, now-ProcessProbePeriod, detector.ObserveEvent(now))
	require.False(t, detector.IsStalling(now))
	require.False(t, detector.IsStallFree(now))
	for range 2 {
		now += 100 * time.Millisecond
		detector.ObserveEvent(now)
	}
	require.True(t, detector.IsStalling(now+DistrustPeriod-1))
	require.False(t, detector.IsStalling(now+DistrustPeriod))
	require.False(t, detector.IsStallFree(now+DistrustPeriod))
	require.True(t, detector.IsStallFree(now+DistrustPeriod+stallFreePeriod))
}

func TestOnlyTheFirstTickAfterAStallIsSkipped(t *testing.T) {
	var monitor Monitor
	var now time.Duration
	var counted []bool
	monitor.Start(now)
	for _, interval := range []time.Duration{TickPeriod, FastTimeout, FastTimeout + 1, time.Second, TickPeriod} {
		now += interval
		counted = append(counted, monitor.ObserveTick(now))
	}
	require.Equal(t, []bool{true, true, false, true, true}, counted)
	require.Equal(t, 4, monitor.GetTickCount())
}

func TestWaitForThePreferredNodeDoublesUntilItsReset(t *testing.T) {
	var monitor Monitor
	monitor.Start(0)
	require.True(t, monitor.PermitReturn(0, 1, preferredReadyTicks))
	for tick := 1; tick <= backoffResetTicks; tick++ {
		monitor.ObserveTick(time.Duration(tick) * TickPeriod)
	}
	require.False(t, monitor.PermitReturn(0, 1, 2*preferredReadyTicks-1))
	monitor.ObserveTick((backoffResetTicks + 1) * TickPeriod)
	require.True(t, monitor.PermitReturn(0, 1, preferredReadyTicks))
}

func TestReplicaDeclinesLeadershipForAtMost80Seconds(t *testing.T) {
	var monitor Monitor
	var durations []time.Duration
	for range 6 {
		startTick := monitor.GetTickCount()
		for monitor.ObserveOverdueCommit(); !monitor.IsHealthy(); {
			monitor.ObserveTick(time.Duration(monitor.GetTickCount()+1) * TickPeriod)
		}
		durations = append(durations, time.Duration(monitor.GetTickCount()-startTick)*TickPeriod/time.Second)
	}
	require.Equal(t, []time.Duration{10, 20, 40, 80, 80, 80}, durations)
}
