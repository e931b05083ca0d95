package partition

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/protocol/partition/outcome"
)

func (c *testCluster) setChannelDelay(delay time.Duration) {
	c.getDelays = func(group.NodeID, group.ID) []time.Duration { return []time.Duration{delay} }
}

// runClients returns the receipt count of each client. A client retries its request until it succeeds, and then makes the next.
func (c *testCluster) runClients(clientCount int, duration time.Duration, makeRequest func(clientIndex int) *wire.Request) []int {
	counts, requests, calls := make([]int, clientCount), make([]*wire.Request, clientCount), make([]*pendingCall, clientCount)
	for endTime := c.GetElapsed() + duration; c.GetElapsed() < endTime; c.RunFor(time.Millisecond) {
		for index, call := range calls {
			switch {
			case call == nil:
				requests[index] = makeRequest(index)
			case call.Response == nil:
				continue
			case call.Code == wire.Code_CODE_OK:
				counts[index]++
				requests[index] = makeRequest(index)
			}
			calls[index] = c.start(requests[index])
		}
	}
	return counts
}

func TestEveryClientProgressesUnderContention(t *testing.T) {
	for name, entityIDs := range map[string][]string{
		"opposite transfers": {"a/1", "b/1"},
		"payrolls":           {"a/1", "b/1", "c/1", "a/2", "b/2", "c/2", "a/3", "b/3"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 3, 3)
			c.setChannelDelay(10 * time.Millisecond)
			counts := c.runClients(8, 20*time.Second, func(clientIndex int) *wire.Request {
				getID := func(offset int) string { return entityIDs[(clientIndex+offset)%len(entityIDs)] }
				var steps []string
				for offset := range entityIDs {
					steps = append(steps, "add:"+getID(offset)+":a")
				}
				return c.newCommand(strings.Join(steps, " "), getID(0), getID(1))
			})
			t.Log(counts)
			for _, count := range counts {
				require.GreaterOrEqual(t, count, 24/len(entityIDs), counts)
			}
			c.RunFor(4 * time.Second)
			c.requireIdle()
			balances := strings.Fields(string(c.call(newQuery("get:a/1:a get:b/1:a", "a/1", "b/1")).Result))
			require.Equal(t, balances[0], balances[1])
		})
	}
}

func (c *testCluster) deploySendingModule() {
	artifact, manifest := coretest.NewArtifact("sending"), &wire.Manifest{}
	require.NoError(c.t, manifest.UnmarshalVT(artifact.Manifest))
	coretest.AddTargets(manifest, "script")
	artifact.Manifest = wire.Marshal(manifest)
	codeHash := execution.ComputeCodeHash(artifact)
	stage := &wire.StageModule{CompressedArtifact: execution.CompressArtifact(artifact), CodeHash: codeHash[:]}
	activation := &wire.ActivateModule{CodeHash: codeHash[:], ControlEpoch: 1, ControlIndex: 2}
	for _, g := range c.groups {
		c.requireResult("", g.getLeader().call(&wire.Request{Operation: &wire.Request_StageModule{StageModule: stage}}))
		c.requireResult("", g.getLeader().call(&wire.Request{Operation: &wire.Request_ActivateModule{ActivateModule: activation}}))
	}
}

func TestCycleOfSendsDrainsAndAdmitsClients(t *testing.T) {
	c := newTestCluster(t, 1, 3, 1)
	c.deploySendingModule()
	c.setChannelDelay(10 * time.Millisecond)
	for _, pair := range [][2]string{{"a/1", "b/1"}, {"b/1", "c/1"}, {"c/1", "a/1"}} {
		for range 30 {
			c.start(c.newCommand(strings.Repeat(fmt.Sprintf("send:%s+%s:script:add.%[1]s.a,add.%[2]s.a ", pair[0], pair[1]), 10), pair[0]+"0"))
		}
	}
	c.RunFor(2 * time.Second)
	executedCount := uint64(0)
	for _, g := range c.groups {
		executedCount += g.getLeader().machine.GetStatus().Sends.ExecutedCount
	}
	require.Greater(t, executedCount, uint64(40))
	c.requireResult("-", c.call(newQuery("get:a/1:x", "a/1")))
	c.requireResult("1", c.call(c.newCommand("add:a/1:x", "a/1")))
	c.requireResult("2", c.call(c.newCommand("add:a/1:x", "b/2", "a/1")))
	c.requireResult("2", c.call(newQuery("get:a/1:x", "b/1", "a/1")))
	require.NotZero(t, c.groups[0].getLeader().machine.GetStatus().Sends.QueuedCount)
}

func TestIdlePartitionEndsAWaitForAStrandedLock(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	older := c.newCommand("add:a/1:a add:b/1:a", "a/1", "b/1")
	c.RunFor(10 * time.Millisecond)
	c.blockMessagesTo(2)
	c.start(c.newCommand("add:b/1:a", "b/1", "c/1"))
	call := c.start(older)
	countOutcomes := func() uint64 {
		return c.groups[1].getLeader().machine.GetChannels().GetChannel(0).GetSent().GetSequence()
	}
	c.RunFor(950 * time.Millisecond)
	require.Zero(t, countOutcomes())
	c.RunFor(100 * time.Millisecond)
	require.NotZero(t, countOutcomes())
	require.Equal(t, wire.Code_CODE_OVERLOADED, call.waitForResponse().Code)
}

func TestDeadPartitionStrandsNoAttemptOnANewRoute(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.blockMessagesTo(2)
	c.start(c.newCommand("add:c/1:a", "b/1", "c/1"))
	c.RunFor(time.Second)
	const script = "add:a/2:a add:b/2:a add:c/2:a"
	for _, entityIDs := range [][]string{{"a/2", "b/2", "c/2"}, {"b/2", "a/2", "c/2"}, {"b/2", "c/2", "a/2"}, {"b/2", "a/2"}} {
		response := c.call(c.newCommand(script, entityIDs...))
		require.Equal(t, wire.Code_CODE_OVERLOADED, response.Code, entityIDs)
		require.Contains(t, response.Message, "partition 2 does not acknowledge")
	}
	c.getDelays = getDefaultDelays
	c.RunFor(time.Second)
	c.requireResult("1 1 1", c.call(c.newCommand(script, "a/2", "b/2", "c/2")))
}

func TestRetryOfAQueryContinuesItsDiscovery(t *testing.T) {
	c := newTestCluster(t, 1, 2, 3)
	c.setChannelDelay(25 * time.Millisecond)
	var steps []string
	for index := range 40 {
		steps = append(steps, fmt.Sprint("get:b/1:", index))
	}
	query := newQuery(strings.Join(steps, " "), "a/1")
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.call(query).Code)
	c.RunFor(2 * time.Second)
	c.requireResult("1", c.call(c.newCommand("add:b/1:0", "b/1")))
	c.requireResult("1"+strings.Repeat(" -", 39), c.call(query))
}

func TestRetryGetsItsReceiptWhileRequestsWaitForItsHome(t *testing.T) {
	c := newTestCluster(t, 1, 2, 3)
	committed := c.newCommand("add:a/1:a", "a/1")
	c.requireResult("1", c.call(committed))
	c.blockMessagesTo(1)
	c.start(c.newCommand("add:a/1:a", "a/1", "b/1"))
	c.RunFor(10 * time.Millisecond)
	c.start(newQuery("get:a/1:a", "a/1"))
	c.RunFor(2 * outcome.MaxLockQueueDelay)
	c.requireResult("1", c.call(committed))
}

func TestSendCommitsWhileAQueryPollsItsEntities(t *testing.T) {
	c := newTestCluster(t, 1, 3, 1)
	c.deploySendingModule()
	c.setChannelDelay(2 * time.Millisecond)
	var steps []string
	for index := range 12 {
		steps = append(steps, fmt.Sprintf("add.%c/%d.a", 'a'+index%3, index/3))
	}
	c.start(c.newCommand("send:a/0:script:"+strings.Join(steps, ","), "a/9"))
	var queries []*pendingCall
	for range 100 {
		queries = append(queries, c.start(newQuery("get:a/0:a get:b/9:a", "a/0", "b/9")))
		c.RunFor(10 * time.Millisecond)
	}
	require.EqualValues(t, 1, c.groups[0].getLeader().machine.GetStatus().Sends.ExecutedCount)
	for _, query := range queries {
		require.Equal(t, wire.Code_CODE_OK, query.waitForResponse().Code)
	}
}
