//go:build long

package e2e

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/library/config"
	"github.com/nivara-health/quorate/internal/process/server"
	"github.com/nivara-health/quorate/internal/verify/localcluster"
	"github.com/nivara-health/quorate/internal/verify/workload"
)

// The first three nodes have every group of the cluster's creation, so most spares have two replicas on the other two.
func TestSparesAreAddedUnderLoadAndHoldUpNothing(t *testing.T) {
	const rootCount, partitionCount = 4, 60
	// After a kill or a cold start, payouts wait for a multiple of the gateway's timeout.
	gateway := config.Gateway{RequestTimeout: config.Duration(2 * time.Second)}
	c := startLoadOn(t, localcluster.Options{PartitionCount: rootCount, ReplicaCount: 3, Gateway: gateway, ConfigureNode: func(node *config.Node) {
		replicas := []group.NodeID{1, 2, 3}
		node.Cluster.PartitionReplicas = [][]group.NodeID{replicas, {2, 3, 1}, {3, 1, 2}, replicas}
		node.Cluster.ControlReplicas, node.Cluster.DisableBalancing, node.AllowsSpares = replicas, true, node.ID == 2
	}})
	entry, spareNodes := c.Nodes[1], c.Nodes[3:]
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.Nodes[0].URL+server.SparesPath, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+c.GetClusterFile().Token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusNotFound, response.StatusCode, "a node without allow_spares")

	// A founder crashes, and the control group's leader is killed, as soon as the first replicas exist.
	added, startTime := make(chan error, 1), time.Now()
	go func() { added <- c.AddSpares(t.Context(), entry, partitionCount) }()
	c.waitForStep(spareNodes[0], "node.spare_created", 1)
	spareNodes[0].Kill()
	c.Nodes[0].Process.Kill()
	c.waitForAnswers()
	require.NoError(t, localcluster.StartNodes(spareNodes[0], c.Nodes[0]))
	require.NoError(t, <-added)
	t.Logf("56 spares have proofs after %s", time.Since(startTime))

	countCreations := func() (count int) {
		for _, node := range c.Nodes {
			count += c.readStepCounts(node)["node.spare_created"]
		}
		return count
	}
	creationCount := countCreations()
	require.NoError(t, c.AddSpares(t.Context(), entry, partitionCount))
	c.waitForAnswers()
	require.Equal(t, creationCount, countCreations(), "replicas that a repeat has created")

	// Every payout is delivered while those spares have no majority, also after a cold start.
	localcluster.KillNodes(spareNodes...)
	c.waitForAnswers()
	c.verifyWorkload()
	localcluster.KillNodes(c.Nodes[:3]...)
	require.NoError(t, errors.Join(localcluster.StartNodes(c.Nodes[:3]...), c.WaitUntilServing(t.Context())))
	require.NoError(t, c.run.SendClosedLoop(t.Context(), 16, func(sentCount int) bool { return sentCount < 500 }, func(workload.Completion) {}))
	_, err = c.run.Verify(t.Context(), workload.VerifyOptions{CallLogPath: c.GetClusterFile().Gateway.CallLog})
	require.NoError(t, err)

	// One of their nodes returns with an empty disk.
	require.NoError(t, errors.Join(spareNodes[1].WipeData(), localcluster.StartNodes(spareNodes...)))
	require.NoError(t, c.AddSpares(t.Context(), entry, partitionCount))
	require.Zero(t, countCreations())
}
