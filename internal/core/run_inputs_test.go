package core

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/nivara-health/quorate/internal/core/holds"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/contract/execution"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/core/coretest"
	"github.com/nivara-health/quorate/internal/core/runner"
	"github.com/nivara-health/quorate/internal/core/state"
)

// seedRecorder is a Loader that records the seeds of each command's runs.
type seedRecorder struct {
	coretest.Loader
	program execution.Program
	seeds   map[[state.CommandIDBytes]byte][][32]byte
}

func (r *seedRecorder) Load(codeHash execution.CodeHash, read func() (*wire.Artifact, error)) (execution.Program, error) {
	program, err := r.Loader.Load(codeHash, read)
	return &seedRecorder{program: program, seeds: r.seeds}, err
}

func (r *seedRecorder) Invoke(invocation *execution.Invocation, host execution.Host) (execution.Outcome, error) {
	r.seeds[invocation.CommandID] = append(r.seeds[invocation.CommandID], invocation.Seed)
	return r.program.Invoke(invocation, host)
}

func TestEveryRunOfACommandHasTheSameSeed(t *testing.T) {
	c := newTestCluster(t, 0, 1, 2)
	recorder := &seedRecorder{seeds: map[[state.CommandIDBytes]byte][][32]byte{}}
	c.partitions[0].runner.Loader = recorder
	c.submit(c.newCommand("add:b/1:a", "b/1", "c/1"))
	command := c.newCommand("add:b/1:a", "a/1")
	require.True(t, c.execute(command).Conflict)
	require.Equal(t, "2", c.formatResult(c.execute(command)))
	other := c.newCommand("add:a/1:a", "a/1")
	c.execute(other)

	seeds := recorder.seeds[[state.CommandIDBytes]byte(command.Id)]
	require.Equal(t, [][32]byte{seeds[0], seeds[0], seeds[0]}, seeds, "before the conflict, in the retry, and in its restart")
	require.NotEqual(t, seeds[0], recorder.seeds[[state.CommandIDBytes]byte(other.Id)][0])
}

// measureTimeLag runs step, whose rows are on the home. It returns by how much the command's time precedes a moment after its first run.
func (c *testCluster) measureTimeLag(step string) time.Duration {
	command := c.newCommand(step+" put:b/1:read:$time", "a/1", "b/1")
	result := c.submit(command)
	c.deliver(0, 1)
	c.advanceTime(time.Millisecond)
	laterUnixNanos := c.unixNanos
	c.deliverAll()
	c.formatResult(c.getFinalResult(command.Home, result))
	runUnixNanos, err := strconv.ParseInt(c.run("get:b/1:read", "b/1"), 10, 64)
	require.NoError(c.t, err)
	return time.Duration(laterUnixNanos - runUnixNanos)
}

func TestRemoteKeyThatDependsOnTheTimeKeepsNoEarlierTime(t *testing.T) {
	for _, step := range []string{"add:a/1:$time", "scan:a/1:$time::5", "scan:a/1::$time:5", "emit:a/1:$time"} {
		c := newTestCluster(t, 0, 1)
		require.Negative(t, c.measureTimeLag(step), step)
		c.requireIdle()
		c.requireReplayMatches()
	}
}

func TestRemoteKeyThatHashesTheTimeKeepsNoEarlierTimeInALargeTable(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	for index := range 20 * runner.LookaheadRowCount {
		c.run(fmt.Sprint("emit:a/1:", index), "a/1")
	}
	require.Negative(t, c.measureTimeLag("emit:a/1:$time"))
	c.requireIdle()
}

func TestRemoteReadThatDependsOnTheTimeEqualsALocalOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := newTestCluster(t, 0, 1)
		// Each entry advances the time by a microsecond.
		stepNanos, script := rapid.SampledFrom([]int{10, 100, 1000, 3000}).Draw(t, "stepNanos"), "get:a/1:a"
		for index := range rapid.SampledFrom([]int{0, 5, 255, 256, 257, 600}).Draw(t, "rowCount") {
			script += fmt.Sprintf(" put:a/1:%d:%d", c.unixNanos+int64(index*stepNanos), index)
		}
		c.run(script, "a/1")
		format := rapid.SampledFrom([]string{"get:a/1:%s", "scan:a/1:%s::3", "scan:a/1:%s::300", "scan:a/1::%s:300"}).Draw(t, "format")
		remote := c.run(fmt.Sprintf(format, "$time")+" put:b/1:read:$time", "a/1", "b/1")
		require.Equal(t, c.run(fmt.Sprintf(format, c.run("get:b/1:read", "b/1")), "a/1"), remote)
	})
}

// A decider that has not adopted keyed leaves yet derives its leaf's salt from this seed.
func TestAttemptWithADiscoveredReadCarriesASeedOfItsEntry(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	seeds := map[string]bool{string(make([]byte, 32)): true}
	for _, home := range []string{"a/1", "a/2"} {
		number := c.submit(c.newCommand("add:b/1:a", home)).PendingAttempt
		seeds[string(c.partitions[0].holds.FindHold(holds.AttemptID{Number: number}).Attempt.FirstRun.Seed)] = true
	}
	require.Len(t, seeds, 3)
}
