package tenantlimit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFloodGetsItsRateAndOthersKeepTheirs(t *testing.T) {
	limiter := New(1000)
	flooding, other := limiter.OpenQuota("a", 0), limiter.OpenQuota("b", 0)
	admittedCount := 0
	for now := time.Duration(0); now < 2*time.Second; now += 10 * time.Microsecond {
		if flooding.AdmitRequest(100, now) == 0 {
			admittedCount++
		}
		if now%time.Millisecond == 0 {
			require.Zero(t, other.AdmitRequest(100, now))
		}
	}
	require.InDelta(t, 2000+250, admittedCount, 1)
}

func TestLargeRequestIsAdmittedAndDelaysTheNext(t *testing.T) {
	quota := New(100).OpenQuota("a", 0)
	require.Zero(t, quota.AdmitRequest(99*BytesPerRequest, 0))
	require.Equal(t, time.Second-BurstDuration, quota.AdmitRequest(0, 0))
	require.Zero(t, quota.AdmitRequest(0, time.Second-BurstDuration))
}

func TestOpenCountIsBoundedAndOnlyIdleTenantsAreForgotten(t *testing.T) {
	limiter := New(1)
	var open *Quota
	for range MaxOpenCount {
		open = limiter.OpenQuota("open", 0)
	}
	require.Nil(t, limiter.OpenQuota("open", 0))
	open.Close()
	limiter.OpenQuota("idle", 0).Close()
	indebted := limiter.OpenQuota("indebted", 0)
	indebted.ChargeRequests(3600, 0)
	indebted.Close()

	require.Same(t, open, limiter.OpenQuota("open", sweepInterval))
	require.Same(t, indebted, limiter.OpenQuota("indebted", sweepInterval))
	require.Len(t, limiter.quotas, 2)
}

func TestRefusalsOfOneTenantWaitForEachOther(t *testing.T) {
	limiter := New(1000)
	limiter.OpenQuota("a", 0)
	limiter.OpenQuota("b", 0)
	for index := range 200 {
		require.Equal(t, min(time.Duration(index)*refusalInterval, maxRefusalBacklog), limiter.ScheduleRefusal("a", time.Second))
	}
	require.Zero(t, limiter.ScheduleRefusal("b", time.Second))
	require.Zero(t, limiter.ScheduleRefusal("a", 3*time.Second))
}

func TestPagesArePacedByARateOfTheirOwn(t *testing.T) {
	quota := New(1000).OpenQuota("P1", 0)
	var now time.Duration
	for range 100 {
		delay, isScheduled := quota.SchedulePage(now)
		require.True(t, isScheduled)
		now += delay
		quota.ChargePageBytes(90*BytesPerRequest, now)
		require.Zero(t, quota.AdmitRequest(0, now))
	}
	require.Equal(t, 9900*time.Millisecond-BurstDuration, now)
	quota.ChargePageBytes(2000*BytesPerRequest, now)
	_, isScheduled := quota.SchedulePage(now)
	require.False(t, isScheduled)
}
