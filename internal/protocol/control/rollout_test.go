package control_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCopiesOfALargeDeploymentArePaced(t *testing.T) {
	const unpacedBytes, bytesPerSecond, concurrentCount = 128 << 20, 32 << 20, 2
	wasm := make([]byte, 10<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(wasm) // It never fails.
	f, artifact := newFixture(t), buildArtifact(string(wasm), "home", "bank")
	startTime, copyCount := f.scheduler.GetElapsed(), 0
	f.afterStage = func(*fakePartition) {
		copyCount++
		elapsed := f.scheduler.GetElapsed() - startTime
		pacedBytes := (copyCount-concurrentCount)*len(artifact) - unpacedBytes
		require.GreaterOrEqual(t, elapsed.Seconds()*bytesPerSecond, float64(pacedBytes), "copy %d", copyCount)
		if pacedBytes < 0 {
			require.Less(t, elapsed, 100*time.Millisecond, "copy %d", copyCount)
		}
	}
	f.requireActive(f.deploy(1, artifact).CodeHash)
	require.Equal(t, partitionCount, copyCount)
}
