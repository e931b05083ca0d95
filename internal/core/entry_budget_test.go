package core

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/library/version"
)

const burstCommandCount = 20

// formatFillScript writes rowCount rows of 250,000 bytes, from "0" upward.
func formatFillScript(entityID string, rowCount int) string {
	var script strings.Builder
	for index := range rowCount {
		fmt.Fprintf(&script, "fill:%s:%d:250000 ", entityID, index)
	}
	return script.String()
}

// newBurst returns commands in whose script and entity IDs "#" stands for the command's index.
func (c *testCluster) newBurst(script string, entityIDs ...string) (items []*corepb.Item) {
	for index := range burstCommandCount {
		replace := strings.NewReplacer("#", fmt.Sprint(index)).Replace
		items = append(items, makeCommandItem(c.newCommand(replace(script), strings.Fields(replace(strings.Join(entityIDs, " ")))...)))
	}
	return items
}

// countReceipts applies items in one entry of partition 0, and requires that the others are refused as overloaded.
func (c *testCluster) countReceipts(items []*corepb.Item) (receiptCount int) {
	results := c.applyItems(0, items...)
	c.deliverAll()
	for _, result := range results {
		if result = c.getFinalResult("account:a/0", result); result.Record != nil {
			receiptCount++
		} else {
			require.Equal(c.t, wire.Code_CODE_OVERLOADED, result.Code)
			require.True(c.t, result.IsAtCapacity || result.IsPeerAtCapacity)
		}
	}
	return receiptCount
}

func TestEntryRefusesRunsOnceItsBudgetIsSpent(t *testing.T) {
	for _, lastEntityID := range []string{"a/last#", "b/#"} {
		for script, expectedCount := range map[string]int{"burn": 3, formatFillScript(lastEntityID, 16): 5} {
			c := newTestCluster(t, 0, 1)
			burst := c.newBurst(script, "a/#", lastEntityID)
			require.Equal(t, expectedCount, c.countReceipts(burst))
			require.Equal(t, 2*expectedCount, c.countReceipts(burst), "a retry gets its receipt, and a refused command may run")
			c.requireIdle()
			c.requireReplayMatches()
		}
	}
}

func TestEntryOfTheSecondProtocolHasNoBudget(t *testing.T) {
	c := newTestClusterAtVersion(t, version.Second, 0, 1)
	require.Equal(t, burstCommandCount, c.countReceipts(c.newBurst("burn", "a/#")))
	require.Equal(t, burstCommandCount, c.countReceipts(c.newBurst("burn", "a/#", "b/#")))
}

func TestFetchedRowsCountTowardTheBudget(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	burst := c.newBurst("get:a/#:0", "a/#", "b/#")
	for index, item := range burst {
		c.run(formatFillScript(fmt.Sprint("a/", index), 4), fmt.Sprint("a/", index))
		item.GetCommand().Handler = "wide"
	}
	require.Equal(t, 17, c.countReceipts(burst))
}

func TestPreparesLeaveRequestsTheirOwnBudget(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	c.applyItems(0, c.newBurst("burn", "a/#", "b/#")...)
	batch := &corepb.Item{Operation: &corepb.Item_ChannelBatch{ChannelBatch: c.buildBatch(0, 1)}}
	require.Equal(t, "1", c.formatResult(c.applyItems(1, batch, makeCommandItem(c.newCommand("add:b/x:a", "b/x")))[1]))
}

func TestAttemptWithManyRestartsFinishesBesideNewCommandsThatSpendEveryBudget(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2)
	const script = "burn burn burn add:%[1]s:w add:%[1]s:x add:%[1]s:y add:%[1]s:z"
	command := c.newCommand(fmt.Sprintf(script, "a/1"), "a/1", "c/1")
	result := c.submit(command)
	for round := range 5 {
		entityID := fmt.Sprint("b/", round)
		var items []*corepb.Item
		for _, batch := range []*corepb.ChannelBatch{c.buildBatch(1, 2), c.buildBatch(0, 2)} {
			items = append(items, &corepb.Item{Operation: &corepb.Item_ChannelBatch{ChannelBatch: batch}})
		}
		c.applyItems(2, items...)
		c.submit(c.newCommand(fmt.Sprintf(script, entityID), entityID, "c/2"))
		c.deliver(2, 0)
		c.deliver(2, 1)
	}
	require.Equal(t, "1 1 1 1", c.formatResult(c.getFinalResult(command.Home, result)))
	c.deliverAll()
	c.requireIdle()
	c.requireReplayMatches()
}

func TestCommandThatSpendsTheBudgetAloneStillDiscoversItsRows(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	require.Equal(t, "1 1", c.run("burn burn burn add:b/1:x add:b/1:y", "a/1"))
}

func TestSendsBeyondTheBudgetStayQueued(t *testing.T) {
	c := newSendingCluster(t, 0)
	sentScript := strings.NewReplacer(":", ".", " ", ",").Replace(formatFillScript("a/2", 16) + "add:a/2:a")
	c.run(strings.Repeat("send:a/2:script:"+sentScript+" ", 12), "a/1")
	require.Equal(t, uint64(5), c.partitions[0].GetStatus().Sends.ExecutedCount)
	c.runSendsFor(0)
	require.Equal(t, "12", c.run("get:a/2:a", "a/2"))
	c.requireNoSends()
}

func TestCallbacksBeyondTheBudgetRunInLaterEntries(t *testing.T) {
	const intentCount = 150
	c := newTestCluster(t, 0)
	for index := range intentCount {
		c.run(fmt.Sprint("emit:a/1:", index), "a/1")
	}
	var results []*wire.EffectResult
	for _, intent := range c.listIntents(0, true) {
		result := newResult(intent, outcomeApplied)
		result.ResponseBody, results = []byte(strings.Repeat("x", 250_000)), append(results, result)
	}
	c.applyResults(0, results...)
	// The budget of callbacks, and then that of sends, each cover 68 runs.
	require.Equal(t, uint64(intentCount-2*68), c.partitions[0].outboxes.ListOutboxes()[0].CallbackPendingCount)
	c.runSendsFor(0)
	require.Equal(t, fmt.Sprint(intentCount), c.run("get:a/1:applied", "a/1"))
	c.requireNoSends()
}

// countingWorkers is a Loader and Workers that run in turn.
type countingWorkers struct {
	coretest.Loader
	program  execution.Program
	runCount int
}

func (*countingWorkers) GetWorkerCount(int) int { return 4 }

func (*countingWorkers) RunWorkers(workerCount int, run func(int)) {
	for index := range workerCount {
		run(index)
	}
}

func (w *countingWorkers) Load(codeHash execution.CodeHash, read func() (*wire.Artifact, error)) (_ execution.Program, err error) {
	w.program, err = w.Loader.Load(codeHash, read)
	return w, err
}

func (w *countingWorkers) Invoke(invocation *execution.Invocation, host execution.Host) (execution.Outcome, error) {
	w.runCount++
	return w.program.Invoke(invocation, host)
}

func TestWorkersStopAtTheBudgetAndChangeNoResult(t *testing.T) {
	c := newTestCluster(t, 0)
	receiptCount := c.countReceipts(c.newBurst("burn", "a/#")) + c.countReceipts(c.newBurst(formatFillScript("a/#", 16), "a/#"))
	workers := &countingWorkers{}
	machine, err := Open(Config{Placement: &c.placement, Store: kvtest.NewStore(), Loader: workers, Workers: workers}, 0)
	require.NoError(t, err)
	for _, entry := range c.partitions[0].log {
		_, err := machine.Apply(entry)
		require.NoError(t, err)
	}
	require.Equal(t, c.partitions[0].GetOutputDigest(), machine.GetOutputDigest())
	require.Equal(t, [2]int{8, 8}, [2]int{receiptCount, workers.runCount})
}
