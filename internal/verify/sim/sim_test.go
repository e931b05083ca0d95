//go:build !race

// An execution runs on one goroutine, so the race detector would only slow it down.

package sim

import (
	"context"
	"io"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func buildTestModule(t *testing.T) *Module {
	previousPercent := debug.SetGCPercent(400)
	t.Cleanup(func() { debug.SetGCPercent(previousPercent) })
	module, err := BuildModule(context.Background(), "../../testmodules/family")
	require.NoError(t, err)
	t.Cleanup(module.Close)
	return module
}

// The seeds cover each mode. The build tag "long" adds those that reach every fault and step.
func TestSeedKeepsPromisesAndDeterminesExecution(t *testing.T) {
	module := buildTestModule(t)
	var previous Result
	for _, seed := range []uint64{2, 3, 4, firstRestoreSeed, firstFeedSeed, firstLocationSeed} {
		result := Run(module, seed, nil)
		require.NoError(t, result.Err, "replay with: go run ./cmd/quorate-sim replay %d", seed)
		require.Equal(t, result, Run(module, seed, io.Discard))
		require.NotEqual(t, previous.Digest, result.Digest)
		previous = result
	}
}
