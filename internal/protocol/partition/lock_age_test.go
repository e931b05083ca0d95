package partition

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/protocol/tick"
)

// busyRoutes have the entity b/1 at each index of a route that locks it. # stands for the client.
var busyRoutes = map[string][]string{"home": {"b/1", "c/#"}, "participant": {"a/#", "b/1", "c/#"}}

func (c *testCluster) newClientTransfer(route []string, clientIndex int) *wire.Request {
	entityIDs := strings.Fields(strings.ReplaceAll(strings.Join(route, " "), "#", fmt.Sprint("client", clientIndex)))
	return c.newCommand("add:b/1:a", entityIDs...)
}

func (c *testCluster) countExecutedSends() (count uint64) {
	for _, g := range c.groups {
		count += g.getLeader().machine.GetStatus().Sends.GetExecutedCount()
	}
	return count
}

func TestTimersOfABusyEntityRun(t *testing.T) {
	const timerCount = 8
	for name, route := range busyRoutes {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithSlowChannels(t)
			c.groups[1].commitInterval = 5 * time.Millisecond
			for index := range timerCount {
				c.requireResult("", c.call(c.newCommand(fmt.Sprintf("timer:b/1:t%d:%d:add.b/1.x", index, 2000+200*index), "b/1")))
			}
			c.runClients(32, 4*time.Second, func(clientIndex int) *wire.Request { return c.newClientTransfer(route, clientIndex) })
			require.EqualValues(t, timerCount, c.countExecutedSends())
		})
	}
}

func TestJobVisitsTheRowsOfABusyEntity(t *testing.T) {
	for name, route := range busyRoutes {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 3, 1)
			artifact, manifest := coretest.NewArtifact(coretest.JobVersionPrefix), &wire.Manifest{}
			require.NoError(t, manifest.UnmarshalVT(artifact.Manifest))
			coretest.AddJobs(manifest)
			artifact.Manifest = wire.Marshal(manifest)
			codeHash := execution.ComputeCodeHash(artifact)
			for _, g := range c.groups {
				stage := &wire.StageModule{CompressedArtifact: execution.CompressArtifact(artifact), CodeHash: codeHash[:]}
				g.getLeader().call(&wire.Request{Operation: &wire.Request_StageModule{StageModule: stage}})
				g.getLeader().call(&wire.Request{Operation: &wire.Request_ActivateModule{ActivateModule: &wire.ActivateModule{CodeHash: codeHash[:], ControlEpoch: 2}}})
			}
			c.setChannelDelay(20 * time.Millisecond)
			c.groups[1].commitInterval = 5 * time.Millisecond
			c.requireResult("", c.call(c.newCommand("rank:b/1:k0:2: rank:b/1:k1:2: rank:b/1:k2:2: rank:b/1:k3:2:", "b/1")))
			c.Schedule(2*time.Second, func() { c.start(c.newCommand("start:table:j:add.b/visits.a:100", "a/1")) })
			c.runClients(32, 4*time.Second, func(clientIndex int) *wire.Request { return c.newClientTransfer(route, clientIndex) })
			c.requireResult("4", c.call(newQuery("get:b/visits:a", "b/visits")))
		})
	}
}

func TestEveryKindOfClientOfABusyParticipantProgresses(t *testing.T) {
	c := startClusterWithSlowChannels(t)
	c.groups[1].commitInterval = 20 * time.Millisecond // Each entry then has a prepare.
	counts := c.runClients(100, 30*time.Second, func(clientIndex int) *wire.Request {
		switch clientIndex {
		case 0:
			return c.newTransfer("b/1")
		case 1:
			return c.newTransfer("b/1", "c/1")
		case 2:
			return newQuery("get:b/1:a", "b/1")
		}
		return c.newClientTransfer(busyRoutes["participant"], clientIndex)
	})
	require.Positive(t, slices.Min(counts), counts)
}

func TestClockOfAClientDecidesNoConflict(t *testing.T) {
	for name, offset := range map[string]time.Duration{"slow": -30 * time.Second, "fast": 900 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			c := startClusterWithSlowChannels(t)
			counts := c.runClients(16, 20*time.Second, func(clientIndex int) *wire.Request {
				transfer := c.newClientTransfer(busyRoutes["participant"], clientIndex)
				if clientIndex%2 == 0 {
					transfer.GetCommand().Id = coretest.MakeID(c.GetUnixNanos()+int64(offset), c.lastSerial)
				}
				return transfer
			})
			require.Greater(t, 3*slices.Min(counts), 2*slices.Max(counts), counts)
		})
	}
}

func TestBatchCommandsLeaveABusyParticipantToNormalOnes(t *testing.T) {
	c := startClusterWithSlowChannels(t)
	counts := c.runClients(41, 20*time.Second, func(clientIndex int) *wire.Request {
		transfer := c.newClientTransfer(busyRoutes["participant"], clientIndex)
		transfer.BatchPriority = clientIndex > 0
		return transfer
	})
	require.Greater(t, counts[0], 25, counts)
}

func TestBacklogOfSendsLeavesABusyEntityToClientsToo(t *testing.T) {
	c := startClusterWithSlowChannels(t)
	for index := range 500 {
		c.start(c.newCommand(fmt.Sprintf("send:a/%d+b/1:script:add.b/1.a,add.c/1.a", index), fmt.Sprint("a/sender", index)))
	}
	c.RunFor(2 * time.Second)
	counts := c.runClients(4, 10*time.Second, func(clientIndex int) *wire.Request {
		return c.newClientTransfer(busyRoutes["participant"], clientIndex)
	})
	require.GreaterOrEqual(t, slices.Min(counts), 8, counts)
	require.Less(t, c.countExecutedSends(), uint64(500))
}

func TestFullRouteQueueRefusesBatchPriorityFirst(t *testing.T) {
	c := newTestCluster(t, 1, 2, 1)
	c.blockMessagesTo(1)
	var batchCalls []*pendingCall
	for index := range 2 * holds.MaxAttemptsPerRoute {
		transfer := c.newTransfer(fmt.Sprint("a/", index), "b/1")
		transfer.BatchPriority = true
		if batchCalls = append(batchCalls, c.start(transfer)); index%16 == 15 {
			c.RunFor(2 * time.Millisecond)
		}
	}
	c.RunFor(5 * time.Millisecond)
	normalCall := c.start(c.newTransfer("a/normal", "b/1"))
	c.RunFor(time.Millisecond)
	require.Equal(t, wire.Code_CODE_OVERLOADED, batchCalls[len(batchCalls)-1].GetCode())
	require.Nil(t, normalCall.Response)
}

// The home logs the lock and the unlock, and the waiter needs no entry of its own.
func TestEntryThatUnlocksAHomeRunsItsWaiter(t *testing.T) {
	for delay := time.Duration(0); delay < 60*time.Millisecond; delay += 10 * time.Millisecond {
		c := newTestCluster(t, 1, 2, 3)
		c.requireResult("1", c.call(c.newTransfer("a/0", "b/0")))
		c.RunFor(time.Second)
		c.setChannelDelay(20 * time.Millisecond)
		home := c.groups[0]
		home.commitInterval = 25 * time.Millisecond
		home.getLeader().config.Ticker.SetLoad(tick.Load{Period: time.Second, BusyShare: 1, ProcessCores: 1})
		holder := c.start(c.newTransfer("a/1", "b/1"))
		c.RunUntil(time.Second, func() bool { return home.getLeader().machine.GetHolds().IsLocked("account:a/1") })
		c.RunFor(delay)
		waiter := c.start(c.newTransfer("a/1"))
		c.requireResult("1", holder.waitForResponse())
		unlockTime := c.GetElapsed()
		c.requireResult("2", waiter.waitForResponse())
		require.LessOrEqual(t, c.GetElapsed()-unlockTime, home.commitInterval+tick.MaxInterval+time.Millisecond, delay)
	}
}

func TestOnlyARefusalForABusyLockHasARetryDelay(t *testing.T) {
	for name, route := range busyRoutes {
		for _, isStalled := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", isStalled), func(t *testing.T) {
				c, route := startClusterWithSlowChannels(t), route
				if isStalled {
					c.blockMessagesTo(2)
					c.start(c.newTransfer("b/1", "c/1"))
					c.RunFor(time.Second)
					route = route[:len(route)-1]
				}
				var calls []*pendingCall
				for index := range 60 {
					calls = append(calls, c.start(c.newClientTransfer(route, index)))
				}
				refusalCount := 0
				for _, call := range calls {
					if response := call.waitForResponse(); response.Code == wire.Code_CODE_OVERLOADED {
						refusalCount++
						require.Equal(t, isStalled, response.RetryDelayMillis == 0, response.Message)
					}
				}
				require.Greater(t, refusalCount, 20)
			})
		}
	}
}

// Each try of the other clients takes a turn at a/1, and then meets a stranded lock or an unreachable partition.
func TestRetriesThatCannotCommitLeaveTheirHomeToOthers(t *testing.T) {
	for name, blockedRoute := range map[string][]string{"stranded lock": {"a/1", "b/1"}, "overdue peer": {"a/1", "b/2", "c/2"}} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 3, 1)
			c.blockMessagesTo(2)
			c.start(c.newTransfer("b/1", "c/1"))
			c.RunFor(2 * time.Second)
			startTime := c.GetElapsed() + 3*time.Second
			counts := c.runClients(33, 13*time.Second, func(clientIndex int) *wire.Request {
				switch {
				case clientIndex > 0:
					return c.newCommand("add:a/1:a add:"+blockedRoute[1]+":a", blockedRoute...)
				case c.GetElapsed() < startTime:
					return c.newTransfer("a/2")
				}
				return c.newCommand("add:a/1:x", "a/1", "b/3")
			})
			require.Zero(t, slices.Max(counts[1:]))
			c.RunFor(2 * time.Second)
			receiptCount, err := strconv.Atoi(string(c.call(newQuery("get:a/1:x", "a/1")).Result))
			require.NoError(t, err)
			require.GreaterOrEqual(t, receiptCount, 50)
		})
	}
}
