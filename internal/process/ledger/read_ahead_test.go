package ledger_test

import (
	"iter"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nivara-health/quorate/internal/library/feed"
	"github.com/nivara-health/quorate/internal/process/blobstore"
	"github.com/nivara-health/quorate/internal/process/blobstore/faultstore"
	"github.com/nivara-health/quorate/internal/process/ledger"
)

const requestLatency = 25 * time.Millisecond

// newPartitionInMemory returns a partition with the feed, and with segmentCount further segments of commandCount commands.
func newPartitionInMemory(t *testing.T, segmentCount, commandCount int) (*testPartition, *faultstore.Backend) {
	p, backend := newPartitionWithFeed(t), faultstore.New()
	p.blobs = blobstore.NewWithBackend(backend, faultstore.GetKeys)
	p.archive = ledger.NewArchiveAt(p.blobs)
	require.NoError(t, p.archive.Initialize(t.Context(), cluster))
	for range segmentCount {
		p.runCommands(commandCount)
		p.archiveBacklog(0)
	}
	return p, backend
}

func readLastRoot(t *testing.T, archive *ledger.Archive) (root []byte) {
	for entry, err := range archive.ReadEntries(t.Context(), 0, 0, ledger.Position{}) {
		require.NoError(t, err)
		root = entry.AuditRoot
	}
	return root
}

// countRoundTrips returns the simulated duration of read, in requests.
func countRoundTrips(read func()) int {
	start := time.Now()
	read()
	return int(time.Since(start) / requestLatency)
}

func TestSequentialReadersOverlapTheirRequests(t *testing.T) {
	t.Parallel()
	p, backend := newPartitionInMemory(t, 300, 20)
	backend.SetFaults(faultstore.Faults{Latency: requestLatency})
	synctest.Test(t, func(t *testing.T) {
		archive := openTimedLocations(true, backend)
		replayCount := countRoundTrips(func() { require.Equal(t, p.GetTree().GetRoot(), readLastRoot(t, archive)) })
		state := p.GetChangeLog().GetState()
		feedCount := countRoundTrips(func() {
			for leafIndex := state.Start.LeafIndex; leafIndex < state.PrunedTreeSize; {
				blocks, err := archive.FetchChanges(t.Context(), 0, p.GetLineage().ListEpochs(), leafIndex, state.PrunedTreeSize)
				require.NoError(t, err)
				for _, block := range blocks {
					require.Equal(t, leafIndex, feed.GetHeader(block).FirstLeafIndex)
					leafIndex = feed.GetHeader(block).EndLeafIndex
				}
			}
		})
		t.Logf("round trips for 300 segments: %d in a replay, %d in the feed", replayCount, feedCount)
		require.Less(t, replayCount, 50)
		require.Less(t, feedCount, 75)
	})
}

// A roll-forward keeps a reader of each partition open, and advances only some.
func TestStalledReadersShareTheWindowAndBlockNoOtherReader(t *testing.T) {
	t.Parallel()
	p, backend := newPartitionInMemory(t, 30, 1)
	synctest.Test(t, func(t *testing.T) {
		archive := openTimedLocations(true, backend)
		const readerCount, readEntryCount = 1024, 20
		var readers []func() (*ledger.Entry, error, bool)
		advanceReader := func(index int) {
			_, err, _ := readers[index]()
			require.NoError(t, err)
		}
		for index := range readerCount {
			next, stop := iter.Pull2(archive.ReadEntries(t.Context(), 0, 1, ledger.Position{}))
			defer stop()
			readers = append(readers, next)
			advanceReader(index)
		}
		synctest.Wait()
		backend.TakeCounts()
		for range readEntryCount {
			advanceReader(0)
		}
		synctest.Wait()
		callCount, _ := backend.TakeCounts()
		require.LessOrEqual(t, callCount, readEntryCount/2+2, "a segment has two entries, and the window grows from 2 to 4")
		require.Equal(t, p.GetTree().GetRoot(), readLastRoot(t, archive))
	})
}
