package ledger_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/verify/knownbug"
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

// A cluster without a gateway releases no hold after an ordinary cold start, so its next one lists from the first of those.
func TestLostDecisionsNeedNoColdSegmentOfAColdStartWithoutALoss(t *testing.T) {
	p, backend := newHookedPartition(t)
	p.runCommands(1)
	p.writeSegment() // The cold start precedes its mark.
	names, err := p.blobs.List(t.Context(), "ledger/00000/0000000000000001/")
	require.NoError(t, err)
	sinceUnixNanos := p.unixNanos
	p.beginEpoch(2)
	p.archiveBacklog(0)
	decisions, err := p.archive.ListLostDecisions(t.Context(), 0, 2, sinceUnixNanos)
	require.NoError(t, err)
	require.Empty(t, decisions)

	backend.Backend = &coldStorageBackend{backend.Backend, names}
	if _, err = p.archive.ListLostDecisions(t.Context(), 0, 2, sinceUnixNanos); err != nil {
		require.ErrorIs(t, err, blobstore.ErrColdStorage)
	}
	knownbug.ExpectFailure(t, "cold_kept_segment_closes_gate", func() error { return err })
}

func TestDamagedLineageOfAnEarlierEpochLetsMatchingListTheDecisions(t *testing.T) {
	p, _ := newHookedPartition(t)
	for _, epochID := range []uint64{2, 3} {
		p.beginEpoch(epochID)
		p.runCommands(1)
		p.archiveBacklog(0)
	}
	listDecisions := func() error {
		_, findErr := p.archive.FindDiscardingEpoch(t.Context(), 0, p.GetLineage().ListEpochs(), cluster)
		_, listErr := p.archive.ListLostDecisions(t.Context(), 0, 3, p.unixNanos)
		return errors.Join(findErr, listErr)
	}
	require.NoError(t, listDecisions())
	require.NoError(t, p.blobs.WriteEncoded(t.Context(), "ledger/00000/epochs/0000000000000001", []byte("damaged")))
	knownbug.ExpectFailure(t, "damaged_lineage_closes_gate", listDecisions)
}
