package version

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRangesOverlap(t *testing.T) {
	require.True(t, Range{1, 2}.Overlaps(Range{2, 3}))
	require.False(t, Range{1, 1}.Overlaps(Range{2, 3}))
	require.False(t, Range{2, 3}.Overlaps(Range{1, 1}))
}

func FuzzParseRange(f *testing.F) {
	for _, seed := range []string{"1-1", "2-1", "0-1", "", "1-2-3", "4294967296-4294967297"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := ParseRange(text)
		if err != nil {
			return
		}
		require.True(t, parsed.Contains(parsed.Oldest) && !parsed.Contains(0))
		reparsed, err := ParseRange(parsed.String())
		require.NoError(t, err)
		require.Equal(t, parsed, reparsed)
	})
}
