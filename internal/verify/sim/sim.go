// Package sim runs a cluster of production nodes on a simulated clock, network,
// disk and gateway, injects faults, and checks the promises P1 to P7.
//
// One seed determines the whole execution. Nothing here may depend on
// goroutines, real time or the order of map iteration. See docs/internals/simulator.md.
package sim

import (
	"fmt"
	"hash"
	"hash/fnv"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/nivara-health/quorate/internal/contract/loop/simloop"
	"github.com/nivara-health/quorate/internal/library/audit/audittest"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/protocol/executor/simgateway"
)

const (
	// recoveryTimeout is the simulated time after which a cluster without faults counts as stuck.
	recoveryTimeout = 3 * time.Minute
	// maxEventCount ends an execution that schedules events without advancing time.
	maxEventCount = 20_000_000
)

// Mode says whether an execution loses acknowledged history.
type Mode string

const (
	// ModeMinority damages only a minority of disks at a time, so nothing may be lost.
	ModeMinority Mode = "minority"
	// ModeRollback also replaces all disks with copies from one moment.
	ModeRollback Mode = "rollback"
	// ModeUnevenRollback takes those copies at different moments. A halt is then correct.
	ModeUnevenRollback Mode = "uneven_rollback"
)

// GetMode returns the mode of seed.
func GetMode(seed uint64) Mode {
	if isCombinedSeed(seed) {
		return getCombination(seed).mode
	}
	if seed >= firstRestoreSeed && seed%restoreSeedInterval == 0 {
		return ModeRestore
	}
	// An uneven rollback can leave a spare without any replica, for which only a restore helps.
	if isRegionSeed(seed) || isSpareSeed(seed) {
		return [...]Mode{ModeMinority, ModeMinority, ModeRollback}[seed%3]
	}
	return [...]Mode{ModeMinority, ModeMinority, ModeMinority, ModeRollback, ModeUnevenRollback}[seed%5]
}

// Result describes one execution.
type Result struct {
	Seed uint64
	// Err is the first violation, or nil.
	Err error
	// Digest covers every message and response, with its time.
	Digest  uint64
	Elapsed time.Duration
	// Counts holds the occurrences of each name of ListCounterNames.
	Counts map[string]uint64
}

// violation is the panic value that ends an execution after a failed check.
type violation struct{ error }

// simulation is the cluster and its environment. Each component embeds it, and adds its own state.
type simulation struct {
	*simloop.Scheduler
	seed   uint64
	random *rand.Rand
	mode   Mode
	module *Module
	logger *slog.Logger
	digest hash.Hash64
	counts map[string]uint64
	// eventCount is compared with maxEventCount.
	eventCount  int
	upgradePlan upgradePlan
	// dropsCheckpointReports loses the messages that would confirm a checkpoint.
	dropsCheckpointReports bool
	// minProtocolVersion is node.Config.MinProtocolVersion.
	minProtocolVersion uint32
	// hasProcedures adds operators' commands, resubmissions and second restores.
	hasProcedures     bool
	replicationLimits replicationLimits

	cluster  *config.Cluster
	keys     *audittest.Keys
	machines []*machine
	links    linkState
	gateway  *simgateway.Gateway
	archive  *archive
	// backups is nil unless the nodes write them.
	backups *backupLocation

	nemesis   *nemesis
	workload  *workload
	transfers *transferWorkload
	calls     *callWorkload
	reference *referenceWorkload
	expiry    *expiryWorkload
	purchases *purchaseWorkload
	jobs      *jobWorkload
	indexes   *indexWorkload
	ach       *achWorkload
	spares    *spareWorkload
	release   *releaseHistory
	outputs   *outputHistory
	verifier  *verifier
	operator  *operator
	regions   *regions
	// feedConsumers is empty unless isFeedSeed.
	feedConsumers []*feedConsumer
}

func newSimulation(module *Module, seed uint64, logOutput io.Writer) *simulation {
	scheduler := simloop.NewScheduler(seed)
	s := &simulation{
		Scheduler: scheduler, seed: seed, random: scheduler.GetRandom(), mode: GetMode(seed), module: module,
		digest: fnv.New64a(), counts: map[string]uint64{}, gateway: simgateway.New(scheduler),
		upgradePlan: getUpgradePlan(seed), hasProcedures: isProcedureSeed(seed),
		replicationLimits: getReplicationLimits(seed),
	}
	s.nemesis, s.operator = &nemesis{simulation: s}, &operator{simulation: s}
	s.workload, s.transfers = &workload{simulation: s}, &transferWorkload{simulation: s}
	s.calls = &callWorkload{simulation: s, pinnedCodeHashes: map[attemptKey][]byte{}}
	s.release, s.verifier = newReleaseHistory(s), &verifier{simulation: s, attemptCommands: map[attemptKey][]byte{}}
	s.reference, s.outputs = &referenceWorkload{simulation: s}, &outputHistory{simulation: s}
	s.expiry = &expiryWorkload{simulation: s, statementStart: time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)}
	s.purchases = &purchaseWorkload{simulation: s}
	s.ach = &achWorkload{simulation: s}
	s.indexes = &indexWorkload{simulation: s}
	s.jobs = &jobWorkload{simulation: s}
	s.spares = &spareWorkload{simulation: s}
	s.logger = s.createLogger(logOutput)
	return s
}

// Run executes seed. If logOutput is not nil, it receives the faults, the
// responses and the nodes' logs. Run is safe for concurrent use.
func Run(module *Module, seed uint64, logOutput io.Writer) (result Result) {
	s := newSimulation(module, seed, logOutput)
	defer func() {
		result = Result{Seed: seed, Digest: s.digest.Sum64(), Elapsed: s.GetElapsed(), Counts: s.counts}
		switch cause := recover().(type) {
		case nil:
		case violation:
			result.Err = cause.error
		default:
			result.Err = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	s.createCluster(s.upgradePlan.initialVersion)
	s.workload.createEntities()
	s.transfers.startTransfers()
	hasCallers := version.Callers.AppliesAt(s.upgradePlan.initialVersion)
	if isExpirySeed(seed) && hasCallers {
		s.expiry.deployClaims()
	}
	if isPurchaseSeed(seed) {
		s.purchases.deployPurchases()
	}
	if isIndexSeed(seed) {
		s.indexes.deployTickets()
	}
	if isACHSeed(seed) {
		s.ach.deployTransfers()
	}
	if isJobSeed(seed) {
		s.jobs.deployBilling()
	}
	if s.hasProcedures {
		s.outputs.initialBackup = s.operator.createBackup(0)
	}
	s.workload.startClients()
	s.operator.startUpgrade()
	if isExpirySeed(seed) && !hasCallers {
		s.expiry.deployClaims()
	}
	s.operator.startNightlyTransfers()
	if hasReferenceTables(seed) {
		s.reference.startReferenceLoad()
	}
	if hasModuleCalls(seed) {
		s.calls.startOrders(seed)
	}
	if isExpirySeed(seed) {
		s.expiry.startExpiringClaims()
	}
	if isPurchaseSeed(seed) {
		s.purchases.startPurchases()
	}
	if isIndexSeed(seed) {
		s.indexes.startTickets()
	}
	if isACHSeed(seed) {
		s.ach.startTransfers()
	}
	if isJobSeed(seed) {
		s.jobs.startJobLoad()
	}
	if isFeedSeed(seed) {
		s.startFeedConsumers()
	}
	if isSpareSeed(seed) {
		s.spares.addSpares()
	}
	if s.regions != nil {
		s.regions.loseRegionsInTurn()
	}
	s.nemesis.injectFaults()
	s.workload.isStopped = true
	s.runFor(maxMessageDelay + clientTimeout)
	s.archive.locations.waitForRepair()
	s.regions.waitForSpread()
	s.verifier.verifyPromises()
	s.countCombinations()
	return result
}

func (s *simulation) createLogger(output io.Writer) *slog.Logger {
	if output == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Float64(slog.TimeKey, s.GetElapsed().Seconds())
			}
			return attribute
		},
	}))
}

// require ends the execution with a violation unless condition holds.
func (s *simulation) require(condition bool, format string, arguments ...any) {
	if !condition {
		panic(violation{fmt.Errorf(format, arguments...)})
	}
}

func (s *simulation) runUntil(timeout time.Duration, condition func() bool) {
	s.RunUntil(max(timeout, 0), func() bool {
		if s.eventCount++; s.eventCount > maxEventCount {
			s.require(false, "liveness: the execution exceeded %d events", maxEventCount)
		}
		return condition()
	})
}

func (s *simulation) runFor(duration time.Duration) {
	s.runUntil(duration, func() bool { return false })
}

// waitUntil polls condition, which may itself run events.
func (s *simulation) waitUntil(description string, condition func() bool) {
	for deadline := s.GetElapsed() + recoveryTimeout; !condition(); s.runFor(200 * time.Millisecond) {
		if s.GetElapsed() > deadline {
			s.logReplicas()
			s.require(false, "liveness: timed out after %s waiting for %s", recoveryTimeout, description)
		}
	}
}

func (s *simulation) convertToElapsed(unixNanos int64) time.Duration {
	return s.GetElapsed() - time.Duration(s.GetUnixNanos()-unixNanos)
}

func (s *simulation) drawChance(probability float64) bool {
	return probability > 0 && s.random.Float64() < probability
}

// drawDuration is uniform in [0, limit].
func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit) + 1))
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}
