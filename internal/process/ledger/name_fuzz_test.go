package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseSegmentName(f *testing.F) {
	f.Add(segmentRange{afterIndex: 1, lastIndex: 9, beginLeaf: 5000, endLeaf: 5008}.formatName("epoch/"))
	f.Fuzz(func(t *testing.T, name string) {
		if parsed, err := parseSegmentName("epoch/", name); err == nil {
			require.Equal(t, name, parsed.formatName("epoch/"))
			require.Less(t, parsed.afterIndex, parsed.lastIndex)
		}
	})
}
