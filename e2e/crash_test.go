package e2e

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

//ci:cpus 6
func TestReceiptsSurviveKillingTwoNodesAndThenAll(t *testing.T) {
	t.Parallel()
	const concurrency, receiptsPerPhase = 64, 1000
	cluster := startLocalCluster(t, localcluster.Options{})
	run := setUpWorkload(t, cluster.Client, workloadSize{providerCount: 100, memberCount: 1000, readShare: 0.05})
	// Latency keeps payouts in flight when their sender is killed.
	require.NoError(t, cluster.UpdateGatewaySettings(t.Context(), map[string]any{"latency_ms": 20, "decline_percent": 2}))

	var answerCount atomic.Int64
	var isFinished atomic.Bool
	loadContext, cancelLoad := context.WithTimeout(t.Context(), 3*waitTimeout)
	defer cancelLoad()
	loadErr := make(chan error, 1)
	go func() {
		loadErr <- run.SendClosedLoop(loadContext, concurrency, func(int) bool { return !isFinished.Load() }, func(completion workload.Completion) {
			if completion.Err == nil {
				answerCount.Add(1)
			}
		})
	}()
	waitForReceipts := func() {
		t.Helper()
		expectedCount := answerCount.Load() + receiptsPerPhase
		waitUntil(t, func() error {
			require.NoError(t, cluster.CheckProcesses())
			if count := answerCount.Load(); count < expectedCount {
				return fmt.Errorf("%d operations are answered, expected %d", count, expectedCount)
			}
			return nil
		})
	}

	for _, nodes := range [][]*localcluster.Node{cluster.Nodes[:2], cluster.Nodes} {
		waitForReceipts()
		localcluster.KillNodes(nodes...)
		if len(nodes) < len(cluster.Nodes) {
			waitForReceipts()
		}
		require.NoError(t, localcluster.StartNodes(nodes...))
		require.NoError(t, cluster.WaitUntilServing(t.Context()))
	}
	waitForReceipts()
	isFinished.Store(true)
	require.NoError(t, <-loadErr)

	require.NoError(t, run.ResendCommands(loadContext))
	report, err := run.Verify(loadContext, workload.VerifyOptions{CallLogPath: cluster.GetClusterFile().Gateway.CallLog})
	require.NoError(t, err)
	t.Logf("%+v", report)
	require.Zero(t, report.ExpiredRetryCount+report.RanWithoutReceiptCount, "a committed command did not return its receipt")
	require.GreaterOrEqual(t, report.IdenticalRetryCount, report.ClaimCount+report.ReversalCount)
	require.Equal(t, cluster.PartitionCount*len(cluster.Nodes), report.ReplicaCount)
	require.Positive(t, report.AppliedPayoutCount)
}
