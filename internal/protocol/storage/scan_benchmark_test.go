package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkFirstScanOfShortLivedRows is core.Open's scan of the holds,
// after four seconds of 10,000 transactions a second.
func BenchmarkFirstScanOfShortLivedRows(b *testing.B) {
	const rowCount = 40_000
	f := newRealFixture(b, 1)
	f.limits = Limits{}
	f.openStore()
	_, state := f.openGroup(0)
	for index := 0; b.Loop(); index++ {
		b.StopTimer()
		state.FinishEntry(Position{uint64(index + 1), 1})
		state.commitAll()
		for number := range rowCount {
			state.Set(makeNumberedKey(index*rowCount+number), []byte("x"))
			state.Delete(makeNumberedKey(index*rowCount + number))
		}
		b.StartTimer()
		require.Empty(b, scanRows(state, []byte("r"), []byte("s"), 1))
	}
}
