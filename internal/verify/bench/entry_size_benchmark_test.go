package bench

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/command/modulebuild"
)

const (
	cacheLineBytes = 64
	// evictionBytes is twice a core's second-level cache.
	evictionBytes = 2 << 20
)

// BenchmarkApplyColdEntries is BenchmarkApply for entries of 2 and of 50 commands, each of which finds the core's
// caches evicted. On a node, the log, the sockets and other partitions evict them. Run it with -benchtime 1x.
func BenchmarkApplyColdEntries(b *testing.B) {
	for _, size := range []struct{ partitionCount, commandsPerEntry int }{{64, 2}, {8, 50}} {
		b.Run(fmt.Sprintf("commands=%d", size.commandsPerEntry), func(b *testing.B) {
			table, loader := newApplyCluster(b, size.partitionCount)
			recorder := newLogRecorder(b, table, loader, modulebuild.ClaimsDirectory)
			recorder.commandsPerRound = uint64(size.partitionCount * size.commandsPerEntry)
			setup, claims := recorder.recordWorkload()
			for b.Loop() {
				follower := newApplyNode(b, table, loader)
				follower.replayEntries("setup", setup)
				var before, after runtime.MemStats
				runtime.ReadMemStats(&before)
				duration := follower.replayColdEntries(claims)
				runtime.ReadMemStats(&after)
				b.ReportMetric(float64(duration)/applyClaimCount, "ns/op")
				b.ReportMetric(float64(after.Mallocs-before.Mallocs)/applyClaimCount, "mallocs/op")
				b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/applyClaimCount, "allocated-B/op")
				require.Equal(b, recorder.machines[0].GetOutputDigest(), follower.machines[0].GetOutputDigest())
			}
			b.Logf("output digest of partition 0: %x", recorder.machines[0].GetOutputDigest())
		})
	}
}

// replayColdEntries returns the elapsed time of the entries, without that of the evictions.
func (n *applyNode) replayColdEntries(entries []partitionEntry) (duration time.Duration) {
	evictionBuffer := make([]byte, evictionBytes)
	for chunk := range slices.Chunk(entries, 256) {
		n.runOnLoop(func() error {
			for _, entry := range chunk {
				evictCaches(evictionBuffer)
				startTime := time.Now()
				if _, err := n.applyEntry(entry); err != nil {
					return err
				}
				duration += time.Since(startTime)
			}
			return nil
		})
	}
	return duration
}

//go:noinline
func evictCaches(buffer []byte) {
	for offset := 0; offset < len(buffer); offset += cacheLineBytes {
		buffer[offset]++
	}
}
