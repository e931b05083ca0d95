package rowtable

import (
	"bytes"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOversizedEntryIsKeptInMappedFilesUntilItsCheckpoint(t *testing.T) {
	const rowCount, valueBytes = 4000, 1000
	var mappedCount atomic.Int64
	budget := NewBudget(1 << 20)
	budget.EnableSpilling(func(byteCount int) ([]byte, func(), error) {
		mappedCount.Add(1)
		memory := make([]byte, byteCount)
		return memory, func() {
			clear(memory)
			mappedCount.Add(-1)
		}, nil
	})
	budget.spillBytes = 2 << 20
	s := newTableStore(budget)
	formatValue := func(number int) []byte { return bytes.Repeat([]byte{byte(number)}, valueBytes) }
	requireRows := func() {
		runtime.GC()
		for number := range rowCount {
			require.Equal(t, formatValue(number), s.readValue(formatRecordKey(number), true))
			s.EvictRows()
		}
	}
	for number := range rowCount {
		s.Set(formatRecordKey(number), formatValue(number))
	}
	require.EqualValues(t, 1, mappedCount.Load())
	s.runCheckpoint(t)
	for range 10 {
		requireRows()
	}
	require.Eventually(t, func() bool {
		runtime.GC()
		return mappedCount.Load() == 0
	}, time.Minute, time.Millisecond)
	requireRows()
}
