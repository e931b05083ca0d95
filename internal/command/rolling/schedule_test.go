package rolling

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
)

const restartDuration = 3 * time.Second

// fakeCluster has 300 nodes and 65 groups, some of which overlap. A node's URL is its ID.
type fakeCluster struct {
	t      *testing.T
	status client.Status
	// refusals holds the answers of CheckRestart, and lostReplies the nodes that restart without an answer.
	refusals    map[string]error
	lostReplies map[string]bool

	mutex         sync.Mutex
	restartCounts map[string]int
	readyTimes    map[string]time.Time
	maxDownCount  int
	// statusCounts is keyed by URL; the empty one is any node. The node failingStatusURL answers none.
	statusCounts     map[string]int
	failingStatusURL string
}

func newFakeCluster(t *testing.T) *fakeCluster {
	c := &fakeCluster{t: t, restartCounts: map[string]int{}, statusCounts: map[string]int{}, readyTimes: map[string]time.Time{}}
	for index := range 300 {
		id := fmt.Sprintf("n%d", index+1)
		c.status.Nodes = append(c.status.Nodes, client.NodeStatus{ID: id, URL: id})
	}
	for index := range 64 {
		var replicas []string
		for offset := range 5 {
			replicas = append(replicas, c.status.Nodes[(5*index+offset)%298].ID)
		}
		c.status.Partitions = append(c.status.Partitions, client.PartitionStatus{Leader: replicas[0], Replicas: replicas})
	}
	c.status.Control = client.GroupStatus{Leader: "n2", Replicas: []string{"n2", "n8", "n12", "n17", "n22"}}
	return c
}

func (c *fakeCluster) restartAll() error {
	restarter := Restarter{Client: c, NodeTimeout: time.Minute, ReportProgress: func(string) {}}
	return restarter.RestartNodes(c.t.Context(), c.status.Nodes)
}

func (c *fakeCluster) isDown(id string) bool { return time.Now().Before(c.readyTimes[id]) }

func (c *fakeCluster) GetStatus(ctx context.Context) (*client.Status, error) {
	return c.GetStatusFromNode(ctx, "")
}

func (c *fakeCluster) GetStatusFromNode(_ context.Context, id string) (*client.Status, error) {
	if c.statusCounts[id]++; id != "" && id == c.failingStatusURL {
		return nil, &client.Error{Code: client.CodeUnavailable}
	}
	return &c.status, nil
}

func (c *fakeCluster) CheckRestart(_ context.Context, id string) error { return c.refusals[id] }

func (c *fakeCluster) GetProcess(_ context.Context, id string) (*client.Process, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &client.Process{ProcessID: strconv.Itoa(c.restartCounts[id]), Ready: !c.isDown(id)}, nil
}

func (c *fakeCluster) RestartProcess(_ context.Context, id, processID string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if processID != strconv.Itoa(c.restartCounts[id]) {
		return nil
	}
	for _, group := range append([]client.PartitionStatus{{Replicas: c.status.Control.Replicas}}, c.status.Partitions...) {
		assert.False(c.t, slices.Contains(group.Replicas, id) && slices.ContainsFunc(group.Replicas, c.isDown), "two nodes of %v are down", group.Replicas)
	}
	c.restartCounts[id]++
	c.readyTimes[id] = time.Now().Add(restartDuration)
	downCount := 0
	for other := range c.readyTimes {
		if c.isDown(other) {
			downCount++
		}
	}
	c.maxDownCount = max(c.maxDownCount, downCount)
	if c.lostReplies[id] {
		return &client.Error{Code: client.CodeOutcomeUnknown}
	}
	return nil
}

func TestNodesThatShareNoGroupRestartConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, start := newFakeCluster(t), time.Now()
		c.lostReplies = map[string]bool{"n3": true, "n53": true}
		require.NoError(t, c.restartAll())
		for _, node := range c.status.Nodes {
			require.Equal(t, 1, c.restartCounts[node.ID], node.ID)
			require.False(t, c.isDown(node.ID), node.ID)
		}
		require.Equal(t, 300/defaultConcurrencyDivisor, c.maxDownCount)
		require.Less(t, time.Since(start), 15*restartDuration)
	})
}

func TestStatusComesFromOneRestartedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		c.failingStatusURL = "n4" // The first node to restart.
		require.NoError(t, c.restartAll())
		require.Len(t, c.statusCounts, 3)
		require.Equal(t, 2, c.statusCounts[""])
		require.Equal(t, 1, c.statusCounts["n4"])
	})
}

func TestNodeWithoutASpareVoterIsNotRestarted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		c.refusals = map[string]error{"n3": &client.Error{Code: client.CodeUnavailable}}
		require.ErrorContains(t, c.restartAll(), "timeout after 1m0s")
		require.Zero(t, c.restartCounts["n3"])
	})
}

func TestFailureBeginsNoFurtherRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(t)
		c.refusals = map[string]error{"n4": &client.Error{Code: client.CodeInvalidRequest}} // The first node that leads no group.
		require.ErrorContains(t, c.restartAll(), "restart n4")
		require.Empty(t, c.restartCounts)
	})
}
