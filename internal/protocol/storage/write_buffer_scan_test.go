package storage

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScanContinuesPastSelectedRows(t *testing.T) {
	const rowCount = 10 * minSelectedRows
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "r%06d", index) }
	for _, rangeLength := range []int{0, 1, minSelectedRows, 2 * minSelectedRows, 2*minSelectedRows + 1, rowCount - 7} {
		buffer := newWriteBuffer()
		for _, index := range rand.Perm(rowCount) {
			buffer.writeRow(formatKey(index), hashKey(formatKey(index)), []byte("value"), true)
		}
		nextIndex := 7
		require.NoError(t, buffer.scanOver(formatKey(7), formatKey(7+rangeLength), func(key, _ []byte) bool {
			require.Equal(t, formatKey(nextIndex), key)
			nextIndex++
			return true
		}, func(_, _ []byte, _ visitFunc) error { return nil }))
		require.Equal(t, 7+rangeLength, nextIndex)
		require.Equal(t, rangeLength >= 2*minSelectedRows, buffer.classes['r'].order != nil, "only a long range needs the order")
	}
}
