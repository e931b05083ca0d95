package storage

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nivara-health/quorate/internal/contract/kv"
	"github.com/nivara-health/quorate/internal/contract/kv/kvtest"
)

// Pebble refuses a table whose keys or ranges are out of order, so this also checks the sort.
func TestCheckpointsReachPebbleAsTablesOrBatches(t *testing.T) {
	const tableBytes = 1 << 20
	f := newRealFixture(t, 1)
	f.limits = Limits{}
	f.openStore()
	_, state := f.openGroup(0)
	expected := kvtest.NewStore()
	keys := rapid.Custom(func(t *rapid.T) []byte {
		shared := bytes.Repeat([]byte{0}, rapid.IntRange(1, 14).Draw(t, "sharedLength"))
		return append(shared, rapid.SliceOfN(rapid.ByteRange(0, 2), 0, 3).Draw(t, "suffix")...)
	})
	rapid.Check(t, func(t *rapid.T) {
		if rapid.Bool().Draw(t, "isTable") {
			state.Set([]byte("padding"), make([]byte, tableBytes))
			state.Delete([]byte("padding"))
		}
		for range rapid.IntRange(1, 40).Draw(t, "writeCount") {
			key, end, value := keys.Draw(t, "key"), keys.Draw(t, "end"), rapid.SliceOfN(rapid.Byte(), 0, 2).Draw(t, "value")
			isRange := rapid.IntRange(0, 9).Draw(t, "operation") == 0
			for _, store := range []kv.Store{state, expected} {
				switch {
				case isRange:
					store.DeleteRange(key, end)
				case len(value) == 0:
					store.Delete(key)
				default:
					store.Set(key, value)
				}
			}
		}
		state.FinishEntry(Position{state.GetApplied().Index + 1, 1})
		state.commitAll()
		require.NoError(t, state.Err())
		require.Equal(t, scanAllRows(expected), scanAllRows(state))

		// Written rows stay in memory, which could hide what Pebble has.
		var stored []string
		require.NoError(t, state.scanEngine(nil, keySpaceEnd, new(int), func(key, value []byte) bool {
			stored = append(stored, string(key)+"="+string(value))
			return true
		}))
		require.Equal(t, scanAllRows(expected), stored)
	})
}

func TestRowsThatAreDeletedBeforeTheirCheckpointNeverReachEngine(t *testing.T) {
	const entryCount, retainedCount = 2000, 50
	f := newRealFixture(t, 1)
	f.limits = Limits{DirtyBytes: 1 << 20} // The entries write nine times as much.
	f.openStore()
	_, state := f.openGroup(0)
	expected := kvtest.NewStore()
	makeKey := func(prefix string, index int) []byte { return fmt.Appendf(nil, "%s%06d", prefix, max(index, 0)) }
	for index := 1; index <= entryCount; index++ {
		for _, store := range []kv.Store{state, expected} {
			store.Set(makeKey("Le", index), fmt.Appendf(nil, "%*d", 4000+index*37%1000, index))
			store.DeleteRange(makeKey("Le", 0), makeKey("Le", index-retainedCount+1))
			store.Set(makeKey("q", index), []byte("message"))
			store.Delete(makeKey("q", index-retainedCount))
		}
		state.FinishEntry(Position{uint64(index), 1})
	}
	require.Zero(t, state.frozenMarker.applied.Index, "a batch was written")
	require.Equal(t, scanAllRows(expected), scanAllRows(state))
	f.waitForCallback(state.Flush)
	require.Equal(t, scanAllRows(expected), scanAllRows(state))
	keyCount, err := f.store.engine.EstimateKeyCount(state.prefix[:], state.prefix.getEnd())
	require.NoError(t, err)
	require.InDelta(t, 2*retainedCount, keyCount, retainedCount)
}
