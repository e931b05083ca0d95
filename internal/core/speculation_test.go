package core

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/library/probe"
)

type goroutineWorkers int

func (w goroutineWorkers) GetWorkerCount(int) int { return int(w) }

func (goroutineWorkers) RunWorkers(workerCount int, run func(int)) {
	var running sync.WaitGroup
	for index := range workerCount {
		running.Go(func() { run(index) })
	}
	running.Wait()
}

// The scripts also access undeclared and remote entities, scan, and depend on their seed.
// Some commands are repeated, and cross-partition ones take locks in the middle of an entry.
func TestParallelExecutionEqualsSerialOrder(t *testing.T) {
	countsBefore := probe.GetCounts()
	rapid.Check(t, func(t *rapid.T) {
		c := newTestCluster(t, 0, 0, 0, 1)
		var commands []*wire.Command
		for range rapid.IntRange(1, 5).Draw(t, "entryCount") {
			var items []*corepb.Item
			for range rapid.IntRange(2, 24).Draw(t, "itemCount") {
				script, entityIDs := drawRequest(t)
				home := rapid.SampledFrom([]string{"a/1", "a/2", "b/1", "b/2", "c/1"}).Draw(t, "home")
				entityIDs = append([]string{home}, entityIDs[:rapid.IntRange(0, 1).Draw(t, "otherCount")]...)
				commands = append(commands, c.newCommand(script+" put:"+home+":seed:$seed", entityIDs...))
				if rapid.IntRange(0, 9).Draw(t, "isRetry") == 9 {
					commands = append(commands, rapid.SampledFrom(commands).Draw(t, "retried"))
				}
				items = append(items, makeCommandItem(commands[len(commands)-1]))
			}
			c.applyItems(0, items...)
			if rapid.Bool().Draw(t, "deliver") {
				c.deliverAll()
			}
		}

		serial, store := c.partitions[0], kvtest.NewStore()
		parallel := c.openMachine(0, store, 0)
		parallel.runner.Workers = goroutineWorkers(rapid.IntRange(2, 4).Draw(t, "workerCount"))
		for _, entry := range serial.log {
			_, err := parallel.Apply(entry)
			require.NoError(t, err)
		}
		require.Equal(t, serial.GetTree().GetRoot(), parallel.GetTree().GetRoot())
		require.Equal(t, readPairs(serial.store, 0, 0xFF), readPairs(store, 0, 0xFF))
	})
	for _, name := range []string{"core.use_speculation", "core.discard_speculation"} {
		require.Greater(t, probe.GetCounts()[name], countsBefore[name], name)
	}
}
