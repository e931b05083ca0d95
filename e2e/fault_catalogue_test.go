//go:build long

//ci:cpus 3

package e2e

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/verify/checker"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

var (
	catalogueRate = flag.Int("fault-rate", 200, "operations a second in TestFaultCatalogue*")
	catalogueSeed = flag.Uint64("fault-seed", 1, "seed of TestFaultCatalogue*")
	restoreCount  = flag.Int("restore-count", 2, "successive restores in TestFaultCatalogueLatestCutOnS3")
)

func requireGatewayOutcomes(outcomes ...gatewaystub.Outcome) func(*testing.T, *checker.History) {
	return func(t *testing.T, history *checker.History) {
		for _, outcome := range outcomes {
			require.True(t, slices.ContainsFunc(history.Calls, func(call *gatewaystub.Call) bool { return call.Outcome == outcome }),
				"no gateway call had the outcome %s", outcome)
		}
	}
}

func requireExpiredRetry(t *testing.T, history *checker.History) {
	hasReceipt := map[client.CommandID]bool{}
	require.True(t, slices.ContainsFunc(history.Attempts, func(attempt *checker.Attempt) bool {
		hasReceipt[attempt.CommandID] = hasReceipt[attempt.CommandID] || attempt.Code == ""
		return attempt.Code == client.CodeTooOld && hasReceipt[attempt.CommandID]
	}), "no retry of an acknowledged command got too_old")
}

// faultScenario is one run of quorate check. Each is a top-level test, so that .ci/run can give it CPUs of its own.
type faultScenario struct {
	faults         []string
	dedupRetention time.Duration
	archiveURL     string
	checksFeed     bool
	// requireEvidence, if set, checks that the faults had their intended effect.
	requireEvidence func(*testing.T, *checker.History)
}

func runFaultScenario(t *testing.T, scenario faultScenario) {
	registerSources()
	directory := t.TempDir()
	printLogsOnFailure(t, directory)
	history, err := checker.Run(t.Context(), checker.Options{
		Seed: *catalogueSeed, Duration: 10 * time.Second, Rate: *catalogueRate, Faults: scenario.faults, FaultDuration: 2 * time.Second,
		// This requires an explicit answer; quorate check applies the 2 s target.
		RefusalTimeout: 30 * time.Second, DedupRetention: scenario.dedupRetention,
		RestoreCount: *restoreCount, RestoreArchiveURL: scenario.archiveURL, ChecksFeed: scenario.checksFeed,
		Directory: directory, Executable: executable, Output: t.Output(),
	})
	require.NoError(t, err)
	report := checker.Check(history)
	checker.PrintSummary(t.Output(), history, report)
	require.Empty(t, report.GetFailedChecks())
	if scenario.requireEvidence != nil {
		scenario.requireEvidence(t, history)
	}
}

func TestFaultCataloguePowerLoss(t *testing.T) {
	runFaultScenario(t, faultScenario{faults: []string{"power-loss"}})
}

func TestFaultCatalogueOldDiskWithLaggingPeers(t *testing.T) {
	runFaultScenario(t, faultScenario{faults: []string{"rollback-lagging"}})
}

func TestFaultCatalogueImpairedDisks(t *testing.T) {
	runFaultScenario(t, faultScenario{faults: []string{"slow-disk", "stuck-disk", "stuck-state", "full-disk"}})
}

//ci:cpus 4
func TestFaultCatalogueDeploymentsSendsAndTimers(t *testing.T) {
	runFaultScenario(t, faultScenario{
		faults: []string{"deploy", "kill", "pause", "kill-all"}, dedupRetention: 4 * time.Second,
		requireEvidence: func(t *testing.T, history *checker.History) { require.Positive(t, history.Header.SentCommandCount) },
	})
}

//ci:cpus 4
func TestFaultCatalogueTruncatedEntries(t *testing.T) {
	runFaultScenario(t, faultScenario{faults: []string{"truncate", "deploy", "gateway-limit"}})
}

//ci:cpus 4
func TestFaultCatalogueReferenceTables(t *testing.T) {
	runFaultScenario(t, faultScenario{faults: []string{"reference", "deploy", "kill", "partition", "wipe", "kill-all"}})
}

//ci:cpus 4
func TestFaultCatalogueJobsAndExpiry(t *testing.T) {
	runFaultScenario(t, faultScenario{
		faults: []string{"jobs", "expiry", "deploy", "kill", "wipe", "power-loss", "gateway-errors"}, checksFeed: true,
		requireEvidence: func(t *testing.T, history *checker.History) {
			require.Positive(t, history.Header.FeedRecordCount)
			require.Positive(t, history.Header.JobVisitCount)
			require.Positive(t, history.Header.ExpiredRowCount)
		},
	})
}

func TestFaultCatalogueRestore(t *testing.T) {
	runFaultScenario(t, faultScenario{faults: []string{"restore"}})
}

func TestFaultCatalogueLatestCutOnS3(t *testing.T) {
	location := blobtest.NewS3(t)
	exportCredentials(t, location)
	runFaultScenario(t, faultScenario{faults: []string{"restore-latest"}, archiveURL: location.URL})
}

func TestFaultCatalogueArchiveLocations(t *testing.T) {
	runFaultScenario(t, faultScenario{faults: []string{"archive-location", "kill", "kill-all"}})
}

func TestFaultCatalogueOperatorCommands(t *testing.T) {
	runFaultScenario(t, faultScenario{faults: []string{"effects-pause", "restore-backlog"}})
}

func TestFaultCatalogueSnapshots(t *testing.T) {
	runFaultScenario(t, faultScenario{faults: []string{"snapshot", "rollback-state"}})
}

func TestFaultCatalogueRestartsDuringRecovery(t *testing.T) {
	runFaultScenario(t, faultScenario{faults: []string{"restart-rejoin", "restart-cold-start"}})
}

func TestFaultCatalogueRestartsWithinOneBoot(t *testing.T) {
	runFaultScenario(t, faultScenario{faults: []string{"restart-processes"}})
}

func TestFaultCatalogueDedupExpiryAndClocks(t *testing.T) {
	runFaultScenario(t, faultScenario{faults: []string{"clock", "clock-all", "kill"}, dedupRetention: 4 * time.Second, requireEvidence: requireExpiredRetry})
}

func TestFaultCatalogueGatewayWithPausedLeader(t *testing.T) {
	runFaultScenario(t, faultScenario{
		faults:          []string{"gateway-forget", "gateway-limit", "gateway-drop", "gateway-errors"},
		requireEvidence: requireGatewayOutcomes(gatewaystub.OutcomeRateLimited, gatewaystub.OutcomeFound, gatewaystub.OutcomeNotFound),
	})
}

func TestNondeterministicHandlersUnderLoad(t *testing.T) {
	l := startPairLoad(t, localcluster.Options{PartitionCount: 2})
	testNondeterministicHandlers(t, l.cluster)
	l.waitForReceipts(isCrossPartition)
	l.stopSending()
	l.waitForStatus(isIdle)
	require.Equal(t, l.countExecutedClaims(), l.countPaidClaims())
}
