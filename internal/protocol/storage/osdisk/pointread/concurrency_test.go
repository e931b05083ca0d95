package pointread

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// The workers load, fold and drop the parts of tables during the reads, and most tables have no descriptor.
func TestConcurrentReadsFindEveryKeyWhileTheResidencyChanges(t *testing.T) {
	const lastVersion, changedRowCount, batchKeyCount = 45, 30, 8
	f := newFixture(t, vfs.Default)
	f.options.MaxOpenFiles = 2
	f.Start(f.db, f.options)
	var finishedVersions [keyCount]atomic.Int64
	var decidedCount atomic.Int64
	var isFinished atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isFinished.Store(true)
	for range 2 {
		readers.Go(func() {
			for !isFinished.Load() && !t.Failed() {
				keys, expected := make([][]byte, batchKeyCount), make([]int64, batchKeyCount)
				for position := range keys {
					index := rand.IntN(keyCount)
					keys[position], expected[position] = formatKey(index), finishedVersions[index].Load()
				}
				searches := f.BeginReads(keys)
				for position, key := range keys {
					value, isDecided := searches[position].FinishSearch()
					if !isDecided {
						continue
					}
					decidedCount.Add(1)
					if version, _ := strconv.ParseInt(string(value), 10, 64); version < expected[position] {
						t.Errorf("%s has version %d, expected at least %d", key, version, expected[position])
					}
				}
			}
		})
	}
	for version := int64(1); version <= lastVersion || decidedCount.Load() < 10*keyCount && !t.Failed(); version++ {
		c := change{rows: map[int][]byte{}}
		for range changedRowCount {
			c.rows[rand.IntN(keyCount)] = strconv.AppendInt(nil, version, 10)
		}
		[]func(change){f.ingestChange, f.commitChange}[rand.IntN(2)](c)
		for index := range c.rows {
			finishedVersions[index].Store(version)
		}
		if version%3 == 0 {
			require.NoError(t, f.RunFlush(f.db.Flush))
		}
		f.SetLimitBytes(max(f.demandBytes.Load(), 4<<10) * (1 + rand.Int64N(8)) / 6)
		requestWork(f.planRequests)
	}
}
