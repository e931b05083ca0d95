package core

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
)

// meteredLoader adds up the fuel of every run.
type meteredLoader struct {
	coretest.Loader
	execution.Program
	consumedFuel *atomic.Uint64
}

func (l meteredLoader) Load(hash execution.CodeHash, read func() (*wire.Artifact, error)) (execution.Program, error) {
	var err error
	l.Program, err = l.Loader.Load(hash, read)
	return l, err
}

func (l meteredLoader) Invoke(invocation *execution.Invocation, host execution.Host) (execution.Outcome, error) {
	outcome, err := l.Program.Invoke(invocation, host)
	l.consumedFuel.Add(outcome.ConsumedFuel)
	return outcome, err
}

func describeResult(result state.Result) string {
	if result.Record == nil {
		return result.Code.String()
	}
	return string(result.Record.Result) + result.Record.Rejection.GetCode()
}

func TestEntryOfLoopingCommandsRunsOneOfThem(t *testing.T) {
	const commandCount, workerCount = 128, 4
	c := newTestCluster(t, 0)
	var items []*corepb.Item
	for index := range commandCount {
		items = append(items, makeCommandItem(c.newCommand("loop", fmt.Sprintf("a/%d", index))))
	}
	resultCounts := map[string]int{}
	for _, result := range c.applyItems(0, items...) {
		resultCounts[describeResult(result)]++
	}
	require.Equal(t, map[string]int{"fuel_exhausted": 1, "CODE_OVERLOADED": commandCount - 1}, resultCounts)

	for workers, maxLoopCount := range map[runner.Workers]uint64{nil: 1, goroutineWorkers(workerCount): workerCount + 1} {
		var consumedFuel atomic.Uint64
		replica := c.openMachine(0, kvtest.NewStore(), 0)
		replica.runner.Workers, replica.runner.Loader = workers, meteredLoader{consumedFuel: &consumedFuel}
		for _, entry := range c.partitions[0].log {
			_, err := replica.Apply(entry)
			require.NoError(t, err)
		}
		require.Equal(t, c.partitions[0].GetOutputDigest(), replica.GetOutputDigest())
		require.LessOrEqual(t, consumedFuel.Load(), maxLoopCount*coretest.LoopFuel+17*runner.ShortRunFuel)
	}
}

func TestThrottledModuleKeepsItsShortRunsAndRunsARefusedCommandOnce(t *testing.T) {
	for _, entityIDs := range [][]string{{"a/1"}, {"a/1", "b/1"}} {
		c := newTestCluster(t, 0, 1)
		require.Equal(t, "fuel_exhausted", c.run("loop", entityIDs...))
		c.reopen(0)
		c.reopen(1)
		long := c.newCommand("add:a/1:a burn", entityIDs...)
		require.Equal(t, wire.Code_CODE_OVERLOADED, c.execute(long).Code)
		require.Equal(t, "1", c.run("add:a/1:a", entityIDs...))
		c.advanceTime(3 * time.Second)
		require.Equal(t, "2", describeResult(c.execute(long)))
		require.Equal(t, "2", describeResult(c.execute(long)))
		c.requireIdle()
		c.requireReplayMatches()
	}
}

func TestDeploymentEndsAThrottle(t *testing.T) {
	c := newTestCluster(t, 0)
	require.Equal(t, "fuel_exhausted", c.run("loop:v1", "a/1"))
	c.deploy("v2", 2)
	require.Equal(t, "1", c.run("loop:v1 burn add:a/1:a", "a/1"))
}

func TestProtocolOneCommitsEveryLoopingCommand(t *testing.T) {
	c := newTestClusterAtVersion(t, version.First, 0)
	for range 3 {
		require.Equal(t, "fuel_exhausted", c.run("loop", "a/1"))
	}
}

func TestLongRunsAreChargedOnlyBesideAnotherModule(t *testing.T) {
	c := newSendingCluster(t, 0)
	countCommitted := func() (count int) {
		for range 20 {
			if c.execute(c.newCommand("burn", "a/1")).Record != nil {
				count++
			}
		}
		return count
	}
	require.Equal(t, 20, countCommitted())
	c.deployReceiver("correct", 3)
	require.Equal(t, 6, countCommitted())
}

func TestCommandThatThrottlesItselfStillDiscoversItsRows(t *testing.T) {
	c := newSendingCluster(t, 0, 1, 2)
	c.deployReceiver("correct", 3)
	require.Equal(t, "1 1 1", c.run("burn burn burn burn burn burn add:b/1:x add:c/1:x add:c/1:y", "a/1"))
}

func TestLoopingQueriesGetFewerAndFewerFullRuns(t *testing.T) {
	for _, protocolVersion := range []uint32{version.First, version.Second} {
		c := newTestClusterAtVersion(t, protocolVersion, 0)
		c.run("put:a/1:a:x", "a/1")
		runQuery := func(script string) string {
			result, isLocal := c.partitions[0].RunQuery(coretest.NewQuery(script, "a/1"), nil, c.unixNanos, audit.Hash{})
			require.True(t, isLocal)
			return describeResult(result)
		}
		var fullRunSeconds []int
		for index := range 5 * 130 {
			if runQuery("loop") == "fuel_exhausted" {
				fullRunSeconds = append(fullRunSeconds, index/5)
			}
			require.Equal(t, "x", runQuery("get:a/1:a"))
			c.advanceTime(200 * time.Millisecond)
		}
		require.Equal(t, []int{0, 3, 11, 27, 58, 121}, fullRunSeconds)
		require.Empty(t, c.partitions[0].metadata.RunDebts, "a local query changed the replicated state")
	}
}

func TestOneTransactionAtATimeCommitsBeyondTheBoundOfItsDebt(t *testing.T) {
	c := newSendingCluster(t, 0, 1, 2)
	c.deployReceiver("correct", 3)
	// The first run is short, so that both commands are admitted.
	newCommand := func(entityID string) *wire.Command {
		script := "get:" + entityID + ":first" + strings.Repeat(" burn", 15)
		for index := range 30 {
			script += fmt.Sprintf(" add:%s:%d", entityID, index)
		}
		return c.newCommand(script, "a/1")
	}
	commands := []*wire.Command{newCommand("b/1"), newCommand("c/1")}
	getFirst, getSecond := c.startCommand(commands[0]), c.startCommand(commands[1])
	c.deliverAll()
	require.ElementsMatch(t, []wire.Code{wire.Code_CODE_OK, wire.Code_CODE_OVERLOADED}, []wire.Code{getFirst().Code, getSecond().Code})
	require.Equal(t, wire.Code_CODE_OVERLOADED, c.execute(newCommand("b/2")).Code)
	c.advanceTime(time.Duration(runner.MaxDebtNanos))
	for _, command := range commands {
		require.Equal(t, "-"+strings.Repeat(" 1", 30), describeResult(c.execute(command)))
	}
	c.requireReplayMatches()
}

func TestAbortedRunsRefuseOnlyTheirTenantUnlessManyHaveThem(t *testing.T) {
	c := newTenantJobCluster(t)
	abortRuns := func(tenant string) {
		for range 20 {
			require.Contains(t, []string{"fuel_exhausted", "CODE_OVERLOADED"}, c.runAsTenant(tenant, "loop"))
		}
		require.Equal(t, "CODE_OVERLOADED", c.runAsTenant(tenant, "get:"+tenant+":a"))
	}
	for index := range 4 {
		abortRuns(fmt.Sprint("a/looping", index))
		c.reopen(0)
		require.Equal(t, "-", c.runAsTenant("a/other", "get:a/other:a"))
	}
	abortRuns("a/fifth")
	require.Equal(t, "CODE_OVERLOADED", c.runAsTenant("a/other", "get:a/other:a"))
	c.advanceTime(time.Second)
	require.Equal(t, "-", c.runAsTenant("a/other", "get:a/other:a"))
	c.requireReplayMatches()
}

func TestLoopOfOneTenantRefusesNoLongRunOfAnother(t *testing.T) {
	c := newTenantJobCluster(t)
	require.Empty(t, c.runAsTenant("a/other", "burn"))
	require.Equal(t, "fuel_exhausted", c.runAsTenant("a/looping", "loop"))
	knownbug.ExpectFailure(t, "tenant_throttles_long_runs_of_others", func() error {
		if result := c.runAsTenant("a/other", "burn"); result == wire.Code_CODE_OVERLOADED.String() {
			return fmt.Errorf("the other tenant's long run got %s, expected a receipt", result)
		}
		return nil
	})
}
