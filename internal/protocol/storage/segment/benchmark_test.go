package segment

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/protocol/storage/osdisk"
)

// claimWriter writes what a partition's entries of claims do, and deletes it as the gateway and the archive do.
type claimWriter struct {
	store                   *Store
	entryCount, claimCount  uint64
	dedupKey, key, otherKey []byte
	value                   []byte
}

func setPosition(key []byte, prefix string, position uint64) []byte {
	return binary.BigEndian.AppendUint64(append(key[:0], prefix...), position)
}

func (w *claimWriter) writeEntry(random *rand.Rand, claimsPerEntry int) {
	const entriesPerSecond, entriesPerCheckpoint, intentPrefix = 100, 1000, "igateway\x00"
	store, lagCount := w.store, uint64(2*entriesPerSecond*claimsPerEntry)
	w.entryCount++
	store.BeginEntry()
	w.key = setPosition(w.key, "Le", w.entryCount)
	store.SetShared(w.key, w.value[:260*claimsPerEntry])
	for range claimsPerEntry {
		w.claimCount++
		w.dedupKey = setPosition(w.dedupKey, "d", (10*w.entryCount+random.Uint64N(10))<<16|random.Uint64N(1<<12))
		w.dedupKey = append(binary.BigEndian.AppendUint64(w.dedupKey, random.Uint64()), "member:M0123456"...)
		for offset := 0; offset < 48; offset += 8 {
			binary.LittleEndian.PutUint64(w.value[len(w.value)-185+offset:], random.Uint64())
		}
		if store.Get(w.dedupKey, false) == nil {
			store.Set(w.dedupKey, w.value[len(w.value)-185:])
		}
		w.key = setPosition(w.key, intentPrefix, lagCount+w.claimCount)
		store.Set(w.key, w.value[:120])
		if w.key = setPosition(w.key, intentPrefix, w.claimCount); store.Get(w.key, false) != nil {
			store.Set(w.key, nil)
		}
	}
	w.key = setPosition(w.key, "Ll", w.entryCount)
	store.Set(w.key, w.value[:280*claimsPerEntry])
	if w.entryCount%entriesPerSecond == 0 {
		w.key, w.otherKey = setPosition(w.key, "Le", w.entryCount-entriesPerSecond), setPosition(w.otherKey, "Le", w.entryCount)
		store.DeleteRange(w.key, w.otherKey)
		w.key, w.otherKey = setPosition(w.key, "Ll", 0), setPosition(w.otherKey, "Ll", w.entryCount-min(w.entryCount, 32768/uint64(claimsPerEntry)))
		store.DeleteRange(w.key, w.otherKey)
	}
	store.CommitEntry()
	if store.FinishEntry(); w.entryCount%entriesPerCheckpoint == 0 {
		checkpoint := store.BeginCheckpoint()
		_, _ = checkpoint.WriteFiles() // An error is a fault.
		checkpoint.MarkDurable()
	}
}

// BenchmarkClaim includes the flushes and their syncs. An operation is one claim.
func BenchmarkClaim(b *testing.B) {
	for _, shape := range []struct{ groupCount, claimsPerEntry int }{{8, 25}, {64, 2}, {1024, 1}} {
		b.Run(fmt.Sprintf("groups=%d", shape.groupCount), func(b *testing.B) {
			device, err := osdisk.Open(b.TempDir(), osdisk.Options{})
			require.NoError(b, err)
			defer device.Close()
			var tasks []func()
			directory := NewDirectory(Config{
				Disk: device, PostTask: func(task func()) { tasks = append(tasks, task) }, OnFault: func(err error) { b.Fatal(err) },
			})
			directory.EnableFiles()
			writers, value, random := make([]claimWriter, shape.groupCount), make([]byte, 1<<16), rand.New(rand.NewPCG(1, 1))
			for index := range writers {
				writers[index] = claimWriter{store: directory.NewStore(&layeredRows{copies: []*kvtest.Store{kvtest.NewStore()}}), value: value}
			}
			b.ReportAllocs()
			b.ResetTimer()
			for entry := 0; entry*shape.claimsPerEntry < b.N; entry++ {
				writers[entry%len(writers)].writeEntry(random, shape.claimsPerEntry)
				for ; len(tasks) > 0; tasks = tasks[1:] {
					tasks[0]()
				}
			}
		})
	}
}

// BenchmarkRetry reads random records of a stream whose indexes are many times the size of the cache.
func BenchmarkRetry(b *testing.B) {
	const recordCount, recordsPerCheckpoint = 10_000_000, 20_000
	device, err := osdisk.Open(b.TempDir(), osdisk.Options{})
	require.NoError(b, err)
	defer device.Close()
	directory := NewDirectory(Config{
		Disk: device, Limits: Limits{CacheBytes: 1 << 20}, PostTask: func(func()) {}, OnFault: func(err error) { b.Fatal(err) },
	})
	directory.EnableFiles()
	store := directory.NewStore(&layeredRows{copies: []*kvtest.Store{kvtest.NewStore()}})
	for position := range uint64(recordCount) {
		if store.Set(makeDedupKey(position), makeReceipt(position)); (position+1)%recordsPerCheckpoint == 0 {
			store.BeginCheckpoint()
		}
	}
	store.BeginCheckpoint()
	random, readCount := rand.New(rand.NewPCG(1, 1)), directory.GetStatistics().ReadCount
	for b.Loop() {
		require.NotNil(b, store.Get(makeDedupKey(random.Uint64N(recordCount)), true))
	}
	b.ReportMetric(float64(directory.GetStatistics().ReadCount-readCount)/float64(b.N), "reads/op")
	b.ReportMetric(float64(len(store.fixedStreams[dedupStream].files)), "files")
}
