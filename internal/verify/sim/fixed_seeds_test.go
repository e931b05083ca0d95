//go:build long && !race

package sim

import (
	"maps"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nivara-health/quorate/internal/library/probe"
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
	procedureSeedCount  = 16
	locationSeedCount   = 8
	refundSeedCount     = 2
	regionSeedCount     = 3
	expirySeedCount     = 4
	jobSeedCount        = 3
	indexSeedCount      = 2
	// The seeds before firstCurrentIndexSeed have an earlier protocol, or cost as much as several others.
	firstCurrentIndexSeed = firstIndexSeed + 5
	achSeedCount          = 2
)

func TestFixedSeedsKeepPromisesAndReachEveryStep(t *testing.T) {
	module := buildTestModule(t)
	counts := map[string]uint64{}
	var countsMutex sync.Mutex
	runSeeds := func(firstSeed, seedCount uint64) {
		seedCounts := RunSeeds(t.Context(), module, firstSeed, seedCount, runtime.GOMAXPROCS(0), func(result Result) {
			assert.NoError(t, result.Err, "replay with: go run ./cmd/quorate-sim replay %d", result.Seed)
		})
		countsMutex.Lock()
		defer countsMutex.Unlock()
		for name, count := range seedCounts {
			counts[name] += count
		}
		maps.Copy(counts, probe.GetCounts())
	}
	runSpacedSeeds := func(firstSeed, seedInterval, seedCount uint64) {
		var workers errgroup.Group
		workers.SetLimit(runtime.GOMAXPROCS(0))
		for index := range seedCount {
			workers.Go(func() error {
				runSeeds(firstSeed+index*seedInterval, 1)
				return nil
			})
		}
		require.NoError(t, workers.Wait())
	}
	runSeeds(0, minSeedCount)
	runSpacedSeeds(firstRestoreSeed, restoreSeedInterval, minRestoreSeedCount)
	for index := uint64(minRestoreSeedCount); index < maxSeedCount && !t.Failed() && hasUnreachedRestoreCounter(counts); index++ {
		runSeeds(firstRestoreSeed+index*restoreSeedInterval, 1)
	}
	runSpacedSeeds(firstReferenceSeed, referenceSeedInterval, referenceSeedCount)
	runSeeds(firstRefundSeed, refundSeedCount)
	runSeeds(firstCallSeed, callSeedCount)
	for seed := uint64(firstCallSeed + callSeedCount); seed < firstCallSeed+maxSeedCount && !t.Failed() &&
		counts[counterCalleeReplaced] == 0; seed++ {
		runSeeds(seed, 1)
	}
	runSpacedSeeds(firstFeedSeed, feedSeedPeriod, minFeedSeedCount)
	for index := uint64(minFeedSeedCount); index < maxSeedCount && !t.Failed() && hasUnreachedFeedCounter(counts); index++ {
		runSeeds(firstFeedSeed+index*feedSeedPeriod, 1)
	}
	for offset := uint64(0); offset < maxSeedCount && !t.Failed() && hasUnreachedProcedureCounter(counts); offset += procedureSeedCount {
		runSeeds(firstProcedureSeed+offset, procedureSeedCount)
	}
	for index := uint64(0); index < maxSeedCount && !t.Failed() && hasUnreachedLocationCounter(counts); index += locationSeedCount {
		runSpacedSeeds(firstLocationSeed+index*locationSeedInterval, locationSeedInterval, locationSeedCount)
	}
	for offset := uint64(0); offset < maxSeedCount && !t.Failed() && counts[counterRegionHealed]*counts["replica.add_voter"] == 0; offset += regionSeedCount {
		runSeeds(firstRegionSeed+offset, regionSeedCount)
	}
	for offset := uint64(0); offset < maxSeedCount && !t.Failed() && hasUnreachedExpiryCounter(counts); offset += expirySeedCount {
		runSeeds(firstExpirySeed+offset, expirySeedCount)
	}
	for offset := uint64(0); offset < maxSeedCount && !t.Failed() &&
		counts[counterPaymentReturned]*counts[counterPaymentFinal]*counts["core.unconfirm_payment"] == 0; offset += achSeedCount {
		runSeeds(firstACHSeed+offset, achSeedCount)
	}
	for offset := uint64(0); offset < maxSeedCount && !t.Failed() && hasUnreachedIndexCounter(counts); offset += indexSeedCount {
		runSeeds(firstCurrentIndexSeed+offset, indexSeedCount)
	}
	for offset := uint64(0); offset < maxSeedCount && !t.Failed() && hasUnreachedJobCounter(counts); offset += jobSeedCount {
		runSeeds(firstJobSeed+1+offset, jobSeedCount) // The first seed restores, which takes as long as these three.
	}
	for _, step := range rareSteps {
		reachRareStep(t, module, step, counts)
	}
	for seed := uint64(minSeedCount); seed < maxSeedCount && !t.Failed() && len(listUnreached(counts)) > 0; seed += seedCountStep {
		t.Logf("unreached before seed %d: %v", seed, listUnreached(counts))
		runSeeds(seed, seedCountStep)
	}
	require.Empty(t, listUnreached(counts), "faults and steps with a count of zero")
}

var restoreStepNames = []string{
	"backup.apply_archived_entry", "backup.discard_executed_entries", "backup.resume_group", "backup.load_changes", "backup.replica_lacks_changes",
}

func hasUnreachedRestoreCounter(counts map[string]uint64) bool {
	return slices.ContainsFunc(append(restoreCounterNames, restoreStepNames...), func(name string) bool { return counts[name] == 0 })
}

func hasUnreachedProcedureCounter(counts map[string]uint64) bool {
	return slices.ContainsFunc(listProcedureCounterNames(), func(name string) bool { return counts[name] == 0 })
}

func hasUnreachedLocationCounter(counts map[string]uint64) bool {
	return slices.ContainsFunc(locationCounterNames, func(name string) bool { return counts[name] == 0 })
}

func hasUnreachedExpiryCounter(counts map[string]uint64) bool {
	return slices.ContainsFunc(expiryCounterNames, func(name string) bool { return counts[name] == 0 })
}

var indexStepNames = []string{"core.drop_index", "node.read_whole_index_page", "partition.index_scan_awaits_outcomes"}

func hasUnreachedIndexCounter(counts map[string]uint64) bool {
	return slices.ContainsFunc(slices.Concat(indexCounterNames, indexStepNames), func(name string) bool { return counts[name] == 0 })
}

func hasUnreachedJobCounter(counts map[string]uint64) bool {
	return slices.ContainsFunc(jobCounterNames, func(name string) bool { return counts[name] == 0 })
}

func hasUnreachedFeedCounter(counts map[string]uint64) bool {
	return slices.ContainsFunc(feedCounterNames, func(name string) bool { return counts[name] == 0 })
}

// listUnreached omits the variants of a region's loss, because a seed with regions costs as much as several others.
func listUnreached(counts map[string]uint64) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(counts)), func(name string) bool {
		return counts[name] > 0 || name != counterRegionHealed && slices.Contains(listRegionCounterNames(), name)
	})
}
