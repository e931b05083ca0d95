package identifier

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestNextStartSkipsNoVariant(t *testing.T) {
	keys := []string{""}
	for range 4 {
		for _, prefix := range keys {
			for _, suffix := range []string{"\x00", " ", "1", "X", "Y", "x", "y", "z", "\x7f", "\u00a0", "é", "\ufeff"} {
				keys = append(keys, prefix+suffix)
			}
		}
	}
	keys = slices.Compact(slices.Sorted(slices.Values(keys)))[1:]
	for _, allowsPadding := range []bool{false, true} {
		pattern, nextVariant := variantPattern{"XY", "xy", allowsPadding}, ""
		for _, key := range slices.Backward(keys) {
			if pattern.matchesID(key) {
				nextVariant = key
			}
			start := pattern.findNextStart(key)
			require.True(t, start >= key || start == "" && nextVariant == "", "key %q, start %q", key, start)
			require.True(t, start <= nextVariant || nextVariant == "", "key %q, start %q, variant %q", key, start, nextVariant)
		}
		require.NotEmpty(t, nextVariant)
	}
}

func TestFindNextVariantReturnsTheLeastOneNotBelowTheKey(t *testing.T) {
	variants := []string{"B1B", "B1b", "b1B", "b1b"}
	rapid.Check(t, func(t *rapid.T) {
		key, expected := rapid.StringMatching(`[ABCabc]?[012]?[ABCabc]{0,2}`).Draw(t, "key"), ""
		for _, variant := range variants {
			if expected == "" && variant >= key {
				expected = variant
			}
		}
		require.Equal(t, expected, (&variantPattern{upper: "B1B", lower: "b1b"}).findNextStart(key))
	})
}
