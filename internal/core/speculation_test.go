package core

import (
	"bytes"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/library/probe"
	"github.com/nivara-health/quorate/internal/library/schema"
	"github.com/nivara-health/quorate/internal/library/version"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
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

// accessReportingLoader adds each run's ReferenceAccess to its result. In a real module, it changes the fuel.
type accessReportingLoader struct {
	coretest.Loader
	execution.Program
	// earlyReaderCount readers get the input that the fourth release's workers gave them, which ran them before the writer.
	earlyReaderCount int
	// lateReaderFuel, unless it is 0, is what the second reader uses after the writer. No result then shows the access.
	lateReaderFuel uint64
}

func (l accessReportingLoader) Load(hash execution.CodeHash, read func() (*wire.Artifact, error)) (execution.Program, error) {
	var err error
	l.Program, err = l.Loader.Load(hash, read)
	return l, err
}

func (l accessReportingLoader) Invoke(invocation *execution.Invocation, host execution.Host) (execution.Outcome, error) {
	for index := range l.earlyReaderCount {
		if bytes.Contains(invocation.Request, fmt.Appendf(nil, "get:@fees:k%d", index)) {
			invocation.ReferenceAccess = execution.ReferenceAccessEmpty
		}
	}
	outcome, err := l.Program.Invoke(invocation, host)
	if l.lateReaderFuel == 0 {
		outcome.Result = append(outcome.Result, byte(invocation.ReferenceAccess))
	} else if invocation.ReferenceAccess != execution.ReferenceAccessEmpty && bytes.Contains(invocation.Request, []byte("get:@fees:k1")) {
		outcome.ConsumedFuel += l.lateReaderFuel
	}
	return outcome, err
}

// applyFirstReferenceChange applies an entry with a writer that declares a remote call, and two readers.
func applyFirstReferenceChange(t *testing.T, protocolVersion uint32) *testCluster {
	c := newTestClusterAtVersion(t, protocolVersion, 0, 1)
	c.placement.NamedGroups[schema.ReferenceEntityID] = 0
	c.deployChanged("inner", 2, func(manifest *wire.Manifest) {
		manifest.Module = "inner"
		coretest.AddImports(manifest)
	})
	c.deployChanged("v2", 3, func(manifest *wire.Manifest) {
		coretest.AddImports(manifest, "inner")
		coretest.AddReferenceTables(manifest)
		arguments := []*wire.CallArgument{{FieldPath: "id0", Template: "b/1"}}
		manifest.Handlers[1].Calls = []*wire.CallDeclaration{{ImportName: "inner/run1", EntityCount: 1, Arguments: arguments}}
	})
	results := c.applyItems(0, makeCommandItem(c.newPublishCommand("put:@fees:k:1")),
		makeCommandItem(c.newCommand("get:@fees:k0", "a/1")), makeCommandItem(c.newCommand("get:@fees:k1", "a/2")))
	require.NotZero(t, results[0].PendingAttempt)
	return c
}

// executeLog returns a new replica of partition 0, and its root after each entry.
func executeLog(t *testing.T, c *testCluster, workers runner.Workers, loader accessReportingLoader) (store *kvtest.Store, roots [][]byte) {
	store = kvtest.NewStore()
	replica := c.openMachine(0, store, 0)
	replica.runner.Workers, replica.runner.Loader = workers, loader
	for _, entry := range c.partitions[0].log {
		_, err := replica.Apply(entry)
		require.NoError(t, err)
		roots = append(roots, bytes.Clone(replica.GetTree().GetRoot()))
	}
	return store, roots
}

func TestReferenceWriterThatDeclaresARemoteCallEndsTheSpeculation(t *testing.T) {
	for _, protocolVersion := range []uint32{version.Fourth, version.Fifth} {
		c := applyFirstReferenceChange(t, protocolVersion)
		_, serialRoots := executeLog(t, c, nil, accessReportingLoader{})
		_, parallelRoots := executeLog(t, c, goroutineWorkers(2), accessReportingLoader{})
		require.Equal(t, serialRoots, parallelRoots)
	}
}

// replayFirstReferenceChange replays the history of a replica that ran earlyReaderCount of the two readers before the writer.
func replayFirstReferenceChange(t *testing.T, protocolVersion uint32, earlyReaderCount int) error {
	c := applyFirstReferenceChange(t, protocolVersion)
	c.applyItems(0, makeCommandItem(c.newCommand("get:@fees:later", "a/1")), makeCommandItem(c.newCommand("get:@fees:later", "a/2")))
	return replayLog(t, c, accessReportingLoader{earlyReaderCount: earlyReaderCount})
}

// replayLog replays the history of a replica with loader. The replay's own loader gives no reader another input.
func replayLog(t *testing.T, c *testCluster, loader accessReportingLoader) error {
	archivedStore, archivedRoots := executeLog(t, c, nil, loader)
	store := kvtest.NewStore()
	replica := c.openMachine(0, store, 0)
	replica.runner.Loader = accessReportingLoader{lateReaderFuel: loader.lateReaderFuel}
	for index, entry := range c.partitions[0].log {
		_, err := ApplyRecorded(replica, entry, func(executed *Machine) error {
			if root := executed.GetTree().GetRoot(); !bytes.Equal(root, archivedRoots[index]) {
				return fmt.Errorf("the replay has the root %x, expected %x", root, archivedRoots[index])
			}
			return nil
		})
		if err != nil {
			return err
		}
		require.False(t, replica.runner.UsesOldSpeculation)
	}
	require.Equal(t, readPairs(archivedStore, 0, 0xFF), readPairs(store, 0, 0xFF))
	return nil
}

func TestFirstReferenceChangeReplaysAsTheFourthReleaseRanIt(t *testing.T) {
	require.NoError(t, replayFirstReferenceChange(t, version.Fourth, 0), "without workers")
	require.NoError(t, replayFirstReferenceChange(t, version.Fourth, 2), "with workers")
	require.NoError(t, replayFirstReferenceChange(t, version.Fifth, 0))
	require.ErrorContains(t, replayFirstReferenceChange(t, version.Fifth, 2), "the replay has the root")
}

func TestFirstReferenceChangeReplaysAfterTheOldWorkersStoppedEarly(t *testing.T) {
	require.NoError(t, replayFirstReferenceChange(t, version.Fourth, 1))
}

func TestFirstReferenceChangeReplaysIfOnlyItsFuelDependedOnTheOldWorkers(t *testing.T) {
	c := applyFirstReferenceChange(t, version.Fourth)
	serial, parallel := accessReportingLoader{lateReaderFuel: 2 * coretest.BurnFuel}, accessReportingLoader{earlyReaderCount: 2, lateReaderFuel: 2 * coretest.BurnFuel}
	serialStore, serialRoots := executeLog(t, c, nil, serial)
	parallelStore, parallelRoots := executeLog(t, c, nil, parallel)
	// The archive has only the entries and their leaves. Those are equal for two different states.
	require.Equal(t, serialRoots, parallelRoots)
	require.NotEqual(t, readPairs(serialStore, 0, 0xFF), readPairs(parallelStore, 0, 0xFF))

	for range 6 {
		c.applyItems(0, makeCommandItem(c.newCommand("burn:", "a/1")))
	}
	require.NoError(t, replayLog(t, c, serial))
	err := replayLog(t, c, parallel)
	knownbug.ExpectFailure(t, "stopped_speculation_does_not_replay", func() error { return err })
}
