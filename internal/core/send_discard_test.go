package core

import (
	"cmp"
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/sendqueue"
)

func TestDiscardKeepsAnOverdueSendThatIsBlockedOnlyAfterwards(t *testing.T) {
	c := newSendingCluster(t, 0)
	c.run("send:a/2:receiver:add.a/2.discarded", "a/1")
	sendqueue.SetThrottleEnd(c.partitions[0].metadata.Sends, sendqueue.BudgetKey{Module: "receiver"}, c.unixNanos+int64(time.Minute))
	c.run("send:a/2:receiver:add.a/2.kept", "a/1")
	c.runSendsFor(time.Second)
	require.Len(t, c.listFailedSends(), 1)
	require.Equal(t, wire.Code_CODE_OK, c.discardSends("receiver/run1"))
	c.runSendsFor(time.Minute)
	c.runSendsFor(time.Minute)
	c.deployReceiver("v3", 3)
	c.runSendsFor(time.Second)
	require.Equal(t, "- 1", c.run("get:a/2:discarded get:a/2:kept", "a/2"))
	c.requireNoSends()
}

// startRetry leaves the retry of a failed send in an attempt of partition 0, under receiverVersion, and returns its target.
func (c *testCluster) startRetry(receiverVersion string) string {
	c.deployReceiver("faulty", 3)
	c.run("send:a/1+b/1:receiver:add.a/1.a,panic.faulty", "a/1")
	c.runSendsFor(0)
	target := "receiver/run2/" + hex.EncodeToString(c.listFailedSends()[0].CommandId)
	c.deployReceiver(receiverVersion, 4)
	c.advanceTime(time.Minute)
	c.applyItems(0)
	require.Equal(c.t, uint64(1), c.partitions[0].GetStatus().PendingAttemptCount)
	return target
}

func TestDiscardDoesNotSucceedForARetryThatCommits(t *testing.T) {
	c := newSendingCluster(t, 0, 1)
	target := c.startRetry("correct")
	c.submit(c.newCommand("send:a/2:receiver:panic", "a/2"))
	require.Len(t, c.listFailedSends(), 2)
	require.Equal(t, wire.Code_CODE_UNAVAILABLE, c.discardSends(target))
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, c.discardSends("receiver/run2"))
	c.deliverAll()
	require.Equal(t, "1", c.run("get:a/1:a", "a/1"))
	require.Equal(t, wire.Code_CODE_NOT_FOUND, c.discardSends(target))
	require.Equal(t, wire.Code_CODE_OK, c.discardSends("receiver/run2"))
	c.requireReplayMatches()
}

func TestDiscardDropsASendWhoseRetryInFlightFails(t *testing.T) {
	c := newSendingCluster(t, 0, 1)
	c.startRetry("faulty")
	c.reopen(0)
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, c.discardSends("receiver/run2"))
	c.deliverAll()
	c.deployReceiver("correct", 5)
	c.runSendsFor(time.Minute)
	require.Equal(t, "-", c.run("get:a/1:a", "a/1"))
	c.requireNoSends()
}

func TestDiscardWaitsForASendThatADeploymentHasUnblocked(t *testing.T) {
	c := newSendingCluster(t, 0, 1)
	c.run("send:a/1+b/1:receiver:add.a/1.a,panic.faulty", "a/1")
	c.deployReceiver("faulty", 3)
	c.advanceTime(time.Minute)
	c.applyItems(0)
	require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, c.discardSends("receiver/run2"))
	c.deliverAll()
	c.deployReceiver("correct", 4)
	c.runSendsFor(time.Minute)
	require.Equal(t, "-", c.run("get:a/1:a", "a/1"))
	c.requireNoSends()
}

func TestDiscardDropsASendOnTheWayToItsHome(t *testing.T) {
	c := newSendingCluster(t, 0, 1)
	c.run("send:a/1:receiver:add.a/1.a", "b/1")
	c.deployReceiver("correct", 3)
	c.advanceTime(time.Minute)
	c.applyItems(1)
	require.NotEmpty(t, c.partitions[1].metadata.ForwardedSends)
	require.Equal(t, wire.Code_CODE_OK, c.discardSends("receiver/run1"))
	c.runSendsFor(time.Minute)
	require.Equal(t, "-", c.run("get:a/1:a", "a/1"))
	c.requireNoSends()
	c.requireReplayMatches()
}

func TestListHasARetryInFlight(t *testing.T) {
	c := newSendingCluster(t, 0, 1)
	target := c.startRetry("faulty")
	c.reopen(0)
	listed := c.listFailedSends()
	require.Len(t, listed, 1)
	require.Equal(t, target, listed[0].Module+"/"+listed[0].Handler+"/"+hex.EncodeToString(listed[0].CommandId))
	require.Equal(t, "script", listed[0].SenderModule)
	require.Equal(t, uint64(1), listed[0].Failure.TryCount)
	c.deliverAll()
	require.Len(t, c.listFailedSends(), 1)
}

func TestEachPageHasTheRetriesInFlightOfItsSubqueues(t *testing.T) {
	c := newSendingCluster(t, 0, 1)
	c.startRetry("faulty")
	for cursor, expectedCount := range map[string]int{"other\x00script\x00": 1, "receiver\x00script\x00\xff": 1, "receiver\x00z\x00": 0} {
		require.Len(t, c.partitions[0].sends.ListFailedSends([]byte(cursor)).Sends, expectedCount, "cursor %q", cursor)
	}
}

// The log time stands still while a new leader's clock is behind its predecessor's.
func TestDiscardFollowsTheOrderOfEntriesWithOneLogTime(t *testing.T) {
	c := newSendingCluster(t, 0)
	c.advanceTime(time.Second)
	c.applyItems(0)
	c.unixNanos -= int64(100 * time.Millisecond)
	for _, row := range []string{"first", "second", "selected"} {
		c.run("send:a/2:receiver:add.a/2."+row, "a/1")
		c.runSendsFor(0)
		target, listed := "receiver/run1", c.listFailedSends()
		require.NotEmpty(t, listed)
		if row == "selected" {
			newest := slices.MaxFunc(listed, func(a, b *wire.FailedSend) int {
				return cmp.Compare(a.Failure.FirstUnixNanos, b.Failure.FirstUnixNanos)
			})
			target += "/" + hex.EncodeToString(newest.CommandId)
		}
		require.Equal(t, wire.Code_CODE_OK, c.discardSends(target))
	}
	c.run("send:a/2:receiver:add.a/2.kept", "a/1")
	c.runSendsFor(0)
	c.deployReceiver("v3", 3)
	c.runSendsFor(time.Minute)
	require.Equal(t, "- - - 1", c.run("get:a/2:first get:a/2:second get:a/2:selected get:a/2:kept", "a/2"))
	c.requireNoSends()
	c.requireReplayMatches()
}
