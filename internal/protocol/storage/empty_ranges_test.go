package storage

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
	"github.com/nivara-health/quorate/internal/protocol/storage/disk"
)

// workCounter counts the rows, deleted or not, that scans of the engine pass.
type workCounter struct {
	disk.Engine
	rowCount int
}

func (c *workCounter) ScanCounting(start, end []byte, skippedCount *int, visit visitFunc) error {
	countedBefore := *skippedCount
	err := c.Engine.ScanCounting(start, end, skippedCount, func(key, value []byte) bool {
		c.rowCount += 1 + *skippedCount - countedBefore
		shouldContinue := visit(key, value)
		countedBefore = *skippedCount
		return shouldContinue
	})
	c.rowCount += *skippedCount - countedBefore
	return err
}

func makeNumberedKey(number int) []byte { return fmt.Appendf(nil, "r%06d", number) }

func TestRepeatedScansPassDeletedRowsOnce(t *testing.T) {
	const rowCount, scanCount, minSkippedRowCount = 20_000, 200, 64
	for _, layer := range []string{"overlay", "dirty", "frozen", "engine"} {
		t.Run(layer, func(t *testing.T) {
			f := newRealFixture(t, 1)
			f.limits = Limits{}
			f.openStore()
			_, state := f.openGroup(0)
			overlay := state.GetOverlay()
			for number := range rowCount {
				overlay.Set(makeNumberedKey(number), []byte("x"))
			}
			state.FinishEntry(Position{1, 1})
			state.commitAll()
			view := f.store.engine.NewSnapshot() // No compaction drops the rows.
			defer view.Close()
			if layer == "overlay" {
				overlay.BeginEntry()
			}
			for number := range rowCount {
				overlay.Delete(makeNumberedKey(number))
			}
			if state.FinishEntry(Position{2, 1}); layer == "frozen" {
				state.freezeDirty()
			} else if layer == "engine" {
				state.commitAll()
			}
			// An older layer is read ahead of this row.
			overlay.Set([]byte("r"), []byte("first"))

			counter := &workCounter{Engine: f.store.engine}
			f.store.engine = counter
			for index := range scanCount {
				require.Equal(t, []string{"r=first"}, scanRows(overlay, []byte("r"), []byte("s"), 1))
				require.Empty(t, scanRows(overlay, makeNumberedKey(scanCount-index), []byte("s"), 1))
			}
			require.GreaterOrEqual(t, counter.rowCount, rowCount)
			require.Less(t, counter.rowCount, 3*rowCount+2*scanCount*minSkippedRowCount)
		})
	}
}

func TestScansAfterRunsOfDeletionsMatchModel(t *testing.T) {
	const keyCount = 600
	runOnBothDisks(t, func(t *testing.T, newFixture fixtureFactory) {
		f, random, expected := newFixture(t, 1), rand.New(rand.NewPCG(1, 2)), kvtest.NewStore()
		f.limits = Limits{}
		f.openStore()
		_, state := f.openGroup(0)
		overlay := state.GetOverlay()
		for step := range uint64(6000) {
			first, length, operation := random.IntN(keyCount), 1, random.IntN(100)
			if random.IntN(3) == 0 {
				length = random.IntN(keyCount / 2)
			}
			start, end := makeNumberedKey(first), makeNumberedKey(first+random.IntN(keyCount))
			for _, store := range []kv.Store{overlay, expected} {
				for number := first; number < first+length && operation < 30; number++ {
					if operation < 10 {
						store.Set(makeNumberedKey(number), fmt.Append(nil, step))
					} else {
						store.Delete(makeNumberedKey(number))
					}
				}
			}
			switch {
			case operation == 30:
				overlay.DeleteRange(start, end)
				expected.DeleteRange(start, end)
			case operation < 34:
			case operation < 37:
				overlay.BeginEntry()
			case operation < 42 && overlay.CountEntries() > 0:
				overlay.CommitEntry()
			case operation < 44:
				state.FinishEntry(Position{step + 1, 1})
				state.freezeDirty()
			case operation < 47:
				state.commitFrozen()
			default:
				expectedRows := scanRows(expected, start, end, length)
				require.Equal(t, expectedRows, scanRows(overlay, start, end, length), "step %d", step)
			}
		}
	})
}
