package storage

import (
	"fmt"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/contract/group"
	"github.com/nivara-health/quorate/internal/contract/loop"
	"github.com/nivara-health/quorate/internal/contract/loop/systemloop"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
)

func openBenchmarkStore(b *testing.B) (*Store, *systemloop.Runtime) {
	device, err := osdisk.Open(b.TempDir(), osdisk.Options{})
	require.NoError(b, err)
	runtime := systemloop.New()
	store, err := Open(Options{Disk: device, Runtime: runtime})
	require.NoError(b, err)
	b.Cleanup(func() {
		runtime.Stop()
		require.NoError(b, store.Err())
		require.NoError(b, store.Close())
		require.NoError(b, device.Close())
	})
	return store, runtime
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkAppend has each group append a 1 KiB entry as soon as its previous one is synced.
func BenchmarkAppend(b *testing.B) {
	for _, groupCount := range []int{1, 8, 64} {
		b.Run(fmt.Sprintf("groups=%d", groupCount), func(b *testing.B) {
			store, runtime := openBenchmarkStore(b)
			var running sync.WaitGroup
			startCPU := getProcessCPUTime(b)
			b.ResetTimer()
			for id := range group.ID(groupCount) {
				raftLoop := runtime.NewLoop("raft")
				log, _ := store.OpenGroup(id, raftLoop, raftLoop)
				running.Add(1)
				appendSerially(raftLoop, log, uint64(b.N/groupCount), running.Done)
			}
			running.Wait()
			statistics := store.GetStatistics()
			syncCount := float64(max(statistics.SyncCount, 1))
			b.ReportMetric(float64(getProcessCPUTime(b)-startCPU)/float64(b.N), "cpu-ns/append")
			b.ReportMetric(float64(statistics.RecordCount)/syncCount, "appends/sync")
			b.ReportMetric(float64(statistics.SyncDuration)/syncCount, "ns/sync")
		})
	}
}

func appendSerially(raftLoop loop.Loop, log *Log, count uint64, done func()) {
	data, term := make([]byte, 1<<10), uint64(1)
	var appendNext func()
	appendNext = func() {
		index := log.GetLastPosition().Index + 1
		if index > count {
			done()
			return
		}
		log.Append(Update{Entries: []*raftpb.Entry{{Index: &index, Term: &term, Data: data}}}, appendNext)
	}
	raftLoop.Post(appendNext)
}

// BenchmarkSnapshot copies a state of b.N claims to another store in chunks of
// 256 KiB, and times the two sides separately. Run it with -benchtime 1000000x.
func BenchmarkSnapshot(b *testing.B) {
	source, _ := openBenchmarkStore(b)
	claims := newClaimGenerator(source.OpenOfflineState(1), 25_000)
	for claims.sequence < uint64(b.N) {
		claims.applyEntry()
	}
	snapshot, err := claims.state.NewSnapshot()
	require.NoError(b, err)
	defer snapshot.Close()
	var chunks [][]byte
	var megabytes float64
	b.ResetTimer()
	for isLast := false; !isLast; {
		var chunk []byte
		chunk, isLast, err = snapshot.ReadChunk(256 << 10)
		require.NoError(b, err)
		chunks, megabytes = append(chunks, chunk), megabytes+float64(len(chunk))/1e6
	}
	readSeconds := b.Elapsed().Seconds()

	target, _ := openBenchmarkStore(b)
	install := target.OpenOfflineState(1).BeginInstall()
	startCPU := getProcessCPUTime(b)
	b.ResetTimer()
	for _, chunk := range chunks {
		require.NoError(b, install.WriteChunk(chunk))
	}
	require.NoError(b, target.engine.Flush())
	b.ReportMetric(megabytes/readSeconds, "read-MB/s")
	b.ReportMetric(megabytes/b.Elapsed().Seconds(), "install-MB/s")
	b.ReportMetric(float64((getProcessCPUTime(b)-startCPU).Microseconds())/megabytes, "install-cpu-µs/MB")
}
