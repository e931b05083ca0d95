package ledger_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/contract/loop/systemloop"
	"github.com/nivara-health/quorate/internal/library/audit"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/blobtest"
	"github.com/nivara-health/quorate/internal/protocol/storage"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
)

var leafCount = flag.Uint64("leaves", 10_000_000, "size of the tree in BenchmarkProof")

// BenchmarkProof proves random leaves at random later tree sizes, over a real state store.
func BenchmarkProof(b *testing.B) {
	b.Run("local", func(b *testing.B) { benchmarkProof(b, blobtest.NewDirectory(b), *leafCount) })
	b.Run("directory", func(b *testing.B) { benchmarkProof(b, blobtest.NewDirectory(b), 32_768) })
	b.Run("s3", func(b *testing.B) { benchmarkProof(b, blobtest.NewS3(b), 32_768) })
}

func openState(b *testing.B) *storage.State {
	disk, err := osdisk.Open(b.TempDir(), osdisk.Options{})
	require.NoError(b, err)
	runtime := systemloop.New()
	store, err := storage.Open(storage.Options{Disk: disk, Runtime: runtime})
	require.NoError(b, err)
	b.Cleanup(func() {
		runtime.Stop()
		require.NoError(b, store.Close())
		require.NoError(b, disk.Close())
	})
	// The benchmark's goroutine uses the state, so its own loop must not.
	stoppedLoop := runtime.NewLoop("stopped")
	stoppedLoop.Stop()
	_, state := store.OpenGroup(0, stoppedLoop, stoppedLoop)
	return state
}

func benchmarkProof(b *testing.B, configuration blobstore.Config, localLeafCount uint64) {
	const commandsPerEntry, entriesPerSegment = 64, 36
	state := openState(b)
	p := newTestPartition(b, configuration, state)
	for p.GetTree().GetSize() < *leafCount {
		for range entriesPerSegment {
			p.runCommands(commandsPerEntry)
		}
		p.archiveBacklog(localLeafCount)
		state.FinishEntry(storage.Position{Index: p.index})
	}
	var latencies []time.Duration
	for b.Loop() {
		index := rand.IntN(len(p.receipts))
		receipt, later := p.receipts[index].CloneVT(), p.receipts[index+rand.IntN(len(p.receipts)-index)]
		receipt.TreeSize, receipt.AuditRoot = later.TreeSize, later.AuditRoot
		start := time.Now()
		proof, err := p.proveLeaf(receipt.LeafIndex, receipt.TreeSize)
		latencies = append(latencies, time.Since(start))
		require.NoError(b, err)
		require.NoError(b, audit.VerifyProof(proof, receipt))
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(float64(p.countLocalLedgerBytes()), "local-bytes")
}

// BenchmarkWriteSegment writes the segments of a partition with 300 commands in each. cpu-µs includes the kernel's time.
func BenchmarkWriteSegment(b *testing.B) {
	p := newTestPartition(b, blobtest.NewDirectory(b), kvtest.NewStore())
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	var cpuTime time.Duration
	for b.Loop() {
		p.runCommands(300)
		start := getCPUTime()
		mark := p.writeSegment()
		cpuTime += getCPUTime() - start
		p.applyMark(mark)
	}
	b.ReportMetric(float64(cpuTime.Microseconds())/float64(b.N), "cpu-µs/segment")
}
