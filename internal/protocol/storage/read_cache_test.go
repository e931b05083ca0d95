package storage

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestReadCacheKeepsRowsThatFitAfterGrowing(t *testing.T) {
	const rowCount = 100_000
	budget := &cacheBudget{limitBytes: 18 << 20}
	cache := readCache{budget: budget}
	random := rand.New(rand.NewPCG(1, 2))
	missCount := 0
	var expected []byte
	for _, valueBytes := range []int{50, 70, 90} {
		value := bytes.Repeat([]byte{byte(valueBytes)}, valueBytes)
		for _, index := range random.Perm(rowCount) {
			key := fmt.Appendf(nil, "r%07d", index)
			if actual, isCached := cache.getValue(key, hashKey(key)); isCached && !bytes.Equal(actual, expected) {
				t.Fatalf("the value of %s is %v, expected %v", key, actual, expected)
			} else if !isCached && expected != nil {
				missCount++
			}
			cache.writeRow(key, hashKey(key), value, true)
		}
		expected = value
	}
	if missCount > rowCount/20 {
		t.Errorf("%d reads missed, expected at most %d", missCount, rowCount/20)
	}
	if size := len(cache.chunks) * budget.getChunkBytes(); int64(size) > budget.limitBytes {
		t.Errorf("the chunks have %d bytes, expected at most %d", size, budget.limitBytes)
	}
	if cache.dropRows(); budget.garbageBytes.Load() != 0 {
		t.Errorf("garbageBytes is %d after dropRows, expected 0", budget.garbageBytes.Load())
	}
}
