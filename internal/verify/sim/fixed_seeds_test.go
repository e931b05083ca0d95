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

	// The seeds before firstCurrentIndexSeed have an earlier protocol, or cost as much as several others.
	firstCurrentIndexSeed = firstIndexSeed + 5
	// firstRollbackIndexSeed has ModeRollback, and the next ModeUnevenRollback.
	firstRollbackIndexSeed = firstIndexSeed + 18
)

// seedRange has the seeds firstSeed, firstSeed+interval, and so on.
type seedRange struct {
	firstSeed, interval uint64
	// minCount seeds always run. Another searchCount run in each round that finds one of counterNames at zero.
	minCount, searchCount uint64
	counterNames          []string
	// nextIndex counts the seeds that takeSeeds has returned.
	nextIndex uint64
}

// listSeedRanges returns the ranges with the slowest seeds first, so that all workers end a round at about the same time.
func listSeedRanges() []*seedRange {
	return []*seedRange{
		{firstSeed: firstCombinedSeed, interval: completeSeedInterval, minCount: 4, searchCount: 2, counterNames: append(listCombinedSeedCounterNames(), "replica.defer_execution")},
		{firstSeed: firstRegionSeed, interval: 1, minCount: 3, searchCount: 3, counterNames: []string{counterRegionHealed, "replica.add_voter"}},
		{firstSeed: firstRollbackIndexSeed, interval: 1, minCount: 2},
		{firstSeed: firstCurrentIndexSeed, interval: 1, minCount: 2, searchCount: 2, counterNames: slices.Concat(indexCounterNames, indexStepNames)},
		{firstSeed: firstJobSeed, interval: 1, minCount: 3, searchCount: 6, counterNames: jobCounterNames},
		{firstSeed: firstACHSeed, interval: 1, minCount: 2, searchCount: 2, counterNames: []string{counterPaymentReturned, counterPaymentFinal, "core.unconfirm_payment"}},
		{firstSeed: firstExpirySeed, interval: 1, minCount: 4, searchCount: 4, counterNames: expiryCounterNames},
		// The first seed of this range begins at an earlier protocol, and so has no purchases.
		{firstSeed: firstPurchaseSeed + 1, interval: 1, minCount: 4, searchCount: 2, counterNames: purchaseCounterNames},
		{firstSeed: firstLocationSeed, interval: locationSeedInterval, minCount: 8, searchCount: 4, counterNames: locationCounterNames},
		{firstSeed: firstProcedureSeed, interval: 1, minCount: 16, searchCount: 4, counterNames: listProcedureCounterNames()},
		{firstSeed: firstRestoreSeed, interval: restoreSeedInterval, minCount: 6, searchCount: 4, counterNames: slices.Concat(restoreCounterNames, restoreStepNames)},
		{firstSeed: firstFeedSeed, interval: feedSeedPeriod, minCount: 10, searchCount: 4, counterNames: feedCounterNames},
		{firstSeed: firstSpareSeed, interval: 1, minCount: 4, searchCount: 2, counterNames: spareCounterNames},
		{firstSeed: firstCallSeed, interval: 1, minCount: 8, searchCount: 4, counterNames: []string{counterCalleeReplaced}},
		{firstSeed: firstRefundSeed, interval: 1, minCount: 2},
		{firstSeed: firstReferenceSeed, interval: referenceSeedInterval, minCount: 8},
	}
}

// takeSeeds returns the next count seeds, or fewer at maxSeedCount.
func (r *seedRange) takeSeeds(count uint64) (seeds []uint64) {
	for ; uint64(len(seeds)) < count && r.nextIndex < maxSeedCount; r.nextIndex++ {
		seeds = append(seeds, r.firstSeed+r.nextIndex*r.interval)
	}
	return seeds
}

// The counts are read only between rounds, so the seeds that run depend on neither timing nor the number of processors.
//
//ci:cpus 8
func TestFixedSeedsKeepPromisesAndReachEveryStep(t *testing.T) {
	module := buildTestModule(t)
	counts := map[string]uint64{}
	ranges, plainRange := listSeedRanges(), &seedRange{interval: 1}
	var seeds []uint64
	for _, r := range ranges {
		seeds = append(seeds, r.takeSeeds(r.minCount)...)
	}
	for seeds = append(seeds, plainRange.takeSeeds(minSeedCount)...); len(seeds) > 0 && !t.Failed(); {
		runRound(t, module, seeds, counts)
		seeds = nil
		for _, r := range ranges {
			if slices.ContainsFunc(r.counterNames, func(name string) bool { return counts[name] == 0 }) {
				seeds = append(seeds, r.takeSeeds(r.searchCount)...)
			}
		}
	}
	for _, step := range listRareSteps() {
		reachRareStep(t, module, step, counts)
	}
	for plainRange.nextIndex < maxSeedCount && !t.Failed() && len(listUnreached(counts)) > 0 {
		runRound(t, module, plainRange.takeSeeds(seedCountStep), counts)
	}
	require.Empty(t, listUnreached(counts), "faults and steps with a count of zero")
}

// runRound runs seeds on all processors, and adds their counts to counts.
func runRound(t *testing.T, module *Module, seeds []uint64, counts map[string]uint64) {
	var countsMutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for _, seed := range seeds {
		workers.Go(func() error {
			seedCounts := RunSeeds(t.Context(), module, seed, 1, 1, func(result Result) {
				assert.NoError(t, result.Err, "replay with: go run ./cmd/quorate-sim replay %d", result.Seed)
			})
			countsMutex.Lock()
			defer countsMutex.Unlock()
			for name, count := range seedCounts {
				counts[name] += count
			}
			return nil
		})
	}
	require.NoError(t, workers.Wait())
	maps.Copy(counts, probe.GetCounts())
	t.Logf("unreached after a round of %d seeds from %d: %v", len(seeds), seeds[0], listUnreached(counts))
}

var restoreStepNames = []string{
	"backup.apply_archived_entry", "backup.discard_executed_entries", "backup.resume_group", "backup.load_changes", "backup.replica_lacks_changes",
}

var indexStepNames = []string{"core.drop_index", "node.extend_cut", "node.replace_cut", "node.read_whole_index_page", "partition.index_scan_awaits_outcomes"}

// listUnreached omits the variants of a region's loss, because a seed with regions costs as much as several others.
func listUnreached(counts map[string]uint64) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(counts)), func(name string) bool {
		return counts[name] > 0 || name != counterRegionHealed && slices.Contains(listRegionCounterNames(), name)
	})
}
