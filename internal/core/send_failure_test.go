package core

import (
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/sendqueue"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/version"
)

// sendPlacements put the sender, the home and the decider together and apart.
var sendPlacements = [][]group.ID{{0, 0, 0}, {0, 1, 1}, {0, 1, 0}, {0, 1, 2}}

func (c *testCluster) deployReceiver(name string, controlIndex uint64) {
	c.deployChanged(name, controlIndex, func(manifest *wire.Manifest) { manifest.Module = "receiver" })
}

// listFailedSends also requires that each partition's counters agree with its list.
func (c *testCluster) listFailedSends() (sends []*wire.FailedSend) {
	for _, partition := range c.partitions {
		firstIndex := len(sends)
		for page := partition.sends.ListFailedSends(nil); ; page = partition.sends.ListFailedSends(page.NextCursor) {
			if sends = append(sends, page.Sends...); len(page.NextCursor) == 0 {
				break
			}
		}
		queue := partition.GetStatus().Sends
		require.Len(c.t, sends[firstIndex:], int(queue.GetFailedCount()+queue.GetBlockedCount()))
	}
	return sends
}

func (c *testCluster) discardSends(target string) wire.Code {
	operation := &wire.EffectOperation{
		OperationId: c.makeID(), Action: wire.EffectAction_EFFECT_ACTION_DISCARD_SENDS, Key: target,
	}
	return c.applyItems(0, &corepb.Item{Operation: &corepb.Item_EffectOperation{EffectOperation: operation}})[0].Code
}

func TestFailedSendRunsOnceAfterARollback(t *testing.T) {
	for _, partitions := range sendPlacements {
		c := newSendingCluster(t, partitions...)
		c.deployReceiver("correct", 3)
		c.deployReceiver("faulty", 4)
		c.run("send:b/1+c/1:receiver:add.b/1.a,add.c/1.a,panic.faulty", "a/1")
		for range 14 {
			c.runSendsFor(time.Hour)
		}
		for id := range c.partitions {
			c.reopen(group.ID(id))
		}
		failed := c.listFailedSends()
		require.Len(t, failed, 1)
		require.Equal(t, []string{"script", "receiver", "run2", "account:b/1", execution.RejectionPanic},
			[]string{failed[0].SenderModule, failed[0].Module, failed[0].Handler, failed[0].Home, failed[0].Failure.Code})
		require.Equal(t, "- -", c.run("get:b/1:a get:c/1:a", "b/1"))

		// The backoff has reached half an hour or more.
		c.deployReceiver("correct", 5)
		c.runSendsFor(time.Millisecond)
		require.Equal(t, "1 1", c.run("get:b/1:a get:c/1:a", "b/1"))
		c.requireNoSends()
		c.requireReplayMatches()
	}
}

func TestFailedTimerIsRetriedWithBackoff(t *testing.T) {
	c := newSendingCluster(t, 0)
	// A repeated business key breaks a rule of the runtime.
	c.run("emit:a/1:claim timer:a/1:key:1:emit.a/1.claim", "a/1")
	c.runSendsFor(time.Millisecond)
	for tryCount := uint64(1); tryCount < 16; tryCount++ {
		failed := c.listFailedSends()[0]
		require.Equal(t, execution.RejectionHandlerError, failed.Failure.Code)
		require.Equal(t, tryCount, failed.Failure.TryCount)
		delay, maxDelay := time.Duration(failed.DueUnixNanos-c.unixNanos), min(time.Second<<(tryCount-1), time.Hour)
		require.True(t, maxDelay/2-time.Millisecond < delay && delay <= maxDelay, "delay is %v", delay)
		c.runSendsFor(delay)
	}
}

func TestSendThatFailsDuringADeploymentIsRetriedAtOnce(t *testing.T) {
	c := newSendingCluster(t, 0, 1)
	c.deployReceiver("faulty", 3)
	c.run("send:a/1+b/1:receiver:add.a/1.a,panic.faulty", "a/1")
	c.advanceTime(time.Second)
	c.applyItems(0)
	require.Equal(t, uint64(1), c.partitions[0].GetStatus().PendingAttemptCount)
	c.deployReceiver("correct", 4)
	c.deliverAll()
	c.runSendsFor(10 * time.Millisecond)
	require.Equal(t, "1", c.run("get:a/1:a", "a/1"))
}

func TestDiscardDropsOnlySendsThatHaveAlreadyFailed(t *testing.T) {
	c := newSendingCluster(t, 0)
	c.deployReceiver("faulty", 3)
	const failingSend = "send:a/1:receiver:add.a/1.a,panic.faulty "
	c.run(strings.Repeat(failingSend, 3)+"send:a/1+a/2:receiver:add.a/1.a,panic.faulty", "a/1")
	var ids []string
	for _, failed := range c.listFailedSends() {
		if failed.Handler == "run1" {
			ids = append(ids, hex.EncodeToString(failed.CommandId))
		}
	}
	require.Equal(t, wire.Code_CODE_OK, c.discardSends("receiver/run1/"+ids[1]))
	c.runSendsFor(0)
	require.Len(t, c.listFailedSends(), 3)
	for _, failed := range c.listFailedSends() {
		require.NotEqual(t, ids[1], hex.EncodeToString(failed.CommandId))
	}

	require.Equal(t, wire.Code_CODE_OK, c.discardSends("receiver/run1"))
	c.run(failingSend, "a/1")
	c.runSendsFor(time.Minute)
	c.deployReceiver("correct", 4)
	c.runSendsFor(0)
	require.Equal(t, "2", c.run("get:a/1:a", "a/1"))
	require.Equal(t, uint64(3), c.partitions[0].GetStatus().Sends.DiscardedCount)
	c.requireNoSends()
}

func TestFailedSendsAreListedInPages(t *testing.T) {
	c := newSendingCluster(t, 0)
	for range 16 {
		c.run(strings.Repeat("send:a/1:script:panic ", 64), "a/1")
	}
	require.Len(t, c.partitions[0].sends.ListFailedSends(nil).Sends, sendqueue.MaxListedSends)
	ids := map[string]bool{}
	for _, failed := range c.listFailedSends() {
		ids[string(failed.CommandId)] = true
	}
	require.Len(t, ids, 16*64)
}

func TestSenderLearnsOfADeliberateRejectionOnly(t *testing.T) {
	for _, partitions := range sendPlacements {
		c := newTestCluster(t, partitions...)
		c.deployChanged("v2", 2, func(manifest *wire.Manifest) {
			addTargets(manifest)
			coretest.AddRejectionHandler(manifest, "receiver")
		})
		c.deployReceiver("faulty", 3)
		c.run("send:b/1:receiver:get.c/1.a,panic.faulty,fail.b/1 send:b/1:receiver:get.c/1.a", "a/1")
		const readCounts = "get:b/1:rejected get:b/1:" + execution.RejectionPanic
		for range 3 {
			c.runSendsFor(time.Second)
		}
		require.Equal(t, "- -", c.run(readCounts, "b/1"))
		// The version that sent the command receives the rejection, although the active one has no such handler.
		c.deploy("v3", 4)
		c.deployReceiver("correct", 5)
		for range 3 {
			c.runSendsFor(time.Second)
		}
		require.Equal(t, "1 -", c.run(readCounts, "b/1"))
		c.requireNoSends()
	}
}

func TestCallbackThatPanicsRunsOnceAfterADeployment(t *testing.T) {
	c, intent := newClusterWithIntent(t)
	c.deploy(coretest.PanickingCallbackVersion, 2)
	c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	c.applyItems(0, c.newOperation(wire.EffectAction_EFFECT_ACTION_RETRY_CALLBACK, intent))
	c.runSendsFor(time.Hour)
	require.Equal(t, execution.RejectionPanic, c.listIntents(0, false)[0].CallbackError)
	require.Empty(t, c.listFailedSends())
	c.reopen(0)
	c.deploy("v3", 3)
	c.runSendsFor(0)
	require.Equal(t, "1", c.run("get:a/1:applied", "a/1"))
	require.Empty(t, c.listIntents(0, false))
	c.requireNoSends()
}

func TestSendsOfProtocolOneAreKeptOnlyAfterTheUpgrade(t *testing.T) {
	c := newTestClusterAtVersion(t, version.First, 0)
	c.deployChanged("faulty", 2, addTargets)
	const script = "add.a/1.a,panic.faulty"
	c.run("send:a/1:script:"+script+" timer:a/1:key:1000:"+script+" send:a/1:receiver:add.a/1.a", "a/1")
	require.Equal(t, uint64(1), c.partitions[0].GetStatus().Sends.RejectedCount)
	require.Empty(t, readPairs(c.partitions[0].store, state.SubqueuePrefix, state.SubqueuePrefix+1))

	c.protocolVersion = version.Second
	c.runSendsFor(time.Minute)
	require.Len(t, c.listFailedSends(), 2)
	c.deploy("correct", 3)
	c.deployReceiver("correct", 4)
	c.runSendsFor(0)
	require.Equal(t, "2", c.run("get:a/1:a", "a/1"))
	c.requireNoSends()
}

func TestDeploymentEndsTheBackoffOfABlockedSendToAnotherHome(t *testing.T) {
	c := newSendingCluster(t, 0, 1)
	c.run("send:b/1:receiver:add.b/1.a", "a/1")
	c.runSendsFor(time.Minute)
	c.deployReceiver("correct", 3)
	c.runSendsFor(time.Millisecond)
	require.Equal(t, "1", c.run("get:b/1:a", "b/1"))
}
