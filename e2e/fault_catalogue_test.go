//go:build long

package e2e

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/checker"
	"github.com/nivara-health/quorate/internal/verify/gatewaystub"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
)

var (
	catalogueRate = flag.Int("fault-rate", 200, "operations a second in TestFaultCatalogue")
	catalogueSeed = flag.Uint64("fault-seed", 1, "seed of TestFaultCatalogue")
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

// TestFaultCatalogue runs quorate check with each of these sets of faults.
func TestFaultCatalogue(t *testing.T) {
	registerSources()
	for _, scenario := range []struct {
		name           string
		faults         []string
		dedupRetention time.Duration
		// requireEvidence, if set, checks that the faults had their intended effect.
		requireEvidence func(*testing.T, *checker.History)
	}{
		{name: "PowerLoss", faults: []string{"power-loss"}},
		{name: "OldDiskWithLaggingPeers", faults: []string{"rollback-lagging"}},
		{name: "ImpairedDisks", faults: []string{"slow-disk", "stuck-disk", "stuck-state", "full-disk"}},
		{
			name: "DeploymentsSendsAndTimers", faults: []string{"deploy", "kill", "pause", "kill-all"}, dedupRetention: 4 * time.Second,
			requireEvidence: func(t *testing.T, history *checker.History) { require.Positive(t, history.Header.SentCommandCount) },
		},
		{name: "TruncatedEntries", faults: []string{"truncate", "deploy", "gateway-limit"}},
		{name: "ReferenceTables", faults: []string{"reference", "deploy", "kill", "partition", "wipe", "kill-all"}},
		{name: "Restore", faults: []string{"restore"}},
		{name: "OperatorCommands", faults: []string{"effects-pause", "restore-backlog"}},
		{name: "Snapshots", faults: []string{"snapshot", "rollback-state"}},
		{name: "RestartsDuringRecovery", faults: []string{"restart-rejoin", "restart-cold-start"}},
		{name: "RestartsWithinOneBoot", faults: []string{"restart-processes"}},
		{name: "DedupExpiryAndClocks", faults: []string{"clock", "clock-all", "kill"}, dedupRetention: 4 * time.Second, requireEvidence: requireExpiredRetry},
		{
			name: "GatewayWithPausedLeader", faults: []string{"gateway-forget", "gateway-limit", "gateway-drop", "gateway-errors"},
			requireEvidence: requireGatewayOutcomes(gatewaystub.OutcomeRateLimited, gatewaystub.OutcomeFound, gatewaystub.OutcomeNotFound),
		},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			directory := t.TempDir()
			printLogsOnFailure(t, directory)
			history, err := checker.Run(t.Context(), checker.Options{
				Seed: *catalogueSeed, Duration: 10 * time.Second, Rate: *catalogueRate, Faults: scenario.faults, FaultDuration: 2 * time.Second,
				// This requires an explicit answer; quorate check applies the 2 s target.
				RefusalTimeout: 30 * time.Second, DedupRetention: scenario.dedupRetention,
				Directory: directory, Executable: executable, Output: t.Output(),
			})
			require.NoError(t, err)
			report := checker.Check(history)
			checker.PrintSummary(t.Output(), history, report)
			require.Empty(t, report.GetFailedChecks())
			if scenario.requireEvidence != nil {
				scenario.requireEvidence(t, history)
			}
		})
	}
}

func TestNondeterministicHandlersUnderLoad(t *testing.T) {
	l := startPairLoad(t, localcluster.Options{PartitionCount: 2})
	testNondeterministicHandlers(t, l.cluster)
	l.waitForReceipts(isCrossPartition)
	l.stopSending()
	l.waitForStatus(isIdle)
	require.Equal(t, l.countExecutedClaims(), l.countPaidClaims())
}
