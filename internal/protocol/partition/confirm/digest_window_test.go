package confirm

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDigestWindowKeepsItsNewestDigests(t *testing.T) {
	var window, other digestWindow
	for index := uint64(5); index < 100; index++ {
		window.extend(8, index, index)
	}
	require.Less(t, len(window.digests), 16)
	other.extend(8, 94, 94, 95, 0, 0)
	index, isEqual := window.compare(&other)
	require.Equal(t, []any{uint64(96), false}, []any{index, isEqual})
	other.extend(8, 96, 96, 97, 98, 99, 100)
	index, isEqual = window.compare(&other)
	require.Equal(t, []any{uint64(99), true}, []any{index, isEqual})
	other.extend(8, 200, 200)
	index, _ = window.compare(&other)
	require.Zero(t, index)
}
