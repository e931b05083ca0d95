package rowtable

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func formatRecordKey(number int) []byte { return fmt.Appendf(nil, "r%07d\x00", number) }

func TestCollidingHashesKeepKeysApart(t *testing.T) {
	const hash = 1
	s := newTableStore(NewBudget(1 << 20))
	for index := range byte(100) {
		s.Load([]byte{index}, hash, []byte{index})
	}
	for index := range byte(101) {
		value, _ := s.Get([]byte{index}, hash, true)
		require.Equal(t, map[bool][]byte{true: {index}}[index < 100], value)
	}
}

func TestUpdatesOfHotRowsAllocateNothing(t *testing.T) {
	s, key, value := newTableStore(NewBudget(1<<20)), formatRecordKey(1), []byte("value")
	s.BeginEntry()
	require.Zero(t, testing.AllocsPerRun(100, func() {
		s.BeginEntry()
		s.readValue(key, false)
		s.Set(key, value)
		s.CommitEntry()
		s.EvictRows()
	}))
}

func TestTablesShareTheirBudgetAndKeepHotRows(t *testing.T) {
	const limitBytes, hotKeyCount, coldKeyCount = 8 << 20, 1000, 300_000
	budget := NewBudget(limitBytes)
	idle, busy := newTableStore(budget), newTableStore(budget)
	for _, s := range []*tableStore{idle, busy} {
		for index := range coldKeyCount {
			if hotKey := formatRecordKey(index % hotKeyCount); index < hotKeyCount {
				s.Set(hotKey, hotKey)
			} else if value := s.readValue(hotKey, true); !bytes.Equal(hotKey, value) {
				t.Fatalf("key %q has value %q", hotKey, value)
			}
			s.Set(formatRecordKey(hotKeyCount+index), []byte("record"))
			s.Set(fmt.Appendf(nil, "r%07d\x00claim", index), []byte("claim"))
			if s.EvictRows(); index%5000 == 0 {
				s.runCheckpoint(t)
			}
		}
		s.runCheckpoint(t)
		require.Less(t, s.engineReadCount, hotKeyCount)
	}
	for _, s := range []*tableStore{idle, busy} {
		for s.EvictRows() {
			continue
		}
	}
	require.Less(t, idle.arena.reported.heldBytes, limitBytes/16)
	require.LessOrEqual(t, budget.GetHeldBytes(), int64(limitBytes))
	require.Greater(t, budget.GetHeldBytes(), int64(limitBytes/2))
}

func TestRowsThatFitAfterGrowingAreNotEvicted(t *testing.T) {
	const limitBytes, rowCount = 24 << 20, 100_000
	budget := NewBudget(limitBytes)
	s := newTableStore(budget)
	var expected []byte
	for _, valueBytes := range []int{50, 70, 90} {
		value := bytes.Repeat([]byte{byte(valueBytes)}, valueBytes)
		for position, number := range rand.New(rand.NewPCG(1, 2)).Perm(rowCount) {
			if actual := s.readValue(formatRecordKey(number), true); !bytes.Equal(actual, expected) {
				t.Fatalf("row %d has value %v, expected %v", number, actual, expected)
			}
			s.Set(formatRecordKey(number), value)
			if s.EvictRows(); position%10_000 == 0 {
				s.runCheckpoint(t)
			}
		}
		expected = value
	}
	require.Zero(t, s.engineReadCount)
	require.LessOrEqual(t, budget.GetHeldBytes(), int64(limitBytes))
}

func TestEvictionEndsIfEveryRowStays(t *testing.T) {
	const rowCount = 100
	s := newTableStore(NewBudget(8 * maxChunkBytes))
	for number := range rowCount {
		s.Set(formatRecordKey(number), make([]byte, maxChunkBytes/6))
	}
	require.False(t, s.EvictRows())
	for number := range rowCount {
		require.Len(t, s.readValue(formatRecordKey(number), true), maxChunkBytes/6)
	}
}

func TestRowsThatFillHalfAChunkStayWithinTheBudget(t *testing.T) {
	const limitBytes = 4 << 20
	for _, valueBytes := range []int{maxChunkBytes / 5, maxChunkBytes / 2, maxChunkBytes} {
		budget := NewBudget(limitBytes)
		s := newTableStore(budget)
		for number := range 4 * limitBytes / valueBytes {
			s.Set(formatRecordKey(number), make([]byte, valueBytes))
			s.runCheckpoint(t)
			s.EvictRows()
			require.LessOrEqual(t, budget.GetHeldBytes(), int64(limitBytes))
		}
	}
}

// Each kept chunk expires the next, so a compaction passes through all rows that have no garbage between them.
func TestCompactionOfDenseRowsTakesManySteps(t *testing.T) {
	const limitBytes, rowCount = 16 << 20, 100_000
	budget := NewBudget(limitBytes)
	s := newTableStore(budget)
	for number := range rowCount {
		s.Set(formatRecordKey(number), []byte("value"))
	}
	s.runCheckpoint(t)
	budget.allocatedBytes[hotQueue].Add(limitBytes / 2) // The garbage of other Tables.
	allocatedBytes := budget.GetAllocatedHotBytes()
	s.runCheckpoint(t)
	require.True(t, s.EvictRows())
	require.Less(t, budget.GetAllocatedHotBytes()-allocatedBytes, int64(8*maxChunkBytes))
}

func TestGarbageOfASmallTableIsFreedBelowTheBudget(t *testing.T) {
	budget := NewBudget(1 << 30)
	s := newTableStore(budget)
	for range 200 {
		s.checkpoint = s.BeginCheckpoint()
		for number := range 1000 {
			s.Set(formatRecordKey(number), []byte("moves the frozen row"))
		}
		s.writeCheckpoint(t)
		s.FinishCheckpoint()
		for number := range 1000 {
			s.Set(formatRecordKey(number), []byte("in place"))
		}
	}
	require.Less(t, budget.GetHeldBytes(), int64(1<<20))
}

func TestOnlyABusyClassIsOrderedWhole(t *testing.T) {
	const rowCount = 160 * minWindowCapacity
	s := newTableStore(NewBudget(1 << 30))
	checkScan := func(first, count int) {
		next := first
		s.scanKeys(t, formatRecordKey(first), formatRecordKey(first+count), func(key, _ []byte) bool {
			require.Equal(t, formatRecordKey(next), key)
			next++
			return true
		})
		require.Equal(t, first+count, next)
	}
	// A checkpoint follows each period.
	for _, period := range []struct {
		scanCount int
		isWhole   bool
	}{{minBusyScanCount - 1, false}, {2 * minBusyScanCount, true}, {1, true}, {1, false}} {
		for _, number := range rand.Perm(rowCount) {
			s.Set(formatRecordKey(number), []byte("value"))
		}
		for index := range period.scanCount {
			checkScan(rowCount-70*(index+1), 16)
		}
		orderedCount := s.dirty.classes['r'].order.tree.Len()
		require.True(t, period.isWhole && orderedCount == rowCount || !period.isWhole && orderedCount <= 2*minWindowCapacity, "%+v: %d rows", period, orderedCount)
		s.runCheckpoint(t)
	}
	for _, number := range rand.Perm(rowCount) {
		s.Set(formatRecordKey(number), []byte("value"))
	}
	checkScan(7, rowCount-7)
}

func TestLargeClassIsSorted(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		sharedLength, byteCount := rapid.IntRange(1, 3*digitBytes).Draw(t, "sharedLength"), rapid.IntRange(1, 256).Draw(t, "byteCount")
		s, expected := newTableStore(NewBudget(1<<20)), map[string]bool{}
		for range 8 * minRadixSortItems {
			key := make([]byte, sharedLength)
			for range random.IntN(2 * digitBytes) {
				key = append(key, byte(random.IntN(byteCount)))
			}
			s.Set(key, key)
			expected[string(key)] = true
		}
		var sorted []string
		s.BeginCheckpoint().VisitRows(func(key, _ []byte) { sorted = append(sorted, string(key)) })
		require.Equal(t, slices.Sorted(maps.Keys(expected)), sorted)
	})
}

func TestRowOfAClassWithDeletedRangesIsLoadedOnce(t *testing.T) {
	s, key := newTableStore(NewBudget(1<<20)), formatRecordKey(1)
	s.Set(key, []byte("value"))
	s.DeleteRange(formatRecordKey(2), formatRecordKey(3))
	s.runCheckpoint(t)
	for range 3 {
		require.Equal(t, "value", string(s.readValue(key, true)))
	}
	require.Equal(t, 1, s.engineReadCount)
}
