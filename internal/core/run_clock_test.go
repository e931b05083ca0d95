package core

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/state"
)

// requireAscendingTimes takes the results of stampScript. Each has its position in the order of commits, and its time.
func requireAscendingTimes(t require.TestingT, results []string) {
	times := make([]string, len(results))
	for _, result := range results {
		fields := strings.Fields(result)
		position, err := strconv.Atoi(fields[0])
		require.NoError(t, err)
		times[position-1] = fields[1]
	}
	require.IsNonDecreasing(t, times)
}

const stampScript = "add:b/1:a put:b/1:stamp:$time get:b/1:stamp "

func TestTimesOfAnEntityAscendWithSkewedClocksAndReadsThatDependOnTheTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newTestCluster(t, 0, 1, 2)
		offsets := rapid.SliceOfN(rapid.SampledFrom([]int64{0, 3e6, MaxClockSkewNanos}), 3, 3).Draw(t, "offsets")
		applyWithOffset := func(id group.ID, apply func()) {
			c.unixNanos += offsets[id]
			apply()
			c.unixNanos -= offsets[id]
		}
		var pending []func() state.Result
		for range 150 {
			c.advanceTime(time.Duration(rapid.IntRange(0, 2).Draw(t, "millis")) * time.Millisecond)
			sender, receiver := group.ID(rapid.IntRange(0, 2).Draw(t, "sender")), group.ID(rapid.IntRange(0, 2).Draw(t, "receiver"))
			if sender != receiver {
				applyWithOffset(receiver, func() { c.deliver(sender, receiver) })
				continue
			}
			c.reopen(sender)
			command := c.newCommand(stampScript+rapid.SampledFrom([]string{"", "add:c/$time:a", "add:a/$time:a add:c/$time:a"}).Draw(t, "steps"),
				rapid.SampledFrom([][]string{{"b/1"}, {"a/1", "b/1"}, {"b/1", "c/1"}, {"a/2", "b/1", "c/2"}}).Draw(t, "entityIDs")...)
			applyWithOffset(c.placement.GetPartition(command.Home), func() { pending = append(pending, c.startCommand(command)) })
		}
		c.advanceTime(MaxClockSkewNanos)
		c.deliverAll()
		var results []string
		for _, getResult := range pending {
			if record := getResult().Record; record != nil {
				results = append(results, string(record.Result))
			}
		}
		requireAscendingTimes(t, results)
		c.requireIdle()
		c.requireReplayMatches()
	})
}

// startScheduledRun returns once a command on b/1 waits for its time on partition 1.
func (c *testCluster) startScheduledRun() (getResult func() state.Result) {
	getResult = c.startCommand(c.newCommand(stampScript+"add:a/$time:a", "a/1", "b/1"))
	for range 5 {
		c.deliver(0, 1)
		c.deliver(1, 0)
	}
	require.Equal(c.t, 1, c.countWaiters(1))
	return getResult
}

func TestScheduledRunAdmitsLocalCommandsButNoYoungerLock(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	getResult := c.startScheduledRun()
	require.True(t, c.submit(c.newCommand(stampScript, "b/1", "a/2")).Conflict)
	earlier := c.formatResult(c.submit(c.newCommand(stampScript, "b/1")))
	c.advanceTime(time.Minute)
	later := c.run(stampScript, "b/1")
	require.True(t, strings.HasPrefix(c.formatResult(getResult()), "2 "))
	requireAscendingTimes(t, []string{earlier, c.formatResult(getResult()), later})
}

func TestScheduledRunThatLostHistoryHasDecidedDoesNotRunAgain(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	getResult := c.startScheduledRun()
	restore := c.backUp(1)
	require.True(t, c.awaitScheduledRun())
	restore(2)
	c.runSendsFor(0)
	require.Equal(t, wire.Code_CODE_TOO_OLD, getResult().Code)
	require.Equal(t, "-", c.run("get:b/1:a", "b/1"))
}

func TestMessageFromAClockFarAheadWaitsAndThenOrdersLaterRuns(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	getResult := c.startCommand(c.newCommand(stampScript, "b/1", "a/1"))
	c.unixNanos += int64(time.Minute)
	c.deliver(1, 0)
	messages := c.buildBatch(0, 1).Messages
	c.unixNanos = state.GetRunTime(c.partitions[0].metadata) - 2*MaxClockSkewNanos
	require.Zero(t, c.partitions[1].CountDueMessages(messages, c.unixNanos-1))
	require.Equal(t, 1, c.partitions[1].CountDueMessages(messages, c.unixNanos))
	c.deliver(0, 1)
	requireAscendingTimes(t, []string{c.formatResult(getResult()), c.run(stampScript, "b/1")})
}

func TestReadsMayDependOnBothTheTimeAndABusyRow(t *testing.T) {
	result, _ := newTestCluster(t, 0, 1, 2).runRoundsBesideCounter(200, "follow:b/1:first add:c/$time:a", "a/1", "b/1")
	require.NotNil(t, result.Record)
}

func TestSendThatThrottlesItsModuleMayNameAnEntityAfterTheTime(t *testing.T) {
	for _, burnCount := range []int{1, 10} {
		c := newSendingCluster(t, 0, 1, 2)
		c.runRoundsBesideCounter(4000, "send:a/1+b/1:script:"+strings.Repeat("burn,", burnCount)+"add.c/$$.a,add.a/1.a", "a/1")
		c.requireNoSends()
		require.Equal(t, "1", c.run("get:a/1:a", "a/1"))
	}
}

// runScheduledQuery runs a query of 12 remote entities that depend on the time, with 30 ms for each restart.
func (c *testCluster) runScheduledQuery() (lastAttempt *corepb.Attempt) {
	var steps []string
	for index := range 12 {
		steps = append(steps, fmt.Sprintf("get:a/%d-$time:a", index))
	}
	query := coretest.NewQuery(strings.Join(steps, " "), "a/1", "b/1")
	c.applyItems(0, &corepb.Item{Operation: &corepb.Item_Query{Query: query}})
	for range 300 {
		if held := c.partitions[0].holds.FindHold(holds.AttemptID{Number: c.partitions[0].metadata.LastAttemptNumber}); held != nil {
			lastAttempt = held.Attempt.CloneVT()
		}
		c.advanceTime(30 * time.Millisecond)
		c.applyItems(1)
		c.deliver(0, 1)
		c.deliver(1, 0)
	}
	require.Zero(c.t, c.partitions[0].GetStatus().PendingAttemptCount)
	return lastAttempt
}

func TestQueryWithSlowRestartsIsScheduledOnce(t *testing.T) {
	require.LessOrEqual(t, newTestCluster(t, 0, 1).runScheduledQuery().RestartCount, uint32(26))
}
