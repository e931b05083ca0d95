package pointread

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func (f *fixture) mayContainAfterLoading(set *KeySet, key []byte) (mayContain bool) {
	for range 100 {
		if mayContain = set.MayContain(key); !f.serveRequests() {
			break
		}
	}
	return mayContain
}

func TestKeySetHasEveryKeyUntilItIsWritten(t *testing.T) {
	seed := rand.Uint64()
	random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t, vfs.NewMem())
	var set *KeySet
	var captured map[string][]byte
	for step := range 300 {
		[]func(change){f.ingestChange, f.commitChange}[random.IntN(2)](generateChange(random))
		if step%30 == 0 {
			require.NoError(t, f.RunFlush(f.db.Flush))
			set, captured = f.CaptureKeys(), maps.Clone(f.expected)
		}
		if step%7 == 0 {
			f.shuffleResidency(random)
		}
		for key, value := range captured {
			if value != nil && bytes.Equal(value, f.expected[key]) {
				require.True(t, set.MayContain([]byte(key)) && f.mayContainAfterLoading(set, []byte(key)), "seed %d, step %d: %s", seed, step, key)
			}
		}
	}
}

func TestKeySetIgnoresLaterTables(t *testing.T) {
	f := newFixture(t, vfs.NewMem(), disableCompactions)
	f.ingestChange(makeRowChange(0, "old"))
	set := f.CaptureKeys()
	f.ingestChange(makeRowChange(1, "new"))
	require.True(t, f.mayContainAfterLoading(set, formatKey(0)))
	require.False(t, f.mayContainAfterLoading(set, formatKey(1)))
}

const largeTableKeyCount = 20_000

// formatLargeTableKey gives the keys every length modulo 4, and last bytes with the sign bit.
func formatLargeTableKey(index int) []byte {
	return fmt.Appendf(nil, "%06d%s", index, "\x80\xFF\x01"[:index/2%4])
}

// newLargeTableFixture has one table with the keys of even index.
func newLargeTableFixture(t *testing.T, policy pebble.FilterPolicy) *fixture {
	f := newFixture(t, vfs.Default, disableCompactions, func(options *pebble.Options) {
		options.TargetFileSizes[0], options.FlushSplitBytes = 1<<30, 1<<30
		options.Levels[0] = pebble.LevelOptions{BlockSize: 4 << 10, IndexBlockSize: 1 << 10, FilterPolicy: policy}
	})
	batch := f.db.NewBatch()
	for index := range largeTableKeyCount {
		require.NoError(t, batch.Set(formatLargeTableKey(2*index), []byte("value"), nil))
	}
	require.NoError(t, batch.Commit(pebble.NoSync))
	require.NoError(t, f.RunFlush(f.db.Flush))
	return f
}

// countFalsePositives also requires that the table's keys are found.
func (f *fixture) countFalsePositives() (count int) {
	set := f.CaptureKeys()
	for index := range largeTableKeyCount {
		value, isDecided := f.getAfterLoading(formatLargeTableKey(2 * index))
		require.True(f.t, isDecided && value != nil && set.MayContain(formatLargeTableKey(2*index)), "key %d", 2*index)
		if set.MayContain(formatLargeTableKey(2*index + 1)) {
			count++
		}
	}
	return count
}

func TestTableWithoutAFilterGetsOne(t *testing.T) {
	require.Less(t, newLargeTableFixture(t, pebble.NoFilterPolicy).countFalsePositives(), largeTableKeyCount/50)
}

func TestFilterAgreesWithPebble(t *testing.T) {
	policy := bloom.FilterPolicy(10)
	writer := policy.NewWriter(pebble.TableFilter)
	for index := range largeTableKeyCount {
		writer.AddKey(formatLargeTableKey(2 * index))
	}
	encoded := writer.Finish(nil)
	loaded := decodeFilter(encoded)
	require.Equal(t, "fullfilter."+policy.Name(), filterBlockName)
	for index := range 2 * largeTableKeyCount {
		key := formatLargeTableKey(index)
		require.Equal(t, policy.MayContain(pebble.TableFilter, encoded, key), loaded.mayContainHash(hashFilterKey(key)), "key %d", index)
	}
}
