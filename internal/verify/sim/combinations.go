package sim

// Each feature has a range of seeds in which it runs alone. A combined seed has several, and may begin at protocol 4.

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	firstCombinedSeed, combinedSeedLimit = 14_000_000, 15_000_000

	// One combined seed in combinedRegionInterval has regions, which cost as much as all other features together.
	combinedRegionInterval = 6
	// One combined seed in combinedUpgradeInterval begins at protocol 4, and is upgraded during a fault.
	combinedUpgradeInterval = 3
	// Every completeSeedInterval-th seed has all workloads, so that a few of them reach every pair.
	completeSeedInterval = 8
	// combinedClientCount replaces clientCount, since the other workloads add as much load.
	combinedClientCount = 2
	// A combined seed has its full load for loadMargin beyond each period of faults. While an operator's procedure or a recovery
	// lasts longer, which can take minutes, the intervals are loadReduction times as long.
	loadMargin    = 3 * time.Second
	loadReduction = 10
	// paymentPeriod covers the interval of the job pay, and the archiving that its payments wait for.
	paymentPeriod = 5 * time.Second
)

// feature is a set of workloads, or the regions.
type feature uint

const (
	featureExpiry feature = 1 << iota
	featurePurchases
	featureLaterPayments
	featureJobs
	featureIndexes
	featureRegions
)

const regionsName = "regions"

// featureNames is indexed by the feature's bit.
var featureNames = []string{"expiry", "purchases", "later_payments", "jobs", "indexes", regionsName}

// combination is what a combined seed runs. It is zero for any other seed.
type combination struct {
	features   feature
	mode       Mode
	hasUpgrade bool
}

func isCombinedSeed(seed uint64) bool { return firstCombinedSeed <= seed && seed < combinedSeedLimit }

// getCombination draws from its own generator, so that it is independent of the remainders that select the other variants.
func getCombination(seed uint64) (c combination) {
	if !isCombinedSeed(seed) {
		return c
	}
	if number := (seed - firstCombinedSeed) / completeSeedInterval; seed%completeSeedInterval == 0 {
		c = combination{featureRegions - 1, [...]Mode{ModeRollback, ModeRestore}[number%2], number%combinedUpgradeInterval == 0}
		if number%(combinedRegionInterval+1) == 2 {
			c.features |= featureRegions
		}
		return c
	}
	random := rand.New(rand.NewPCG(seed, firstCombinedSeed))
	for bits.OnesCount(uint(c.features)) < 2 {
		c.features = feature(random.UintN(uint(featureRegions)))
	}
	modes := []Mode{ModeMinority, ModeRollback, ModeRollback, ModeRestore, ModeRestore, ModeRestore, ModeUnevenRollback}
	if random.IntN(combinedRegionInterval) == 0 {
		c.features, modes = c.features|featureRegions, modes[:len(modes)-1]
	}
	c.mode, c.hasUpgrade = drawElement(random, modes...), random.IntN(combinedUpgradeInterval) == 0
	return c
}

func combinesFeature(seed uint64, selected feature) bool {
	return getCombination(seed).features&selected != 0
}

// drawLoadInterval returns the time until a workload's next request.
func (n *nemesis) drawLoadInterval(maxInterval time.Duration) time.Duration {
	if isCombinedSeed(n.seed) && n.GetElapsed() > n.faultEndTime+loadMargin {
		maxInterval = max(maxInterval, min(maxInterval*loadReduction, loadMargin))
	}
	return n.drawDuration(maxInterval)
}

// payBeforeLoss lets most combined seeds make payments that their loss of history can discard. Random faults alone keep
// the payments held or blocked for most of the time between a backup and the loss.
func (n *nemesis) payBeforeLoss() {
	if !isCombinedSeed(n.seed) || n.seed%completeSeedInterval != 0 && n.drawChance(0.25) {
		return
	}
	n.waitUntil("the repair of all faults", func() bool { return n.activeCount == 0 })
	n.operator.releaseHolds()
	n.jobs.extendLoad()
	n.faultEndTime = n.GetElapsed() + paymentPeriod
	n.runFor(paymentPeriod)
}

// The events that countCombinations pairs with each feature.
const (
	eventColdStart = "cold_start"
	eventUpgrade   = "upgrade"
)

var combinedEventNames = []string{string(ModeRollback), string(ModeRestore), eventColdStart, eventUpgrade}

func formatCombinationCounter(firstName, secondName string) string {
	return "combination." + firstName + "_with_" + secondName
}

// listCombinationCounterNames pairs each of featureNames with each later one, and with each of eventNames.
// The regions have their own seeds for the events.
func listCombinationCounterNames(featureNames, eventNames []string) (names []string) {
	for index, name := range featureNames {
		if name == regionsName {
			continue
		}
		for _, otherName := range slices.Concat(featureNames[index+1:], eventNames) {
			names = append(names, formatCombinationCounter(name, otherName))
		}
	}
	return names
}

func listCombinedSeedCounterNames() []string {
	return append(listCombinationCounterNames(featureNames, combinedEventNames),
		counterLostChargePaid, counterLostTransferTracked, counterLostTransferRepeated, counterLargeAppend)
}

// countCombinations follows all checks. A feature counts only if its own checks have seen it complete some work.
func (s *simulation) countCombinations() {
	if !isCombinedSeed(s.seed) {
		return
	}
	filterNames := func(names []string, counts ...uint64) (reached []string) {
		for index, count := range counts {
			if count > 0 {
				reached = append(reached, names[index])
			}
		}
		return reached
	}
	var regionFaultCount uint64
	for _, kind := range regionFaults {
		regionFaultCount += s.counts[faultCounterPrefix+string(kind)]
	}
	features := filterNames(featureNames, s.counts[counterFilingLimit], s.counts[counterPurchaseExpired],
		s.counts[counterPaymentReturned]+s.counts[counterPaymentFinal], s.counts[counterJobRunFinished], s.counts[counterCompleteScan], regionFaultCount)
	events := filterNames(combinedEventNames, s.counts[faultCounterPrefix+string(ModeRollback)], s.counts[faultCounterPrefix+string(ModeRestore)],
		uint64(len(s.verifier.coldStartUnixNanos)), s.counts[counterUpgradeDuringFault])
	for _, name := range listCombinationCounterNames(features, events) {
		s.counts[name]++
	}
}
