package kv_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
)

func scanPairs(store kv.Store, start, end []byte, maxCount int) (pairs []string) {
	store.Scan(start, end, func(key, value []byte) bool {
		pairs = append(pairs, string(key)+"="+string(value))
		return len(pairs) < maxCount
	})
	return pairs
}

func TestScratchStoreEqualsACopyOfItsBase(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawBytes := func() []byte { return rapid.SliceOfN(rapid.ByteRange('a', 'c'), 1, 2).Draw(t, "bytes") }
		base := kvtest.NewStore()
		for range 8 {
			base.Set(drawBytes(), drawBytes())
		}
		original, expected, scratch := base.Clone(), base.Clone(), kv.NewScratchStore(base)
		for range 20 {
			first, second, operation := drawBytes(), drawBytes(), rapid.IntRange(0, 3).Draw(t, "operation")
			for _, store := range []kv.Store{expected, scratch} {
				switch operation {
				case 0:
					store.Delete(first)
				case 1:
					store.DeleteRange(first, second)
				default:
					store.Set(first, second)
				}
			}
			start, end, maxCount := drawBytes(), drawBytes(), rapid.IntRange(1, 12).Draw(t, "maxCount")
			require.Equal(t, expected.Get(start), scratch.Get(start))
			require.Equal(t, scanPairs(expected, start, end, maxCount), scanPairs(scratch, start, end, maxCount))
		}
		require.Equal(t, scanPairs(original, nil, []byte("d"), 99), scanPairs(base, nil, []byte("d"), 99))
	})
}
