package core

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/sendqueue"
)

const loopThrottleDuration = (coretest.LoopFuel - sendqueue.EntryFuelAllowance) * runner.ThrottleNanosPerFuel * time.Nanosecond

func TestLoopingSendsRunOneAtATimeAndDelayNoOtherModule(t *testing.T) {
	for _, partitions := range sendPlacements {
		c := newSendingCluster(t, partitions...)
		c.deployReceiver("faulty", 3)
		var script strings.Builder
		for index := range 64 {
			fmt.Fprintf(&script, "send:b/%d+c/1:receiver:loop.faulty,add.c/1.a ", index)
		}
		c.run(script.String(), "a/1")
		c.run("timer:c/2:key:1000:add.c/2.fired", "c/2")
		c.runSendsFor(time.Second)
		require.Equal(t, "1", c.run("get:c/2:fired", "c/2"))
		require.Len(t, c.listFailedSends(), 1)
		c.reopen(partitions[2])
		c.runSendsFor(time.Second)
		c.deliverAll()
		require.Len(t, c.listFailedSends(), 1)
		c.runSendsFor(loopThrottleDuration)
		c.deliverAll()
		require.Len(t, c.listFailedSends(), 2)

		c.deployReceiver("correct", 4)
		for range 4 {
			c.runSendsFor(time.Second)
		}
		require.Equal(t, "64", c.run("get:c/1:a", "c/1"))
		c.requireNoSends()
		c.requireReplayMatches()
	}
}

func TestHomeBeginsNoRetryWhileItsDeciderIsThrottled(t *testing.T) {
	c := newSendingCluster(t, 0, 1, 2)
	c.deployReceiver("faulty", 3)
	c.run(strings.Repeat("send:b/1+c/1:receiver:loop.faulty,add.c/1.a ", 2), "a/1")
	home, decider := c.partitions[1], c.partitions[2]
	for range 10 {
		c.runSendsFor(time.Second)
	}
	require.Len(t, c.listFailedSends(), 2)
	lastAttemptNumber := home.metadata.LastAttemptNumber
	c.runSendsFor(time.Second)
	c.runSendsFor(time.Second)
	require.True(t, sendqueue.IsThrottled(decider.metadata, sendqueue.BudgetKey{Module: "receiver", IsRetry: true}))
	require.Equal(t, lastAttemptNumber, home.metadata.LastAttemptNumber)

	c.deployReceiver("correct", 4)
	c.runSendsFor(time.Second)
	c.runSendsFor(time.Second)
	require.Equal(t, "2", c.run("get:c/1:a", "c/1"))
	c.requireReplayMatches()
}

func TestIdleLeaderWaitsForTheEndOfAThrottle(t *testing.T) {
	c := newSendingCluster(t, 0)
	c.run("send:a/1:script:burn send:a/1:script:burn", "a/1")
	dueUnixNanos, isQueued := c.partitions[0].sends.GetNextSendTime()
	require.True(t, isQueued)
	require.Equal(t, c.unixNanos+(coretest.BurnFuel-sendqueue.EntryFuelAllowance)*runner.ThrottleNanosPerFuel, dueUnixNanos)
}

func TestSendThatThrottlesItselfStillDiscoversItsRows(t *testing.T) {
	c := newSendingCluster(t, 0, 1, 2)
	c.run("send:a/1:script:burn,add.b/1.x,add.c/1.x,add.c/1.y", "a/1")
	for range 8 {
		c.runSendsFor(time.Second)
	}
	require.Equal(t, "1 1 1", c.run("get:b/1:x get:c/1:x get:c/1:y", "a/1"))
	c.requireNoSends()
}

func TestLoopingCallbacksRunOneAtATime(t *testing.T) {
	c := newTestCluster(t, 0)
	c.run("emit:a/1:first emit:a/1:second emit:a/1:third", "a/1")
	c.deploy(coretest.LoopingCallbackVersion, 2)
	for _, intent := range c.listIntents(0, true) {
		c.reportResult(0, intent, wire.EffectOutcome_EFFECT_OUTCOME_APPLIED)
	}
	for _, expectedCounts := range [][2]uint64{{1, 2}, {2, 1}} {
		outbox := c.partitions[0].outboxes.ListOutboxes()[0]
		require.Equal(t, expectedCounts, [2]uint64{outbox.CallbackFailedCount, outbox.CallbackPendingCount})
		c.reopen(0)
		c.runSendsFor(loopThrottleDuration)
	}
	c.deploy("v3", 3)
	c.runSendsFor(0)
	require.Equal(t, "3", c.run("get:a/1:applied", "a/1"))
	c.requireNoSends()
}

func TestBacklogOfOneModuleDelaysNoTimerOfAnother(t *testing.T) {
	c := newSendingCluster(t, 0)
	c.deployReceiver("v3", 3)
	c.run("timer:a/1:key:1000:add.a/1.fired", "a/1")
	for range 16 {
		c.run(strings.Repeat("send:a/2:receiver:burn ", 64), "a/2")
	}
	c.advanceTime(time.Second)
	c.applyItems(0)
	require.Greater(t, c.partitions[0].GetStatus().Sends.QueuedCount, uint64(4*sendqueue.MaxSendsPerEntry))
	require.Equal(t, "1", c.run("get:a/1:fired", "a/1"))
}

func TestFullShareOfTheQueueStopsOnlyItsModule(t *testing.T) {
	for _, partitions := range [][]group.ID{{0, 0}, {0, 1}} {
		c := newSendingCluster(t, partitions...)
		c.deployChanged("v3", 3, func(manifest *wire.Manifest) {
			addTargets(manifest)
			manifest.Module = "receiver"
		})
		c.run("timer:a/1:first:60000:add.a/1.a", "a/1")
		queue := c.partitions[0].metadata.Sends
		queue.QueuedBytes += sendqueue.MaxQueuedSendBytes
		queue.Subqueues[0].QueuedBytes += sendqueue.MaxQueuedSendBytes

		command := c.newCommand("timer:a/1:second:1000:add.a/1.fired", "a/1", "b/1")
		require.Equal(t, wire.Code_CODE_OVERLOADED, c.execute(command).Code)
		command.Module = "receiver"
		require.Empty(t, c.formatResult(c.execute(command)))
		c.runSendsFor(time.Second)
		require.Equal(t, "1", c.run("get:a/1:fired", "a/1"))
	}
}

func TestSendsLeaveHalfOfARouteToClients(t *testing.T) {
	c := newSendingCluster(t, 0, 1)
	c.deployReceiver("v3", 3)
	const sendCount = holds.MaxAttemptsPerRoute + 64
	for index := range sendCount {
		c.submit(c.newCommand(fmt.Sprintf("send:a/%d+b/1:receiver:add.b/1.a", index), "a/sender"))
	}
	require.Equal(t, uint64(holds.MaxAttemptsPerRoute/2), c.partitions[0].GetStatus().PendingAttemptCount)
	require.Equal(t, "1", c.run("add:b/2:a", "a/client", "b/2"))
	c.runSendsFor(time.Second)
	c.runSendsFor(time.Second)
	require.Equal(t, fmt.Sprint(sendCount), c.run("get:b/1:a", "b/1"))
	c.requireNoSends()
}
