package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/core/corepb"
)

func TestRepeatedScanDiffersExactlyIfItsRowsDo(t *testing.T) {
	keys, complete := []string{"ra", "rb", "rc"}, kvtest.NewStore()
	for _, key := range keys {
		complete.Set([]byte(key), []byte("value"))
	}
	for lostIndex, lostKey := range keys {
		for limit := 1; limit <= len(keys)+1; limit++ {
			recorder, rowCount := &readRecorder{Store: complete.Clone(), set: &corepb.ReadSet{}}, 0
			recorder.Delete([]byte(lostKey))
			recorder.Scan([]byte("r"), []byte("s"), func(key, _ []byte) bool {
				recorder.Get(key)
				rowCount++
				return rowCount < limit
			})
			require.Equal(t, recorder.set.Digest, RepeatReads(recorder.Store, recorder.set))
			require.Equal(t, lostIndex >= limit, RepeatReads(complete, recorder.set) == recorder.set.Digest, "key %s, limit %d", lostKey, limit)
		}
	}
}
