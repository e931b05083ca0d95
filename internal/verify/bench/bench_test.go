package bench

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

func TestSearchEndsWithinToleranceOfTheCapacity(t *testing.T) {
	for _, capacity := range []int{0, 130, 1_999, 37_000, 2 * MaxRate} {
		bestRate, trialCount := 0, 0
		require.NoError(t, searchRate(2_000, func(rate int) (bool, error) {
			trialCount++
			require.LessOrEqual(t, rate, MaxRate)
			require.True(t, bestRate == 0 || float64(rate) <= float64(bestRate)*(1+searchStep), "%d after %d", rate, bestRate)
			if rate <= capacity {
				require.Greater(t, rate, bestRate)
				bestRate = rate
			}
			return rate <= capacity, nil
		}))
		stepCount := math.Log(max(float64(min(capacity, MaxRate))/2_000, 1)) / math.Log(1+searchStep)
		require.LessOrEqual(t, trialCount, int(stepCount)+12)
		if capacity <= MaxRate {
			require.GreaterOrEqual(t, float64(bestRate)*(1+searchTolerance), float64(capacity))
		}
	}
}

func TestOneBadMinuteFailsATrialWhoseOverallP99Passes(t *testing.T) {
	start := time.Now()
	recorder := newRecorder(1, start, start.Add(10*time.Minute))
	for index := range 6000 {
		intendedTime, latency := start.Add(time.Duration(index)*100*time.Millisecond), time.Millisecond
		if index >= 1800 && index < 1830 {
			latency = 100 * time.Millisecond
		}
		recorder.recordCompletion(workload.Completion{IntendedTime: intendedTime, AnswerTime: intendedTime.Add(latency)})
	}
	trial := &Trial{OfferedRate: 10}
	recorder.fillTrial(trial)
	require.InDelta(t, 1, trial.Commands.P99, 0.1)
	require.InDeltaSlice(t, []float64{1, 1, 1, 100, 1, 1, 1, 1, 1, 1}, trial.MinuteP99s, 0.1)
	require.EqualValues(t, 600, trial.WorstMinute.Count)
	require.False(t, (&Harness{}).meetsLimits(trial, 50*time.Millisecond))
	require.True(t, (&Harness{}).meetsLimits(trial, 101*time.Millisecond))
}

func TestSlowSenderOmitsNoArrival(t *testing.T) {
	collectOffsets := func(stall time.Duration) map[time.Duration]bool {
		var mutex sync.Mutex
		var stallOnce sync.Once
		start, offsets := time.Now(), map[time.Duration]bool{}
		generateArrivals(t.Context(), 1, 50_000, start, start.Add(100*time.Millisecond), func(intendedTime time.Time) {
			if time.Now().Before(intendedTime) {
				t.Errorf("an arrival was sent before its intended time")
			}
			stallOnce.Do(func() { time.Sleep(stall) })
			mutex.Lock()
			defer mutex.Unlock()
			offsets[intendedTime.Sub(start)] = true
		})
		return offsets
	}
	offsets := collectOffsets(0)
	require.InEpsilon(t, 5_000, len(offsets), 0.05)
	require.Equal(t, offsets, collectOffsets(200*time.Millisecond))
}

func TestRecorderSeparatesClassesAndFindsGaps(t *testing.T) {
	start := time.Unix(1_000, 0)
	recorder := newRecorder(3, start, start.Add(time.Second))
	record := func(operation workload.Operation, intendedMilliseconds, answerMilliseconds int, err error) {
		recorder.recordCompletion(workload.Completion{
			Operation: operation, Err: err,
			IntendedTime: start.Add(time.Duration(intendedMilliseconds) * time.Millisecond),
			AnswerTime:   start.Add(time.Duration(answerMilliseconds) * time.Millisecond),
		})
	}
	record(workload.Operation{}, -900, 100, nil) // Intended during the warmup.
	record(workload.Operation{Kind: workload.KindRetry}, 698, 700, nil)
	record(workload.Operation{HomePartition: 1, CrossPartition: true}, 500, 2_500, nil)
	record(workload.Operation{HomePartition: 2, Kind: workload.KindLedgerRead}, 500, 501, nil)
	record(workload.Operation{HomePartition: 2}, 500, 502, errors.New("too old"))

	var trial Trial
	recorder.fillTrial(&trial)
	require.Equal(t, []float64{600, 2_500, 1_000}, trial.LongestGaps)
	require.Equal(t, Latency{2, 2, 2, 2, 2, 2}, trial.SinglePartition)
	require.InEpsilon(t, 2_000, trial.CrossPartition.P99, 0.001)
	require.EqualValues(t, 3, trial.Commands.Count)
	require.EqualValues(t, 1, trial.Reads.Count)
	require.Equal(t, []float64{2, 1}, []float64{trial.ReceiptsPerSecond, trial.ClaimsPerSecond})
	require.Equal(t, 1, trial.ErrorCount)
}

func TestEveryAvailablePartitionResumesWithinTheCleanupTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partitionCount, failedPartition, archiveDelay = 64, 3, 500 * time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), cleanupTimeout)
		defer cancel()
		var resumedCount atomic.Int64
		err := operateOutboxes(ctx, partitionCount, client.EffectResume, func(ctx context.Context, operation client.EffectOperation) error {
			if operation.Partition == failedPartition {
				return errors.New("unavailable")
			}
			if time.Sleep(archiveDelay); ctx.Err() == nil {
				resumedCount.Add(1)
			}
			return ctx.Err()
		})
		require.EqualError(t, err, "resume payouts on partition 3: unavailable")
		require.EqualValues(t, partitionCount-1, resumedCount.Load())
	})
}
