package client_test

import (
	"fmt"
	"os"
	"runtime/metrics"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/client"
	"github.com/nivara-health/quorate/internal/contract/wire"
	"github.com/nivara-health/quorate/internal/library/schema/schematest"
	"github.com/nivara-health/quorate/internal/process/server/servertest"
)

// readProcessCounts returns this process's counters, by the unit under which they are reported.
func readProcessCounts(b *testing.B) map[string]float64 {
	// The runtime samples one in eight of the times that a goroutine is scheduled.
	const schedulingsPerSample = 8
	text, err := os.ReadFile("/proc/self/io")
	require.NoError(b, err)
	var readCount, writeCount float64
	_, err = fmt.Sscanf(string(text[strings.Index(string(text), "syscr"):]), "syscr: %f\nsyscw: %f", &readCount, &writeCount)
	require.NoError(b, err)
	counts := map[string]float64{"reads/op": readCount, "writes/op": writeCount}
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	for _, count := range samples[0].Value.Float64Histogram().Counts {
		counts["handoffs/op"] += float64(count * schedulingsPerSample)
	}
	return counts
}

// sleepUntil is exact to about 60 µs. The runtime's timers round to 1 ms, which would form batches.
func sleepUntil(deadline time.Time) {
	for remaining := time.Until(deadline); remaining > 0; remaining = time.Until(deadline) {
		duration := syscall.NsecToTimespec(int64(remaining))
		_ = syscall.Nanosleep(&duration, nil)
	}
}

// BenchmarkPacedSubmit counts the work of both ends of one stream, for a node that answers each command by itself
// after 4 ms. 5,000/s is one node's share of 25,000/s. The pacing threads make its CPU time meaningless.
func BenchmarkPacedSubmit(b *testing.B) {
	for _, rate := range []int{100, 5000, 25_000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) { runPacedSubmit(b, time.Second/time.Duration(rate)) })
	}
}

func runPacedSubmit(b *testing.B, interval time.Duration) {
	const serviceTime = 4 * time.Millisecond
	type answer struct {
		dueTime time.Time
		respond func(*wire.Response)
	}
	cluster, hash := servertest.StartCluster(b, 1), schematest.GetCodeHash(0)
	connection, command := newClient(b, cluster, client.Config{}), sampleCommand
	_, err := connection.Submit(b.Context(), command)
	require.NoError(b, err)
	command.Request = []byte(schematest.ClaimJSON)
	answers := make(chan answer, client.DefaultMaxInFlight)
	defer close(answers)
	cluster.Nodes[0].Intercept(func(_ *wire.Request, respond func(*wire.Response)) {
		answers <- answer{time.Now().Add(serviceTime), respond}
	})
	go func() {
		receipt := &wire.Receipt{CommandId: hash[:16], AuditRoot: hash, CodeHash: hash}
		for next := range answers {
			sleepUntil(next.dueTime)
			next.respond(&wire.Response{Result: hash, SessionToken: hash, LeaderNode: 1, Receipt: receipt})
		}
	}()
	var unfinished sync.WaitGroup
	var totalLatency time.Duration
	b.ReportAllocs()
	b.ResetTimer()
	before, start := readProcessCounts(b), time.Now()
	for index := range b.N {
		sleepUntil(start.Add(time.Duration(index) * interval))
		unfinished.Add(1)
		submitTime := time.Now()
		connection.SubmitAsync(b.Context(), command, func(_ *client.Result, err error) {
			if err != nil {
				b.Error(err)
			}
			totalLatency += time.Since(submitTime) - serviceTime
			unfinished.Done()
		})
	}
	unfinished.Wait()
	for unit, count := range readProcessCounts(b) {
		b.ReportMetric((count-before[unit])/float64(b.N), unit)
	}
	b.ReportMetric(float64(totalLatency.Microseconds())/float64(b.N), "added-µs/op")
}
