package ledger_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/process/blobstore/faultstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

func TestReadsOfAColdStartShareTheirRoundTrips(t *testing.T) {
	t.Parallel()
	p, backend := newPartitionInMemory(t, 1, 1)
	for epochID := uint64(2); epochID <= 6; epochID++ {
		p.beginEpoch(epochID)
		p.runCommands(1)
		p.archiveBacklog(0)
	}
	p.beginEpoch(7)
	end, err := ledger.ReadEnd(0, p.Machine)
	require.NoError(t, err)
	backend.SetFaults(faultstore.Faults{Latency: requestLatency})
	synctest.Test(t, func(t *testing.T) {
		archive := openTimedLocations(true, backend)
		comparisonCount := countRoundTrips(func() {
			comparison, err := archive.CompareEnd(t.Context(), end, cluster)
			require.NoError(t, err)
			require.Empty(t, comparison.Tails)
		})
		t.Logf("round trips after six epochs: %d", comparisonCount)
		// The checks of a sole endpoint before and after the reads take 4 + 1 round trips.
		require.LessOrEqual(t, comparisonCount, 5+5)
	})
}
