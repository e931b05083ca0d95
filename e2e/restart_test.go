//go:build long

package e2e

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/protocol/storage/faultdisk"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

// loadedCluster is five nodes under a closed-loop load of claims.
type loadedCluster struct {
	*localcluster.Cluster
	t                        *testing.T
	run                      *workload.Run
	answerCount, tooOldCount atomic.Int64
	isFinished               atomic.Bool
	loadErr                  chan error
}

func startLoadedCluster(t *testing.T) *loadedCluster {
	return startLoadOn(t, localcluster.Options{
		PartitionCount: 4,
		ConfigureNode: func(node *config.Node) {
			node.LogBytes = config.MinLogBytes
			localcluster.EnableFaultFiles(node)
		},
	})
}

func startLoadOn(t *testing.T, options localcluster.Options) *loadedCluster {
	c := &loadedCluster{Cluster: startLocalCluster(t, options), t: t, loadErr: make(chan error, 1)}
	c.run = setUpWorkload(t, c.Client, workloadSize{providerCount: 100, memberCount: 1000, readShare: 0.05})
	ctx, cancel := context.WithTimeout(t.Context(), 5*waitTimeout)
	t.Cleanup(cancel)
	go func() {
		shouldContinue := func(int) bool { return !c.isFinished.Load() }
		c.loadErr <- c.run.SendClosedLoop(ctx, 64, shouldContinue, func(completion workload.Completion) {
			if completion.Err == nil {
				c.answerCount.Add(1)
			} else if client.GetCode(completion.Err) == client.CodeTooOld {
				c.tooOldCount.Add(1)
			}
		})
	}()
	c.waitForAnswers()
	return c
}

// waitForAnswers needs every partition: the load's 64 operations would soon all wait for one that is down.
func (c *loadedCluster) waitForAnswers() {
	c.t.Helper()
	expectedCount := c.answerCount.Load() + 2000
	waitUntil(c.t, func() error {
		require.NoError(c.t, c.CheckProcesses())
		if count := c.answerCount.Load(); count < expectedCount {
			return fmt.Errorf("%d operations are answered, expected %d", count, expectedCount)
		}
		return nil
	})
}

func (c *loadedCluster) readStepCounts(node *localcluster.Node) (counts map[string]int) {
	c.t.Helper()
	waitUntil(c.t, func() (err error) {
		counts, err = c.ReadStepCounts(c.t.Context(), node)
		return err
	})
	return counts
}

func (c *loadedCluster) waitForStep(node *localcluster.Node, step string, minCount int) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		if count := c.readStepCounts(node)[step]; count < minCount {
			return fmt.Errorf("%s has reached the step %s %d times, expected %d", node.Name, step, count, minCount)
		}
		return nil
	})
}

// waitForCompaction returns once no log of partition 0 on nodes has an entry that any of them has committed so far.
func (c *loadedCluster) waitForCompaction(nodes []*localcluster.Node) {
	c.t.Helper()
	for _, node := range nodes {
		require.NoError(c.t, node.SetDiskFault(faultdisk.FaultNearlyFull)) // With room, they retain the log for absent replicas.
		defer func() { require.NoError(c.t, node.SetDiskFault(faultdisk.FaultNone)) }()
	}
	commitIndex := 0
	waitForIndex := func(node *localcluster.Node, metric string, minIndex int) (index int) {
		waitUntil(c.t, func() error {
			indexes, err := c.ReadReplicaGauge(c.t.Context(), node, metric)
			if index = indexes["0"]; err == nil && index < minIndex {
				err = fmt.Errorf("%s of %s is %d, expected at least %d", metric, node.Name, index, minIndex)
			}
			return err
		})
		return index
	}
	for _, node := range nodes {
		commitIndex = max(commitIndex, waitForIndex(node, "quorate_replica_commit_index", 1))
	}
	for _, node := range nodes {
		waitForIndex(node, "quorate_replica_first_index", commitIndex+2)
	}
}

// verifyWorkload ends the load, with every node running.
func (c *loadedCluster) verifyWorkload() {
	require.NoError(c.t, c.WaitUntilServing(c.t.Context()))
	c.isFinished.Store(true)
	require.NoError(c.t, errors.Join(<-c.loadErr, c.run.ResendCommands(c.t.Context())))
	report, err := c.run.Verify(c.t.Context(), workload.VerifyOptions{CallLogPath: c.GetClusterFile().Gateway.CallLog})
	require.NoError(c.t, err)
	require.Zero(c.t, report.ExpiredRetryCount+report.RanWithoutReceiptCount, "committed commands without a receipt")
	require.Zero(c.t, c.tooOldCount.Load(), "commands that ended too_old")
}

func TestTwoLaggingNodesCatchUpWhileAThirdIsDead(t *testing.T) {
	c := startLoadedCluster(t)
	lagging, dead := c.Nodes[3:], c.Nodes[2]
	require.NoError(t, errors.Join(lagging[0].Pause(), lagging[1].Pause()))
	c.waitForAnswers()
	c.waitForCompaction(c.Nodes[:2])
	dead.Kill()
	// The end of their processes drops the entries that wait in their sockets.
	for _, node := range lagging {
		node.Process.Kill()
	}
	require.NoError(t, localcluster.StartNodes(lagging...))
	c.waitForAnswers()
	// Two equal hashes confirm a snapshot only if no checkpoint was confirmed during the outage.
	unwitnessedCount := 0
	for _, node := range c.Nodes[:2] {
		counts := c.readStepCounts(node)
		unwitnessedCount += counts["replica.send_confirmed_checkpoint"] + counts["replica.confirm_snapshot_with_absent_witness"]
	}
	require.Positive(t, unwitnessedCount)
	require.NoError(t, dead.Start())
	c.verifyWorkload()
}

func TestRestartsWithinOneBootKeepTheVotes(t *testing.T) {
	c := startLoadedCluster(t)
	groupCount, down, third := c.PartitionCount+1, c.Nodes[3:], c.Nodes[2]
	restartProcesses := func(endProcess func(*localcluster.Process), nodes ...*localcluster.Node) {
		t.Helper()
		for _, node := range nodes {
			endProcess(node.Process)
		}
		require.NoError(t, localcluster.StartNodes(nodes...))
		c.waitForAnswers()
		for _, node := range nodes {
			c.waitForStep(node, "replica.resume", groupCount)
		}
	}
	restartProcesses((*localcluster.Process).Kill, c.Nodes...)

	localcluster.KillNodes(down...)
	c.waitForAnswers()
	restartProcesses((*localcluster.Process).Stop, third)
	restartProcesses((*localcluster.Process).Kill, c.Nodes[:3]...)

	copyDirectory := filepath.Join(t.TempDir(), "copy")
	third.Stop()
	require.NoError(t, third.CopyData(copyDirectory))
	restartProcesses((*localcluster.Process).Kill, third)
	require.NoError(t, errors.Join(localcluster.StartNodes(down...), c.WaitUntilServing(t.Context())))

	rollBackData := func() error { return third.RollBackData(copyDirectory) }
	for _, replaceData := range []func() error{rollBackData, third.WipeData} {
		third.Process.Kill()
		require.NoError(t, errors.Join(replaceData(), third.Start()))
		c.waitForStep(third, "replica.rejoin", groupCount)
		counts := c.readStepCounts(third)
		require.Equal(t, 1, counts["storage.reject_restart_marker"])
		require.Zero(t, counts["replica.resume"])
		require.NoError(t, c.WaitUntilServing(t.Context()))
	}
	c.verifyWorkload()
}
