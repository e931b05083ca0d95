//go:build long

package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

const healingReplaceAfter = 4 * time.Second

// healingCluster has five replicas of each group over three zones, and is under load.
type healingCluster struct {
	*localcluster.Cluster
	t           *testing.T
	answerCount atomic.Int64
}

//ci:cpus 4
func TestThirtyNodesHealAfterLosingNodesAndAZone(t *testing.T) {
	c := &healingCluster{t: t, Cluster: startLocalCluster(t, localcluster.Options{
		NodeCount: 30, ZoneCount: 3, PartitionCount: 16, ReplaceAfter: healingReplaceAfter, UseTLS: true,
	})}
	run := setUpWorkload(t, c.Client, workloadSize{providerCount: 100, memberCount: 1000, readShare: 0.05})
	var isFinished atomic.Bool
	loadContext, cancelLoad := context.WithTimeout(t.Context(), 10*waitTimeout)
	defer cancelLoad()
	loadErr := make(chan error, 1)
	go func() {
		loadErr <- run.SendClosedLoop(loadContext, 4, func(int) bool { return !isFinished.Load() }, func(completion workload.Completion) {
			if completion.Err == nil {
				c.answerCount.Add(1)
			}
			time.Sleep(5 * time.Millisecond)
		})
	}()
	c.waitUntilHealed("creation", 5)

	status, err := c.Client.GetStatus(t.Context())
	require.NoError(t, err)
	deadNames := []string{status.Control.Leader, status.Partitions[0].Leader}
	deadNodes := []*localcluster.Node{c.GetNode(deadNames[0]), c.GetNode(deadNames[1])}
	localcluster.KillNodes(deadNodes...)
	c.waitUntilHealed("the loss of the control leader and of a partition's leader", 5, deadNames...)
	require.NoError(t, localcluster.StartNodes(slices.Compact(deadNodes)...))
	c.waitUntilHealed("their return with outdated replicas", 5)

	added := c.addNode("z1")
	waitUntil(t, func() error {
		if count := c.listNodes()[added].ReplicaCount; count < 2 {
			return fmt.Errorf("%s has %d replicas, expected at least 2", added, count)
		}
		return nil
	})
	c.runClusterCommand(0, "remove", "n1")
	c.runClusterCommand(0, "remove", "n1")
	require.Contains(t, c.runClusterCommand(1, "activate", "n1").stderr, "n1 was removed")
	waitUntil(t, func() error {
		log, err := os.ReadFile(c.Nodes[0].LogPath)
		if err == nil && !strings.Contains(string(log), "the node has been removed") {
			return errors.New("no peer has refused n1")
		}
		return err
	})
	c.Nodes[0].Kill()
	c.waitUntilHealed("an addition and a removal", 5, "n1")

	var zoneNames []string
	var zoneNodes []*localcluster.Node
	before := c.listNodes()
	for _, node := range c.Nodes {
		if before[node.Name].Zone == "z3" {
			zoneNames, zoneNodes = append(zoneNames, node.Name), append(zoneNodes, node)
		}
	}
	localcluster.KillNodes(zoneNodes...)
	c.waitUntilHealed("the loss of a zone", 4, append(zoneNames, "n1")...)
	c.waitForStatusLine("The cluster would NOT survive the loss of zone z1: these groups would lack a majority: 0,1,")
	c.waitForStatusLine("It is unknown whether the cluster can lose zone z3: a location of the archive has no zone in the node's config.")
	c.runClusterCommand(0, append([]string{"remove"}, zoneNames...)...)
	c.waitUntilHealed("the removal of the lost zone", 4, append(zoneNames, "n1")...)

	isFinished.Store(true)
	require.NoError(t, <-loadErr)
	require.NoError(t, run.ResendCommands(loadContext))
	report, err := run.Verify(loadContext, workload.VerifyOptions{CallLogPath: c.GetClusterFile().Gateway.CallLog})
	require.NoError(t, err)
	t.Logf("%+v", report)
	require.Zero(t, report.ExpiredRetryCount+report.RanWithoutReceiptCount, "a committed command did not return its receipt")
	require.Equal(t, 4*c.PartitionCount, report.ReplicaCount)
	require.Positive(t, report.AppliedPayoutCount)
	require.Contains(t, c.runClusterCommand(0, "actions").stdout, "/v1/nodes/n1/remove")
}

func (c *healingCluster) runClusterCommand(expectedExitCode int, arguments ...string) commandResult {
	c.t.Helper()
	return runCommand(c.t, expectedExitCode, slices.Concat([]string{"cluster"}, arguments, []string{"--cluster", c.GetClusterFilePath()})...)
}

// listNodes returns the placement, without the answering node's opinion of liveness.
func (c *healingCluster) listNodes() map[string]client.NodePlacement {
	var list client.NodeList
	require.NoError(c.t, json.Unmarshal([]byte(c.runClusterCommand(0, "nodes", "--json").stdout), &list))
	nodes := map[string]client.NodePlacement{}
	for _, node := range list.Nodes {
		node.Liveness = ""
		nodes[node.ID] = node
	}
	return nodes
}

// addNode adds a node twice, which must give one, starts it and returns its name.
func (c *healingCluster) addNode(zone string) string {
	url := fmt.Sprintf("https://127.0.0.1:%d", reserveBasePort(c.t))
	require.Equal(c.t, c.runClusterCommand(0, "add", url, "--zone", zone).stdout, c.runClusterCommand(0, "add", url, "--zone", zone).stdout)
	file, err := client.LoadClusterFile(c.GetClusterFilePath())
	require.NoError(c.t, err)
	require.Len(c.t, file.Nodes, len(c.Nodes)+1)
	added := file.Nodes[len(c.Nodes)]
	process := startInBackground(c.t, newCommand(c.t, added.Command[1:]...))
	c.t.Cleanup(func() { process.stopWithSignal(syscall.SIGKILL) })
	return added.ID
}

// waitForStatusLine ignores the exit code, which a change of leader can make 1.
func (c *healingCluster) waitForStatusLine(prefix string) {
	waitUntil(c.t, func() error {
		if output, _ := newCommand(c.t, "status", "--cluster", c.GetClusterFilePath()).Output(); !strings.Contains(string(output), "\n"+prefix) {
			return fmt.Errorf("the status has no line that begins with %q: %s", prefix, output)
		}
		return nil
	})
}

func (c *healingCluster) waitForAnswers() {
	expectedCount := c.answerCount.Load() + 500
	waitUntil(c.t, func() error {
		if count := c.answerCount.Load(); count < expectedCount {
			return fmt.Errorf("%d operations are answered, expected %d", count, expectedCount)
		}
		return nil
	})
}

// waitUntilHealed waits until no replica moves, and every partition serves with five current ones,
// of which voterCount vote. None is on an excluded node, and no zone has more than two voters.
func (c *healingCluster) waitUntilHealed(event string, voterCount int, excluded ...string) {
	c.t.Helper()
	startTime := time.Now()
	waitUntil(c.t, func() error {
		list, err := c.Client.ListNodes(c.t.Context())
		if err != nil {
			return err
		}
		status, err := c.Client.GetStatus(c.t.Context())
		if err != nil {
			return err
		}
		if len(list.Moves) > 0 {
			return fmt.Errorf("after %s: moves %v", event, list.Moves)
		}
		zones, groups := map[string]string{}, [][]string{status.Control.Replicas}
		minCount, maxCount := len(status.Partitions), 0
		for _, node := range list.Nodes {
			if zones[node.ID] = node.Zone; !slices.Contains(excluded, node.ID) {
				minCount, maxCount = min(minCount, node.ReplicaCount), max(maxCount, node.ReplicaCount)
			}
		}
		if maxCount > minCount+2 && voterCount == 5 {
			return fmt.Errorf("after %s: nodes have %d to %d replicas", event, minCount, maxCount)
		}
		nonVoters := []*client.NonVoter{status.Control.NonVoter}
		for _, partition := range status.Partitions {
			nonVoters = append(nonVoters, partition.NonVoter)
			if !partition.Serving || !slices.Equal(slices.Sorted(slices.Values(partition.Replicas)), slices.Sorted(slices.Values(partition.CurrentReplicas))) {
				return fmt.Errorf("after %s: partition %+v", event, partition)
			}
			groups = append(groups, partition.CurrentReplicas)
		}
		for index, replicas := range groups {
			if nonVoter := nonVoters[index]; voterCount < 5 && (nonVoter == nil || !nonVoter.Current || slices.Contains(excluded, nonVoter.Node)) {
				return fmt.Errorf("after %s: a group has the non-voter %+v", event, nonVoter)
			}
			zoneCounts := map[string]int{}
			for _, name := range replicas {
				if zoneCounts[zones[name]]++; len(replicas) != voterCount || slices.Contains(excluded, name) || zoneCounts[zones[name]] > 2 {
					return fmt.Errorf("after %s: a group has the replicas %v", event, replicas)
				}
			}
		}
		return nil
	})
	c.t.Logf("healed %s after %s", time.Since(startTime).Round(100*time.Millisecond), event)
	c.waitForAnswers()
}
