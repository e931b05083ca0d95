package core

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nivara-health/quorate/sdk/limits"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/holds"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

// runBesideCounter runs script while the rows "first" and "second" of b/1 name other entities after each message.
func (c *testCluster) runBesideCounter(script string, entityIDs ...string) state.Result {
	result, _ := c.runRoundsBesideCounter(40, script, entityIDs...)
	return result
}

// runRoundsBesideCounter also counts how often b/1 was locked. A round takes 50 ms.
func (c *testCluster) runRoundsBesideCounter(roundCount int, script string, entityIDs ...string) (result state.Result, conflictCount int) {
	advanceCounter := func() {
		if c.submit(c.newCommand(fmt.Sprintf("put:b/1:first:a/n%d put:b/1:second:c/n%[1]d", c.lastSerial), "b/1")).Conflict {
			conflictCount++
		}
	}
	advanceCounter()
	getResult := c.startCommand(c.newCommand(script, entityIDs...))
	for range roundCount {
		c.advanceTime(50 * time.Millisecond)
		for sender := range group.ID(len(c.partitions)) {
			for receiver := range group.ID(len(c.partitions)) {
				if sender != receiver {
					c.deliver(sender, receiver)
					advanceCounter()
				}
			}
		}
	}
	return getResult(), conflictCount
}

func TestBusyLastEntityIsNotLockedBeforeARequestStarves(t *testing.T) {
	_, conflictCount := newTestCluster(t, 0, 1).runRoundsBesideCounter(19, "follow:b/1:first", "a/1", "b/1")
	require.Zero(t, conflictCount)
}

func TestReadsOfTheLastEntityDoNotProlongItsLock(t *testing.T) {
	script := "scan:b/1:x:y:9 follow:b/1:first"
	for index := range 200 {
		script = fmt.Sprint("get:b/1:", index, " ", script)
	}
	result, conflictCount := newTestCluster(t, 0, 1).runRoundsBesideCounter(40, script, "a/1", "b/1")
	require.NotNil(t, result.Record)
	require.LessOrEqual(t, conflictCount, 2)
}

func TestRemoteKeyMayDependOnABusyRow(t *testing.T) {
	for _, entityIDs := range [][]string{{"a/1", "b/1"}, {"b/1"}, {"c/1", "b/1"}, {"a/1", "b/1", "c/1"}} {
		c := newTestCluster(t, 0, 1, 2)
		require.Equal(t, "1 1", c.formatResult(c.runBesideCounter("follow:b/1:first add:b/1:a", entityIDs...)), entityIDs)
		require.Equal(t, "1", c.run("get:b/1:a", "b/1"))
		c.requireIdle()
	}
}

func TestRemoteKeysOnTwoPartitionsMayDependOnABusyRow(t *testing.T) {
	for _, entityIDs := range [][]string{{"d/1", "b/1"}, {"b/1"}, {"d/1", "b/1", "d/2"}} {
		c := newTestCluster(t, 0, 1, 2, 3)
		result, _ := c.runRoundsBesideCounter(80, "follow:b/1:first follow:b/1:second", entityIDs...)
		require.Equal(t, "1 1", c.formatResult(result), entityIDs)
		c.requireIdle()
		c.requireReplayMatches()
	}
}

func TestDependentKeyMayBeAmongManyReadsOfTheLastEntity(t *testing.T) {
	script := "follow:b/1:first"
	for index := range 300 {
		script = fmt.Sprintf("get:b/1:before%d %s get:b/1:after%[1]d", index, script)
	}
	require.NotNil(t, newTestCluster(t, 0, 1).runBesideCounter(script, "a/1", "b/1").Record)
}

func TestSendThatThrottlesItsModuleMayDependOnABusyRow(t *testing.T) {
	c := newSendingCluster(t, 0, 1, 2)
	c.runRoundsBesideCounter(600, "send:a/1+b/1:script:burn,follow.b/1.first,follow.b/1.second,add.a/1.a", "a/1")
	c.requireNoSends()
	require.Equal(t, "1", c.run("get:a/1:a", "a/1"))
}

// starveCommand returns once partition 1 has retained its lock on b/1, before the home has learned of that.
func (c *testCluster) starveCommand() (getResult func() state.Result) {
	getResult = c.startCommand(c.newCommand("follow:b/1:first", "a/1", "b/1"))
	for range minObsoleteReadCount + 1 {
		c.advanceTime(100 * time.Millisecond)
		c.deliver(1, 0)
		c.submit(c.newCommand(fmt.Sprint("put:b/1:first:a/n", c.lastSerial), "b/1"))
		c.deliver(0, 1)
	}
	c.reopen(1)
	require.True(c.t, c.partitions[1].holds.IsLocked("account:b/1"))
	return getResult
}

func TestRetainedLockExpiresWithoutItsHome(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	getResult := c.starveCommand()
	dueUnixNanos, _ := c.partitions[1].GetNextDueTime()
	require.Equal(t, c.unixNanos+holds.LockRetentionNanos, dueUnixNanos)
	c.advanceTime(holds.LockRetentionNanos)
	c.applyItems(1)
	require.NotNil(t, c.submit(c.newCommand("put:b/1:first:a/last", "b/1")).Record)
	c.deliverAll()
	require.Equal(t, "1", c.formatResult(getResult()))
	require.Equal(t, "1", c.run("get:a/last:a", "a/last"))
	c.requireIdle()
}

func TestHomeReleasesRetainedLocksIfItDoesNotRestart(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	getResult := c.starveCommand()
	c.partitions[0].metadata.FenceUnixNanos = c.unixNanos
	c.deliverAll()
	require.Equal(t, wire.Code_CODE_TOO_OLD, getResult().Code)
	c.requireIdle()
}

func TestStarvingCommandKeepsTheHandlerSeed(t *testing.T) {
	var seeds []string
	for _, step := range []string{"get:b/1:first", "follow:b/1:first"} {
		c := newTestCluster(t, 0, 1)
		require.NotNil(t, c.runBesideCounter("put:b/2:$seed:x "+step, "a/1", "b/1").Record)
		seeds = append(seeds, c.run("scan:b/2:::9", "b/2"))
	}
	require.NotEmpty(t, seeds[0])
	require.Equal(t, seeds[0], seeds[1])
}

func TestLargeDeclaredRowsCostFewRestarts(t *testing.T) {
	// The second size declares more than an attempt carries.
	for _, rowBytes := range []int{60_000, 200_000} {
		c := newTestCluster(t, 0, 1)
		var steps []string
		for index := range coretest.WideRowCount {
			c.run(fmt.Sprintf("fill:a/1:%d:%d", index, rowBytes), "a/1")
			steps = append(steps, fmt.Sprint("add:a/1:", index))
		}
		steps = steps[max(len(steps)-limits.MaxReadBytes/rowBytes, 0):]
		for range 2 {
			slices.Reverse(steps)
			command := c.newCommand(strings.Join(steps, " ")+" fail:a/1", "a/1", "b/1")
			command.Handler = "wide"
			lastNumber := c.partitions[0].metadata.LastAttemptNumber
			require.Equal(t, "rejected", c.formatResult(c.execute(command)))
			require.LessOrEqual(t, c.partitions[0].metadata.LastAttemptNumber-lastNumber, uint64(6))
		}
	}
}

func TestScansBeyondTheReadLimitAreRejectedBesideLargeDeclaredRows(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2)
	for index := range 36 {
		c.run(fmt.Sprintf("fill:a/1:%d:250000", index), "a/1")
		c.run(fmt.Sprintf("fill:c/%d:%d:262000", index%2, index), "c/1")
	}
	command := c.newCommand("add:a/1:20 scan:c/0:::15 scan:c/1:::18", "a/1", "b/1")
	command.Handler = "wide"
	require.Contains(t, c.execute(command).Record.GetRejection().GetMessage(), "handler read more than")
	c.requireIdle()
}

func TestStarvingCommandCommitsSendsAndIntentsOnce(t *testing.T) {
	c := newSendingCluster(t, 0, 1, 2)
	result := c.runBesideCounter("follow:b/1:first emit:b/1:payment send:c/1:script:add.c/1.a", "a/1", "b/1")
	require.Equal(t, "1", c.formatResult(result))
	c.runSendsFor(0)
	require.Equal(t, "1", c.run("get:c/1:a", "c/1"))
	require.Len(t, readPairs(c.partitions[1].store, state.PendingPrefix, state.PendingPrefix+1), 1)
	require.Empty(t, readPairs(c.partitions[0].store, state.PendingPrefix, state.PendingPrefix+1))
	c.requireNoSends()
}

// The 64 declared rows exceed what an attempt carries, and the run reads 20 of them in a random order.
func TestLargeDeclaredRowsInRandomOrderCostFewRestarts(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	for index := range coretest.WideRowCount {
		c.run(fmt.Sprintf("fill:a/1:%d:200000", index), "a/1")
	}
	var steps []string
	for _, index := range rand.New(rand.NewPCG(2, 0)).Perm(coretest.WideRowCount)[:20] {
		steps = append(steps, fmt.Sprint("add:a/1:", index))
	}
	command := c.newCommand(strings.Join(steps, " ")+" fail:a/1", "a/1", "b/1")
	command.Handler = "wide"
	lastNumber := c.partitions[0].metadata.LastAttemptNumber
	require.Equal(t, "rejected", c.formatResult(c.execute(command)))
	knownbug.ExpectFailure(t, "declared_rows_restart_attempts", func() error {
		if attemptCount := c.partitions[0].metadata.LastAttemptNumber - lastNumber; attemptCount > 6 {
			return fmt.Errorf("the command took %d attempts, expected at most 6", attemptCount)
		}
		return nil
	})
}
