package storage

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nivara-health/quorate/internal/group"
	"github.com/nivara-health/quorate/internal/kv"
	"github.com/nivara-health/quorate/internal/loop"
	"github.com/nivara-health/quorate/internal/loop/systemloop"
	"github.com/nivara-health/quorate/internal/storage/osdisk"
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

// claimGenerator makes the reads and writes of claims on one partition.
type claimGenerator struct {
	state     *State
	random    *rand.Rand
	providers *rand.Zipf
	sequence  uint64
	key       []byte
}

const (
	benchmarkGroupCount = 8
	membersPerGroup     = 25_000
	providersPerGroup   = 5_000
	claimsPerEntry      = 16
	// payoutLag is the number of claims after which an outbox row is deleted.
	payoutLag = 500
)

func (c *claimGenerator) makeKey(prefix string, numbers ...uint64) []byte {
	c.key = append(c.key[:0], prefix...)
	for _, number := range numbers {
		c.key = binary.BigEndian.AppendUint64(c.key, number)
	}
	return c.key
}

// makeValue returns bytes of which half are random.
func (c *claimGenerator) makeValue(size int) []byte {
	value := make([]byte, size)
	for offset := 0; offset+8 <= size; offset += 16 {
		binary.LittleEndian.PutUint64(value[offset:], c.random.Uint64())
	}
	return value
}

func (c *claimGenerator) updateRow(key []byte, size int) {
	c.state.Get(key)
	c.state.Set(key, c.makeValue(size))
}

func (c *claimGenerator) applyEntry() {
	for range claimsPerEntry {
		c.sequence++
		member, provider := c.random.Uint64N(membersPerGroup), c.providers.Uint64()
		c.updateRow(c.makeKey("d", c.sequence, c.random.Uint64(), member), 96)
		c.updateRow(c.makeKey("rmember:r05/", member, 0), 64)
		c.state.Get(c.makeKey("rplan:", member%8))
		c.updateRow(c.makeKey("rmember:r05/", member, 1, c.random.Uint64()), 96)
		c.updateRow(c.makeKey("rprovider:r05/", provider, 0), 32)
		c.updateRow(c.makeKey("rprovider:r05/", provider, 1, c.random.Uint64(), c.random.Uint64()), 8)
		c.state.Set(c.makeKey("ibank", c.sequence), c.makeValue(128))
		c.state.Delete(c.makeKey("ibank", c.sequence-payoutLag))
	}
	index := c.state.GetApplied().Index + 1
	c.state.Set(c.makeKey(string(kv.LedgerPrefix)+"e", index), c.makeValue(claimsPerEntry*250))
	c.state.Set(c.makeKey(string(kv.LedgerPrefix)+"t", index), c.makeValue(claimsPerEntry*64))
	c.state.Set(c.makeKey("m"), c.makeValue(400))
	c.state.FinishEntry(Position{index, 1})
}

// BenchmarkClaim reports the CPU time of the whole process per claim, with
// flushes, compactions and garbage collection. Run it with -benchtime 3000000x.
func BenchmarkClaim(b *testing.B) {
	store, runtime := openBenchmarkStore(b)
	var running sync.WaitGroup
	startCPU := getProcessCPUTime(b)
	b.ResetTimer()
	for id := range group.ID(benchmarkGroupCount) {
		applyLoop := runtime.NewLoop("apply")
		_, state := store.OpenGroup(id, applyLoop, applyLoop)
		random := rand.New(rand.NewPCG(rand.Uint64(), 0))
		claims := &claimGenerator{state: state, random: random, providers: rand.NewZipf(random, 1.01, 1, providersPerGroup)}
		var applyNext func()
		applyNext = func() {
			if claims.applyEntry(); claims.sequence < uint64(b.N/benchmarkGroupCount) {
				applyLoop.Post(applyNext)
				return
			}
			state.Flush(running.Done)
		}
		running.Add(1)
		applyLoop.Post(applyNext)
	}
	running.Wait()
	b.ReportMetric(float64(getProcessCPUTime(b)-startCPU)/float64(b.N), "cpu-ns/claim")
	b.ReportMetric(float64(store.GetStatistics().EngineReadCount)/float64(b.N), "engine-reads/claim")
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
	random := rand.New(rand.NewPCG(1, 0))
	claims := &claimGenerator{state: source.OpenOfflineState(1), random: random, providers: rand.NewZipf(random, 1.01, 1, providersPerGroup)}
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
