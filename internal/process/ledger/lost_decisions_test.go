package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMissingDiscardedSegmentIsAnUnreadableDecision(t *testing.T) {
	const segmentsPerEpoch = 3
	testCases := map[string]struct {
		deletedIndexes []int
		expectedCount  int
	}{
		"none":                         {},
		"first of the kept epoch":      {[]int{0}, 1},
		"inner":                        {[]int{1}, 1},
		"last of the kept epoch":       {[]int{2}, 1},
		"first of the discarded epoch": {[]int{3}, 1},
		"last of the discarded epoch":  {[]int{5}, 1},
		"all":                          {[]int{0, 1, 2, 3, 4, 5}, 2},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			p, _ := newHookedPartition(t)
			listSegments := func() []string {
				names, err := p.blobs.List(t.Context(), "ledger/00000/")
				require.NoError(t, err)
				return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "ledger/00000/0") })
			}
			archiveSegments := func() {
				for range segmentsPerEpoch {
					p.runCommands(1)
					p.applyMark(p.writeSegment())
				}
			}
			archiveSegments()
			kept, keptCount := p.clonePartition(), len(listSegments())
			archiveSegments()
			p.beginEpoch(2)
			archiveSegments()
			discardedNames := listSegments()[keptCount:]
			require.Len(t, discardedNames, 2*segmentsPerEpoch)
			kept.beginEpoch(3)
			kept.writeSegment()
			for _, index := range testCase.deletedIndexes {
				require.NoError(t, p.blobs.Delete(t.Context(), discardedNames[index]))
			}

			decisions, err := p.archive.ListLostDecisions(t.Context(), 0, 3, 0)
			require.NoError(t, err)
			require.Len(t, decisions, testCase.expectedCount)
			for _, decision := range decisions {
				require.Equal(t, "unreadable", decision.Action)
			}
		})
	}
}
