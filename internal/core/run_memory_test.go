package core

import (
	"errors"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/core/state"
)

// busyMemory grants a permit only through waitForPermit.
type busyMemory struct{ waitForPermit func() error }

func (busyMemory) TryAcquirePermit() bool { return false }

func (m busyMemory) AcquirePermit() error { return m.waitForPermit() }

func (busyMemory) RecordLargeRun() {}

func (busyMemory) RecordRun(string, string, int) {}

func (busyMemory) ChargeOutput(int) {}

func TestWaitForMemoryKeepsNoWritesAndChangesNoResult(t *testing.T) {
	c := newTestCluster(t, 0)
	partition, waitCount := c.partitions[0], 0
	partition.runner.Memory = busyMemory{func() error {
		waitCount++
		require.LessOrEqual(t, reflect.ValueOf(&partition.scratch.workspace).Elem().FieldByName("buffer").Cap(), state.MaxReusedBufferBytes)
		return nil
	}}
	c.run("add:a/1:a", "a/1")
	require.Zero(t, waitCount)
	c.run("add:a/1:a "+formatFillScript("a/1", 4), "a/1")
	require.Equal(t, 1, waitCount)
	c.requireReplayMatches()

	errStopped := errors.New("the node has stopped")
	stopping := c.openMachine(0, kvtest.NewStore(), 0)
	stopping.runner.Memory = busyMemory{func() error { return errStopped }}
	var err error
	for _, entry := range partition.log {
		_, err = stopping.Apply(entry)
	}
	require.ErrorIs(t, err, errStopped)
}

type largeRunCounter struct {
	busyMemory
	runCount int
}

func (m *largeRunCounter) RecordLargeRun() { m.runCount++ }

func TestOnlyLargeRunsAreRecorded(t *testing.T) {
	c := newTestCluster(t, 0)
	memory := &largeRunCounter{busyMemory: busyMemory{func() error { return nil }}}
	c.partitions[0].runner.Memory = memory
	c.run("add:a/1:a", "a/1")
	require.Zero(t, memory.runCount)
	c.run("add:a/1:a "+formatFillScript("a/1", 4), "a/1")
	require.Equal(t, 1, memory.runCount)
}
