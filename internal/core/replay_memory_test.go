package core

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/core/corepb"
	"github.com/nivara-health/quorate/internal/core/state"
)

type countingMemory struct {
	busyMemory
	chargedBytes int
}

func (m *countingMemory) ChargeOutput(byteCount int) { m.chargedBytes += byteCount }

func TestRetriesKeepBoundedResultsAndTheSameDigest(t *testing.T) {
	c := newTestCluster(t, 0)
	c.run(formatFillScript("a/1", 1), "a/1")
	command := c.newCommand("get:a/1:0 get:a/1:0 get:a/1:0", "a/1")
	first, memory := c.submit(command), &countingMemory{}
	require.Greater(t, len(first.Record.Result), 700_000)
	c.partitions[0].runner.Memory = memory
	results, keptBytes := c.applyItems(0, slices.Repeat([]*corepb.Item{makeCommandItem(command)}, 64)...), 0
	for _, result := range results {
		if keptBytes += len(result.Record.Result); !result.IsResultOmitted {
			requireSameRecord(t, first, result)
		}
		require.Equal(t, appendResult(nil, &state.Result{Record: first.Record, Replayed: true}), appendResult(nil, &result))
	}
	require.InDelta(t, maxReplayedBytes, keptBytes, 1<<20)
	require.Equal(t, keptBytes, memory.chargedBytes)
	requireSameRecord(t, first, c.submit(command))
}
