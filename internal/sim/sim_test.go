//go:build !race

// An execution runs on one goroutine, so the race detector would only slow it down.

package sim

import (
	"context"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/probe"
)

// Any change to protocol code changes what each seed does. Seeds beyond
// minSeedCount therefore run, in order, while a count is still zero.
const (
	minSeedCount  = 50
	seedCountStep = 10
	maxSeedCount  = 400

	minRestoreSeedCount = 6
	minFeedSeedCount    = 10
	referenceSeedCount  = 8
	callSeedCount       = 8
	refundSeedCount     = 2
)

func TestSimulator(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	module, err := BuildModule(context.Background(), "../testmodules/family")
	require.NoError(t, err)
	defer module.Close()

	t.Run("FixedSeedsKeepPromisesAndReachEveryStep", func(t *testing.T) {
		counts := map[string]uint64{}
		runSeeds := func(firstSeed, seedCount uint64) {
			for name, count := range RunSeeds(t.Context(), module, firstSeed, seedCount, runtime.GOMAXPROCS(0), func(result Result) {
				assert.NoError(t, result.Err, "replay with: go run ./cmd/quorate-sim replay %d", result.Seed)
			}) {
				counts[name] += count
			}
			maps.Copy(counts, probe.GetCounts())
		}
		runSeeds(0, minSeedCount)
		for index := uint64(0); index < minRestoreSeedCount || index < maxSeedCount && !t.Failed() && hasUnreachedRestoreCounter(counts); index++ {
			runSeeds(firstRestoreSeed+index*restoreSeedInterval, 1)
		}
		for index := range uint64(referenceSeedCount) {
			runSeeds(firstReferenceSeed+index*referenceSeedInterval, 1)
		}
		runSeeds(firstRefundSeed, refundSeedCount)
		runSeeds(firstCallSeed, callSeedCount)
		for seed := uint64(firstCallSeed + callSeedCount); seed < firstCallSeed+maxSeedCount && !t.Failed() &&
			counts[counterCalleeReplaced] == 0; seed++ {
			runSeeds(seed, 1)
		}
		for index := uint64(0); index < minFeedSeedCount || index < maxSeedCount && !t.Failed() && hasUnreachedFeedCounter(counts); index++ {
			runSeeds(firstFeedSeed+index*feedSeedPeriod, 1)
		}
		for seed := uint64(minSeedCount); seed < maxSeedCount && !t.Failed() && len(listUnreached(counts)) > 0; seed += seedCountStep {
			runSeeds(seed, seedCountStep)
		}
		require.Empty(t, listUnreached(counts), "faults and steps with a count of zero")
	})
	t.Run("SeedDeterminesExecution", func(t *testing.T) {
		var previous Result
		for _, seed := range []uint64{2, 3, 4, firstRestoreSeed, firstFeedSeed} {
			result := Run(module, seed, nil)
			require.Equal(t, result, Run(module, seed, io.Discard))
			require.NotEqual(t, previous.Digest, result.Digest)
			previous = result
		}
	})
}

func hasUnreachedRestoreCounter(counts map[string]uint64) bool {
	return slices.ContainsFunc(append(restoreCounterNames, "backup.apply_archived_entry"), func(name string) bool { return counts[name] == 0 })
}

func hasUnreachedFeedCounter(counts map[string]uint64) bool {
	return slices.ContainsFunc(feedCounterNames, func(name string) bool { return counts[name] == 0 })
}

func listUnreached(counts map[string]uint64) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(counts)), func(name string) bool { return counts[name] > 0 })
}
